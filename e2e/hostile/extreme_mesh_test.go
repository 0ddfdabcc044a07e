package hostile

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types" //nolint:depguard // it forges blocks
	"github.com/cometbft/cometbft/types"                           //nolint:depguard // it forges blocks

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	realnode "tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
	"tidewater.example/megablock/internal/rules/order"
	"tidewater.example/megablock/internal/rules/report"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A hoard keeps some of the last things that were seen.
type hoard[T any] struct {
	mu   sync.Mutex
	kept []T
}

func (h *hoard[T]) add(v T) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.kept = append(h.kept[max(len(h.kept)-2000, 0):], v)
}

// any returns one, mostly of the newest, or the zero value.
func (h *hoard[T]) any() (v T) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.kept) == 0 {
		return v
	}
	return h.kept[len(h.kept)-1-Dice.IntN(min(len(h.kept), OneOf(1, 3, 10, 50, 2000)))]
}

// extremes makes values at and around the limits, and around the chain's height.
type extremes struct {
	logged map[string][]byte // by path, what a log held when the attack began

	genesis format.Hash
	height  atomic.Uint64
	hashes  hoard[format.Hash]
	txs     hoard[*format.Tx]
	scripts [][]string // the legs of each transaction in the applications' tests
	queries []string
}

func newExtremes(t *testing.T, n *Network) *extremes {
	t.Logf("-extreme-seed %d", ChosenSeed())
	x := &extremes{genesis: n.Genesis.Hash()}
	files, _ := filepath.Glob("../../apps/testdata/*.txt")
	for _, file := range files {
		text, err := os.ReadFile(file)
		Check(t, err)
		for line := range strings.Lines(string(text)) {
			line, _, _ = strings.Cut(strings.TrimSpace(line), " => ")
			switch verb, rest, _ := strings.Cut(line, " "); {
			case verb == "read" || verb == "query":
				x.queries = append(x.queries, rest)
			case strings.HasSuffix(verb, ":"):
				x.scripts = append(x.scripts, strings.Split(rest, ";"))
			}
		}
	}
	x.tx()
	return x
}

func (x *extremes) number() uint64 {
	switch Dice.IntN(4) {
	case 0:
		return Dice.Uint64N(14)
	case 1:
		return x.near()
	}
	return 1<<OneOf(0, 6, 7, 8, 10, 12, 15, 16, 20, 31, 31, 32, 62, 63, 63, 64, 64) - Dice.Uint64N(3)
}

func (x *extremes) near() uint64 {
	h := x.height.Load()
	if OneIn(5) {
		return Dice.Uint64N(h + 1)
	}
	return h + uint64(OneOf(-17, -2, -1, 0, 0, 0, 1, 1, 1, 2, 3, 8, 17))
}

func (x *extremes) someHeight() format.Height {
	return format.Height(OneOf(x.near(), x.near(), x.number()))
}
func (x *extremes) upTo(limit int) int { return int(min(x.number(), uint64(limit))) }
func (x *extremes) round() int {
	return OneOf(0, 0, 0, 1, 1, 2, Dice.IntN(10), x.upTo(math.MaxInt32-1))
}

func (x *extremes) hash() (h format.Hash) {
	switch Dice.IntN(8) {
	case 0:
		return h
	case 1:
		return format.Sum(binary.AppendUvarint(nil, Dice.Uint64()))
	}
	return x.hashes.any()
}

// spoil returns a copy with an integer made extreme, or with a piece cut out or repeated.
func (x *extremes) spoil(b []byte) []byte {
	if len(b) == 0 {
		return binary.AppendUvarint(nil, x.number())
	}
	at := OneOf(Dice.IntN(len(b)), Dice.IntN(min(len(b), 8)), len(b)-1-Dice.IntN(min(len(b), 8)))
	end := at + Dice.IntN(len(b)-at+1)
	switch Dice.IntN(8) {
	case 0:
		return slices.Concat(b[:at], b[end:])
	case 1:
		return slices.Concat(b[:end], b[at:])
	case 2:
		return slices.Clone(b[:at])
	}
	_, size := binary.Uvarint(b[at:])
	return slices.Concat(b[:at], binary.AppendUvarint(nil, x.number()), b[at+max(size, 1):])
}

func (x *extremes) value() format.Value {
	long := strings.Repeat(OneOf("a", "é", "\x00", "\U0010ffff", "%s", " "), OneOf(0, 1, 31, 32, 33, 79, 80, 127, 128, 129, 255, 256, 1000, 4000))
	h := x.hash()
	return OneOf(format.Uint(x.number()), format.Uint(x.number()), format.Text(long), format.Bytes([]byte(long)), format.Bytes(h[:]),
		format.Text(OneOf("all", "USD", "EUR", "GBP", "CHF", "name-0")), format.Address{}.Value(), Payee.Value())
}

var fuzzKeys = []ed25519.PrivateKey{Alice, Alice, Alice, testnet.Key("e2e", "payee"), testnet.Key("e2e", "third")}

// leg reads a line of a script, and makes some of its arguments extreme.
func (x *extremes) leg(text string, wild bool) format.Leg {
	words := strings.Fields(text)
	var args format.Values
	for _, word := range words[2:] {
		v, _ := format.ReadValue(word)
		if strings.HasPrefix(word, "@") {
			v = format.AddressOf(OneOf(fuzzKeys...)).Value()
		}
		if wild && OneIn(3) {
			other := x.value()
			for range 8 {
				if other.Kind != v.Kind {
					other = x.value()
				}
			}
			v = other
		}
		args = append(args, v)
	}
	leg := format.Leg{App: words[0], Call: format.EncodeCall(words[1], args...)}
	if wild && OneIn(20) {
		leg.Call = OneOf(x.spoil(leg.Call), nil)
	}
	if wild && OneIn(40) {
		leg.App = OneOf(append(apps.Names(), "nobody")...)
	}
	return leg
}

func (x *extremes) tx() *format.Tx {
	for {
		d, wild := format.Draft{Genesis: x.genesis, Salt: Dice.Uint64(), Expiry: format.Height(x.height.Load()) + OneOf[format.Height](2, 3, 10, 10, 10, 19)}, OneIn(2)
		for range OneOf(1, 1, 1, 1, 2, 5) {
			for _, text := range OneOf(x.scripts...) {
				d.Legs = append(d.Legs, x.leg(text, wild))
			}
		}
		if OneIn(10) {
			d.Expiry = x.someHeight()
		}
		if OneIn(10) {
			d.Memo = x.spoil([]byte(x.value().Data))
		}
		if OneIn(300) {
			d.Legs[0].Call = x.value().Append(append(d.Legs[0].Call, bytes.Repeat([]byte{1, 0}, OneOf(8000, 60000))...))
		}
		if tx, err := d.Sign(OneOf(fuzzKeys...)); err == nil {
			x.txs.add(tx)
			return tx
		}
	}
}

func some[T any](make func() T) (list []T) {
	for range OneOf(0, 1, 1, 1, 2, 3, 9) {
		if list = append(list, make()); OneIn(6) {
			list = append(list, list[len(list)-1])
		}
	}
	return list
}

// A vandal is a faulty validator or follower. It decorates the network of an ordinary node.
type vandal struct {
	mesh.Network
	*extremes
	comet      *comet.Network
	key        ed25519.PrivateKey
	validators int
	topics     sync.Map // by ID
	invented   sync.Map // batches, by digest
	acts       atomic.Int64
	// Most lies cost a validator its turns and its place in the order of asking, so it keeps to some.
	spoils func(topic uint8) bool
	oldest atomic.Uint64 // it says that it has pruned the megablocks below this one

	votes       hoard[wire.Vote]
	proposals   hoard[*wire.Proposal]
	manifests   hoard[*format.Manifest]
	transcripts hoard[format.Transcript]
	batches     hoard[*format.Batch]
	reports     hoard[report.Report]
	replies     [256]hoard[[]byte]
}

func (v *vandal) note(from mesh.Peer, topic mesh.Topic, message []byte) {
	switch topic.ID {
	case 0x10:
		if s, err := wire.ParseVote(message); err == nil {
			v.votes.add(wire.Vote{Validator: int(from), Statement: s})
		}
	case 0x11:
		var block cmtproto.Block
		if p, err := wire.ParseProposal(message); err == nil && block.Unmarshal(p.Content) == nil {
			v.proposals.add(p)
			if m, err := format.ParseManifest(block.Data.Txs[0]); err == nil {
				v.manifests.add(m)
			}
		}
	case 0x20:
		if b, err := format.ParseBatch(message); err == nil {
			v.batches.add(b)
			v.hashes.add(b.Digest)
		}
	case 0x22:
		encoded, _ := lane.UnpackTranscript(message)
		if t, err := format.ParseTranscript(encoded); err == nil {
			v.transcripts.add(t)
			v.hashes.add(t.Digest())
		}
	case 0x31:
		standings, _ := report.Parse(message)
		for _, s := range standings {
			for _, r := range s.Reports {
				v.reports.add(r)
			}
		}
	}
}

func (v *vandal) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	v.topics.Store(topic.ID, topic)
	v.Network.Handle(topic, func(from mesh.Peer, message []byte) {
		v.note(from, topic, message)
		handler(from, message)
	})
}

func (v *vandal) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	v.topics.Store(topic.ID, topic)
	v.Network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		if height, _ := binary.Uvarint(request[min(2, len(request)):]); topic.ID == 0x40 && request[0] == 8 && height < v.oldest.Load() {
			return []byte{2, 1, 0, 3}, nil
		}
		if (topic.ID == 0x40 || topic.ID == 0x41) && v.spoils(topic.ID) && OneIn(4) { // a true answer to another question
			request = v.spoil(request)
		}
		reply, err := answer(ctx, from, request)
		if err == nil {
			v.replies[topic.ID].add(reply)
		}
		if topic.ID == 0x25 && len(request) > 33 {
			if b, ok := v.invented.Load(format.Hash(request[1:])); ok {
				return codec.AppendBytes([]byte{1}, b.([]byte)), nil
			}
		}
		if v.spoils(topic.ID) {
			v.acts.Add(1)
			reply, err = v.falseReply(topic, reply), nil
		}
		if len(reply) > topic.MaxBytes {
			return nil, errors.New("too long")
		}
		return reply, err
	})
}

func (v *vandal) falseReply(topic mesh.Topic, reply []byte) []byte {
	switch {
	case OneIn(6):
		return v.replies[topic.ID].any()
	case topic.ID == 0x13:
		a, _ := wire.ParseAnswer(reply)
		for i, c := range a.Certificates {
			a.Certificates[i] = v.falseCertificate(c)
		}
		a.Votes = append(a.Votes, some(func() wire.Vote {
			return OneOf(v.votes.any(), wire.Vote{Validator: v.signer(), Statement: v.vote()})
		})...)
		slices.SortStableFunc(a.Votes, func(a, b wire.Vote) int { return a.Validator - b.Validator })
		if p := v.proposals.any(); p != nil && OneIn(2) {
			a.Proposal = OneOf(p, v.falseProposal(p))
		}
		if OneIn(4) {
			a.Witnessed = new(v.votes.any().Statement)
		}
		return a.Append(nil)
	case (topic.ID == 0x40 || topic.ID == 0x41) && len(reply) > 0 && int(reply[len(reply)-1]) < len(reply):
		payload := slices.Clone(reply[:len(reply)-1-int(reply[len(reply)-1])])
		if record, err := order.ParseRecord(payload); err == nil && !OneIn(4) { // no certificate covers this field
			record.Settled = some(func() []format.Height { return some(v.someHeight) })
			return append(record.Encode(), 0, 1, 0, 3)
		}
		payload = OneOf(payload, v.spoil(payload), v.spoil(payload), v.falseCertificate(payload), nil)
		header := codec.AppendUint(codec.AppendUint([]byte{OneOf[byte](0, 0, 0, 0, 1, 2)}, OneOf(1, v.number())), OneOf(0, 0, v.upTo(math.MaxInt32)))
		return append(append(payload, header...), byte(len(header)))
	case topic.ID == 0x25:
		offers, _ := codec.Parse(reply, func(r *codec.Reader) [][]byte {
			return codec.List(r, 1<<15, 1, "", func(r *codec.Reader) []byte { return r.Bytes(1<<20, "") })
		})
		offers = append(offers, some(func() []byte { return OneOf(v.batch().Bytes, nil) })...)
		return codec.AppendList(nil, offers, func(o, b []byte) []byte { return codec.AppendBytes(b, o) })
	}
	return v.spoil(reply)
}

func (v *vandal) moment() time.Time {
	return OneOf(time.Time{}, time.Unix(0, 0), time.Unix(0, math.MaxInt64), time.Unix(0, math.MinInt64), time.Now(),
		time.Date(9999, 12, 31, 23, 59, 59, 999999999, time.UTC), time.Now().Add(math.MaxInt64).Add(math.MaxInt64)).UTC()
}

// signer returns the validator as which it signs. A follower, which validators ask too, poses as the last.
func (v *vandal) signer() int { return min(int(v.Self()), v.validators-1) }

// resign replaces this validator's precommit in a commit by another that is rightly signed.
func (v *vandal) resign(commit *types.Commit) {
	if len(commit.Signatures) == 0 {
		return
	}
	seat := v.comet.Seat[v.signer()]
	commit.Signatures[seat] = types.CommitSig{
		BlockIDFlag: OneOf(types.BlockIDFlagCommit, types.BlockIDFlagNil), ValidatorAddress: v.comet.Validators.Validators[seat].Address, Timestamp: v.moment(),
	}
	commit.Signatures[seat].Signature = ed25519.Sign(v.key, commit.VoteSignBytes(v.comet.ChainID, seat))
}

func (v *vandal) falseCertificate(encoded []byte) []byte {
	d, err := comet.Decode(encoded)
	if err != nil || OneIn(8) {
		return v.spoil(encoded)
	}
	v.resign(d.Commit)
	return d.Encode()
}

func (v *vandal) sign(s signer.Statement) signer.Statement {
	s.Grant = ""
	copy(s.Signature[:], ed25519.Sign(v.key, wire.SignBytes(v.comet.ChainID, s)))
	return s
}

func (v *vandal) vote() signer.Statement {
	s := v.votes.any().Statement
	if OneIn(2) {
		s.Height = min(v.someHeight(), math.MaxInt64-1)
	}
	if OneIn(2) {
		s.Round = v.round()
	}
	if OneIn(2) {
		s.Block = OneOf(signer.Block{}, signer.Block{Hash: OneOf(s.Block.Hash, v.hash()), Parts: v.upTo(math.MaxInt32), PartsHash: OneOf(s.Block.PartsHash, v.hash())})
	}
	s.Step, s.Time = OneOf(signer.Prevote, signer.Precommit), OneOf(s.Time, int64(v.number()))
	return v.sign(s)
}

func (v *vandal) purse() (p format.Purse) {
	for range Dice.IntN(3) {
		p = p.WithAmount(OneOf("USD", "EUR", "XYZ"), v.number())
	}
	if OneIn(3) {
		p = p.WithObligation(format.Obligation{Issuer: OneOf("lending", "ledger", "nobody"), Terms: OneOf("", "\xff", string(format.EncodeCall("loan", format.Text("USD"), format.Uint(v.number()))))})
	}
	return p
}

func (v *vandal) position() format.Position {
	if m := v.manifests.any(); m != nil && OneIn(2) {
		return format.Position{Ordered: m.Height, Index: Dice.IntN(40)}
	}
	return format.Position{Ordered: v.someHeight(), Index: OneOf(Dice.IntN(30), v.upTo(math.MaxInt32))}
}

// falseTranscript publishes a transcript that is like the last one.
func (v *vandal) falseTranscript() format.Hash {
	t := slices.Clone(v.transcripts.any())
	if len(t) == 0 {
		t = append(t, format.Entry{Bundle: v.position()})
	}
	e := &t[Dice.IntN(len(t))]
	e.Purses = slices.Clone(e.Purses)
	switch Dice.IntN(7) {
	case 0:
		e.Bundle = v.position()
	case 1:
		e.Purses = e.Purses[:Dice.IntN(len(e.Purses)+1)]
		e.Outcome = format.Reject(min(len(e.Purses), format.MaxLegs-1), OneOf("funds", format.CodeOverdrawn), "")
	case 2:
		e.Outcome = OneOf(format.Outcome{}, format.Outcome{Status: format.Status(1 + Dice.IntN(3)), Leg: uint8(Dice.IntN(format.MaxLegs)), Code: "x"})
	case 3:
		e.Purses = some(v.purse)
	case 4:
		Dice.Shuffle(len(t), func(i, j int) { t[i], t[j] = t[j], t[i] })
	case 5:
		t = append(t, *e)
	default:
		if len(e.Purses) > 0 {
			e.Purses[Dice.IntN(len(e.Purses))] = v.purse()
		}
	}
	outputs := make(format.Outputs, len(e.Purses)) // or it would not even parse
	copy(outputs, e.Outputs)
	e.Outputs = outputs.OrNil()
	v.Network.Broadcast(lane.TopicTranscript, lane.PackTranscript(t.Encode()))
	return t.Digest()
}

func (v *vandal) falseManifest(m format.Manifest) *format.Manifest {
	m.Apps, m.Cut = slices.Clone(m.Apps), slices.Clone(m.Cut)
	run := func() format.Run {
		if b := OneOf(v.batches.any(), v.batch()); b != nil && !OneIn(4) {
			return format.Run{Lane: b.Lane, Tip: b.Digest, Count: OneOf(1, 1, 2, 5)}
		}
		return format.Run{Lane: v.upTo(v.validators), Tip: v.hash(), Count: 1 + v.upTo(format.MaxCutBatches/32)}
	}
	switch Dice.IntN(9) {
	case 0, 1, 2: // no voter checks these
		m.Overruns, m.Full = some(v.position), OneIn(2)
		if m.Transcript != (format.Hash{}) && OneIn(2) {
			m.Overruns = nil
			for _, e := range v.transcripts.any() {
				m.Overruns = append(m.Overruns[:min(len(m.Overruns), format.MaxOverruns-1)], e.Bundle)
			}
		}
	case 3:
		m.Cut = OneOf(append(m.Cut, some(run)...), some(run))
	case 4, 5:
		m.Transcript = OneOf(v.falseTranscript(), v.falseTranscript(), v.hash())
	case 6:
		m.Apps = OneOf(nil, m.Apps[:len(m.Apps)/2], append(m.Apps, format.SubBlock{}), make([]format.SubBlock, format.MaxApps))
	default:
		if len(m.Apps) > 0 {
			sub := &m.Apps[Dice.IntN(len(m.Apps))]
			sub.Segments, sub.Legs = OneOf(sub.Segments, 0, v.upTo(math.MaxInt32)), OneOf(sub.Legs, 0, v.upTo(1<<20))
		}
	}
	m.Root = m.CombinedRoot()
	return &m
}

func (v *vandal) falseProposal(p *wire.Proposal) *wire.Proposal {
	var encoded cmtproto.Block
	if encoded.Unmarshal(p.Content) != nil {
		return p
	}
	block, err := types.BlockFromProto(&encoded)
	if err != nil {
		return p
	}
	m, _ := format.ParseManifest(block.Txs[0])
	commit := &types.Commit{Height: block.LastCommit.Height, Round: block.LastCommit.Round, BlockID: block.LastCommit.BlockID, Signatures: block.LastCommit.Signatures}
	header, txs := block.Header, types.Txs{v.falseManifest(*m).Encode()}
	switch Dice.IntN(12) {
	case 0:
		txs = OneOf(nil, types.Txs{nil}, types.Txs{v.spoil(txs[0])})
	case 1:
		header.Time = v.moment()
	case 2, 3, 4:
		v.resign(commit)
		var times []time.Time
		for _, s := range commit.Signatures {
			if s.BlockIDFlag == types.BlockIDFlagCommit {
				times = append(times, s.Timestamp)
			}
		}
		if slices.SortFunc(times, time.Time.Compare); len(times) > 0 {
			header.Time = times[len(times)/2]
		}
	}
	header.DataHash, header.LastCommitHash = txs.Hash(), commit.Hash()
	forged := &types.Block{Header: header, Data: types.Data{Txs: txs}, LastCommit: commit}
	message, _ := forged.ToProto()
	content, err := message.Marshal()
	if err != nil {
		return p
	}
	if OneIn(20) {
		content = v.spoil(content)
	}
	q := &wire.Proposal{Statement: p.Statement, Content: content}
	if len(content) == 0 {
		return p
	}
	q.ValidRound, q.Time = -1, OneOf(q.Time, int64(v.number()))
	q.Block = wire.FromBlockID(types.BlockID{Hash: header.Hash(), PartSetHeader: types.NewPartSetFromData(content, types.BlockPartSizeBytes).Header()})
	q.Statement = v.sign(q.Statement)
	return q
}

func (v *vandal) batch() *format.Batch {
	txs := some(func() *format.Tx { return OneOf(v.tx(), v.txs.any()) })
	b := format.NewBatch(OneOf(int(v.Self()), int(v.Self()), Dice.IntN(v.validators), v.upTo(format.MaxValidators-1)), v.number(), v.hash(), txs[:min(len(txs), 7)])
	v.invented.Store(b.Digest, b.Bytes)
	v.hashes.add(b.Digest)
	return b
}

func (v *vandal) BroadcastSoon(topic mesh.Topic, message []byte) { v.Broadcast(topic, message) }

func (v *vandal) Broadcast(topic mesh.Topic, message []byte) {
	v.note(v.Self(), topic, message)
	switch {
	case topic.ID == 0x11 && v.spoils(topic.ID):
		p, _ := wire.ParseProposal(message)
		message = v.falseProposal(p).Append(nil)
	case topic.ID == 0x30 && v.spoils(topic.ID):
		m, _ := format.ParseManifest(message[4:])
		message = append(message[:4:4], v.falseManifest(*m).Encode()...)
	case topic.ID == 0x10 && v.spoils(topic.ID):
		s, _ := wire.ParseVote(message)
		s.Time = int64(v.number())
		message = v.sign(s).Append(nil)
	}
	v.Network.Broadcast(topic, message)
}

// invent returns a well-formed message or request of a topic.
func (v *vandal) invent(id uint8) []byte {
	turn := wire.Turn{Height: v.someHeight(), Round: v.round()}
	switch id {
	case 0x10:
		return v.vote().Append(nil)
	case 0x11:
		if p := v.proposals.any(); p != nil {
			q := *p
			q.Round, q.Polka, q.ValidRound = 1+Dice.IntN(8), nil, -1
			return v.falseProposal(&q).Append(nil)
		}
	case 0x12, 0x14:
		return turn.Append(nil)
	case 0x13:
		return wire.Ask{Turn: turn, Greeting: OneIn(3), ValidRound: v.round() - 1, Proposal: v.votes.any().Block, Prevotes: make([]byte, v.upTo(512))}.Append(nil)
	case 0x20, 0x23, 0x24:
		b := v.batch()
		v.batches.add(b)
		return b.Bytes
	case 0x2b:
		lanes := Dice.Perm(v.validators)[:Dice.IntN(v.validators+1)]
		slices.Sort(lanes)
		return codec.AppendList([]byte{byte(Dice.IntN(32))}, lanes, func(n int, b []byte) []byte {
			b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, n), v.number()), 1)
			return append(b, byte(Dice.Uint32()))
		})
	case 0x22:
		return lane.PackTranscript(OneOf(nil, v.batch().Bytes, v.spoil(v.transcripts.any().Encode())))
	case 0x25:
		return codec.AppendList(nil, some(v.hash), func(h format.Hash, b []byte) []byte {
			return codec.AppendUint(append(b, h[:]...), v.upTo(format.MaxCutBatches))
		})
	case 0x27:
		return codec.AppendList(nil, some(v.hash), func(h format.Hash, b []byte) []byte {
			return append(b, h[:]...)
		})
	case 0x29:
		return OneOf(nil, []byte{0}, []byte{1}, []byte{byte(v.number())})
	case 0x30:
		if m := v.manifests.any(); m != nil {
			n := v.falseManifest(*m)
			n.Height = OneOf(n.Height, n.Height, n.Height, v.someHeight())
			return append(binary.BigEndian.AppendUint32(nil, OneOf(uint32(v.round()), uint32(v.round()), uint32(v.number()))), n.Encode()...)
		}
	case 0x31:
		return report.Encode(some(func() report.Standing {
			return report.Standing{
				Part: format.Part(v.number()), Epoch: v.number(), Dissenting: OneIn(4), Late: OneIn(4), Missed: v.someHeight(),
				Reports: some(func() report.Report {
					r := v.reports.any()
					r.Root, r.Outputs = OneOf(r.Root, v.hash()), OneOf(r.Outputs, v.hash())
					return r
				}),
			}
		}))
	case 0x32:
		input := v.reports.any().Input
		return append([]byte{byte(Dice.IntN(13))}, input[:]...)
	case 0x40, 0x41:
		b := codec.AppendUint(codec.AppendUint([]byte{byte(Dice.IntN(10)), byte(v.number())}, v.someHeight()), OneOf(0, 0, v.upTo(math.MaxInt32)))
		if OneIn(3) {
			b = codec.AppendBytes(b, strings.Repeat(OneOf("\x00", "\xff", "\x01"), v.upTo(4096)))
		}
		return b
	}
	return nil
}

func (v *vandal) run(ctx context.Context, ids ...uint8) {
	var calls sync.WaitGroup
	defer calls.Wait()
	open := make(chan struct{}, 24)
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		id := OneOf(ids...)
		found, _ := v.topics.Load(id)
		topic, known := found.(mesh.Topic)
		message := v.invent(id)
		if OneIn(10) {
			message = v.spoil(message)
		}
		if !known || len(message) > topic.MaxBytes {
			continue
		}
		v.acts.Add(1)
		if slices.Contains([]uint8{0x10, 0x11, 0x12, 0x20, 0x2b, 0x22, 0x23, 0x29, 0x30, 0x31}, id) {
			v.Network.Broadcast(topic, message)
			continue
		}
		select {
		case open <- struct{}{}:
			calls.Go(func() {
				defer func() { <-open }()
				ctx, cancel := context.WithTimeout(ctx, OneOf(time.Millisecond, time.Second))
				defer cancel()
				_, _ = v.Call(ctx, mesh.Peer(Dice.IntN(v.validators-1)), topic, message)
			})
		default:
		}
	}
}

func startVandal(ctx context.Context, tasks *sync.WaitGroup, x *extremes, home *Node, spoils func(uint8) bool) *vandal {
	v := &vandal{extremes: x, spoils: spoils, comet: comet.NewNetwork(home.Genesis), validators: len(home.Genesis.Validators)}
	if v.key, _ = keyfile.Load(home.Home.ConsensusKeyFile()); v.key == nil {
		v.key = Alice // a follower has none, and forges
	}
	tasks.Go(func() {
		err := realnode.Run(ctx, realnode.Options{
			Home: home.Home, Logger: slog.New(slog.DiscardHandler), AppCommand: []string{Megablock(), "app"}, BuiltIn: apps.Names(),
			WrapNetwork: func(real mesh.Network) mesh.Network { v.Network = real; return v },
		})
		if err != nil {
			home.T.Errorf("the faulty node: %v", err)
		}
	})
	return v
}

// awaitForger is [AwaitReady] for a vandal that forges votes in its answers. A peer may show one of them to its
// node, which then rightly takes its record for an old one, and abstains through any height that the vote names.
func awaitForger(v *Node) {
	v.T.Helper()
	Await(v.T, v.Name+" to be ready, and to vote unless it has seen its own forgery", func() bool {
		status := v.Status()
		return status.GetReady() && (status.GetVoting() || strings.Contains(status.GetDetail(), "the key abstains"))
	})
}

// followAndPay keeps the height up to date, and submits transactions with extreme arguments.
func (x *extremes) followAndPay(ctx context.Context, nodes ...*Node) {
	for i := 0; ctx.Err() == nil; i++ {
		if v := OneOf(nodes...); i%5 == 0 {
			x.height.Store(max(x.height.Load(), v.Status().GetHeight()))
		} else {
			_, _ = Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: x.tx().Bytes})
		}
		time.Sleep(3 * time.Millisecond)
	}
}

// One validator of five, and one follower, send and answer with extreme values on every topic.
// Meanwhile a validator and a follower come back again and again with empty disks.
func TestExtremeMessagesOfAFaultyValidatorEndNoNode(t *testing.T) {
	n := NewNetwork(t, 3, 3, 3, 1, 3, 0, 0)
	n.EditGenesis(shortHeights)
	steady, returning := n.Nodes[:3], []*Node{n.Nodes[3], n.Nodes[5]}
	n.Nodes[5].Configure(func(c *config.Config) { c.History.Snapshots = true })
	logPanics(steady[0])
	Start(slices.Concat(steady, returning)...)

	var tasks, attacks sync.WaitGroup
	defer tasks.Wait()
	life, end := context.WithCancel(t.Context())
	defer end()
	x := newExtremes(t, n)
	half := func(uint8) bool { return OneIn(2) }
	validator, follower := startVandal(life, &tasks, x, n.Nodes[4], half), startVandal(life, &tasks, x, n.Nodes[6], half)
	AwaitReady(slices.Concat(steady, returning, n.Nodes[6:])...)
	awaitForger(n.Nodes[4])
	validator.topics.Store(execute.ReportTopic.ID, execute.ReportTopic)
	follower.topics.Store(lane.TopicSubmit.ID, lane.TopicSubmit)

	x.begin(steady...)
	ctx, cancel := context.WithTimeout(life, *ExtremeTime)
	defer cancel()
	attacks.Go(func() { x.followAndPay(ctx, steady...) })
	attacks.Go(func() { x.pester(ctx, steady[0]) })
	attacks.Go(func() { follower.run(ctx, 0x13, 0x24, 0x40, 0x41, 0x50) })
	attacks.Go(func() {
		// An equivocator loses its turns, so those topics join only for the second half.
		quiet := []uint8{0x14, 0x13, 0x20, 0x2b, 0x23, 0x25, 0x27, 0x29, 0x30, 0x30, 0x31, 0x32, 0x40, 0x41, 0x50}
		first, cancel := context.WithTimeout(ctx, *ExtremeTime/2)
		defer cancel()
		validator.run(first, quiet...)
		validator.run(ctx, append(quiet, 0x10, 0x10, 0x11, 0x12, 0x22)...)
	})
	for ctx.Err() == nil && !t.Failed() {
		time.Sleep(time.Duration(1+Dice.IntN(4)) * time.Second)
		v := OneOf(returning...)
		if Kill(v); OneIn(2) {
			time.Sleep(200 * time.Millisecond) // for its applications to end
			_ = os.RemoveAll(v.DataDir())
			Check(t, os.MkdirAll(v.DataDir(), 0o700))
		}
		Start(v)
	}
	cancel()
	attacks.Wait()
	t.Logf("%d messages and replies, up to height %d", validator.acts.Load()+follower.acts.Load(), x.height.Load())
	if x.wantUndisturbed(steady...); t.Failed() {
		return
	}
	for _, v := range slices.Concat(steady, returning) {
		v.AwaitHeight(format.Height(x.height.Load() + 10))
	}
	AwaitReady(slices.Concat(steady, returning)...)
}

func shortHeights(g *genesis.Genesis) { g.BlockInterval.Duration, g.Window = 100*time.Millisecond, 20 }

// pester makes one extreme request of a node's API after another.
func (x *extremes) pester(ctx context.Context, v *Node) {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		call, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		if reply, err := http.DefaultTransport.RoundTrip(x.request(call, v.API)); err == nil {
			_, _ = io.Copy(io.Discard, reply.Body)
			reply.Body.Close()
		}
		cancel()
	}
}

// flood keeps a stream of transactions going, so that bundles are rehearsed and have to wait.
func (x *extremes) flood(ctx context.Context, c *client.Client, perSecond int) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for range OneOf(0, 0, 0, 4) * perSecond / 50 {
			c.Start(ctx, client.Submission{Bytes: x.tx().Bytes, Route: client.Route{Retry: client.Retry{Tries: 1}}, Done: func(*client.Receipt, error) {}})
		}
	}
}

// A validator spoils only its proposals, notices and reports, and so keeps its turns.
func TestExtremeProposalsEndNoNode(t *testing.T) {
	n := NewNetwork(t, 3, 3, 3, 4)
	n.EditGenesis(shortHeights)
	honest := n.Nodes[:3]
	logPanics(honest[0])
	Start(honest...)
	var tasks, attacks sync.WaitGroup
	defer tasks.Wait()
	life, end := context.WithCancel(t.Context())
	defer end()
	x := newExtremes(t, n)
	var spoilt atomic.Int64
	v := startVandal(life, &tasks, x, n.Nodes[3], func(topic uint8) bool {
		return topic == 0x11 && spoilt.Add(1) > 0 || (topic == 0x10 || topic == 0x30) && OneIn(2)
	})
	AwaitReady(n.Nodes...)
	x.begin(honest...)
	ctx, cancel := context.WithTimeout(life, *ExtremeTime)
	defer cancel()
	attacks.Go(func() { x.followAndPay(ctx, honest...) })
	attacks.Go(func() { x.pester(ctx, honest[0]) })
	attacks.Go(func() { x.flood(ctx, n.Connect(honest...), 3000) })
	attacks.Go(func() { v.run(ctx, 0x14, 0x20, 0x2b, 0x23, 0x25, 0x27, 0x30, 0x31, 0x32) })
	attacks.Wait()
	t.Logf("%d proposals and %d other messages, up to height %d", spoilt.Load(), v.acts.Load(), x.height.Load())
	x.wantUndisturbed(honest...)
	for _, v := range honest {
		if !t.Failed() {
			v.AwaitHeight(format.Height(x.height.Load() + 10))
		}
	}
}

// Followers come back with old or empty disks, and reach only a validator that spoils its history and its snapshots.
func TestExtremeHistoryEndsNoNode(t *testing.T) {
	n := NewNetwork(t, 5, 1, 0, 0, 0)
	n.EditGenesis(shortHeights)
	source, followers := n.Nodes[0], n.Nodes[2:]
	for _, v := range followers {
		v.Configure(func(c *config.Config) {
			c.Log.Level, c.History.Snapshots, c.Mesh.Dial = slog.LevelDebug, true, map[string]string{source.Name: "127.0.0.1:1"}
		})
	}
	Start(source)
	Start(followers...)
	var tasks, attacks sync.WaitGroup
	defer tasks.Wait()
	life, end := context.WithCancel(t.Context())
	defer end()
	ctx, cancel := context.WithCancel(life)
	defer cancel()
	x := newExtremes(t, n)
	liar := startVandal(life, &tasks, x, n.Nodes[1], func(topic uint8) bool { return ctx.Err() == nil && topic>>4 == 4 && OneIn(4) })
	AwaitReady(n.Nodes[:2]...)
	x.begin(followers...)
	defer time.AfterFunc(*ExtremeTime, cancel).Stop()
	attacks.Go(func() { x.followAndPay(ctx, source) })
	for _, v := range followers {
		attacks.Go(func() { x.pester(ctx, v) })
	}
	for ctx.Err() == nil && !t.Failed() {
		time.Sleep(time.Duration(1+Dice.IntN(3)) * time.Second)
		v := OneOf(followers...)
		Kill(v)
		time.Sleep(time.Duration(200+Dice.IntN(2000)) * time.Millisecond)
		if OneIn(2) {
			_ = os.RemoveAll(v.DataDir())
			Check(t, os.MkdirAll(v.DataDir(), 0o700))
		}
		liar.oldest.Store(max(x.height.Load(), 5) - 5)
		Start(v)
	}
	cancel()
	attacks.Wait()
	t.Logf("%d replies, up to height %d", liar.acts.Load(), x.height.Load())
	for _, v := range followers {
		log, _ := os.ReadFile(v.Home.Path("node.log"))
		t.Logf("%s restored its state %d times, and applications %d times", v.Name, bytes.Count(log, []byte("restored the node's state")), bytes.Count(log, []byte("restored an application")))
		x.wantNoFault(v)
	}
	for _, v := range followers {
		if !t.Failed() {
			v.AwaitHeight(format.Height(x.height.Load() + 10))
			AwaitReady(v)
		}
	}
}
