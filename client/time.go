package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// ErrNoSuchTime means that a moment lies before the first megablock, or that the chain has yet to pass it.
var ErrNoSuchTime = errors.New("the chain has no height for that time")

// awaitedTime is how far beyond the newest megablock a moment may lie, for [Client.HeightAt] to wait until the chain has passed it.
const awaitedTime = 3 * time.Second

// HeightAt returns the last height whose megablock's time is not after a moment, for [ReadOptions.Height].
// It has verified the certificates of that height and the next, so every client finds the same one.
// It ignores o.Height, and takes a few calls of [Client.Roots].
func (c *Client) HeightAt(ctx context.Context, moment time.Time, o ReadOptions) (format.Height, error) {
	at := func(height format.Height) (*format.Manifest, error) {
		o.Height = height
		certificate, err := c.Roots(ctx, o)
		if err != nil {
			return nil, err
		}
		return certificate.Manifest, nil
	}
	return searchTime(moment.UnixMilli(), c.interval(), func(height format.Height) (*format.Manifest, error) {
		// Any height after the moment will do for the newest, which no node can tell while the chain stands still.
		if seen := max(c.minHeight, c.Height()); height == 0 && seen > 0 {
			if m, err := at(seen); err == nil && m.Time > moment.UnixMilli() {
				return m, nil
			}
		}
		return at(height)
	})
}

// searchTime is [Client.HeightAt], given the manifest of any height, or of the newest for zero. Their times never fall.
func searchTime(moment int64, interval time.Duration, at func(format.Height) (*format.Manifest, error)) (format.Height, error) {
	after, err := at(0)
	for ; err == nil && after.Time <= moment; after, err = at(after.Height + 1) {
		if moment-after.Time > (awaitedTime + 2*interval).Milliseconds() {
			return 0, fmt.Errorf("%w: its newest, %d, is of %s", ErrNoSuchTime, after.Height, timeText(after.Time))
		}
	}
	if err != nil {
		return 0, err
	}
	// The answer lies below after, and not below before unless that is pruned. Each probe goes by the pace
	// between the last two, and if two in a row have not halved the range, the next is in its middle.
	var before, hint format.Height
	var pruned error
	last, pace, earlier := after, interval.Seconds()*1000, after.Height
	for probes := 1; before+1 < after.Height; probes++ {
		guess := float64(last.Height) + float64(moment-last.Time)/max(pace, 1)
		if hint > before {
			guess, hint = float64(hint), 0
		}
		if probes%3 == 0 {
			width := after.Height - before
			if probes > 3 && width > earlier/2 {
				guess, width = float64(before+width/2), width/2
			}
			earlier = width
		}
		probe := format.Height(min(max(guess, float64(before+1)), float64(after.Height-1)))
		m, err := at(probe)
		if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == apiv1.ErrorCode_ERROR_CODE_PRUNED {
			before, pruned = probe, err
			if hint = refusal.Oldest; hint > after.Height {
				hint = 0
			}
			continue
		} else if err != nil {
			return 0, err
		}
		last, pace = m, float64(m.Time-last.Time)/(float64(m.Height)-float64(last.Height))
		if m.Time > moment {
			after = m
		} else {
			before, pruned = probe, nil
		}
	}
	switch {
	case pruned != nil:
		return searchBelowGaps(moment, after.Height, pruned, at)
	case before == 0:
		return 0, fmt.Errorf("%w: its first is of %s", ErrNoSuchTime, timeText(after.Time))
	}
	return before, nil
}

// searchBelowGaps looks for a moment from the first height up, since what was pruned may have been only a gap in an archive.
// A node that refuses a height names the next that it has.
func searchBelowGaps(moment int64, top format.Height, pruned error, at func(format.Height) (*format.Manifest, error)) (format.Height, error) {
	// The time of before is not after the moment. That of after is, if it is kept.
	before, after, kept := format.Height(0), top, true
	for probe := format.Height(1); before+1 < after; probe = before + (after-before)/2 {
		m, err := at(probe)
		refusal, _ := errors.AsType[*Error](err)
		inGap := hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED)
		if inGap && probe < refusal.Oldest && refusal.Oldest < after {
			m, err = at(refusal.Oldest)
		}
		switch {
		case hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED), err == nil && m.Time > moment:
			after, kept = probe, !inGap
		case err != nil:
			return 0, err
		default:
			before = m.Height
		}
	}
	if before == 0 || !kept {
		return 0, pruned
	}
	return before, nil
}

func timeText(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339Nano)
}
