package node

import (
	"errors"
	"os"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// added has the applications that the council has added during this run.
type added struct {
	mu      sync.Mutex // guards the node's children too, while its services run
	clients [format.MaxApps]*protocol.Client
	closed  bool
}

// startRetry is the pause after a new application could not be started, as for a full disk or a slip in config.toml.
const startRetry = time.Second

func (a *added) close() (err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	for _, client := range a.clients {
		if client != nil {
			err = errors.Join(err, client.Close())
		}
	}
	return err
}

// application returns any that the book has, and starts it if it is new. One that cannot be started is away.
func (n *node) application(part format.Part) protocol.Application {
	if int(part) < len(n.applications) {
		return n.applications[part]
	}
	n.added.mu.Lock()
	defer n.added.mu.Unlock()
	if n.added.clients[part] == nil {
		name := n.book.Network().Applications[part].Name
		n.log.Info("the council has added an application", "application", name)
		client, err := n.startApplication(part, name)
		if err != nil {
			n.log.Error("the new application cannot be started, and is tried again: mend that, and if it has an address, restart the node", "application", name, "error", err)
			socket, err := n.home.Socket(name)
			if err != nil { // A stranger could listen there.
				socket = os.DevNull
			}
			client, _ = protocol.Dial(protocol.Endpoint{Address: "unix:" + socket}) // Only a malformed address fails.
			client.Terms = &protocol.Terms{Book: n.book, Part: part}
			n.startLater(part, name)
		}
		n.added.clients[part] = client
	}
	return n.added.clients[part]
}

// startLater tries again until the process is started, which the first client then finds at its socket.
func (n *node) startLater(part format.Part, name string) {
	time.AfterFunc(startRetry, func() {
		n.added.mu.Lock()
		defer n.added.mu.Unlock()
		if n.added.closed {
			return
		}
		if spare, err := n.startApplication(part, name); err != nil {
			n.startLater(part, name)
		} else {
			_ = spare.Close()
		}
	})
}
