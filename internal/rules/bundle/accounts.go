package bundle

import (
	"slices"

	"tidewater.example/megablock/format"
)

// A rank is a place in a resolver's queue. The lowest goes first.
type rank int

const (
	usual rank = iota
	retried
	deferredWithApps
	// deferredWithPayer and above: each payer that is deferred gets a new last rank.
	deferredWithPayer
)

// Debts are counted in settled bundles, each of which pays off one.
const (
	// passDebt is the bundles that a pass must settle to pay for itself. Ordinary
	// traffic through one pool settles 45 or more, and a chain at most one.
	passDebt = 8
	// payerLimit lets the longest bundle settle.
	payerLimit = (format.MaxLegs + lapSlack) * passDebt
	// appLimit is high enough that one payer or two cannot have an application deferred.
	appLimit = 3 * payerLimit
)

// accounts holds what payers and applications owe for the passes that their bundles
// have held up. Whoever reaches a limit goes to the back, and starts again from zero.
//
// What a bundle will really cost cannot be read from it: any one may turn on the one
// before. Payers answer for that first. Keys are free, so applications answer too, and
// a chain over many keys holds up only the users of the applications that it needs.
type accounts struct {
	payers   map[format.Address]int // no entry is zero
	apps     []int
	debtors  []format.Address // payers that have reached their limit
	lastRank rank
}

func newAccounts(apps int) accounts {
	return accounts{payers: map[format.Address]int{}, apps: make([]int, apps), lastRank: deferredWithPayer}
}

// chargePass charges a pass to the bundle that it has left at the front.
func (a *accounts) chargePass(j *job) {
	a.chargePayer(j.Payer(), passDebt)
	a.addToApps(j.Apps, passDebt)
}

// chargeTimeout charges a call that ran out of time to its application, and in equal
// shares to the payers of the items that it had begun. If those were enough to pay it off,
// they were not slow: the window was too large, which is nobody's fault.
func (a *accounts) chargeTimeout(part format.Part, begun []*job) {
	if len(begun) > payerLimit {
		return
	}
	a.apps[part] += payerLimit
	for _, j := range begun {
		a.chargePayer(j.Payer(), payerLimit/len(begun))
	}
}

func (a *accounts) chargePayer(payer format.Address, debt int) {
	a.payers[payer] += debt
	if a.payers[payer] >= payerLimit && !slices.Contains(a.debtors, payer) {
		a.debtors = append(a.debtors, payer)
	}
}

// credit pays off what a settled bundle is worth. Nobody can save up.
func (a *accounts) credit(j *job) {
	if debt := a.payers[j.Payer()]; debt > 1 {
		a.payers[j.Payer()] = debt - 1
	} else {
		delete(a.payers, j.Payer())
	}
	a.addToApps(j.Apps, -1)
}

func (a *accounts) addToApps(apps Set, debt int) {
	for part := range a.apps {
		if apps.Has(format.Part(part)) {
			a.apps[part] = max(a.apps[part]+debt, 0)
		}
	}
}

// A deferral names those who have reached their limits.
type deferral struct {
	payers    []format.Address
	payerRank rank
	apps      Set
}

// collect returns who is at a limit now, if anyone is, and clears their debts.
func (a *accounts) collect() (d deferral, ok bool) {
	for _, payer := range a.debtors {
		if a.payers[payer] >= payerLimit {
			d.payers = append(d.payers, payer)
			delete(a.payers, payer)
		}
	}
	a.debtors = nil
	if len(d.payers) > 0 {
		a.lastRank++
		d.payerRank = a.lastRank
	}
	for part, debt := range a.apps {
		if debt >= appLimit {
			d.apps = d.apps.With(format.Part(part))
			a.apps[part] = 0
		}
	}
	return d, len(d.payers) > 0 || d.apps != 0
}

// rank returns a job's rank after the deferral. Of several applications it must touch
// all, or a chain could have any application deferred by adding a leg there.
func (d deferral) rank(j *job) rank {
	switch {
	case j.rank == retried:
		return retried
	case slices.Contains(d.payers, j.Payer()):
		return d.payerRank
	case d.apps != 0 && d.apps.Within(j.Apps):
		return max(j.rank, deferredWithApps)
	default:
		return j.rank
	}
}

// repeats reports whether bundles of that rank had been deferred like this before.
func (d deferral) repeats(r rank) bool {
	return r >= deferredWithPayer || r == deferredWithApps && d.apps != 0
}
