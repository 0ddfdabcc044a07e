package engine

import (
	"crypto"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/signer"
)

// A strictRemote is validator 0's key. It signs at no height below its last, and rests after a refusal.
type strictRemote struct {
	crypto.Signer
	roster  *roster
	last    atomic.Uint64
	resting atomic.Bool
}

func (r *strictRemote) Connected() bool { return !r.resting.Load() }

func (r *strictRemote) SignStatement(s signer.Statement) (signer.Statement, error) {
	if s.Height < format.Height(r.last.Load()) {
		r.resting.Store(true)
		time.AfterFunc(250*time.Millisecond, func() { r.resting.Store(false) })
		return s, errors.New("height regression")
	}
	r.last.Store(uint64(s.Height))
	return resign(r.roster, 0, s), nil
}

// Validator 0 alone had seen the open height decided, and had voted at the next, when half lost their disks.
func TestARecoveryNamesTheRemoteSignerThatIsAHeightAhead(t *testing.T) {
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		remote := &strictRemote{Signer: certificatetest.Key(0), roster: a.roster}
		a.seats[0].remote = remote
		a.start(0, 1, 2, 3)
		must.Get(a.seats[0].Await(t.Context(), 5))
		a.stop(0, 1)
		time.Sleep(5 * time.Second)
		open := a.seats[2].Newest() + 1
		remote.last.Store(uint64(open + 1))
		for i := range 2 {
			a.seats[i].fs = vfs.NewMem()
			check(t, signer.Recover(a.seats[i].fs, "signer", nil))
		}
		a.start(0, 1)
		time.Sleep(time.Minute)
		if !a.within(time.Second, func() bool {
			reason := a.seats[0].Status().Reason
			return strings.Contains(reason, "remote signer") && strings.Contains(reason, fmt.Sprint("height ", open+1))
		}) {
			t.Errorf("its status says: %s", a.seats[0].Status().Reason)
		}

		remote.last.Store(0) // as the handbook says
		if !a.decidesWithin(10*time.Minute, open+3, 0, 1, 2, 3) || len(a.twice) > 0 {
			t.Errorf("it is at height %d, and signed twice: %v", a.seats[2].Newest(), a.twice)
		}
	})
}
