package genesis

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
