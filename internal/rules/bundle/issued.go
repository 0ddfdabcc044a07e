package bundle

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
)

// MaxIssuedHoldings bounds, for each issuer, the pairs of an asset that it has made since genesis and another application
// that holds some. Every height's head has them, at about 20 bytes each.
const MaxIssuedHoldings = 1024

// Anyone can use those up. So under format 3 a bundle may make more, up to MaxBoughtHoldings in all:
// one for each HoldingGrowth bytes of growth that its legs have bought together. At the default prices that costs as much as a row.
const MaxBoughtHoldings, HoldingGrowth = 4 * MaxIssuedHoldings, 1000

// MaxFoundersHoldings is up to where a founder need not buy those, so that a stranger without credit cannot make its bundle fail.
const MaxFoundersHoldings = 2 * MaxIssuedHoldings

// A stake is an application's holding of an asset that the genesis does not list.
type stake struct {
	asset  string
	holder format.Part
}

func (s stake) compare(other stake) int {
	return cmp.Or(strings.Compare(s.asset, other.asset), cmp.Compare(s.holder, other.holder))
}

// issued counts the assets that applications make after the genesis: see [genesis.Genesis.IssuerOf].
type issued struct {
	issuers Set              // those that may, under the charter
	plain   bool             // it lets the first issuer make assets whose names have no hyphen
	forSale bool             // it lets a bundle buy holdings
	amounts map[stake]uint64 // none is zero
	stakes  [format.MaxApps]uint16
}

// Under returns the holdings for a height that a charter governs. Only from rules 1 on does an application issue under its name.
func (h Holdings) Under(c *genesis.Charter) Holdings {
	h.issued.issuers, h.issued.forSale, h.issued.plain = 0, c.Format >= genesis.Format3, c.Format >= genesis.Format4
	for part, tenant := range c.Applications {
		if tenant.Rules > 0 {
			h.issued.issuers = h.issued.issuers.With(format.Part(part))
		}
	}
	return h
}

func (h *Holdings) issuerOf(asset string) (format.Part, bool) {
	name := genesis.IssuerAmong(h.apps, asset)
	part := slices.IndexFunc(h.apps, func(app genesis.Application) bool { return app.Name == name })
	return format.Part(part), part >= 0
}

// maker is issuerOf under the rules of the height.
func (h *Holdings) maker(asset string) (format.Part, bool) {
	issuer, known := h.issuerOf(asset)
	return issuer, known && (h.issued.plain || format.IssuerOf(asset) != "")
}

func (h *Holdings) setStake(s stake, amount uint64) {
	issuer, _ := h.issuerOf(s.asset)
	if _, held := h.issued.amounts[s]; held {
		delete(h.issued.amounts, s)
		h.issued.stakes[issuer]--
	}
	if amount == 0 {
		return
	}
	if h.issued.amounts == nil {
		h.issued.amounts = map[stake]uint64{}
	}
	h.issued.amounts[stake{strings.Clone(s.asset), s.holder}] = amount // The name lies in a whole reply.
	h.issued.stakes[issuer]++
}

// moveIssued changes an application's holding of an asset that the genesis does not list, and reports whether it may.
func (r *run) moveIssued(part format.Part, asset string, out, in uint64) bool {
	h := r.holdings
	issuer, known := h.maker(asset)
	if known = known && h.issued.issuers.Has(issuer); !known || issuer == part {
		return known
	}
	s := stake{asset, part}
	held := h.issued.amounts[s]
	if held < out || held > math.MaxUint64-in || held == 0 && !r.mayStake(issuer) {
		return false
	}
	r.changes = append(r.changes, change{stake: s, was: held})
	h.setStake(s, held-out+in)
	return true
}

// mayStake reports whether the bundle may make one more holding of an issuer's assets.
func (r *run) mayStake(issuer format.Part) bool {
	if !r.holdings.sells(issuer) {
		return r.holdings.issued.stakes[issuer] < MaxIssuedHoldings
	}
	if r.holdings.issued.stakes[issuer] < MaxFoundersHoldings && slices.Contains(r.holdings.founders, r.bundle.Payer()) {
		return true
	}
	r.bought++
	return r.bought*HoldingGrowth <= r.bundle.Tx.Growth()*uint64(len(r.bundle.Parts))
}

// sells reports whether the next holding of an issuer's assets can be had, but only for a price.
func (h *Holdings) sells(issuer format.Part) bool {
	stakes := h.issued.stakes[issuer]
	return h.issued.forSale && stakes >= MaxIssuedHoldings && stakes < MaxBoughtHoldings
}

// overflow says why an application could not take in an asset.
func (h *Holdings) overflow(part format.Part, asset string) string {
	_, listed := h.assets[asset]
	if issuer, known := h.maker(asset); known && !listed && h.sells(issuer) && h.issued.amounts[stake{asset, part}] == 0 {
		return fmt.Sprintf("a new holding of %s takes %d bytes of bought growth", asset, HoldingGrowth)
	}
	return fmt.Sprintf("%s cannot hold more %s", h.apps[part].Name, asset)
}

// AppendIssued appends the holdings of assets that the genesis does not list, or nothing if there are none.
func (h Holdings) AppendIssued(b []byte) []byte {
	if len(h.issued.amounts) == 0 {
		return b
	}
	return codec.AppendList(b, slices.SortedFunc(maps.Keys(h.issued.amounts), stake.compare), func(s stake, b []byte) []byte {
		return codec.AppendUint(append(codec.AppendBytes(b, s.asset), byte(s.holder)), h.issued.amounts[s])
	})
}

// ReadIssued adds what [Holdings.AppendIssued] wrote at the end of an encoding.
func (h *Holdings) ReadIssued(r *codec.Reader) {
	if r.Len() == 0 {
		return
	}
	for range r.Count(format.MaxApps*MaxBoughtHoldings, 4, "holdings") {
		s, amount := stake{r.View(format.MaxNameBytes, "asset"), format.Part(r.Byte())}, r.Uint()
		if _, known := h.issuerOf(s.asset); !known {
			r.Fail("a holding of an asset that nobody issues")
			return
		}
		h.setStake(s, amount)
	}
}
