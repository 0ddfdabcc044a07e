package engine

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh/blame"
)

// An Equivocation proves that a validator signed two blocks for one position.
// If its file has become unreadable, it has neither a height nor a proof.
type Equivocation struct {
	Validator int           `json:"validator"` // its index in the genesis
	Height    format.Height `json:"height"`
	Round     int           `json:"round"`
	Step      string        `json:"step"` // proposal, prevote or precommit
	Proof     [2]Signed     `json:"proof"`
}

// Signed is a message and its ed25519 signature. That is by the consensus key, or else by a Key that it has named in a Grant.
type Signed struct {
	Message   []byte  `json:"message"`
	Signature []byte  `json:"signature"`
	Key       []byte  `json:"key,omitempty"`
	Grant     *Signed `json:"grant,omitempty"`
}

// evidence keeps the first equivocation of each key, in a file of its own.
// One is proof enough, and an offender must not be able to fill the disk. Nothing
// in the protocol punishes it, so evidence is for operators and stays out of blocks.
type evidence struct {
	fs  vfs.FS
	dir string
	*rosters
	blame   *blame.Record
	log     *slog.Logger
	metrics *metrics

	mu     sync.Mutex
	caught []Equivocation
	heard  [][]signer.Statement // by validator: the first for each of its last positions, unchecked
	proven [][]signer.Position  // by validator: of its last conflicts, so that each counts once
}

// maxHeard is for how many positions of each validator a statement is kept. That is about thirty heights,
// and a second copy of a key that trails the chain by so many jumps to the tip.
const maxHeard = 64

// appendBounded appends an element, and drops the oldest beyond a limit.
func appendBounded[T any](list []T, element T, limit int) []T {
	return append(list[max(len(list)+1-limit, 0):], element)
}

func openEvidence(fs vfs.FS, dir string, rosters *rosters, record *blame.Record, log *slog.Logger, metrics *metrics) (*evidence, error) {
	e := &evidence{fs: fs, dir: dir, rosters: rosters, blame: record, log: log, metrics: metrics}
	e.heard, e.proven = make([][]signer.Statement, rosters.size()), make([][]signer.Position, rosters.size())
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		var validator int // The file has no checksum, and its name says whose it is.
		if _, err := fmt.Sscanf(name, "validator-%d", &validator); err != nil || validator < 0 || validator >= rosters.size() || !strings.HasSuffix(name, ".json") {
			continue
		}
		data, err := durable.ReadFile(fs, fs.PathJoin(dir, name))
		if err != nil {
			return nil, err
		}
		saved := new(Equivocation)
		if json.Unmarshal(data, saved) != nil {
			*saved = Equivocation{Step: "statement"}
		}
		saved.Validator = validator
		e.place(saved)
		e.caught = append(e.caught, *saved)
	}
	return e, nil
}

// place takes an offence's position from a half of its proof that verifies, since the rest of its file may be damaged.
func (e *evidence) place(offence *Equivocation) {
	for _, half := range offence.Proof {
		at := wire.PositionOf(half.Message)
		v := e.at(at.Height).members[offence.Validator]
		if ed25519.Verify(v.ConsensusKey[:], half.Message, half.Signature) || len(half.Key) == ed25519.PublicKeySize && ed25519.Verify(half.Key, half.Message, half.Signature) {
			offence.Height, offence.Round, offence.Step = at.Height, at.Round, at.Step.String()
		}
	}
}

// path returns the file of a validator's last key that was caught.
func (e *evidence) path(validator int) string {
	return e.fs.PathJoin(e.dir, fmt.Sprintf("validator-%d.json", validator))
}

func (e *evidence) save(offence Equivocation) error {
	data, err := json.MarshalIndent(offence, "", "  ")
	if err != nil {
		return err
	}
	former := e.fs.PathJoin(e.dir, fmt.Sprintf("validator-%d-before-%d.json", offence.Validator, offence.Height))
	if err := e.fs.Rename(e.path(offence.Validator), former); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return durable.ReplaceFile(e.fs, e.path(offence.Validator), data)
}

// hear notes a statement, and returns the first that was heard of its validator for that position.
func (e *evidence) hear(validator int, s signer.Statement) signer.Statement {
	e.mu.Lock()
	defer e.mu.Unlock()
	if first, heard := e.first(validator, s); heard {
		return first
	}
	e.heard[validator] = appendBounded(e.heard[validator], s, maxHeard)
	return s
}

func (e *evidence) first(validator int, s signer.Statement) (signer.Statement, bool) {
	for heard, i := e.heard[validator], len(e.heard[validator])-1; i >= 0; i-- { // Every vote comes here, so none is copied in vain.
		if heard[i].Position == s.Position && heard[i].Competes(s) {
			return heard[i], true
		}
	}
	return signer.Statement{}, false
}

// compareInexact takes a precommit of a verified commit whose time no statement can have. Only its own bytes prove it.
func (e *evidence) compareInexact(validator int, s signer.Statement, proof Signed) {
	e.mu.Lock()
	first, heard := e.first(validator, s)
	e.mu.Unlock()
	if heard && first.Block != s.Block && e.signed(validator, first) {
		e.report(validator, s.Position, [2]Signed{e.proof(first), proof})
	}
}

// report takes two statements for one position, both with good signatures.
func (e *evidence) report(validator int, at signer.Position, proof [2]Signed) {
	e.blame.Charge(validator, blame.Equivocation)
	e.mu.Lock()
	defer e.mu.Unlock()
	if slices.Contains(e.proven[validator], at) {
		return
	}
	e.proven[validator] = appendBounded(e.proven[validator], at, maxHeard)
	e.metrics.equivocations.Inc()
	e.caught = slices.DeleteFunc(e.caught, func(c Equivocation) bool { return c.Validator == validator && c.Height == 0 })
	keyAt := func(height format.Height) format.Address { return e.at(height).members[validator].ConsensusKey }
	if slices.ContainsFunc(e.caught, func(c Equivocation) bool { return c.Validator == validator && keyAt(c.Height) == keyAt(at.Height) }) {
		return
	}
	offence := Equivocation{Validator: validator, Height: at.Height, Round: at.Round, Step: at.Step.String(), Proof: proof}
	e.caught = append(e.caught, offence)
	e.log.Error("a validator has signed two different blocks: its key is stolen, or runs twice",
		"validator", e.at(at.Height).members[validator].Name, "position", at, "proof", e.path(validator))
	if err := e.save(offence); err != nil {
		e.log.Error("cannot save the proof of an equivocation", "error", err)
	}
}

func (e *evidence) list() []Equivocation {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.caught)
}
