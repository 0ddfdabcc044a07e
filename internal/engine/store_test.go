package engine

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/certificate"
	"tidewater.example/megablock/internal/certificate/certificatetest"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/must"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func certificateAt(height format.Height) *certificate.Certificate {
	m := &format.Manifest{Height: height}
	m.Root = m.CombinedRoot()
	return must.Get(certificate.Parse(certificatetest.Sign(testGenesis(1), m, 1)))
}

func TestStoreSurvivesTornWrite(t *testing.T) {
	first, second := certificateAt(1), certificateAt(900)
	whole := 2*recordHeaderBytes + len(first.Bytes) + len(second.Bytes)
	for size := 0; size < whole; size += 53 {
		dir := filepath.Join(t.TempDir(), "store")
		s := must.Get(openStore(dir))
		check(t, s.append(first))
		check(t, s.append(second))
		check(t, s.close())
		check(t, os.Truncate(s.files[0].path, int64(size)))

		s = must.Get(openStore(dir))
		if intact := size >= recordHeaderBytes+len(first.Bytes); (s.get(1) != nil) != intact || s.height() > 1 {
			t.Fatalf("cut to %d bytes, the store is at height %d", size, s.height())
		}
		check(t, s.append(second))
		check(t, s.close())
		if tip := must.Get(openStore(dir)).tip(); !bytes.Equal(tip.Bytes, second.Bytes) {
			t.Fatalf("cut to %d bytes and written again, the store is at height %d", size, tip.Height)
		}
	}
}

func TestStoreKeepsWhatIsNotReleased(t *testing.T) {
	s := must.Get(openStore(filepath.Join(t.TempDir(), "store")))
	defer s.close()
	expect := func(tip, oldest, gone format.Height) {
		t.Helper()
		check(t, s.append(certificateAt(tip)))
		check(t, s.settle())
		if s.get(oldest) == nil || s.get(gone) != nil {
			t.Errorf("at %d: holds %d is %v, holds %d is %v", tip, oldest, s.get(oldest) != nil, gone, s.get(gone) != nil)
		}
	}
	for height := range format.Height(fileRecords) {
		check(t, s.append(certificateAt(1+height)))
	}
	expect(300, 1, 0)
	s.release(100)
	expect(301, 100, 99)
	s.release(302)
	expect(302, 303-minKept, 302-minKept)
	expect(301+maxKept+1, 301+maxKept+1, 302)
	if files := must.Get(os.ReadDir(s.dir)); len(files) != 1 {
		t.Errorf("%d files are left", len(files))
	}
}

func TestAheadFillsSmallGapsAndJumpsLargeOnes(t *testing.T) {
	s := must.Get(openStore(filepath.Join(t.TempDir(), "store")))
	defer s.close()
	a, now := newAhead(s), time.Now()
	expect := func(want format.Height) {
		t.Helper()
		if c, _ := a.next(now); c != nil {
			check(t, s.append(c))
		}
		if s.height() != want {
			t.Fatalf("at height %d, want %d", s.height(), want)
		}
	}
	a.add(certificateAt(3), now)
	expect(0)
	a.add(certificateAt(1), now)
	expect(1)
	expect(1)
	now = now.Add(gapPatience)
	expect(3)
	a.add(certificateAt(4), now)
	a.add(certificateAt(4+wire.MaxCertificates), now)
	expect(4 + wire.MaxCertificates)
}

// A negative number stands for the end of that height, and any other for a record.
func walFile(records ...int) []byte {
	var file bytes.Buffer
	for _, n := range records {
		var message consensus.WALMessage = types.EventDataRoundState{Round: int32(n)}
		if n < 0 {
			message = consensus.EndHeightMessage{Height: int64(-n)}
		}
		if err := consensus.NewWALEncoder(&file).Encode(&consensus.TimedWALMessage{Msg: message}); err != nil {
			panic(err)
		}
	}
	return file.Bytes()
}

func TestWALReset(t *testing.T) {
	torn := func(file []byte) []byte { return file[:len(file)-1] }
	for name, c := range map[string]struct {
		files map[string][]byte
		want  []int32
	}{
		"no log":               {nil, nil},
		"an older height":      {map[string][]byte{"wal": walFile(-4, 1, 2)}, nil},
		"a later height":       {map[string][]byte{"wal": walFile(-5, 1, -6, 2)}, []int32{1}},
		"a torn tail":          {map[string][]byte{"wal": torn(walFile(-4, 1, -5, 2, 3, 4))}, []int32{2, 3}},
		"across files":         {map[string][]byte{"wal.999": walFile(-5, 1), "wal.1000": walFile(2), "wal": walFile(3)}, []int32{1, 2, 3}},
		"a hole":               {map[string][]byte{"wal.000": torn(walFile(-5, 1, 2)), "wal": walFile(3)}, []int32{1}},
		"a crash in the reset": {map[string][]byte{"wal.000": walFile(-5, 1), "wal": walFile(-5, 1, 2), "next": {1}}, []int32{1, 2}},
	} {
		dir := t.TempDir()
		for file, content := range c.files {
			check(t, os.WriteFile(filepath.Join(dir, file), content, 0o600))
		}
		path := filepath.Join(dir, "wal")
		check(t, wal(path).reset(5))
		content := must.Get(os.ReadFile(path))
		var got []int32
		for _, record := range recordsAfter(5, [][]byte{content}) {
			got = append(got, record.Msg.(types.EventDataRoundState).Round)
		}
		if !slices.Equal(got, c.want) || len(content) == 0 || len(must.Get(os.ReadDir(dir))) != 1 {
			t.Errorf("%s: got %v in %v, want %v", name, got, must.Get(os.ReadDir(dir)), c.want)
		}
	}
}
