package execute

import (
	"sync/atomic"
	"testing"

	"tidewater.example/megablock/format"
)

// A full cut may be only 256 transactions, and an application that is down lets none be forgotten.
func TestHeldMegablocksAreBoundedInBytes(t *testing.T) {
	var d decidedBlocks
	for height := range format.Height(maxHeldBlocks) {
		d.add(&decidedBlock{manifest: &format.Manifest{Height: height}, bytes: format.MaxCutBytes})
	}
	if held := len(d.held) * format.MaxCutBytes; held > maxHeldItems*itemBytes {
		t.Errorf("%d MiB are held", held>>20)
	}
}

// countedBlocks holds empty megablocks, and counts those that it reads from history.
type countedBlocks struct {
	*decidedBlocks
	applied   format.Height
	readCount atomic.Int64
}

func emptyBlock(height format.Height) *decidedBlock {
	return &decidedBlock{manifest: &format.Manifest{Height: height}}
}

func newCountedBlocks(applications int, applied format.Height) *countedBlocks {
	c := &countedBlocks{applied: applied}
	c.decidedBlocks = newDecidedBlocks(applications, func(height format.Height) (*decidedBlock, error) {
		c.readCount.Add(1)
		return emptyBlock(height), nil
	})
	return c
}

func (c *countedBlocks) apply() {
	c.applied++
	c.add(emptyBlock(c.applied))
}

// run takes a height as a driver would, and lets the reading ahead finish.
func (c *countedBlocks) run(t *testing.T, part int, height format.Height) {
	t.Helper()
	block, err := c.get(format.Part(part), height, c.applied)
	if err != nil || block.manifest.Height != height {
		t.Fatalf("for height %d it gives %v, %v", height, block, err)
	}
	c.readers.Wait()
}

// After a crash each application starts from a height of its own, and the node runs ahead of all.
func TestApplicationsThatReplayApartShareTheReading(t *testing.T) {
	const applications, apart, steps = 12, 10, 300
	c := newCountedBlocks(applications, 1000)
	for step := range steps {
		for range 3 {
			c.apply()
		}
		for part := range applications {
			c.run(t, part, format.Height(1+part*apart+step))
		}
	}
	if reads, heights := c.readCount.Load(), int64(applications*apart+steps); reads > heights {
		t.Errorf("%d reads from history for %d heights", reads, heights)
	}
}

func TestAnApplicationThatIsDownMakesNoOtherReadFromHistory(t *testing.T) {
	const lag = maxHeldBlocks / 4
	c := newCountedBlocks(2, 0)
	for range 3 * maxHeldBlocks {
		if c.apply(); c.applied > lag {
			c.run(t, 1, c.applied-lag)
		}
	}
	if reads := c.readCount.Load(); reads > 0 {
		t.Errorf("%d reads from history", reads)
	}
}
