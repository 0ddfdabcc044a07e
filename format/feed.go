package format

import (
	"fmt"
	"slices"
)

// MaxFedBytes bounds a value that a feed takes. An output may be longer than its call, so
// without a bound each leg could be many times as long as the one before.
const MaxFedBytes = 64

// FeedAt returns the feed that puts a value of an earlier leg before one of the arguments that
// a leg's call is signed with, or after them all. The call is that of an application written on appkit.
func FeedAt(legs []Leg, leg, argument, from, value int) (Feed, error) {
	if from < 0 || from >= leg || leg >= min(len(legs), MaxLegs) || value < 0 || value >= MaxValues {
		return Feed{}, fmt.Errorf("leg %d cannot take value %d of leg %d: a leg takes one of the %d values of an earlier one", leg, value, from, MaxValues)
	}
	_, rest, err := CutMethod(legs[leg].Call)
	for i := 0; i < argument && err == nil; i++ {
		_, rest, err = CutValue(rest)
	}
	if err != nil {
		return Feed{}, fmt.Errorf("leg %d is no call with %d arguments: %w", leg, argument, err)
	}
	return Feed{Leg: uint8(leg), Offset: len(legs[leg].Call) - len(rest), From: uint8(from), Value: uint8(value)}, nil
}

// In returns the feed's value among a bundle's outputs, and whether there is one that it can take.
func (f Feed) In(outputs Outputs) ([]byte, bool) {
	values, _ := outputs.Of(int(f.From)).Lists()
	if int(f.Value) >= len(values) || len(values[f.Value]) > MaxFedBytes {
		return nil, false
	}
	return values[f.Value], true
}

// Fed returns a leg's call, with what value gives for each feed into it.
func (s Sections) Fed(leg int, call []byte, value func(Feed) []byte) []byte {
	for _, f := range slices.Backward(s.Feeds) {
		if int(f.Leg) == leg {
			call = slices.Concat(call[:f.Offset], value(f), call[f.Offset:])
		}
	}
	return call
}

// Call returns a leg's call as its application sees it, given the outputs of the legs before.
// A value that those lack is left out.
func (tx *Tx) Call(leg int, outputs Outputs) []byte {
	if !tx.HasFeeds() {
		return tx.Legs[leg].Call
	}
	return tx.tail.Fed(leg, tx.Legs[leg].Call, func(f Feed) []byte {
		value, _ := f.In(outputs)
		return value
	})
}

// HasFeeds reports whether any leg takes a value of another.
func (tx *Tx) HasFeeds() bool { return tx.tail != nil && tx.tail.Feeds != nil }
