package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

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
	joined  int  // how many have several legs, at most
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

// Add appends a copy of a single of one leg. Its growth is [Item.LegGrowth].
func (s *Singles) Add(sender format.Address, growth *uint64, call []byte) {
	s.data = encoding.AppendBytes(s.begin(sender, growth, false), call)
}

// AddTx appends a transaction that runs as a single, with the growth that it has bought.
func (s *Singles) AddTx(tx *format.Tx) {
	if !tx.IsBundle() {
		s.Add(tx.Actor(0), Bought(tx), tx.Legs[0].Call)
		return
	}
	legs := make([]byte, 0, 512)
	for i, leg := range tx.Legs {
		actor := tx.Actor(i)
		legs = encoding.AppendBytes(append(legs, actor[:]...), leg.Call)
	}
	s.data = encoding.AppendBytes(s.begin(tx.Actor(0), Bought(tx), true), legs)
}

// begin returns the data with all of another single but its call.
func (s *Singles) begin(sender format.Address, growth *uint64, joined bool) []byte {
	var terms uint64
	if growth != nil {
		terms, s.bounded = (*growth+1)<<1, true
	}
	if s.count++; joined {
		terms, s.joined = terms|1, s.joined+1
	}
	return encoding.AppendUint(append(s.data, sender[:]...), terms)
}

// A Single is one of [Singles], and shares their memory.
type Single struct {
	Sender *format.Address
	Joined bool   // it has several legs
	call   []byte // or if it is joined, each leg's actor and call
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
	terms, termsBytes := encoding.CutUint(b[senderBytes:])
	size, sizeBytes := encoding.CutUint(b[senderBytes+termsBytes:])
	if rest = b[senderBytes+termsBytes+sizeBytes:]; termsBytes == 0 || sizeBytes == 0 || size > uint64(len(rest)) {
		return Single{}, nil
	}
	return Single{(*format.Address)(b), terms&1 == 1, rest[:size:size], terms >> 1}, rest[size:]
}

// appendLegs appends those of a joined single, and reports whether they are well formed.
func (s Single) appendLegs(legs []Leg) (_ []Leg, ok bool) {
	r, before := encoding.NewReader(s.call), len(legs)
	for r.Len() > len(s.Sender) && len(legs)-before < format.MaxLegs {
		leg := Leg{Sender: (*format.Address)(r.Take(len(s.Sender)))}
		if leg.Call = r.Bytes(r.Len(), "call"); r.Err() != nil {
			break
		}
		if *leg.Sender == *s.Sender {
			leg.Sender = nil
		}
		legs = append(legs, leg)
	}
	return legs, r.Close() == nil && len(legs)-before > 1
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
		chunk := Singles{min(size, left), rest, s.bounded, s.joined}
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
	joined  []Leg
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
	if b.joined = b.joined[:0]; len(b.items) < count {
		b.items, b.legs, b.growths = make([]Item, count), make([]Leg, count), make([]uint64, count)
	}
}

func (b *ItemBuffer) set(i int, single Single) {
	b.items[i], b.legs[i].Call = Item{Sender: *single.Sender, Legs: b.legs[i : i+1 : i+1], Single: true}, single.call
	if first := len(b.joined); single.Joined {
		b.joined, _ = single.appendLegs(b.joined)
		b.items[i].Legs = slices.Clip(b.joined[first:])
	}
	if growth, ok := single.Growth(); ok {
		b.growths[i], b.items[i].LegGrowth = growth, &b.growths[i]
	}
}

// withGrowth returns a copy in which each LegGrowth is replaced.
func (s *Singles) withGrowth(replace func(*uint64) *uint64) *Singles {
	changed, buffer := &Singles{data: make([]byte, 0, len(s.data)+4*s.count)}, new(ItemBuffer)
	for _, single := range s.All() {
		changed.data = encoding.AppendBytes(changed.begin(*single.Sender, replace(buffer.One(single).LegGrowth), single.Joined), single.call)
	}
	return changed
}

// parseSingles keeps b.
func parseSingles(b []byte) (*Singles, error) {
	s, legs := &Singles{data: b}, make([]Leg, 0, format.MaxLegs)
	for single := (Single{}); len(b) > 0; s.count++ {
		if single, b = cutSingle(b); single.Sender == nil || s.count == MaxItems {
			return nil, errors.New("singles that are cut short, or too many")
		}
		if s.bounded = s.bounded || single.bound > 0; single.Joined {
			if _, ok := single.appendLegs(legs); !ok {
				return nil, fmt.Errorf("single %d does not have 2 to %d whole legs", s.count, format.MaxLegs)
			}
			s.joined++
		}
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

// Reject and [SingleResults.SetOutputs] take rising indexes.
func (r *SingleResults) Reject(index int, leg uint8, code, reason string) {
	r.remarks = encoding.AppendBytes(append(encoding.AppendBytes(r.remark(index), code), leg), reason)
}

// SetOutputs takes one for each leg, and does nothing if all are empty.
func (r *SingleResults) SetOutputs(index int, outputs ...format.Output) {
	if format.Outputs(outputs).OrNil() == nil {
		return
	}
	r.remarks = append(r.remark(index), 0, byte(len(outputs)))
	for _, output := range outputs {
		r.remarks = output.Append(encoding.AppendUint(r.remarks, output.Size()))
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
			if err := readRemark(remarks, &result, &outputs); err != nil {
				return fmt.Errorf("single %d: %w", i, err)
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

func readRemark(r *encoding.Reader, result *Result, outputs *encoding.Slab[format.Output]) error {
	code, number := r.View(format.MaxNameBytes, "code"), r.Int(format.MaxLegs, "leg or count")
	if code != "" {
		result.Code, result.Leg, result.Reason = code, uint8(number), r.View(r.Len(), "reason")
		return nil
	}
	result.Outputs = outputs.Take(number)
	for range number {
		output, err := format.ParseOutput(r.Bytes(r.Len(), "output"))
		if err != nil {
			return err
		}
		result.Outputs = append(result.Outputs, output)
	}
	if result.Outputs.OrNil() == nil {
		return errors.New("a remark with neither a code nor an output")
	}
	return nil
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

// hasJoined reports whether the request has a single of several legs.
func (r *ExecuteRequest) hasJoined() bool {
	return r.Singles != nil && r.Singles.joined > 0 || slices.ContainsFunc(r.Items, func(item Item) bool { return item.Single && len(item.Legs) > 1 })
}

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
