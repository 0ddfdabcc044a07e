package workload

import "tidewater.example/megablock/format"

// Banks makes all of a stream's requests those of accounts that are two of three keys. Most are
// bundles between a bank and a customer, with a reference.
type Banks struct {
	Count        int     `json:"count" must:"exist"` // of each worker, in each phase
	ResendShare  float64 `json:"resend_share"`       // sign the bank's last deal anew
	RekeyShare   float64 `json:"rekey_share"`        // replace a key; as many again try the old keys
	OfflineShare float64 `json:"offline_share"`      // of the deals have times
	// Subscribers is how many accounts the banks pay, each with a subscriber to its history.
	Subscribers int `json:"subscribers"`
}

// HasBanks reports whether any stream has.
func (w *Workload) HasBanks() bool {
	for _, s := range w.Streams {
		if s.Banks != nil {
			return true
		}
	}
	return false
}

// A Watch has so many accounts paid, and followed on so many streams.
type Watch struct {
	Accounts int `json:"accounts" must:"exist"`
	Streams  int `json:"streams" must:"exist"`
	// Unwatched is the share of the workload's payments that go to their streams' targets instead.
	Unwatched float64 `json:"unwatched_share"`
}

// Unwatched returns the share of payments that do not go to the watched accounts on purpose.
func (w *Workload) Unwatched() (share float64) {
	for _, s := range w.Streams {
		if s.Watch != nil {
			share = max(share, s.Watch.Unwatched)
		}
	}
	return share
}

// Watches returns among how many streams the watched accounts are divided, or zero if each is polled.
func (w *Workload) Watches() (count int) {
	for _, s := range w.Streams {
		if s.Watch != nil {
			count = max(count, s.Watch.Streams)
		}
	}
	return count
}

// Watched returns those of the workload's accounts that have subscribers.
func (w *Workload) Watched(accounts []format.Address) []format.Address {
	count := 0
	for _, s := range w.Streams {
		if s.Banks != nil {
			count = max(count, s.Banks.Subscribers)
		}
		if s.Watch != nil {
			count = max(count, s.Watch.Accounts)
		}
	}
	return accounts[max(w.Accounts-count, 0):w.Accounts]
}

func (p *problems) banks(where string, s Stream) {
	b := s.Banks
	p.share(where, "resend_share", b.ResendShare)
	p.share(where, "rekey_share", b.RekeyShare)
	p.share(where, "offline_share", b.OfflineShare)
	p.unless(b.Count > 0 && b.Subscribers >= 0, where, "count must be positive, and subscribers not negative")
	p.unless(b.ResendShare+b.RekeyShare <= 1, where, "resend_share and rekey_share are at most 1 together")
	p.unless(s.Reads == nil && s.Bundles == nil && s.Races == nil && s.FailShare == 0, where, "they go with no reads, bundles, races or fail_share")
}
