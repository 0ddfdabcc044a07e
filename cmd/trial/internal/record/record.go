// Package record holds what the parts of a trial write down: a share of the
// clients, or the keeper of one validator. A report is made from records alone,
// so a run on one machine and a run on a hundred are judged by the same code.
//
// A record grows with the length of a run and not with its rate. What must be
// checked request by request is shown to a [Witness] as it happens, and only
// the violations are kept. All times count from the start of the first phase.
package record

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/steps"
)

// A Record is what one machine saw of a run.
type Record struct {
	Run          Run
	Clients      []Client
	Validators   []Validator
	Followers    []Validator // whose indices go on from the validators'
	Applications []Applications
	Machines     []Machine
	// VerifyMicros samples the CPU cost of one crypto/ed25519 verification
	// wherever validators ran.
	VerifyMicros []float64
	// Findings are those of the machine as a whole, such as a failure to start.
	Findings
}

// Nodes returns the records of the validators and the followers.
func (r *Record) Nodes() []Validator { return slices.Concat(r.Validators, r.Followers) }

// A Run is what all records of one run have in common.
type Run struct {
	File          []byte // the workload as it was written
	Overrides     []byte // as JSON
	Start         time.Time
	Genesis       format.Hash
	BlockInterval time.Duration
}

// Findings are what a part has against the run.
type Findings struct {
	Violations []Violation
	NotRun     []Lapse
}

// Add appends other's findings.
func (f *Findings) Add(other Findings) {
	f.Violations = append(f.Violations, other.Violations...)
	f.NotRun = append(f.NotRun, other.NotRun...)
}

// A Rule is one of the standing rules, which hold in every run.
type Rule int

// The standing rules.
const (
	RuleFinality  Rule = 1 + iota // a receipt has a quorum behind it, never changes and is never lost
	RuleModel                     // outcomes and reads equal a serial replay
	RuleAtomicity                 // bundles apply wholly or not at all, and supply is conserved
	RuleOnce                      // nothing applies twice, and nothing invalid or unsent applies
	RuleAgreement                 // honest validators report the same roots and never sign twice, and no read is stale
	RuleSurvival                  // no process dies unless a fault caused it
	RuleService                   // every committed megablock is served in good time
	RuleAmendment                 // every motion holds within its phase, and a new client can follow them all
)

// A Violation is a breach of a standing rule.
type Violation struct {
	Rule   Rule
	At     time.Duration
	Detail string
}

// A Lapse is a failure of the trial itself to do what the workload asks.
type Lapse struct {
	At     time.Duration
	Detail string
}

// A Client is the record of one share of the load.
type Client struct {
	Share, Shares int
	Edges         []time.Duration // where each phase began, and last the drain
	Cells         []Cell
	Roots         []Root // of the verified megablocks that the checker replayed
	// Setbacks counts, for each phase and by reason, the attempts that brought no
	// answer and the rejections that nobody intended. It explains, and judges nothing.
	Setbacks []map[string]uint64
	Routes   []Routes // by phase
	Probes   []uint64 // that the clients sent of their own accord, by phase
	Findings
}

// Routes holds the latencies of answered transactions by the validators that they
// passed through. It shows whether a few validators are the whole tail.
type Routes struct {
	ByEntry    map[int]Histogram // who took the first attempt
	ByProposer map[int]Histogram // who proposed the megablock that settled it
}

// Add counts one transaction.
func (r *Routes) Add(entry, proposer int, latency time.Duration) {
	one := Histogram{{roundUp(latency), 1}}
	mergeAt(&r.ByEntry, entry, one)
	mergeAt(&r.ByProposer, proposer, one)
}

// Merge adds the counts of other.
func (r *Routes) Merge(other Routes) {
	for validator, h := range other.ByEntry {
		mergeAt(&r.ByEntry, validator, h)
	}
	for validator, h := range other.ByProposer {
		mergeAt(&r.ByProposer, validator, h)
	}
}

func mergeAt(byValidator *map[int]Histogram, validator int, h Histogram) {
	if *byValidator == nil {
		*byValidator = map[int]Histogram{}
	}
	sum := (*byValidator)[validator]
	sum.Merge(h)
	(*byValidator)[validator] = sum
}

// A Root is a short digest of all the roots of one height.
type Root struct {
	Height format.Height
	Digest uint64
}

// A Validator is the record of one validator and its applications.
type Validator struct {
	Index   int
	Samples []Sample
	Roots   []Root // as it reported them while honest; a height recurs if its roots changed
	Strikes []Strike
	Spikes  []Spike
	Stages  []Stage
	Steps   []steps.Times // of the heights that it applied
	Traffic []Traffic
	Findings
}

// Applications is the record of those of a validator, where they run apart from it.
type Applications struct {
	Index   int
	Samples []Sample // with only their costs
	Findings
}

// A Machine says how the cores of one machine spent each phase.
type Machine struct {
	Name   string
	Sends  bool       // a share of the load
	Phases []CoreTime // those that ended
}

// ClientName names the machine of a share.
func ClientName(share int) string { return fmt.Sprint("client ", share) }

// CoreTime is some time on all the cores of a machine together.
type CoreTime struct {
	Total  time.Duration
	Idle   time.Duration
	Kernel time.Duration // in system calls and interrupts
	Disk   time.Duration // the part of Idle in which a thread waited for a disk
	Stolen time.Duration // by the host of a virtual machine, while a core had work
	Trial  time.Duration // taken by the trial's own process: generator, checker and relays
}

// Traffic is what a node's TCP connections carried in one phase.
type Traffic struct {
	Phase          int
	Length         time.Duration
	Sent, Received uint64 // bytes
	PacketsSent    uint64
}

// SamplePeriod is the time between samples. All validators are sampled at the
// same multiples of it, so that their heights compare.
const SamplePeriod = 500 * time.Millisecond

// A Sample is the state of a validator at Tick times [SamplePeriod].
type Sample struct {
	Tick       int
	Height     format.Height
	Serving    bool // it answered, and is ready
	Voting     bool
	Prompt     bool   // it answered so soon that Height was true at the tick
	NodeMillis uint32 // CPU time since the last sample
	AppsMillis uint32
	MemoryMiB  uint32 // resident, applications included
}

// At returns when the sample was taken.
func (s Sample) At() time.Duration { return time.Duration(s.Tick) * SamplePeriod }

// A Strike is what one fault really did on one validator's machine.
type Strike struct {
	Phase, Index int           // the fault
	Victim       bool          // false if the machine only cut its links to the victims
	Due          time.Duration // when it was to begin
	Began        time.Duration // when it had taken hold
	Ended        time.Duration // when its undoing started
	Deed         string        // what it counts, such as "processes killed"
	Count        uint64
}

// A Spike is one stall of one application.
type Spike struct {
	Phase, Index int // the entry that caused it
	App          workload.App
	Began, Ended time.Duration
}

// A Stage summarises one of a node's timing histograms over one phase, in seconds.
type Stage struct {
	Phase          int
	Name           string
	Count          uint64
	Mean, P50, P99 float64
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

// Load reads and merges the records of one run.
func Load(paths ...string) (*Record, error) {
	merged := new(Record)
	for i, path := range paths {
		r, err := load(path)
		if err != nil {
			return nil, fmt.Errorf("read record %s: %w", path, err)
		}
		if i > 0 && !r.Run.equal(merged.Run) {
			return nil, fmt.Errorf("%s and %s are of different runs: give every part the same file, flags and start", paths[0], path)
		}
		merged.Run = r.Run
		merged.Clients = append(merged.Clients, r.Clients...)
		merged.Validators = append(merged.Validators, r.Validators...)
		merged.Applications = append(merged.Applications, r.Applications...)
		merged.Followers = append(merged.Followers, r.Followers...)
		merged.Machines = append(merged.Machines, r.Machines...)
		merged.VerifyMicros = append(merged.VerifyMicros, r.VerifyMicros...)
		merged.Add(r.Findings)
	}
	return merged, nil
}

func load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	return r, gob.NewDecoder(packed).Decode(r)
}

func (r Run) equal(other Run) bool {
	return string(r.File) == string(other.File) && string(r.Overrides) == string(other.Overrides) &&
		r.Start.Equal(other.Start) && r.Genesis == other.Genesis
}
