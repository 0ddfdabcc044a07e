//go:build format3

package unreleased

// The tag is off by default, since the format may still change. Build with it only for networks that will be thrown away.
// They then behave as they will once it is released: see journal/decisions/format-3.md.
func init() { format3.Store(true) }
