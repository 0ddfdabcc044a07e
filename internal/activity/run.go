package activity

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/prefetch"
)

const (
	// A run ends with the height that brings it to runPostings, which is 20 s of Tidewater's traffic
	// and 32 MB of memory, or at runHeights. A page may have to look into every run.
	runPostings = 2 << 20
	runHeights  = 1 << 15

	hashBits, bucketBits = 48, 12

	postingBytes = 14
	pagePostings = 292 // with their checksum, just under 4 KiB
	pageBytes    = pagePostings*postingBytes + crc32.Size

	// A file ends with a directory, which has an entry for each value of a hash's top bits.
	directoryBits  = 10
	directoryBytes = 4<<directoryBits + crc32.Size

	// noBatch marks a transaction that an earlier height ordered.
	noBatch = format.MaxCutBatches
)

// hashOf returns a subject's hash. A collision costs a read, and changes no answer.
func hashOf(s format.Subject) uint64 {
	if s.Application != "" {
		return xxhash.Sum64String(s.Application) >> (64 - hashBits)
	}
	if s.Key != "" {
		tag := s.KeyTag()
		return xxhash.Sum64(tag[:]) >> (64 - hashBits)
	}
	var b [len(s.Account) + 8]byte
	copy(b[:], s.Account[:])
	binary.LittleEndian.PutUint64(b[len(s.Account):], s.Reference)
	return xxhash.Sum64(b[:]) >> (64 - hashBits)
}

// A place is a result's part, and then in 24 bits its index among all those of its sub-block.
type place uint32

const placeIndexBits = 24

func placeOf(part format.Part, index int) place { return place(part)<<placeIndexBits | place(index) }

func (p place) part() format.Part { return format.Part(p >> placeIndexBits) }
func (p place) index() int        { return int(p & (1<<placeIndexBits - 1)) }

// A posting says that a subject's history has a transaction.
type posting struct {
	key   uint64 // the subject's hash, and then in 16 bits the height above its run's first
	place place
	batch uint16 // of the height's cut, or noBatch
}

func keyOf(hash uint64, offset format.Height) uint64 { return hash<<(64-hashBits) | uint64(offset) }

func (p posting) offset() format.Height { return format.Height(uint16(p.key)) }

func (p posting) compare(other posting) int {
	if p.key != other.key {
		return cmp.Compare(p.key, other.key)
	}
	return cmp.Compare(p.place, other.place)
}

// A run has the postings of some consecutive heights. It grows in memory, where the index's lock guards it,
// and then becomes a file that never changes: pages of sorted postings and their directory, each with a checksum.
//
// The file is not synced. If a crash or damage spoils it, it is made again from history.
type run struct {
	first, last format.Height // last is first-1 while it is empty
	count       int
	buckets     *[1 << bucketBits][]posting // by the top of the hash, each by height; nil once it is a file
	directory   atomic.Pointer[directory]   // nil until the file is first searched
}

// A directory says, for each value of a hash's top bits, how many postings lie below it.
type directory [1 << directoryBits]uint32

func newRun(first format.Height) *run {
	return &run{first: first, last: first - 1, buckets: new([1 << bucketBits][]posting)}
}

func (r *run) full(postings int) bool { return r.count >= postings || r.last+1-r.first >= runHeights }

// add adds the postings of the next height, whose keys have no height yet.
func (r *run) add(postings []posting) {
	r.last++
	for i, p := range postings {
		if ahead := r.buckets[postings[min(i+16, len(postings)-1)].key>>(64-bucketBits)]; len(ahead) > 0 {
			prefetch.At(&ahead[len(ahead)-1], 2*postingBytes)
		}
		p.key |= uint64(r.last - r.first)
		bucket := &r.buckets[p.key>>(64-bucketBits)]
		if n := len(*bucket); n == 0 || (*bucket)[n-1] != p {
			*bucket = append(*bucket, p)
			r.count++
		}
	}
}

// insert adds more postings of a height that the run has.
func (r *run) insert(height format.Height, postings []posting) {
	for _, p := range postings {
		p.key |= uint64(height - r.first)
		bucket := &r.buckets[p.key>>(64-bucketBits)]
		if at := sort.Search(len(*bucket), func(i int) bool { return (*bucket)[i].offset() > p.offset() }); at == 0 || (*bucket)[at-1] != p {
			*bucket = slices.Insert(*bucket, at, p)
			r.count++
		}
	}
}

const runName = "%020d-%020d-%d"

func (r *run) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf(runName, r.first, r.last, r.count))
}

func (r *run) fileBytes() int64 {
	return int64(r.count*postingBytes + (r.count+pagePostings-1)/pagePostings*crc32.Size + directoryBytes)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum also covers where a page belongs.
func (r *run) checksum(page int, postings []byte) uint32 {
	return crc32.Update(uint32(r.first)<<16+uint32(page), castagnoli, postings)
}

// write writes the file of a run that no longer grows.
func (r *run) write(dir string) error {
	file, err := os.Create(r.path(dir))
	if err != nil {
		return err
	}
	var (
		w               = bufio.NewWriterSize(file, 1<<20)
		page, directory []byte
		sorted, scratch []posting
		written         int
	)
	for i, bucket := range r.buckets {
		if i%(1<<(bucketBits-directoryBits)) == 0 {
			directory = binary.LittleEndian.AppendUint32(directory, uint32(written))
		}
		sorted, scratch = append(sorted[:0], bucket...), slices.Grow(scratch, len(bucket))
		sortPostings(sorted, scratch)
		for _, p := range sorted {
			le := binary.LittleEndian
			page = le.AppendUint16(le.AppendUint32(le.AppendUint64(page, p.key), uint32(p.place)), p.batch)
			if written++; written%pagePostings == 0 || written == r.count {
				_, _ = w.Write(le.AppendUint32(page, r.checksum((written-1)/pagePostings, page))) // Flush reports it.
				page = page[:0]
			}
		}
	}
	_, _ = w.Write(binary.LittleEndian.AppendUint32(directory, r.checksum(-1, directory))) // Flush reports it.
	return errors.Join(w.Flush(), file.Close())
}

// read fills b with a page, or the directory, and its checksum.
func (r *run) read(file *os.File, b []byte, page int, at int64) error {
	size := len(b) - crc32.Size
	_, err := file.ReadAt(b, at)
	if err != nil || binary.LittleEndian.Uint32(b[size:]) != r.checksum(page, b[:size]) {
		return errDamaged
	}
	return nil
}

// around returns the range of a file's postings whose keys have the same top bits as a key.
func (r *run) around(file *os.File, key uint64) (low, high int, _ error) {
	d := r.directory.Load()
	if d == nil {
		b := make([]byte, directoryBytes)
		if err := r.read(file, b, -1, r.fileBytes()-directoryBytes); err != nil {
			return 0, 0, err
		}
		d = new(directory)
		for i := range d {
			d[i] = binary.LittleEndian.Uint32(b[4*i:])
		}
		r.directory.Store(d)
	}
	top, high := int(key>>(64-directoryBits)), r.count
	if top+1 < len(d) {
		high = int(d[top+1])
	}
	return int(d[top]), high, nil
}

var errDamaged = errors.New("a file of the index is damaged")

// A span is the postings of one subject from low up to, but without, high.
type span struct {
	low, high posting
	backward  bool
	most      int // how many are wanted, from the end at which it starts
}

func (s span) has(p posting) bool { return p.compare(s.low) >= 0 && p.compare(s.high) < 0 }

// inBucket returns the span's postings, in its direction, from a bucket in memory.
func (s span) inBucket(bucket []posting) (found []posting) {
	bucket = bucket[sort.Search(len(bucket), func(i int) bool { return bucket[i].offset() >= s.low.offset() }):]
	bucket = bucket[:sort.Search(len(bucket), func(i int) bool { return bucket[i].offset() > s.high.offset() })]
	each := slices.All(bucket)
	if s.backward {
		each = slices.Backward(bucket)
	}
	for _, p := range each {
		if len(found) >= s.most && p.offset() != found[len(found)-1].offset() {
			break // One height's postings are in no order, so it has taken all of them.
		}
		if s.has(p) {
			found = append(found, p)
		}
	}
	if slices.SortFunc(found, posting.compare); s.backward {
		slices.Reverse(found)
	}
	return found[:min(len(found), s.most)]
}

// inFile is [span.inBucket] for a run that is a file.
func (s span) inFile(dir string, r *run) (found []posting, _ error) {
	file, err := os.Open(r.path(dir))
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return nil, err // That is no fault of the file's.
	} else if err != nil {
		return nil, errDamaged
	}
	defer file.Close()
	pages := pageReader{file: file, run: r, number: -1}
	start, step := s.low, 1
	if s.backward {
		start, step = s.high, -1
	}
	i := pages.search(start) + min(step, 0)
	for ; i >= 0 && i < r.count && len(found) < s.most && s.has(pages.at(i)); i += step {
		found = append(found, pages.at(i))
	}
	return found, pages.err
}

// A pageReader reads a file's postings, and keeps its first error.
type pageReader struct {
	file   *os.File
	run    *run
	number int
	page   [pageBytes]byte
	err    error
}

// search returns the index of the first posting that is not below one. Hashes are even, so it guesses the place
// from the keys on either side. Every third step halves the range instead, since a busy subject fills many pages.
func (r *pageReader) search(wanted posting) int {
	const rest = math.MaxUint64 >> directoryBits
	var low, high int
	low, high, r.err = r.run.around(r.file, wanted.key)
	lowKey, highKey := float64(wanted.key&^rest), float64(wanted.key|rest)
	for step := 1; low < high; step++ {
		i := (low + high) / 2
		if share := (float64(wanted.key) - lowKey) / (highKey - lowKey); step%3 != 0 && share >= 0 && share < 1 {
			i = low + int(share*float64(high-low))
		}
		first, last := max(i-i%pagePostings, low), min(i-i%pagePostings+pagePostings, high)-1
		switch {
		case r.at(first).compare(wanted) >= 0:
			high, highKey = first, float64(r.at(first).key)
		case r.at(last).compare(wanted) < 0:
			low, lowKey = last+1, float64(r.at(last).key)
		default:
			return first + sort.Search(last-first, func(i int) bool { return r.at(first+i).compare(wanted) >= 0 })
		}
	}
	return low
}

func (r *pageReader) at(i int) posting {
	le := binary.LittleEndian
	if number := i / pagePostings; number != r.number && r.err == nil {
		size := min(pagePostings, r.run.count-number*pagePostings) * postingBytes
		r.number, r.err = number, r.run.read(r.file, r.page[:size+crc32.Size], number, int64(number)*pageBytes)
	}
	b := r.page[i%pagePostings*postingBytes:]
	return posting{le.Uint64(b), place(le.Uint32(b[8:])), le.Uint16(b[12:])}
}
