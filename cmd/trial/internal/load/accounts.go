package load

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync"

	"filippo.io/edwards25519"

	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

// Accounts are the accounts at genesis: the workload's, then the carriers of its spikes,
// and then its payers that have several keys. Each with a key takes 64 bytes.
type Accounts struct {
	Addresses []format.Address
	scalars   []edwards25519.Scalar // the private keys, as a [pen] wants them
	root      [32]byte
}

// NewAccounts derives the accounts from the workload's seed, on all cores.
func NewAccounts(w *workload.Workload) *Accounts {
	const fewest = 2 // a transfer needs somebody to go to
	count := max(fewest, w.Accounts+len(schedule.Carriers(w)))
	a := &Accounts{make([]format.Address, count), make([]edwards25519.Scalar, count), w.Derive("accounts")}
	var workers sync.WaitGroup
	for worker, of := 0, runtime.GOMAXPROCS(0); worker < of; worker++ {
		workers.Go(func() {
			for from := worker * runOfKeys; from < count; from += of * runOfKeys {
				a.derive(from, min(from+runOfKeys, count))
			}
		})
	}
	workers.Wait()
	a.addPayers(w)
	return a
}

// Only the first seededKeys accounts have a seed. The rest are a pen's nonces, with one pen for
// each runOfKeys. Those are as good to a validator, and twenty million take seconds where seeds took minutes.
const (
	runOfKeys  = 1 << 10
	seededKeys = 16 * runOfKeys
)

func (a *Accounts) derive(from, to int) {
	steps := newPen(a.seed(from))
	for i := from; i < to; i++ {
		if i < seededKeys {
			key := secretOf(a.seed(i))
			a.Addresses[i], a.scalars[i] = key.address, key.scalar
		} else {
			key := steps.next()
			a.Addresses[i], a.scalars[i] = key.point, key.secret
		}
	}
}

// addPayers adds those that are no key's own account. Streams may share some.
func (a *Accounts) addPayers(w *workload.Workload) {
	added := map[format.Address]bool{}
	for _, name := range w.StreamNames() {
		payments := w.Streams[name].Payments
		if payments == nil || payments.Signers == nil {
			continue
		}
		payers := newRoll(w, payments, a)
		for n := range payers.count {
			if party, _ := payers.payer(n); len(party.Policy.Keys) > 1 && !added[party.Account] {
				a.Addresses, added[party.Account] = append(a.Addresses, party.Account), true
			}
		}
	}
}

func (a *Accounts) secret(account int) secret {
	return secret{a.scalars[account], a.Addresses[account]}
}

func (a *Accounts) seed(account int) [ed25519.SeedSize]byte {
	var input [40]byte
	copy(input[:], a.root[:])
	binary.BigEndian.PutUint64(input[32:], uint64(account))
	return sha256.Sum256(input[:])
}

// Key returns that of one of the first [seededKeys] accounts.
func (a *Accounts) Key(account int) ed25519.PrivateKey {
	seed := a.seed(account)
	return append(append(make([]byte, 0, ed25519.PrivateKeySize), seed[:]...), a.Addresses[account][:]...)
}
