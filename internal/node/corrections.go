package node

import (
	"context"
	"errors"

	"tidewater.example/megablock/format"
)

var errNewConfig = errors.New("the council has corrected an application's config")

// followCorrections ends the run once the book has a config that the applications were not started with.
func (n *node) followCorrections(ctx context.Context) error {
	for changed := n.book.Changed(); n.book.Corrections() == n.corrections; changed = n.book.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
	return errNewConfig
}

// configOf returns the hash of the config that an application starts from.
func (s *settings) configOf(part format.Part) format.Hash {
	g, _ := s.book.GenesisOf(part)
	return format.Sum(g.Applications[part].Config)
}
