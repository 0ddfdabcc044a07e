package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/heights"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestTheSearchForATimeFindsTheLastHeightBeforeIt(t *testing.T) {
	const heights = 1 << 18
	dice := rand.New(rand.NewPCG(1, 2))
	steady := func() int64 { return 240 + dice.Int64N(30) }
	for name, c := range map[string]struct {
		gap             func() int64
		oldest, claimed format.Height
		mostProbes      int
	}{
		"steady":            {steady, 1, 0, 8},
		"stalls and bursts": {func() int64 { return dice.Int64N(2) << dice.IntN(1+dice.IntN(24)) }, 1, 0, 60},
		"pruned":            {steady, heights / 2, heights / 2, 10},
		"a false oldest":    {steady, heights / 2, 1 << 60, 60},
	} {
		times := []int64{0, 1000}
		for len(times) <= heights {
			times = append(times, times[len(times)-1]+c.gap())
		}
		probes, most := 0, 0
		at := func(height format.Height) (*format.Manifest, error) {
			probes++
			if height = cmp.Or(height, heights); height < c.oldest {
				return nil, &Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, Oldest: c.claimed}
			}
			return &format.Manifest{Height: height, Time: times[height]}, nil
		}
		for range 2000 {
			moment := times[1+dice.IntN(heights-100)] + dice.Int64N(3) - 1
			want := format.Height(sort.Search(len(times), func(i int) bool { return times[i] > moment }) - 1)
			probes = 0
			got, err := searchTime(moment, 250*time.Millisecond, at)
			if want >= c.oldest && got != want || want > 0 && want < c.oldest && !hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) {
				t.Fatalf("%s: it finds height %d for %d: %v", name, got, want, err)
			}
			most = max(most, probes)
		}
		if t.Logf("%s: at most %d probes", name, most); most > c.mostProbes {
			t.Errorf("%s: that is over %d", name, c.mostProbes)
		}
		for _, moment := range []int64{999, times[heights] + 10_000} {
			if _, err := searchTime(moment, 250*time.Millisecond, at); c.oldest == 1 && !errors.Is(err, ErrNoSuchTime) {
				t.Errorf("%s: outside the chain's time: %v", name, err)
			}
		}
	}
}

func TestTheSearchForATimePassesAnArchivesGap(t *testing.T) {
	at := func(height format.Height) (*format.Manifest, error) {
		if height = cmp.Or(height, 1000); height > 100 && height < 900 {
			return nil, &Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, Oldest: 900}
		}
		return &format.Manifest{Height: height, Time: 100 * int64(height)}, nil
	}
	for want := format.Height(1); want < 1000; want++ {
		got, err := searchTime(100*int64(want)+1, 250*time.Millisecond, at)
		if inGap := want >= 100 && want < 900; inGap != hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) || !inGap && got != want {
			t.Fatalf("it finds height %d for %d: %v", got, want, err)
		}
	}
}

func TestTheSearchForATimeFindsAStretchBetweenTwoGaps(t *testing.T) {
	kept := heights.Above(199, 210).Plus(heights.Above(300, 302)).Plus(heights.Above(700, 750)).Plus(heights.From(900))
	at := func(height format.Height) (*format.Manifest, error) {
		if height = cmp.Or(height, 1000); !kept.Has(height) {
			return nil, &Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, Oldest: kept.Within(heights.From(height))[0].Base + 1}
		}
		return &format.Manifest{Height: height, Time: 100 * int64(height)}, nil
	}
	for want := format.Height(1); want < 1000; want++ {
		got, err := searchTime(100*int64(want)+1, 250*time.Millisecond, at)
		if known := kept.Has(want) && kept.Has(want+1); known == hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) || known && got != want {
			t.Fatalf("it finds height %d for %d: %v", got, want, err)
		}
	}
}

func TestOfSeveralNodesThatHavePrunedAHeightTheOneWithTheNextIsReported(t *testing.T) {
	var o objections
	for endpoint, oldest := range []format.Height{900, 200, 800} {
		o.add(endpoint, &Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, Oldest: oldest})
	}
	if o.pruned.Oldest != 200 {
		t.Errorf("it names height %d", o.pruned.Oldest)
	}
}
