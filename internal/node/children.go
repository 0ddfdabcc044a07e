package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/supervise"
)

// children are the processes of a node's applications. They outlive its
// reopenings, since one with a large state takes long to start.
type children struct {
	*supervise.Supervisor
	halting
	metrics *prometheus.Registry
	kept    map[string]*child // those that are to run
	ended   map[string]*child // those that the last stop ended
	signer  *remoteKey        // or nil
}

type child struct {
	process supervise.Process
	socket  string
	config  format.Hash // that it was started with
	stop    context.CancelCauseFunc
	stopped chan struct{}
	err     error // how its last run ended, once it has stopped
}

func newChildren(log *slog.Logger) *children {
	metrics := prometheus.NewRegistry()
	return &children{Supervisor: supervise.New(log, metrics), metrics: metrics, kept: map[string]*child{}}
}

// keep sees that an application runs as the given process, which listens on a socket, or with nil as none.
func (cs *children) keep(name string, process *supervise.Process, socket string, config format.Hash) {
	if c := cs.kept[name]; c != nil {
		select {
		case <-c.stopped: // for a halt that a reopening has cut short
		default:
			if reflect.DeepEqual(&c.process, process) && c.config == config {
				return
			}
		}
		c.stop(nil)
		<-c.stopped
		delete(cs.kept, name)
	}
	if process == nil {
		return
	}
	ctx, stop := context.WithCancelCause(context.Background())
	c := &child{process: *process, socket: socket, config: config, stop: stop, stopped: make(chan struct{})}
	cs.kept[name] = c
	go func() {
		defer close(c.stopped)
		c.err = cs.Keep(ctx, c.process)
	}()
}

// kill ends an application at once, and waits for that.
func (cs *children) kill(name string) {
	if c := cs.kept[name]; c != nil {
		c.stop(supervise.ErrKill)
	}
	cs.keep(name, nil, "", format.Hash{})
}

// stop ends them all, and waits for that. A later keep starts a new process.
func (cs *children) stop() {
	cs.stopSigner()
	cs.ended, cs.kept = cs.kept, map[string]*child{}
	for _, c := range cs.ended {
		c.stop(nil)
	}
	for _, c := range cs.ended {
		<-c.stopped
		os.Remove(filepath.Dir(c.socket)) // once it is empty, if it held only sockets
	}
}
