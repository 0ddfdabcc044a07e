package page

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
)

const (
	// maxRecent is how many heights a browser gets at once: more than it has room for.
	maxRecent = 64
	// maxReachBytes is how far back the live view goes for heights that it lacks,
	// and a summary for bundles that waited. It is four seconds at 30,000
	// transactions a second, which history still has in memory.
	maxReachBytes = 32 << 20
	// maxLinks bounds the sets of applications that a summary names.
	maxLinks = 8
)

// A summary is one column of the live view. It follows from what was committed,
// and not from this node's copy of any application, so it never changes.
type summary struct {
	Height   format.Height `json:"height"`
	Time     int64         `json:"time"` // in Unix milliseconds
	Round    int           `json:"round"`
	Proposer int           `json:"proposer"`
	Signers  []int         `json:"signers"`

	// These are by application. Behind is for how many heights its oldest
	// unsettled segment has been overdue.
	Singles []int `json:"singles"`
	Legs    []int `json:"legs"`
	Behind  []int `json:"behind"`

	Bundles int    `json:"bundles"` // that ran
	Aborted int    `json:"aborted"` // of those
	Unrun   int    `json:"unrun"`   // transactions that were turned away, or expired
	Links   []link `json:"links"`   // the busiest first
}

// A link counts the bundles that name one set of applications.
type link struct {
	Parts   []int `json:"parts"`
	Bundles int   `json:"bundles"`
	Aborted int   `json:"aborted"`
}

type news struct {
	Megablocks []*summary `json:"megablocks"` // oldest first, and without gaps
	Latency    histogram  `json:"latency"`
}

// recent returns the newest heights above the one that the browser has, as many
// as are cheap.
func (p *page) recent(r *http.Request) (n news, err error) {
	after, err := readHeight(r.PathValue("after"))
	if err != nil {
		return n, err
	}
	last, _ := p.History.Last()
	n.Megablocks = []*summary{}
	for height := last; height > after && height >= p.History.Oldest() && len(n.Megablocks) < maxRecent; height-- {
		s := p.kept(height)
		if s == nil {
			if !p.within(height, last) {
				break
			}
			if s, err = p.summarise(height); isPruned(err) {
				break
			} else if err != nil {
				return n, err
			}
			p.summaries[p.slot(height)] = s
		}
		n.Megablocks = append(n.Megablocks, s)
	}
	slices.Reverse(n.Megablocks)
	n.Latency, err = p.latency()
	return n, err
}

func (p *page) slot(height format.Height) int { return int(height % format.Height(len(p.summaries))) }

func (p *page) kept(height format.Height) *summary {
	if s := p.summaries[p.slot(height)]; s != nil && s.Height == height {
		return s
	}
	return nil
}

// within reports whether an older height is within reach of a newer one.
func (p *page) within(older, newer format.Height) bool {
	if older == newer {
		return true
	}
	since, err := p.History.Volume(older)
	beyond, errBeyond := p.History.Volume(newer)
	return err == nil && errBeyond == nil && since-beyond <= maxReachBytes
}

func (p *page) summarise(height format.Height) (*summary, error) {
	c, err := p.History.Certificate(height)
	if err != nil {
		return nil, err
	}
	s := &summary{Height: height, Time: c.Manifest.Time, Round: c.Round}
	if s.Proposer, s.Signers, err = p.verifier.Roll(c); err != nil {
		return nil, err
	}
	if err := p.countApplications(s); err != nil {
		return nil, err
	}
	return s, p.countBundles(s)
}

func (p *page) countApplications(s *summary) error {
	record, err := p.History.Record(s.Height)
	if err != nil {
		return err
	}
	unsettled, err := record.Unsettled(p.History.Book().Network())
	if err != nil {
		return err
	}
	for part, app := range p.History.Book().Network().Applications {
		if part >= len(record.Settled) { // It had yet to be added.
			s.Singles, s.Legs, s.Behind = append(s.Singles, 0), append(s.Legs, 0), append(s.Behind, 0)
			continue
		}
		singles, behind := 0, 0
		for _, ordered := range record.Settled[part] {
			r, err := p.History.Record(ordered)
			if err != nil {
				return err
			}
			singles += len(r.Placement.Segments[part])
		}
		if oldest := unsettled[part]; oldest != 0 {
			if behind = int(s.Height - oldest); !app.SinglesOnly { // which is due a height later
				behind++
			}
		}
		s.Singles, s.Behind = append(s.Singles, singles), append(s.Behind, behind)
		s.Legs = append(s.Legs, record.Manifest.App(format.Part(part)).Legs)
	}
	return nil
}

func (p *page) countBundles(s *summary) error {
	transcript, err := p.transcript(s.Height)
	if err != nil {
		return err
	}
	results, err := p.History.Results(s.Height, format.NodePart)
	if err != nil {
		return err
	}
	s.Bundles, s.Unrun = len(transcript), count(results)-len(transcript)

	links, cuts := map[bundle.Set]link{}, map[format.Height][]*format.Batch{}
	for _, entry := range transcript {
		aborted := 0
		if entry.Outcome.Status != format.Applied {
			aborted = 1
		}
		s.Aborted += aborted
		ordered := entry.Bundle.Ordered
		if _, tried := cuts[ordered]; !tried {
			// A bundle that waited for longer than the reach is counted, and not drawn.
			if cuts[ordered] = nil; p.within(ordered, s.Height) {
				if cuts[ordered], err = p.History.Batches(ordered); err != nil {
					return err
				}
			}
		}
		if tx := txAt(cuts[ordered], entry.Bundle.Index); tx != nil {
			set := p.applications(tx)
			links[set] = link{Bundles: links[set].Bundles + 1, Aborted: links[set].Aborted + aborted}
		}
	}
	s.Links = busiest(links)
	return nil
}

func (p *page) applications(tx *format.Tx) (set bundle.Set) {
	for _, leg := range tx.Legs {
		if part, ok := p.History.Book().Network().Part(leg.App); ok {
			set = set.With(part)
		}
	}
	return set
}

func busiest(links map[bundle.Set]link) []link {
	sets := slices.SortedFunc(maps.Keys(links), func(a, b bundle.Set) int {
		return cmp.Or(links[b].Bundles-links[a].Bundles, cmp.Compare(a, b))
	})
	list := make([]link, min(len(sets), maxLinks))
	for i := range list {
		list[i] = links[sets[i]]
		for part := range format.MaxApps {
			if sets[i].Has(format.Part(part)) {
				list[i].Parts = append(list[i].Parts, part)
			}
		}
	}
	return list
}

func (p *page) transcript(height format.Height) (format.Transcript, error) {
	encoded, err := p.History.Transcript(height)
	if err != nil || encoded == nil {
		return nil, err
	}
	transcript, err := format.ParseTranscript(encoded)
	if err != nil {
		// Not wrapped: it is this node's fault, and not the request's.
		return nil, fmt.Errorf("the transcript of height %d: %s", height, err.Error())
	}
	return transcript, nil
}

// txAt returns the transaction at an index of a cut, or nil.
func txAt(cut []*format.Batch, index int) *format.Tx {
	for _, batch := range cut {
		if index < len(batch.Txs) {
			return batch.Txs[index]
		}
		index -= len(batch.Txs)
	}
	return nil
}

func count(results format.Results) (n int) {
	for _, segment := range results {
		n += len(segment.List)
	}
	return n
}
