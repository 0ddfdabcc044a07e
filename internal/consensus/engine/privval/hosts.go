package privval

import (
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/fair"
)

// maxKnown bounds the hosts that are remembered, and the places that they share.
const maxKnown = 16

// knownHosts are the last from which a signature has come. Until its handshake
// has ended, nothing else tells a signer from a stranger.
type knownHosts struct {
	file string // none if it is empty

	mu    sync.Mutex
	hosts []string
}

// loadHosts does not remember what it cannot read.
func loadHosts(file string) *knownHosts {
	content, _ := durable.ReadFile(vfs.Default, file)
	return &knownHosts{file: file, hosts: strings.Fields(string(content))}
}

func (k *knownHosts) has(host string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Contains(k.hosts, host)
}

// add writes to the disk only if the host is new.
func (k *knownHosts) add(signer net.Addr) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	host := fair.HostOf(signer.String())
	if signer.Network() != "tcp" || slices.Contains(k.hosts, host) {
		return nil
	}
	if k.hosts = append(k.hosts[max(len(k.hosts)+1-maxKnown, 0):], host); k.file == "" {
		return nil
	}
	return durable.ReplaceFile(vfs.Default, k.file, []byte(strings.Join(k.hosts, "\n")+"\n"))
}
