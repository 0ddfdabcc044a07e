package appkit

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

func TestExpectedItemsRunWithoutTheDisk(t *testing.T) {
	options := tallyOptions()
	if wanted := noError(served(t, newTallyApp(t).App, options).(protocol.Expecter).Expect(t.Context(), nil)); wanted {
		t.Error("a state in memory wants to hear of items")
	}

	options.Dir, options.Memory, options.Accounts = t.TempDir(), 1, make([]Address, 12_000)
	items := make([]protocol.Item, 200)
	for i := range options.Accounts {
		binary.BigEndian.PutUint32(options.Accounts[i][:], uint32(i))
		items[i%len(items)] = protocol.Item{Sender: options.Accounts[i], Legs: []protocol.Leg{{Call: format.EncodeCall("add")}}, Single: true}
	}
	app := served(t, newTallyApp(t).App, options)
	run := func(items []protocol.Item) error {
		_, err := app.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(app.Info(t.Context())).Version, Height: 1, Items: items, Seal: true})
		return err
	}
	if err := run(items[:1]); err != nil { // It learns which table has the accounts.
		t.Fatal(err)
	}
	if wanted := noError(app.(protocol.Expecter).Expect(t.Context(), items[:50])); !wanted {
		t.Error("a state on disk does not want to hear of items")
	}
	files := noError(filepath.Glob(filepath.Join(options.Dir, "state", "pages", "*")))
	for _, file := range files {
		noError(0, os.Truncate(file, 0))
	}
	if err := run(items[:50]); err != nil || len(files) < 500 {
		t.Errorf("with %d files emptied, the expected items return %v", len(files), err)
	}
}
