package genesis

import (
	"encoding/json"
	"slices"

	"tidewater.example/megablock/format"
)

// MaxConfigDepth is how deep the arrays and objects of an application's config should lie within each other.
const MaxConfigDepth = 64

// ConfigDepth returns how deep they do. It counts by itself, since a library's limit may differ between releases.
func (a Application) ConfigDepth() (deepest int) {
	depth, quoted := 0, false
	for i := 0; i < len(a.Config); i++ {
		switch c := a.Config[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '[' || c == '{':
			depth++
			deepest = max(deepest, depth)
		case c == ']' || c == '}':
			depth--
		}
	}
	return deepest
}

// configHash returns the hash of the config in force, under any format.
func (t Tenant) configHash() format.Hash {
	if t.ConfigHash != (format.Hash{}) {
		return t.ConfigHash
	}
	return format.Sum(t.compactConfig())
}

// HashConfigs gives a draft of [Format3] the hash of each config, and drops those that the charter before had in force.
func (c *Charter) HashConfigs(before *Charter) {
	for part := range c.Applications {
		t := &c.Applications[part]
		t.ConfigHash = t.configHash()
		if part < len(before.Applications) && t.ConfigHash == before.Applications[part].configHash() {
			t.Config = nil
		}
	}
}

// HoldsBack reports whether an application must not start, if it never has. Its config may yet be corrected.
func (c *Charter) HoldsBack(part format.Part) bool {
	return c.Format >= Format3 && c.Tenant(part).Suspended
}

// A correction is a config that a charter has given an application in place of another.
type correction struct {
	part   format.Part
	config json.RawMessage
}

func (b *Book) addCorrections(before, c *Charter) {
	for part, was := range before.Applications {
		if now := c.Tenant(format.Part(part)); before.Format >= Format3 && now.ConfigHash != was.ConfigHash {
			b.corrections.Store(new(append(slices.Clip(*b.corrections.Load()), correction{format.Part(part), now.Config})))
		}
	}
}

// Corrections returns how often the council has corrected a config.
func (b *Book) Corrections() int { return len(*b.corrections.Load()) }

// GenesisOf returns what an application's program starts from, and whether that is the genesis itself. It has the
// applications up to that one, and no correction but its own, so it never changes once the application has run.
func (b *Book) GenesisOf(part format.Part) (_ *Genesis, founding bool) {
	g := *b.Network().UpTo(int(part) + 1)
	g.Applications, founding = slices.Clone(g.Applications), int(part) < len(b.Network().Founding().Applications)
	for _, c := range *b.corrections.Load() {
		if c.part == part {
			g.Applications[part].Config, founding = c.config, false
		}
	}
	return &g, founding
}

// IsCorrected reports whether the council has ever corrected an application's config.
func (b *Book) IsCorrected(part format.Part) bool {
	return slices.ContainsFunc(*b.corrections.Load(), func(c correction) bool { return c.part == part })
}
