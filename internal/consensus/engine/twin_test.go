package engine

import (
	"crypto/ed25519"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// fenceTwin has the chain record the start of another machine with the moved key, which signs from the height above.
func (a *arena) fenceTwin() format.Height {
	peer := a.seats[unmetPeer]
	request := wire.FenceRequest{Above: peer.Newest() + 1, Mark: certificate.MarkOf(a.seats[movedKey].voter.stint.get().Number+1, false)}
	for i, s := range a.seats {
		if i != movedKey {
			s.voter.hearRequest(movedKey, request.Append(nil))
		}
	}
	var fence format.Height
	for next := request.Above; fence <= request.Above; next++ {
		if next > request.Above+10 {
			a.t.Fatalf("the script has failed: the chain has the fences %v", peer.newestFences())
		}
		must.Get(peer.Await(a.t.Context(), next))
		fence = peer.newestFences().Of(movedKey).Height
	}
	return fence
}

func TestARunningKeyThatSeesATwinsFenceSignsNothingBeforeItsOwn(t *testing.T) {
	t.Parallel()
	inFencedArena(t, movedKey, func(t *testing.T, a *arena, s *seat) {
		twins := a.fenceTwin()
		if !a.within(time.Minute, func() bool { return s.Status().LastSigned > twins }) {
			t.Fatal(s.Status().Reason)
		}
		if own := s.newestFences().Of(movedKey); own.Height <= twins || own.WasOwed() || s.voter.signer.Record().Abstain < own.Height {
			t.Errorf("its twin signs above height %d, and it has signed at %d with the fence %+v", twins, s.Status().LastSigned, own)
		}
	})
}

func TestTwinsDoNotTakeAKeyFromEachOtherForEver(t *testing.T) {
	t.Parallel()
	inFencedArena(t, movedKey, func(t *testing.T, a *arena, s *seat) {
		var twins format.Height
		signs := func() bool { return s.Status().LastSigned > twins }
		if twins = a.fenceTwin(); !a.within(time.Minute, signs) {
			t.Fatal(s.Status().Reason)
		}
		twins = a.fenceTwin()
		must.Get(s.Await(t.Context(), twins+20))
		if reason := s.Status().Reason; signs() || s.newestFences().Of(movedKey).Height != twins || !strings.Contains(reason, "stop one") {
			t.Errorf("it has taken the key back again, or says %q", reason)
		}
		a.stop(movedKey)
		if a.start(movedKey); !a.within(time.Minute, signs) {
			t.Errorf("after a restart it says %q", s.Status().Reason)
		}
	})
}

func TestTheMachineThatGaveWayVotesOnceItsTwinHasStopped(t *testing.T) {
	t.Parallel()
	inFencedArena(t, movedKey, func(t *testing.T, a *arena, s *seat) {
		var twins format.Height
		signs := func() bool { return s.Status().LastSigned > twins }
		if twins = a.fenceTwin(); !a.within(time.Minute, signs) {
			t.Fatal(s.Status().Reason)
		}
		twins = a.fenceTwin()
		for height := twins + 1; height < twins+2*twinAbsence; height += twinAbsence / 2 {
			c := must.Get(s.Await(t.Context(), height))
			s.voter.witnessCertificate(&certificate.Certificate{Height: c.Height, Signers: []int{movedKey}})
		}
		if signs() || s.newestFences().Of(movedKey).Height != twins {
			t.Error("it has taken the key back while its twin voted")
		}
		if !a.within(time.Minute, signs) {
			t.Errorf("a minute after its twin's last vote it says %q", s.Status().Reason)
		}
	})
}

// greetAsTwin leaves the peers the stint of another machine that has just started with the moved key.
func (a *arena) greetAsTwin() {
	s := wire.Stint{Number: stintAfter(a.seats[movedKey].voter.stint.get().Number, time.Now()).Number}
	copy(s.Signature[:], ed25519.Sign(certificatetest.Key(movedKey), s.SignBytes(a.roster.chainID)))
	for i, peer := range a.seats {
		if i != movedKey {
			must.Get(peer.stints.exchange(a.t.Context(), movedKey, s))
		}
	}
}

// Its requests for a fence reach nobody, so it could only have recovered as after a reboot, or have taken the twin's fence for its own.
func staysSilentBesideATwin(t *testing.T, a *arena, s *seat) {
	a.greetAsTwin()
	time.Sleep(time.Second)
	twins := a.fenceTwin()
	must.Get(s.Await(t.Context(), twins+20))
	if status := s.Status(); status.LastSigned >= twins || !strings.Contains(status.Reason, "runs twice") {
		t.Errorf("its twin signs above height %d, and it has signed at %d and says %q", twins, status.LastSigned, status.Reason)
	}
}

func (a *arena) muteRequests() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.mute = func(from int, topic mesh.Topic) bool { return from == movedKey && topic == wire.FenceTopic }
}

func TestARunningKeyDoesNotTakeATwinsStartForAReboot(t *testing.T) {
	t.Parallel()
	inFencedArena(t, movedKey, func(t *testing.T, a *arena, s *seat) {
		a.muteRequests()
		g := s.greeting // It is to greet one peer again and again, as it does one that cannot vouch.
		go a.within(2*time.Second, func() bool {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.peers[unmetPeer].vouched = false
			return s.voter.signer.Record().Lost
		})
		staysSilentBesideATwin(t, a, s)
	})
}

func TestAKeyThatOwesItsFenceNoticesATwin(t *testing.T) {
	t.Parallel()
	inRecoveredArena(t, staysSilentBesideATwin)
}

func TestTwoMachinesThatWaitDoNotShareAFence(t *testing.T) {
	t.Parallel()
	inFencedArena(t, movedKey, func(t *testing.T, a *arena, s *seat) {
		a.muteRequests()
		a.stop(movedKey)
		s.fs = vfs.NewMem()
		a.start(movedKey)
		time.Sleep(time.Second)
		twins := a.fenceTwin()
		if must.Get(s.Await(t.Context(), twins+20)); s.Status().LastSigned > twins {
			t.Errorf("it signs above its twin's fence at height %d", twins)
		}
	})
}

// The first run is cut off and put aside while a copy of its disk and memo goes on, and so stands for a snapshot of memory that is resumed.
// The newest certificates lack the copy's precommits, so they show nothing.
func TestAResumedSnapshotLearnsOfItsLaterVotesFromThoseWhoBringItUpToDate(t *testing.T) {
	const key = 0
	var unheard atomic.Bool
	inFlight(t, 4, func(a *arena) {
		a.withhold = func(from, _ int, s signer.Statement) bool {
			return from == key && s.Step == signer.Precommit && unheard.Load()
		}
	}, func(t *testing.T, a *arena) {
		snapshot := a.seats[key]
		link, copied := snapshot.plug, &seat{fs: snapshot.fs.CrashClone(vfs.CrashCloneCfg{}), chain: &fakeChain{self: key}}
		check(t, copied.memo().Write(snapshot.memo().Read()))
		snapshot.chain.unready.Store(true)
		link.frozen.Store(true)
		a.place(key, copied)
		a.start(key)
		a.failedRounds(1, 30)
		unheard.Store(true)
		a.failedRounds(1, 30)
		a.stop(key)
		a.mu.Lock()
		a.seats[key], snapshot.plug = snapshot, link
		a.mu.Unlock()
		link.frozen.Store(false)
		snapshot.chain.unready.Store(false)
		if !a.within(10*time.Second, func() bool { return snapshot.voter.signer.Record().Abstain > 0 }) {
			t.Error("it has gone on by its old record")
		}
	})
}

// Each raises its stint above the other's when a peer shows that.
func TestOneOfTwoMachinesThatWaitAtOnceComesToVote(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{0, time.Millisecond, 100 * time.Millisecond} {
		inFencedArena(t, movedKey, func(t *testing.T, a *arena, _ *seat) {
			one, other := emptySeat(movedKey), emptySeat(movedKey)
			a.moveTo(movedKey, one)
			defer one.halt()
			time.Sleep(gap)
			a.place(movedKey, other)
			a.start(movedKey)
			if !a.within(time.Minute, func() bool { return one.voter.secured.Load() || other.voter.secured.Load() }) {
				t.Errorf("%v apart, they say %q and %q", gap, one.Status().Reason, other.Status().Reason)
			}
		})
	}
}
