package appkit

import (
	"tidewater.example/megablock/format"
)

// Call returns the leg's whole call, with any values that were fed into it. It must not be changed.
func (l *Leg) Call() []byte { return l.call }

// IsSingle reports whether the leg runs as a single. It does not in a dry run, nor if its transaction has times.
func (l *Leg) IsSingle() bool { return l.single }

// Context describes the leg's transaction, and reports whether that is known. For a single it always is.
// For a bundle it takes [App.Context], and a network whose charter has format 4 or a later one.
func (l *Leg) Context() (format.Context, bool) {
	if l.single {
		return format.Context{Legs: []format.SignedLeg{{Leg: format.Leg{App: l.app, Call: l.call}, Actor: l.Sender}}}, true
	}
	c, err := format.ParseContext(l.context)
	return c, err == nil
}

// SourceOf returns the leg that produced an argument, which is counted from 0. It reports false if the sender
// wrote the argument or any part of it, or if [Leg.Context] is not known. So a method can insist that a price
// is the oracle's: compare the source's App, Call and Index with what you expect.
func (l *Leg) SourceOf(argument int) (format.Source, bool) {
	from, rest := l.args, l.args
	for range argument + 1 {
		var err error
		from = rest
		if _, rest, err = format.CutValue(from); err != nil {
			return format.Source{}, false
		}
	}
	c, _ := l.Context()
	for _, s := range c.Sources() {
		if s.Offset == len(l.call)-len(from) && len(s.Value) == len(from)-len(rest) {
			return s, true
		}
	}
	return format.Source{}, false
}
