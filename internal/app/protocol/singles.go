package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"tidewater.example/megablock/format"
	encoding "tidewater.example/megablock/internal/base/codec"
)

// Nearly every transaction is a single, and as an [Item] and a [Result] each costs both processes some hundred bytes of
// structures with pointers. So an application with [Info.Flat] gets a segment as one string of bytes, which is read where
// it lies, and answers likewise. docs/reference/application-protocol.md has both encodings.

// Singles are items that each have [Item.Single]. The zero value is empty.
type Singles struct {
	count   int
	data    []byte
	bounded bool // some have a LegGrowth
}

// typicalSingleBytes is about a transfer's sender and call.
const typicalSingleBytes = 96

// NewSingles returns an empty list with room for about so many.
func NewSingles(count int) *Singles { return &Singles{data: make([]byte, 0, count*typicalSingleBytes)} }

// Len returns how many there are, which is zero if s is nil.
func (s *Singles) Len() int {
	if s == nil {
		return 0
	}
	return s.count
}

// Add appends a copy of a single. Its growth is [Item.LegGrowth].
func (s *Singles) Add(sender format.Address, growth *uint64, call []byte) {
	var bound uint64
	if growth != nil {
		bound, s.bounded = *growth+1, true
	}
	s.count, s.data = s.count+1, encoding.AppendBytes(encoding.AppendUint(append(s.data, sender[:]...), bound), call)
}

// A Single is one of [Singles], and shares their memory.
type Single struct {
	Sender *format.Address
	Call   []byte
	bound  uint64 // one more than its LegGrowth, or zero
}

// Growth returns its [Item.LegGrowth], if it has one.
func (s Single) Growth() (most uint64, ok bool) { return s.bound - 1, s.bound > 0 }

// cutSingle returns a nil Sender unless b begins with a whole single.
func cutSingle(b []byte) (s Single, rest []byte) {
	const senderBytes = len(format.Address{})
	if len(b) <= senderBytes {
		return Single{}, nil
	}
	bound, boundBytes := encoding.CutUint(b[senderBytes:])
	size, sizeBytes := encoding.CutUint(b[senderBytes+boundBytes:])
	if rest = b[senderBytes+boundBytes+sizeBytes:]; boundBytes == 0 || sizeBytes == 0 || size > uint64(len(rest)) {
		return Single{}, nil
	}
	return Single{(*format.Address)(b), rest[:size:size], bound}, rest[size:]
}

// All yields each single with its index.
func (s *Singles) All() iter.Seq2[int, Single] {
	return func(yield func(int, Single) bool) {
		var single Single
		for i, rest := 0, s.data; i < s.count; i++ {
			if single, rest = cutSingle(rest); !yield(i, single) {
				return
			}
		}
	}
}

// Chunks cuts the list into pieces of a size, of which the last may be shorter. They share its memory.
func (s *Singles) Chunks(size int) (chunks []Singles) {
	for left, rest := s.count, s.data; left > 0; left -= size {
		chunk := Singles{min(size, left), rest, s.bounded}
		for range chunk.count {
			_, rest = cutSingle(rest)
		}
		chunk.data = chunk.data[:len(chunk.data)-len(rest)]
		chunks = append(chunks, chunk)
	}
	return chunks
}

// An ItemBuffer turns singles into items, and uses its memory again each time.
type ItemBuffer struct {
	items   []Item
	legs    []Leg
	growths []uint64
}

// Of returns the items of some singles, which are good until the next call.
func (b *ItemBuffer) Of(s *Singles) []Item {
	b.reserve(s.count)
	for i, single := range s.All() {
		b.set(i, single)
	}
	return b.items[:s.count]
}

// One is like [ItemBuffer.Of] for one single.
func (b *ItemBuffer) One(single Single) *Item {
	b.reserve(1)
	b.set(0, single)
	return &b.items[0]
}

func (b *ItemBuffer) reserve(count int) {
	if len(b.items) < count {
		b.items, b.legs, b.growths = make([]Item, count), make([]Leg, count), make([]uint64, count)
		for i := range b.items {
			b.items[i] = Item{Legs: b.legs[i : i+1 : i+1], Single: true}
		}
	}
}

func (b *ItemBuffer) set(i int, single Single) {
	b.items[i].Sender, b.items[i].LegGrowth, b.legs[i].Call = *single.Sender, nil, single.Call
	if growth, ok := single.Growth(); ok {
		b.growths[i], b.items[i].LegGrowth = growth, &b.growths[i]
	}
}

// withGrowth returns a copy in which each LegGrowth is replaced.
func (s *Singles) withGrowth(replace func(*uint64) *uint64) *Singles {
	changed, buffer := &Singles{data: make([]byte, 0, len(s.data)+4*s.count)}, new(ItemBuffer)
	for _, single := range s.All() {
		changed.Add(*single.Sender, replace(buffer.One(single).LegGrowth), single.Call)
	}
	return changed
}

// parseSingles keeps b.
func parseSingles(b []byte) (*Singles, error) {
	s := &Singles{data: b}
	for single := (Single{}); len(b) > 0; s.count++ {
		if single, b = cutSingle(b); single.Sender == nil || s.count == MaxItems {
			return nil, errors.New("singles that are cut short, or too many")
		}
		s.bounded = s.bounded || single.bound > 0
	}
	return s, nil
}

// SingleResults answer [Singles]. Each has its Effects, and only those that were rejected or have an output have more.
type SingleResults struct {
	effects []byte
	remarks []byte
	next    int // the index after that of the last remark
}

const effectsBytes = 4

// NewSingleResults returns the results of so many singles, which have all applied without effects or output.
func NewSingleResults(count int) *SingleResults {
	return &SingleResults{effects: make([]byte, count*effectsBytes)}
}

// SetEffects may run beside any call that is for another index.
func (r *SingleResults) SetEffects(index int, effects uint32) {
	binary.LittleEndian.PutUint32(r.effects[index*effectsBytes:], effects)
}

// Reject and [SingleResults.SetOutput] take rising indexes.
func (r *SingleResults) Reject(index int, code, reason string) {
	r.remarks = encoding.AppendBytes(encoding.AppendBytes(r.remark(index), code), reason)
}

// SetOutput does nothing with an output that is empty.
func (r *SingleResults) SetOutput(index int, output format.Output) {
	if !output.IsEmpty() {
		r.remarks = output.Append(encoding.AppendUint(append(r.remark(index), 0), output.Size()))
	}
}

func (r *SingleResults) remark(index int) []byte {
	gap := index - r.next
	r.next = index + 1
	return encoding.AppendUint(r.remarks, gap)
}

// each calls yield with every result, which shares the memory of r. It fails at a remark that is malformed.
func (r *SingleResults) each(yield func(int, *Result) bool) error {
	var (
		outputs encoding.Slab[format.Output]
		result  Result
		err     error
	)
	remarks, count := encoding.NewReader(r.remarks), len(r.effects)/effectsBytes
	nextRemark := func(from int) int {
		if remarks.Len() == 0 {
			return count
		}
		return from + remarks.Int(count-1-from, "gap")
	}
	for i, remarked := 0, nextRemark(0); i < count; i++ {
		result = Result{Effects: binary.LittleEndian.Uint32(r.effects[i*effectsBytes:])}
		if i == remarked {
			code, rest := remarks.View(format.MaxNameBytes, "code"), remarks.Bytes(remarks.Len(), "reason or output")
			if code != "" {
				result.Code, result.Reason = code, encoding.String(rest)
			} else if result.Outputs = outputs.Take(1)[:1]; remarks.Err() == nil {
				if result.Outputs[0], err = format.ParseOutput(rest); err != nil || result.Outputs[0].IsEmpty() {
					return fmt.Errorf("single %d has an output that is malformed or empty", i)
				}
			}
			if i+1 < count {
				remarked = nextRemark(i + 1)
			}
		}
		if remarks.Err() != nil || !yield(i, &result) {
			return remarks.Err()
		}
	}
	return remarks.Close()
}

// check is [checkResult] for each.
func (r *SingleResults) check(request *ExecuteRequest) (err error) {
	if len(r.effects) != request.Singles.count*effectsBytes {
		return fmt.Errorf("%d bytes of effects for %d singles", len(r.effects), request.Singles.count)
	}
	buffer, single, rest := new(ItemBuffer), Single{}, request.Singles.data
	malformed := r.each(func(i int, result *Result) bool {
		switch single, rest = cutSingle(rest); {
		case result.Outputs != nil && request.Rules == 0:
			err = fmt.Errorf("single %d has an output under rules 0", i)
		case result.Outputs != nil || result.Code != "":
			if err = checkResult(buffer.One(single), result); err != nil {
				err = fmt.Errorf("single %d: %w", i, err)
			}
		}
		return err == nil
	})
	return errors.Join(err, malformed)
}

// Len returns how many items a request has, in either form.
func (r *ExecuteRequest) Len() int { return len(r.Items) + r.Singles.Len() }

// AsItems returns the request for an application without [Info.Flat].
func (r ExecuteRequest) AsItems() ExecuteRequest {
	if r.Singles != nil {
		r.Items, r.Singles = new(ItemBuffer).Of(r.Singles), nil
	}
	return r
}

// Len returns how many results a response has, in either form.
func (r *ExecuteResponse) Len() int {
	if r.Singles != nil {
		return len(r.Singles.effects) / effectsBytes
	}
	return len(r.Results)
}

// All yields each result, in either form. The pointer is good until the next, and what it points to for ever.
func (r *ExecuteResponse) All() iter.Seq2[int, *Result] {
	return func(yield func(int, *Result) bool) {
		if r.Singles != nil {
			_ = r.Singles.each(yield) // A [Client] has checked them.
		}
		for i := range r.Results {
			if !yield(i, &r.Results[i]) {
				return
			}
		}
	}
}

// List returns the results, whichever form they have.
func (r *ExecuteResponse) List() []Result {
	list := make([]Result, r.Len())
	for i, result := range r.All() {
		list[i] = *result
	}
	return list
}
