package node

import (
	"errors"
	"os"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// added has the applications that the council has added during this run.
type added struct {
	mu      sync.Mutex // guards the node's children too, while its services run
	clients [format.MaxApps]*protocol.Client
}

func (a *added) close() (err error) {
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
			n.log.Error("the new application cannot be started: mend that, and restart the node", "application", name, "error", err)
			client, _ = protocol.Dial(protocol.Endpoint{Address: "unix:" + os.DevNull}) // Only a malformed address fails.
		}
		n.added.clients[part] = client
	}
	return n.added.clients[part]
}
