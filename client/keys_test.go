package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// manyKeys are those of [written], among many that are absent.
func manyKeys(count int) (keys [][]byte) {
	for i := range count {
		keys = append(keys, apitest.NoteKey([]string{"a", "b", fmt.Sprint("none", i)}[i%3]))
	}
	return keys
}

func checkManyKeys(answers []client.Answer, count int, height format.Height, a string) error {
	want := [][]byte{format.Text(a).Append(nil), format.Text("other").Append(nil), nil}
	for i, answer := range answers {
		if answer.Height != height || answer.Certificate == nil || !bytes.Equal(answer.Value, want[i%3]) {
			return fmt.Errorf("key %d is %q at height %d", i, answer.Value, answer.Height)
		}
	}
	if len(answers) != count {
		return fmt.Errorf("%d answers for %d keys", len(answers), count)
	}
	return nil
}

func TestReadKeys(t *testing.T) {
	n, _ := written(t)
	for _, c := range []struct {
		count   int
		ask, at format.Height
		a       string
	}{{0, 0, 4, ""}, {1, 0, 4, "new"}, {256, 0, 4, "new"}, {1000, 0, 4, "new"}, {257, 2, 2, "old"}} {
		answers, err := n.client().ReadKeys(t.Context(), apitest.Notes, manyKeys(c.count), client.ReadOptions{Height: c.ask})
		if err == nil {
			err = checkManyKeys(answers, c.count, c.at, c.a)
		}
		if err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
	for key, code := range map[string]apiv1.ErrorCode{"": apiv1.ErrorCode_ERROR_CODE_MALFORMED, string(make([]byte, 17<<10)): apiv1.ErrorCode_ERROR_CODE_TOO_LARGE} {
		if _, err := n.client().ReadKeys(t.Context(), apitest.Notes, append(manyKeys(3), []byte(key)), client.ReadOptions{}); !refusedWith(err, code) {
			t.Errorf("a key of %d bytes returns %v", len(key), err)
		}
	}
}

func TestForgedReadsOfManyKeysAreCaught(t *testing.T) {
	for name, forge := range map[string]func(proto.Message){
		"value":   lie(func(r *apiv1.QueryResponse) { r.Reads[1].Value = []byte("x") }),
		"absence": lie(func(r *apiv1.QueryResponse) { r.Reads[3].Value = nil }),
		"order":   lie(func(r *apiv1.QueryResponse) { r.Reads[0], r.Reads[1] = r.Reads[1], r.Reads[0] }),
		"none":    lie(func(r *apiv1.QueryResponse) { r.Reads = nil }),
		"extra":   lie(func(r *apiv1.QueryResponse) { r.Reads = append(r.Reads, r.Reads[0]) }),
		"few":     lie(func(r *apiv1.QueryResponse) { r.Reads = r.Reads[:1] }), // which is allowed
		"stale":   lie(func(r *apiv1.QueryRequest) { r.Height, r.MinHeight = 2, 0 }),
	} {
		n, _ := written(t)
		n.corrupt(t, forge)
		answers, err := n.client().ReadKeys(t.Context(), apitest.Notes, manyKeys(7), client.ReadOptions{MinHeight: 4, Route: fromFirst})
		if err == nil {
			err = checkManyKeys(answers, 7, 4, "new")
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
		n.tellTypeScript(t, "read", apitest.Notes, manyKeys(7), 0)
	}
}

// Under load such a height has left the kit's memory, and each key costs up to milliseconds.
func TestKeysOfAHeightOverTenSecondsOldComeFewAtATime(t *testing.T) {
	n, _ := written(t)
	for range 10 * time.Second / genesis.MinBlockInterval {
		n.Commit(apitest.Plan{})
	}
	var replies atomic.Int32
	n.corrupt(t, lie(func(r *apiv1.QueryResponse) {
		if replies.Add(1); len(r.Reads) > 32 {
			t.Errorf("one call has read %d keys", len(r.Reads))
		}
	}))
	answers, err := n.client().ReadKeys(t.Context(), apitest.Notes, manyKeys(40), client.ReadOptions{Height: 2, Route: fromFirst})
	if err := errors.Join(err, checkManyKeys(answers, 40, 2, "old")); err != nil || replies.Load() == 0 {
		t.Errorf("after %d replies: %v", replies.Load(), err)
	}
}
