package genesis

import (
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// TagPrograms holds the hashes of the programs that the council has named: for each application in turn, a list of them.
const TagPrograms Tag = 20

// MaxPrograms bounds those of one application. There are several during an upgrade, and one for each kind of processor.
const MaxPrograms = 8

func (c *Charter) programs() [][]format.Hash {
	all, _ := codec.Parse(c.Additions.Get(TagPrograms), func(r *codec.Reader) [][]format.Hash {
		return codec.List(r, format.MaxApps, 1, "applications", func(r *codec.Reader) []format.Hash {
			return codec.List(r, MaxPrograms, len(format.Hash{}), "programs", func(r *codec.Reader) (hash format.Hash) {
				r.Fill(hash[:])
				return hash
			})
		})
	})
	return all
}

// Programs returns the SHA-256 hashes of the files that may be an application's program, or none if the council has named none.
func (c *Charter) Programs(part format.Part) []format.Hash {
	if all := c.programs(); int(part) < len(all) {
		return all[part]
	}
	return nil
}

// SetPrograms replaces them.
func (c *Charter) SetPrograms(part format.Part, hashes []format.Hash) {
	all := c.programs()
	all = append(all, make([][]format.Hash, max(int(part)+1-len(all), 0))...)
	all[part] = hashes
	var encoded []byte
	if slices.ContainsFunc(all, func(some []format.Hash) bool { return len(some) > 0 }) {
		encoded = codec.AppendList(nil, all, func(some []format.Hash, b []byte) []byte {
			return codec.AppendList(b, some, func(hash format.Hash, b []byte) []byte { return append(b, hash[:]...) })
		})
	}
	c.Additions = c.Additions.With(TagPrograms, encoded)
}
