package genesis

import "tidewater.example/megablock/format"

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
