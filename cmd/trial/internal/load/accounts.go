package load

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"runtime"
	"sync"

	"filippo.io/edwards25519"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

// Accounts are the accounts at genesis: the workload's, then the carriers of
// its spikes. Each takes 64 bytes.
type Accounts struct {
	Addresses []format.Address
	scalars   []edwards25519.Scalar // the private keys, as a [pen] wants them
	secret    [32]byte
}

// NewAccounts derives the accounts from the workload's seed, on all cores.
func NewAccounts(w *workload.Workload) *Accounts {
	const fewest = 2 // a transfer needs somebody to go to
	count := max(fewest, w.Accounts+len(schedule.Carriers(w)))
	a := &Accounts{make([]format.Address, count), make([]edwards25519.Scalar, count), w.Derive("accounts")}
	var workers sync.WaitGroup
	for worker, of := 0, runtime.GOMAXPROCS(0); worker < of; worker++ {
		workers.Go(func() {
			for i := worker * count / of; i < (worker+1)*count/of; i++ {
				seed := a.seed(i)
				a.Addresses[i] = format.Address(voi.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
				expanded := sha512.Sum512(seed[:])
				sized(a.scalars[i].SetBytesWithClamping(expanded[:32]))
			}
		})
	}
	workers.Wait()
	return a
}

func (a *Accounts) seed(account int) [ed25519.SeedSize]byte {
	var input [40]byte
	copy(input[:], a.secret[:])
	binary.BigEndian.PutUint64(input[32:], uint64(account))
	return sha256.Sum256(input[:])
}

// Key returns an account's.
func (a *Accounts) Key(account int) ed25519.PrivateKey {
	seed := a.seed(account)
	return append(append(make([]byte, 0, ed25519.PrivateKeySize), seed[:]...), a.Addresses[account][:]...)
}
