package execute

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/durable"
)

// dissenting returns the committed height that this node's copy got wrong, or zero.
func (a *application) dissenting() format.Height {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.dissent
}

// setDissent stops this node from voting and from serving the application's
// state, or with zero lets it again. Only the driver calls it.
func (a *application) setDissent(height format.Height) {
	a.mu.Lock()
	before := a.dissent
	switch {
	case before == 0 && height != 0:
		a.x.dissenters.Add(1)
	case before != 0 && height == 0:
		a.x.dissenters.Add(-1)
		a.alarm = nil
		a.log.Info("application agrees with the network again", "height", before)
	}
	a.dissent = height
	a.changed.Fire()
	a.mu.Unlock()

	if height != before {
		if err := a.saveDissent(height); err != nil {
			a.log.Error("dissent not saved", "error", err)
		}
	}
}

// dissentFile holds the height of a dissent. Without it a restarted node would vote
// on the reports of others, and serve its copy, until that went wrong again.
func (a *application) dissentFile() string {
	return filepath.Join(a.x.evidenceDir, a.Name, "dissent")
}

func (a *application) saveDissent(height format.Height) error {
	if height == 0 {
		// Should a power loss undo this, the copy only proves itself once more.
		return os.Remove(a.dissentFile())
	}
	if err := durable.MakeDir(vfs.Default, filepath.Dir(a.dissentFile())); err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, a.dissentFile(), strconv.AppendUint(nil, uint64(height), 10))
}

// loadDissent resumes a dissent from before the node's start.
func (a *application) loadDissent() error {
	text, err := os.ReadFile(a.dissentFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	height, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || height == 0 {
		return fmt.Errorf("%s holds no height", a.dissentFile())
	}
	a.dissent = format.Height(height)
	a.x.dissenters.Add(1)
	a.log.Warn("the node does not vote until this application reaches the committed result that it got wrong", "height", height)
	return nil
}
