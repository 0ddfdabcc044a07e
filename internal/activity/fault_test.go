package activity

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// A directory in a file's place opens, and fails every read.
func TestAFileOfTheIndexThatCannotBeReadIsMadeAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 3)
	x, stop := f.start(runPostings)
	f.growUnevenly(20)
	f.check(x)
	stop()
	x, stop = f.start(runPostings)
	defer stop()
	files := must.Get(filepath.Glob(f.dir + "/*"))
	if len(files) == 0 {
		t.Fatal("the index has no file")
	}
	for _, path := range files {
		must.Do(errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	}
	f.check(x)
}

func TestAHistoryIsServedFromMemoryIfItsBatchesCannotBeRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 3)
	x, stop := f.start(runPostings)
	defer stop()
	f.grow(20)
	f.check(x)
	for _, path := range must.Get(filepath.Glob(filepath.Dir(f.dir) + "/batches/*.log")) {
		must.Do(os.Truncate(path, 0))
	}
	if _, err := f.log.Get(must.Get(f.store.Digests(1))[0]); err == nil {
		t.Fatal("the batch can still be read")
	}
	f.check(x)
}
