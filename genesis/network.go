package genesis

import (
	"cmp"
	"slices"

	"tidewater.example/megablock/format"
)

// NewTenant returns an application's first terms.
func NewTenant(a Application) Tenant {
	return Tenant{Application: a, FreeGrowth: MaxMaxGrowth, TimeShare: 1, ByteShare: 1}
}

// Tenant returns the terms of an application, which are zero before it is added.
func (c *Charter) Tenant(part format.Part) Tenant {
	if int(part) >= len(c.Applications) {
		return Tenant{}
	}
	return c.Applications[part]
}

// Network returns the genesis with the applications that the charters have added, each as it was then. Its hash is still
// the network's. Saved to a file it has another, and is what the program of its last application starts from.
func (b *Book) Network() *Genesis { return b.network.Load() }

// with returns the genesis with the applications that a charter adds.
func (g *Genesis) with(c *Charter) *Genesis {
	for _, tenant := range c.Applications[min(len(g.Applications), len(c.Applications)):] {
		wider := *g
		wider.founding, wider.Applications = g.Founding(), append(slices.Clip(g.Applications), tenant.Application)
		g = &wider
	}
	return g
}

// Founding returns the genesis without any application that was added later.
func (g *Genesis) Founding() *Genesis { return cmp.Or(g.founding, g) }

// UpTo returns the genesis with at most so many applications, but all that it was founded with.
func (g *Genesis) UpTo(applications int) *Genesis {
	if g.founding == nil || applications >= len(g.Applications) {
		return g
	}
	narrower := *g
	narrower.Applications = g.Applications[:max(applications, len(g.founding.Applications))]
	return &narrower
}

// Absent returns the last height before an application was added, which is zero for one that the network was founded with.
func (b *Book) Absent(part format.Part) (last format.Height) {
	for _, c := range *b.charters.Load() {
		if int(part) < len(c.Applications) {
			return max(c.Start, 1) - 1
		}
	}
	return ^format.Height(0)
}
