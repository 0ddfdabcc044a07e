// Package route finds the applications of a transaction's legs. It stands apart from the package
// bundle so that a client can apply the validators' rule without the application protocol.
package route

import (
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// Legs returns each leg's application. If some leg cannot be run, it returns nil and the outcome says why.
func Legs(g *genesis.Genesis, tx *format.Tx) ([]format.Part, format.Outcome) {
	parts, callBytes := make([]format.Part, len(tx.Legs)), 0
	for i, leg := range tx.Legs {
		callBytes += len(leg.Call)
		part, ok := g.Part(leg.App)
		switch {
		case !ok:
			return nil, format.Reject(i, format.CodeUnknownApplication, "there is no application "+leg.App)
		case tx.IsBundle() && g.Applications[part].SinglesOnly:
			return nil, format.Reject(i, format.CodeSinglesOnly, leg.App+" takes no part in bundles")
		case tx.IsBundle() && callBytes > format.MaxBundleCallBytes:
			return nil, format.Reject(i, format.CodeTooLarge, fmt.Sprintf("a bundle's calls have at most %d bytes", format.MaxBundleCallBytes))
		}
		parts[i] = part
	}
	return parts, format.Outcome{}
}
