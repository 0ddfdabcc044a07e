package catchup

import (
	"context"
	"maps"
	"path"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
)

// A closable is a copy of an application in a test.
type closable interface {
	protocol.Application
	Close() error
}

// TestWithRanges repeats the tests whose rules hold for both ways back. By themselves they use snapshots.
func TestWithRanges(t *testing.T) {
	t.Parallel()
	for _, test := range []func(*testing.T){
		TestAnApplicationIsRestoredPastABadPeer,
		TestAnImportStartsAnewWhenPeersHaveMovedOn,
		TestAnApplicationIsRestoredFromAFollower,
		TestAnImportEndsWhenTheApplicationComesBackWithAnotherState,
		TestAnApplicationThatGetsNoSnapshotReplaysWhatItsNodeHasPruned,
		TestAnImportByChoiceThatNobodyServesLeavesNoTrace,
		TestTheBackfillGoesOnWhileAnImportWaits,
		TestAnImportThatNobodyServesEndsOnceTheBackfillAllowsAReplay,
		TestALiarThatDripsChunksCannotHoldUpAReplay,
		TestAnApplicationThatHangsInAnImportHoldsUpNoOther,
		TestAnUpgradeSkipsNoHeightThatAnArchiveHasYetToRun,
		TestDamageBelowItsGapDoesNotStopAnArchiveThatLostAnApplicationsData,
		TestAnApplicationSkipsADamagedHeightThatThePeersHavePruned,
		TestAnApplicationPassesAGapThatHasLeftItAsItWas,
		TestAnImportByChoiceSkipsNoResultsThatNoPeerSupplies,
		TestAnImportThatIsAMustSkipsNoResultsThatNoPeerSupplies,
		TestAnUpgradedApplicationSkipsNoResultsUntilMostPeersHavePrunedThem,
		TestAnUpgradedApplicationSkipsNoResultsThatItsPeersHaveOnlyJumpedOver,
		TestResultsAreDurableBeforeAnImportPassesOverThem,
		TestAnImportSkipsNoResultsOfHeightsThatTheNodeHasYetToApply,
		TestAnImportSkipsNoResultsBeyondAHole,
		TestAnImportSkipsNoResultsBetweenAHoleAndAGap,
		TestAnImportSkipsNoResultsOfAnApplicationThatFirstAnsweredAfterAGap,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}

// wayBack gives a copy snapshots in the place of its ranges, unless the test is one of [TestWithRanges].
func (n *network) wayBack(host *appkit.Host, chunkBits int) closable {
	if strings.HasPrefix(n.t.Name(), "TestWithRanges/") {
		return host
	}
	return &chunked{Host: host, bits: chunkBits, leases: map[int]format.Height{}}
}

// exports returns for how many chunks and ranges a node has been asked.
func (f *face) exports() int64 { return f.asked[kindChunk].Load() + f.asked[kindRange].Load() }

// A chunked application has snapshots as the protocol describes them, and no ranges. Its state must never change.
// It keeps its recent heights, four more for importers, and two landmarks once it has refused a fifth.
type chunked struct {
	*appkit.Host
	bits int // of the ranges that are its chunks

	mu        sync.Mutex
	leases    map[int]format.Height
	crowdedAt format.Height
}

func (c *chunked) Info(ctx context.Context) (protocol.Info, error) {
	info, err := c.Host.Info(ctx)
	info.Snapshots, info.Ranges = true, false
	return info, err
}

func (c *chunked) want(index int, height format.Height) ranges.Want {
	return ranges.Want{Range: ranges.Range{Prefix: [32]byte{byte(index << (8 - c.bits))}, Bits: c.bits}, Height: height}
}

func (c *chunked) Export(ctx context.Context, height format.Height, index, importer int) (protocol.Chunk, error) {
	const recent, mostLeased = 64, 4
	c.mu.Lock()
	defer c.mu.Unlock()
	info, err := c.Info(ctx)
	landmark := c.crowdedAt > 0 && height > c.crowdedAt && height == protocol.Landmark(height) && height+2*4096 > info.Height
	if err != nil || height > info.Height || height+recent < info.Height && !landmark && !slices.Contains(slices.Collect(maps.Values(c.leases)), height) {
		return protocol.Chunk{}, protocol.ErrHeightNotKept
	}
	if c.leases[importer] = height; len(slices.Compact(slices.Sorted(maps.Values(c.leases)))) > mostLeased {
		if delete(c.leases, importer); c.crowdedAt == 0 {
			c.crowdedAt = info.Height
		}
	}
	reply, err := c.ExportRange(ctx, c.want(index, info.Height))
	return protocol.Chunk{Data: append([]byte{byte(index)}, reply.Data...), Count: 1 << c.bits}, err
}

func (c *chunked) Import(ctx context.Context, height format.Height, root format.Hash, chunk []byte) (progress protocol.ImportProgress, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	held, err := c.HeldRanges(ctx)
	if err != nil || held.Height == height {
		return protocol.ImportProgress{Done: err == nil}, err
	}
	if chunk != nil {
		if len(chunk) == 0 || chunk[0]>>c.bits > 0 {
			return progress, protocol.ErrBadChunk
		}
		w := c.want(int(chunk[0]), height)
		if tooLarge, err := c.ImportRange(ctx, w, root, chunk[1:]); err != nil {
			return progress, err
		} else if !tooLarge {
			held.Ranges.Set(w.Range, height)
		}
	}
	for index := range 1 << c.bits {
		if held.Ranges.Over(c.want(index, height).Range)[0].Value != height {
			progress.Missing = append(progress.Missing, index)
		}
	}
	switch len(progress.Missing) {
	case 0:
		return protocol.ImportProgress{Done: true}, c.CommitRanges(ctx, height, root)
	case 1 << c.bits:
		progress.Missing = []int{0}
	}
	return progress, nil
}
