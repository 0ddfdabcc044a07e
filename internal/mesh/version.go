package mesh

import (
	"fmt"
	"slices"
	"strings"
)

// A Version numbers the peer protocol. Two nodes agree on the newest that both have, in the TLS handshake.
//
// A topic's encoding never changes. A release that needs another declares a new topic, raises [NewestVersion], and
// goes by [Mesh.VersionOf] to choose between the two. A node skips a topic that it does not know, so a message that
// was queued for a peer which is then rolled back is only lost.
type Version uint32

// The versions that this release has. The oldest must be the newest of the release before, so that a network can roll.
const (
	OldestVersion Version = 2
	NewestVersion Version = 2
)

// A protocol is what a connection's negotiated name stands for.
type protocol struct {
	name    string
	version Version
	class   Class
}

const protocolPrefix = "megablock/"

// protocols are listed from the newest version down, since TLS takes the first that both ends have.
type protocols []protocol

func protocolsOf(genesis [32]byte, oldest, newest Version) (all protocols) {
	for version := newest; version >= oldest; version-- {
		for class, name := range classNames {
			all = append(all, protocol{fmt.Sprintf("%s%d/%x/%s", protocolPrefix, version, genesis, name), version, Class(class)})
		}
	}
	return all
}

func (ps protocols) find(name string) (_ protocol, found bool) {
	if i := slices.IndexFunc(ps, func(p protocol) bool { return p.name == name }); i >= 0 {
		return ps[i], true
	}
	return protocol{}, false
}

// names returns those of some classes, or of all if none is given.
func (ps protocols) names(classes ...Class) (names []string) {
	for _, p := range ps {
		if classes == nil || slices.Contains(classes, p.class) {
			names = append(names, p.name)
		}
	}
	return names
}

// check fails unless a dialler has offered a protocol of this node's, and no more than one class.
func (ps protocols) check(offered []string) error {
	var common []protocol
	for _, name := range offered {
		if p, ok := ps.find(name); ok {
			common = append(common, p)
		}
	}
	if common != nil && !slices.ContainsFunc(common, func(p protocol) bool { return p.class != common[0].class }) {
		return nil
	}
	network := strings.Split(ps[0].name, "/")[2]
	if i := slices.IndexFunc(offered, func(name string) bool { return strings.Contains(name, "/"+network+"/") }); i >= 0 && common == nil {
		theirs, _, _ := strings.Cut(strings.TrimPrefix(offered[i], protocolPrefix), "/")
		return fmt.Errorf("%w: its release has version %+.8q, and this one %d to %d, so upgrade the older through each release in turn",
			errOtherNetwork, theirs, ps[len(ps)-1].version, ps[0].version)
	}
	return errOtherNetwork
}

// VersionOf returns the version that was last agreed with a peer, or zero if none has been.
func (m *Mesh) VersionOf(id Peer) Version {
	if p := m.peer(id); p != nil {
		return Version(p.version.Load())
	}
	return 0
}
