package format

import (
	"encoding/hex"
	"iter"
	"slices"
	"strings"

	"tidewater.example/megablock/internal/base/codec"
)

// Limits on an output.
const (
	MaxValues = 16
	// OutputSlack is how many more bytes an output's encoding may have than its leg's call.
	OutputSlack = 256

	maxOutputBytes = MaxTxBytes + OutputSlack
)

// An Output is the values that a leg returned and the events that it emitted. The node
// never looks inside either. Applications written on appkit return encoded [Value]s, and
// emit encoded [Call]s.
//
// The zero value is empty, and == compares. It is kept as its encoding, since
// nodes only carry, compare and hash it.
type Output struct{ encoding string }

const emptyOutput = "\x00\x00"

func outputOf(encoding string) Output {
	if encoding == emptyOutput {
		return Output{}
	}
	return Output{encoding}
}

// NewOutput returns the output with a copy of those values and events.
func NewOutput(values, events [][]byte) Output {
	if len(values)+len(events) == 0 {
		return Output{}
	}
	b := make([]byte, 0, 256)
	for _, list := range [][][]byte{values, events} {
		b = codec.AppendUint(b, len(list))
		for _, item := range list {
			b = codec.AppendBytes(b, item)
		}
	}
	return Output{string(b)}
}

// IsEmpty reports whether there are neither values nor events.
func (o Output) IsEmpty() bool { return o.encoding == "" }

// Size returns the bytes of the output's encoding.
func (o Output) Size() int { return max(len(o.encoding), len(emptyOutput)) }

// Fits reports whether a leg with that call may have the output.
func (o Output) Fits(call []byte) bool {
	return o.IsEmpty() || o.encoding[0] <= MaxValues && o.Size() <= len(call)+OutputSlack
}

// All returns each value and then each event, and which of the two it is. It copies nothing.
func (o Output) All() iter.Seq2[string, bool] {
	return func(yield func(item string, isEvent bool) bool) {
		if o.IsEmpty() {
			return
		}
		r := codec.NewStringReader(o.encoding)
		for _, isEvent := range [...]bool{false, true} {
			for range r.Uint() {
				if !yield(r.View(len(o.encoding), "item"), isEvent) {
					return
				}
			}
		}
	}
}

// Lists returns a copy of the values and the events.
func (o Output) Lists() (values, events [][]byte) {
	for item, isEvent := range o.All() {
		if isEvent {
			events = append(events, []byte(item))
		} else {
			values = append(values, []byte(item))
		}
	}
	return values, events
}

// Decode returns the values and events of an application that is written on appkit.
func (o Output) Decode() (values Values, events []Call, err error) {
	encodedValues, encodedEvents := o.Lists()
	for _, b := range encodedValues {
		value, err := ParseValue(b)
		if err != nil {
			return nil, nil, err
		}
		values = append(values, value)
	}
	for _, b := range encodedEvents {
		event, err := ParseCall(b)
		if err != nil {
			return nil, nil, err
		}
		events = append(events, event)
	}
	return values, events, nil
}

// String returns a readable form, such as "returned 98; emitted filled 7 40". What is
// not in appkit's encoding is shown in hexadecimal.
func (o Output) String() string {
	values, events := o.Lists()
	var parts []string
	if values != nil {
		parts = append(parts, "returned "+strings.Join(readable(values, ParseValue), " "))
	}
	if events != nil {
		parts = append(parts, "emitted "+strings.Join(readable(events, ParseCall), ", "))
	}
	return strings.Join(parts, "; ")
}

func readable[T interface{ String() string }](items [][]byte, parse func([]byte) (T, error)) []string {
	texts := make([]string, len(items))
	for i, b := range items {
		if item, err := parse(b); err == nil {
			texts[i] = item.String()
		} else {
			texts[i] = "<" + hex.EncodeToString(b) + ">"
		}
	}
	return texts
}

// Append appends the output's encoding to b.
func (o Output) Append(b []byte) []byte {
	if o.IsEmpty() {
		return append(b, emptyOutput...)
	}
	return append(b, o.encoding...)
}

// Equal reports whether two outputs are the same.
func (o Output) Equal(other Output) bool { return o == other }

// ParseOutput decodes one leg's output.
func ParseOutput(b []byte) (Output, error) {
	r := codec.NewReader(b) // With [codec.Parse] it would be on the heap, once for every result of a segment.
	output := readOutput(r)
	if err := r.Close(); err != nil {
		return Output{}, err
	}
	return output, nil
}

func readOutput(r *codec.Reader) Output {
	from := r.Rest()
	for range r.Count(MaxValues, 1, "values") {
		r.Bytes(maxOutputBytes, "value")
	}
	for range r.Count(maxOutputBytes, 1, "events") {
		r.Bytes(maxOutputBytes, "event")
	}
	encoding := from[:len(from)-r.Len()]
	if len(encoding) > maxOutputBytes {
		r.Fail("an output of %d bytes", len(encoding))
	}
	return outputOf(codec.String(encoding))
}

// Outputs has an output for each accepted leg of a transaction, or is nil if all of those are empty.
type Outputs []Output

// OrNil returns the outputs, or nil if all are empty.
func (os Outputs) OrNil() Outputs {
	if slices.ContainsFunc(os, func(o Output) bool { return !o.IsEmpty() }) {
		return os
	}
	return nil
}

// With returns the outputs of the legs before leg, and then o. Like append it may write to os.
func (os Outputs) With(leg int, o Output) Outputs {
	if os = os[:min(leg, len(os))]; o.IsEmpty() && os.OrNil() == nil {
		return nil
	}
	return append(append(slices.Grow(os, leg+1-len(os)), make(Outputs, leg-len(os))...), o)
}

// Of returns a leg's output, which is empty if there is none.
func (os Outputs) Of(leg int) Output {
	if leg < len(os) {
		return os[leg]
	}
	return Output{}
}

// Append appends the outputs' encoding to b, or nothing if there are none.
func (os Outputs) Append(b []byte) []byte {
	if len(os) == 0 {
		return b
	}
	return codec.AppendList(b, os, Output.Append)
}

// Size returns the bytes that [Outputs.Append] appends.
func (os Outputs) Size() int {
	size := min(len(os), 1)
	for _, o := range os {
		size += o.Size()
	}
	return size
}

func (os Outputs) digest() Hash { return Sum(os.appendHashed(make([]byte, 0, 256))) }

func (os Outputs) appendHashed(b []byte) []byte {
	b = append(b, tagOutputs, byte(len(os)))
	for _, o := range os {
		b = o.Append(b)
	}
	return b
}

// siblings returns the way from a result's plain leaf to its leaf with the outputs. No hash
// is zero, so the first tells whoever has only the receipt that there are outputs.
func (os Outputs) siblings() [2]Sibling { return [2]Sibling{{}, {Hash: os.digest()}} }

// ParseOutputs decodes a transaction's outputs, of which some must not be empty.
func ParseOutputs(b []byte) (Outputs, error) { return codec.Parse(b, readOutputs) }

func readOutputs(r *codec.Reader) Outputs { return readOutputsInto(new(codec.Slab[Output]), r) }

func readOutputsInto(slab *codec.Slab[Output], r *codec.Reader) Outputs {
	os := Outputs(slab.List(r, MaxLegs, len(emptyOutput), "outputs", readOutput))
	if os.OrNil() == nil {
		r.Fail("outputs that are all empty")
	}
	return os
}

// appendTail appends a list of count elements that are encoded already, or nothing if there are none.
func appendTail(b []byte, count int, elements []byte) []byte {
	if count == 0 {
		return b
	}
	return append(codec.AppendUint(b, count), elements...)
}

// readTail calls read for each element that [appendTail] wrote.
func readTail(r *codec.Reader, read func()) {
	if r.Len() == 0 {
		return
	}
	count := r.Count(r.Len(), 1, "outputs")
	if count == 0 {
		r.Fail("an empty list of outputs")
	}
	for i := 0; i < count && r.Err() == nil; i++ {
		read()
	}
}
