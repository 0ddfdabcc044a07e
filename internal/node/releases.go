package node

// This file has what the status says of the programs that this node and its peers run.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

// releaseWarnings names the validators that are connected by an earlier version of the peer protocol.
func (n *node) releaseWarnings() []string {
	var earlier []string
	for slot, v := range n.book.Now() {
		if version := n.mesh.VersionOf(mesh.Peer(slot)); version != 0 && version < mesh.NewestVersion && n.mesh.Up(mesh.Peer(slot)) {
			earlier = append(earlier, v.Name)
		}
	}
	if earlier == nil {
		return nil
	}
	return []string{"these validators still run an earlier release: " + strings.Join(earlier, ", ")}
}

// inspectEvery is the time between two looks at the applications' programs. Each process is hashed once.
const inspectEvery = 2 * time.Second

// An inspector compares the programs that this node runs with those that the council has named.
type inspector struct {
	*node
	processes map[string]process // by application
	warnings  atomic.Pointer[[]string]
}

type process struct {
	id     int
	hashes []format.Hash
}

// inspectPrograms returns a function for the status's warnings. Nothing is read until the council names a program.
func (n *node) inspectPrograms() (warnings func() []string) {
	x := &inspector{node: n, processes: map[string]process{}}
	x.warnings.Store(new([]string))
	n.add("programs", func(ctx context.Context) error {
		for more := true; more; more = wait.Sleep(ctx, inspectEvery) {
			x.warnings.Store(new(x.inspect()))
		}
		return nil
	})
	return func() []string { return *x.warnings.Load() }
}

func (x *inspector) inspect() (warnings []string) {
	charter := x.book.Newest()
	for part, app := range charter.Applications {
		named := charter.Programs(format.Part(part))
		if len(named) == 0 {
			continue
		}
		switch running := x.hashesOf(app.Name); {
		case len(running) == 0:
			warnings = append(warnings, fmt.Sprintf("the council has named the program of %s, and this node cannot check its own, since it does not run that itself, or it is down", app.Name))
		case !slices.ContainsFunc(running, func(hash format.Hash) bool { return slices.Contains(named, hash) }):
			warnings = append(warnings, fmt.Sprintf("%s runs another program than the council has named: its hash here is %s, and should be %s", app.Name, running[0], named[0]))
		}
	}
	return warnings
}

// hashesOf returns the hash of the file that an application's process runs, even if that has been replaced since. After
// it come those of the files that its arguments name, since it may be an interpreter, or the adapter of an ABCI application.
func (x *inspector) hashesOf(application string) []format.Hash {
	var p process
	recorded, _ := os.ReadFile(x.home.ApplicationPIDFile(application))
	if _, err := fmt.Sscan(string(recorded), &p.id); err != nil {
		return nil
	}
	if known := x.processes[application]; known.id == p.id {
		return known.hashes
	}
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.id))
	paths := []string{fmt.Sprintf("/proc/%d/exe", p.id)}
	for _, argument := range strings.Split(string(line), "\x00")[1:] {
		paths = append(paths, x.home.Path(argument))
	}
	for _, path := range paths {
		if hash, err := hashFile(path); err == nil {
			p.hashes = append(p.hashes, hash)
		}
	}
	x.processes[application] = p
	return p.hashes
}

func hashFile(path string) (format.Hash, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return format.Hash{}, os.ErrNotExist
	}
	file, err := os.Open(path)
	if err != nil {
		return format.Hash{}, err
	}
	defer file.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, file)
	return format.Hash(sum.Sum(nil)), err
}
