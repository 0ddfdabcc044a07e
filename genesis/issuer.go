package genesis

import (
	"slices"

	"tidewater.example/megablock/format"
)

// IssuerOf returns the name of the application that issues an asset, which the network need not have, or "".
//
// That is the one whose section lists it, or else the one that its name gives: see [format.IssuerOf]. A name without
// a hyphen, such as that of a currency which is added later, belongs to the first application that lists any asset.
// That application can move such an asset only from charter format 4 on.
func (g *Genesis) IssuerOf(asset string) string { return IssuerAmong(g.Applications, asset) }

// IssuerAmong is [Genesis.IssuerOf] for a genesis with those applications.
func IssuerAmong(applications []Application, asset string) string {
	first := ""
	for i := range applications {
		app := &applications[i]
		if slices.Contains(app.Issues, asset) {
			return app.Name
		}
		if first == "" && len(app.Issues) > 0 {
			first = app.Name
		}
	}
	if named := format.IssuerOf(asset); named != "" {
		return named
	}
	return first
}
