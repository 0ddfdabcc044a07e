package format

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/multisum"
)

// maxPath bounds a receipt's proof: two trees of at most 2^32 leaves.
const maxPath = 64

// A Result is how one transaction ended.
type Result struct {
	ID      ID
	Outcome Outcome
	Outputs Outputs // only if it applied
	Marks   Marks
}

func (r Result) append(b []byte) []byte { return r.Outcome.Append(append(b, r.ID[:]...)) }

func readResult(r *codec.Reader) Result {
	return Result{ID: ID(readHash(r)), Outcome: readOutcome(r)}
}

// leaf returns what is hashed for a result at a position, in scratch if it fits.
func (r Result) leaf(scratch []byte, at Position) []byte {
	return r.append(at.append(append(scratch[:0], tagLeaf)))
}

// SegmentResults are the results of one segment, in the order of execution.
// They must not change once a method has been called.
type SegmentResults struct {
	Ordered Height // the height that ordered the segment
	List    []Result

	once sync.Once
	tree tree
}

// Root returns the Merkle root of the results.
func (s *SegmentResults) Root() Hash { return s.merkle().root() }

func (s *SegmentResults) merkle() tree {
	s.once.Do(func() {
		var queue multisum.Queue
		leaves, scratch := make([]Hash, len(s.List)), make([]byte, 0, 256)
		for i, result := range s.List {
			queue.Add((*[len(Hash{})]byte)(&leaves[i]), result.leaf(scratch, Position{s.Ordered, i}))
		}
		queue.Flush()
		climbOutputs(&queue, leaves, s.List, scratch)
		for i := range s.List {
			if marks := s.List[i].Marks; marks != (Marks{}) {
				queueInner(&queue, &leaves[i], leaves[i], marks.sibling().Hash)
			}
		}
		queue.Flush()
		s.tree = newTree(leaves)
	})
	return s.tree
}

// climbOutputs takes the plain leaves of the results that have outputs up their [Outputs.siblings], many side by side.
func climbOutputs(queue *multisum.Queue, leaves []Hash, list []Result, scratch []byte) {
	const together = 64
	digests := make([]Hash, min(len(list), together))
	for some := range slices.Chunk(list, together) {
		for i := range some {
			if outputs := some[i].Outputs; outputs != nil {
				queue.Add((*[len(Hash{})]byte)(&digests[i]), outputs.appendHashed(scratch[:0]))
				queueInner(queue, &leaves[i], leaves[i], Hash{})
			}
		}
		queue.Flush()
		for i := range some {
			if some[i].Outputs != nil {
				queueInner(queue, &leaves[i], leaves[i], digests[i])
			}
		}
		leaves = leaves[len(some):]
	}
	queue.Flush()
}

// Results are a sub-block's results, segment by segment. No segment is empty.
//
// [NodePart] has at most one segment, with the megablock's own height. It lists
// what ordering turned away or ran itself, then the bundles that expired, then the bundles of
// the transcript.
type Results []*SegmentResults

// Root returns the results root: the [Fold] of the segments' roots.
func (rs Results) Root() Hash { return rs.merkle().root() }

func (rs Results) merkle() tree {
	roots := make([]Hash, len(rs))
	for i, segment := range rs {
		roots[i] = segment.Root()
	}
	return newTree(roots)
}

// Receipt returns the receipt, with its path, of one result in the sub-block
// that settled part at height.
func (rs Results) Receipt(height Height, part Part, segment, index int) Receipt {
	return new(ReceiptEncoder).receipt(rs, height, part, segment, index)
}

// A ReceiptEncoder encodes many receipts for less than each would cost alone. The zero value is ready.
// It is not safe for concurrent use.
type ReceiptEncoder struct {
	last Results // the last that had several segments
	top  tree    // over those
	path []Sibling

	previous []Sibling // the whole path of the last receipt that was shortened
}

// Append appends to b the encoding of what [Results.Receipt] would return.
func (e *ReceiptEncoder) Append(b []byte, rs Results, height Height, part Part, segment, index int) []byte {
	return e.receipt(rs, height, part, segment, index).Append(b)
}

// AppendShortened is Append, but leaves out the steps that the path ends with if the last one did too, and says how many those are.
// Neighbours differ in about two steps of fifteen. A [ReceiptDecoder] puts the rest back.
func (e *ReceiptEncoder) AppendShortened(b []byte, rs Results, height Height, part Part, segment, index int) (_ []byte, shared int) {
	r := e.receipt(rs, height, part, segment, index)
	own, before := len(r.Path), len(e.previous)
	for ; own > 0 && before > 0 && r.Path[own-1] == e.previous[before-1]; own, before = own-1, before-1 {
		shared++
	}
	e.path, e.previous, r.Path = e.previous, r.Path, r.Path[:own]
	return r.Append(b), shared
}

// Restart makes the next receipt whole, since its reader will not know the last.
func (e *ReceiptEncoder) Restart() { e.previous = e.previous[:0] }

// receipt returns one whose path the next call overwrites.
func (e *ReceiptEncoder) receipt(rs Results, height Height, part Part, segment, index int) Receipt {
	s, path := rs[segment], e.path[:0]
	if outputs := s.List[index].Outputs; outputs != nil {
		siblings := outputs.siblings()
		path = append(slices.Grow(path, len(siblings)+len(s.merkle())), siblings[:]...)
	}
	if marks := s.List[index].Marks; marks != (Marks{}) {
		path = append(path, marks.sibling())
	}
	path = s.merkle().appendPath(slices.Grow(path, len(s.merkle())), index)
	if len(rs) > 1 {
		if !slices.Equal(rs, e.last) {
			e.last, e.top = slices.Clone(rs), rs.merkle()
		}
		path = e.top.appendPath(path, segment)
	}
	e.path = path
	return Receipt{
		ID: s.List[index].ID, Outcome: s.List[index].Outcome, Outputs: s.List[index].Outputs,
		Height: height, Part: part, Ordered: s.Ordered, Index: index, Path: path,
	}
}

// Append appends the results' encoding to b.
func (rs Results) Append(b []byte) []byte {
	size, withOutputs := rs.measure()
	b = codec.AppendList(slices.Grow(b, size), rs, func(s *SegmentResults, b []byte) []byte {
		return codec.AppendList(codec.AppendUint(b, s.Ordered), s.List, Result.append)
	})
	marked, marks := rs.encodeMarks()
	if withOutputs+marked == 0 {
		return b
	}
	b = codec.AppendUint(b, withOutputs)
	for segment, s := range rs {
		for index := range s.List {
			if outputs := s.List[index].Outputs; outputs != nil {
				b = outputs.Append(codec.AppendUint(codec.AppendUint(b, segment), index))
			}
		}
	}
	return appendTail(b, marked, marks)
}

// measure returns about the size of the encoding, and exactly how many results have outputs.
func (rs Results) measure() (size, withOutputs int) {
	const segmentBytes, framingBytes = 16, 4
	for _, s := range rs {
		size += segmentBytes + len(s.List)*(len(ID{})+1)
		for i := range s.List {
			result := &s.List[i]
			if result.Outcome.Status != Applied {
				size += framingBytes + len(result.Outcome.Code) + len(result.Outcome.Reason)
			}
			if result.Outputs != nil {
				size += framingBytes + result.Outputs.Size()
				withOutputs++
			}
		}
	}
	return size, withOutputs
}

// ParseResults decodes a sub-block's results.
func ParseResults(b []byte) (Results, error) {
	return ParseResultsUpTo(b, math.MaxInt32, math.MaxInt32)
}

// ParseResultsUpTo is [ParseResults] with limits on the segments, and on the
// results in all of them. A result takes several times its encoding once hashed.
func ParseResultsUpTo(b []byte, segments, results int) (Results, error) {
	const resultBytes = len(ID{}) + 1
	return codec.Parse(b, func(r *codec.Reader) Results {
		rs := Results(codec.List(r, segments, resultBytes, "segments", func(r *codec.Reader) *SegmentResults {
			s := &SegmentResults{Ordered: Height(r.Uint()), List: codec.List(r, results, resultBytes, "results", readResult)}
			results -= len(s.List)
			if len(s.List) == 0 {
				r.Fail("empty segment")
			}
			return s
		}))
		rs.readTails(r)
		return rs
	})
}

// readTails reads the outputs, and then the marks. Either list is left out if it is empty and the last.
func (rs Results) readTails(r *codec.Reader) {
	if r.Len() > 1 && r.Rest()[0] == 0 {
		r.Byte()
	} else {
		rs.readEach(r, "outputs", func(result *Result) {
			if result.Outputs = readOutputs(r); result.Outcome.Status != Applied {
				r.Fail("outputs of no applied result")
			}
		})
	}
	rs.readEach(r, "marks", func(result *Result) { result.Marks = readMarks(r) })
}

// readEach calls read for each result that a tail names.
func (rs Results) readEach(r *codec.Reader, what string, read func(*Result)) {
	lastSegment, lastIndex := 0, -1
	readTail(r, func() {
		segment, index := r.Int(math.MaxInt32, "segment"), r.Int(math.MaxInt32, "index")
		switch {
		case segment < lastSegment || segment == lastSegment && index <= lastIndex:
			r.Fail("%s out of order", what)
		case segment >= len(rs) || index >= len(rs[segment].List):
			r.Fail("%s of no result", what)
		default:
			read(&rs[segment].List[index])
		}
		lastSegment, lastIndex = segment, index
	})
}

// A Receipt says how and where a transaction ended. It is final once
// [Receipt.Verify] accepts it against a manifest that consensus decided.
type Receipt struct {
	ID      ID
	Outcome Outcome
	Height  Height    // the megablock that settled it
	Part    Part      // the sub-block
	Ordered Height    // the segment, see [Results]
	Index   int       // its place in the segment's results
	Path    []Sibling // the way to the sub-block's results root
	// Outputs travel beside the receipt's encoding. See [Receipt.Attach].
	Outputs Outputs
}

// HasOutputs reports whether the path shows that the transaction had outputs.
func (r Receipt) HasOutputs() bool { return len(r.Path) >= 2 && r.Path[0] == Sibling{} }

// Attach sets the receipt's outputs from their encoding, which is empty if it came with none.
// It fails unless they are those that its path shows, so none can be hidden or made up.
func (r *Receipt) Attach(encoded []byte) (err error) {
	switch r.Outputs = nil; {
	case len(encoded) > 0:
		if r.Outputs, err = ParseOutputs(encoded); err != nil {
			return err
		}
	case r.HasOutputs():
		return errors.New("receipt has outputs, and came without them")
	}
	return r.checkOutputs()
}

func (r Receipt) checkOutputs() error {
	if r.Outputs != nil && (!r.HasOutputs() || [2]Sibling(r.Path) != r.Outputs.siblings()) {
		return errors.New("receipt came with outputs that are not its own")
	}
	return nil
}

// Verify checks that the manifest includes the receipt, and its outputs if they are attached.
func (r Receipt) Verify(m *Manifest) error { return (*Trail)(nil).Verify(&r, m) }

// Verify is [Receipt.Verify].
func (t *Trail) Verify(r *Receipt, m *Manifest) error {
	sub, ok := m.SubBlock(r.Part)
	if !ok || m.Height != r.Height {
		return fmt.Errorf("receipt for part %d of height %d does not match the manifest of height %d", r.Part, r.Height, m.Height)
	}
	var scratch [256]byte
	leaf := Sum(r.result().leaf(scratch[:], Position{r.Ordered, r.Index}))
	if t.climb(leaf, r.Path) != sub.Results || !r.Outcome.Valid() {
		return errors.New("receipt does not lead to the manifest's results root")
	}
	return r.checkOutputs()
}

func (r Receipt) result() Result { return Result{ID: r.ID, Outcome: r.Outcome} }

// Append appends the receipt's encoding to b.
func (r Receipt) Append(b []byte) []byte {
	b = r.result().append(b)
	b = Position{r.Ordered, r.Index}.append(append(codec.AppendUint(b, r.Height), byte(r.Part)))
	return appendPath(b, r.Path)
}

// ParseReceipt decodes a receipt.
func ParseReceipt(b []byte) (Receipt, error) { return parseReceipt(b, nil) }

// parseReceipt decodes a receipt whose path goes on with some steps that its encoding lacks.
func parseReceipt(b []byte, shared []Sibling) (Receipt, error) {
	return codec.Parse(b, func(r *codec.Reader) Receipt {
		result, height, part, at := readResult(r), Height(r.Uint()), Part(r.Byte()), readPosition(r)
		path := readPathBefore(r, maxPath, shared)
		return Receipt{
			ID: result.ID, Outcome: result.Outcome,
			Height: height, Part: part, Ordered: at.Ordered, Index: at.Index, Path: path,
		}
	})
}

// A ReceiptDecoder decodes what [ReceiptEncoder.AppendShortened] has encoded, in the same order. The zero value is ready.
type ReceiptDecoder struct {
	previous []Sibling // a copy, since whoever gets a receipt may change it
}

// Parse decodes a receipt that shares so many steps with the last.
func (d *ReceiptDecoder) Parse(b []byte, shared int) (Receipt, error) {
	if shared > len(d.previous) {
		return Receipt{}, fmt.Errorf("%w: a receipt shares %d steps with a path of %d", ErrMalformed, shared, len(d.previous))
	}
	r, err := parseReceipt(b, d.previous[len(d.previous)-shared:])
	d.previous = append(d.previous[:0], r.Path...)
	return r, err
}
