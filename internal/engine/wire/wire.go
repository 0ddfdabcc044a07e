// Package wire defines the messages that engines exchange.
//
// In good times there are only two: a [Proposal], and a vote, which is an encoded
// [signer.Statement]. Their author sends each once to every validator. A node that
// seems to have missed something sends one peer an [Ask].
//
// Every Parse function is safe on hostile input, and checks no signature.
package wire

import (
	"math"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/certificate"
	"tidewater.example/megablock/internal/codec"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/signer"
)

// Limits on messages.
const (
	// MaxBlockBytes is room for a manifest, and for the precommits of the height
	// before from the most validators that a network can have.
	MaxBlockBytes = 1 << 20
	// MaxCertificates bounds the certificates in an answer. A node that is further
	// behind is given the newest, and jumps.
	MaxCertificates = 16
	// MaxTallies bounds the tallies in an answer: two for each of five rounds.
	MaxTallies = 10
)

// The engine's topics.
var (
	VoteTopic     = mesh.Topic{ID: 0x10, Class: mesh.Votes, MaxBytes: signer.MaxStatementBytes}
	ProposalTopic = mesh.Topic{ID: 0x11, Class: mesh.Votes, MaxBytes: MaxBlockBytes + 2*signer.MaxStatementBytes}
	PassTopic     = mesh.Topic{ID: 0x12, Class: mesh.Votes, MaxBytes: 16}
	AskTopic      = mesh.Topic{ID: 0x13, Class: mesh.Votes, MaxBytes: 8 << 20, Followers: true}
)

// ParseVote decodes what [signer.Statement.Append] wrote for a vote.
func ParseVote(b []byte) (signer.Statement, error) { return codec.Parse(b, readVote) }

func readVote(r *codec.Reader) signer.Statement {
	s := signer.ReadStatement(r)
	if s.Step == signer.Propose || s.Height == 0 {
		r.Fail("not a vote")
	}
	return s
}

// A Proposal is a proposer's statement and the whole block that it names.
type Proposal struct {
	signer.Statement
	Content []byte // CometBFT's encoding of the block
}

// Append appends the encoding of p.
func (p *Proposal) Append(b []byte) []byte {
	return codec.AppendBytes(p.Statement.Append(b), p.Content)
}

// ParseProposal decodes what [Proposal.Append] wrote.
func ParseProposal(b []byte) (*Proposal, error) { return codec.Parse(b, readProposal) }

func readProposal(r *codec.Reader) *Proposal {
	p := &Proposal{Statement: signer.ReadStatement(r), Content: r.Bytes(MaxBlockBytes, "block")}
	if p.Step != signer.Propose || p.Height == 0 || p.ValidRound >= p.Round || len(p.Content) == 0 {
		r.Fail("not a proposal")
	}
	return p
}

// A Turn is one round of one height. Its proposer sends it on [PassTopic] to say
// that no proposal will come.
type Turn struct {
	Height format.Height
	Round  int
}

// Append appends the encoding of t.
func (t Turn) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, t.Height), t.Round)
}

// ParseTurn decodes what [Turn.Append] wrote.
func ParseTurn(b []byte) (Turn, error) { return codec.Parse(b, readTurn) }

func readTurn(r *codec.Reader) Turn {
	return Turn{Height: format.Height(r.Int(math.MaxInt-1, "height")), Round: r.Int(math.MaxInt32-1, "round")}
}

// Holdings says which votes of one step a node has.
type Holdings struct {
	Voters []byte // a bit for each validator, the lowest first
	Quorum bool   // whether more than two thirds of them agree
}

// Has reports whether a validator's vote is among them.
func (h Holdings) Has(validator int) bool {
	return validator/8 < len(h.Voters) && h.Voters[validator/8]>>(validator%8)&1 == 1
}

// Add records a validator's vote.
func (h *Holdings) Add(validator int) {
	for len(h.Voters) <= validator/8 {
		h.Voters = append(h.Voters, 0)
	}
	h.Voters[validator/8] |= 1 << (validator % 8)
}

func (h Holdings) append(b []byte) []byte {
	return appendBool(codec.AppendBytes(b, h.Voters), h.Quorum)
}

func readHoldings(r *codec.Reader) Holdings {
	return Holdings{Voters: r.Bytes(format.MaxValidators/8, "voters"), Quorum: readBool(r)}
}

// An Ask says where a node stands, so that a peer can tell what it lacks.
type Ask struct {
	Turn
	// Greeting marks the first question after a start. It asks for the newest
	// certificate, and for [Answer.Witnessed].
	Greeting bool
	// Polka is the latest round in which the node has seen more than two thirds
	// of the prevotes agree, or -1.
	Polka int
	// The rest is about the round of the turn.
	Proposal   signer.Block
	Prevotes   Holdings
	Precommits Holdings
}

// Append appends the encoding of a.
func (a Ask) Append(b []byte) []byte {
	b = codec.AppendUint(appendBool(a.Turn.Append(b), a.Greeting), a.Polka+1)
	return a.Precommits.append(a.Prevotes.append(a.Proposal.Append(b)))
}

// ParseAsk decodes what [Ask.Append] wrote.
func ParseAsk(b []byte) (Ask, error) {
	return codec.Parse(b, func(r *codec.Reader) Ask {
		return Ask{
			Turn:       readTurn(r),
			Greeting:   readBool(r),
			Polka:      r.Int(math.MaxInt32, "polka") - 1,
			Proposal:   signer.ReadBlock(r),
			Prevotes:   readHoldings(r),
			Precommits: readHoldings(r),
		}
	})
}

// A Vote is a vote passed on by someone other than its author.
type Vote struct {
	Validator int
	signer.Statement
}

func (v Vote) append(b []byte) []byte { return v.Append(codec.AppendUint(b, v.Validator)) }

// A Tally is some votes for one position.
type Tally struct {
	// Quorum claims that more than two thirds voted for Block. Only under such a
	// claim is an equivocator's second vote counted.
	Quorum bool
	Block  signer.Block
	Votes  []Vote // not empty, and by rising validator
}

func (t Tally) append(b []byte) []byte {
	return codec.AppendList(t.Block.Append(appendBool(b, t.Quorum)), t.Votes, Vote.append)
}

func readTally(r *codec.Reader) Tally {
	t := Tally{Quorum: readBool(r), Block: signer.ReadBlock(r)}
	t.Votes = codec.List(r, format.MaxValidators, len(signer.Statement{}.Signature), "votes", func(r *codec.Reader) Vote {
		return Vote{Validator: r.Int(format.MaxValidators-1, "validator"), Statement: readVote(r)}
	})
	if len(t.Votes) == 0 {
		r.Fail("an empty tally")
	}
	for i, vote := range t.Votes {
		if vote.Position != t.Votes[0].Position {
			r.Fail("a tally of several positions")
		}
		if i > 0 && vote.Validator <= t.Votes[i-1].Validator {
			r.Fail("voters out of order")
		}
	}
	return t
}

// An Answer is what a peer has and the asker lacks.
type Answer struct {
	Certificates [][]byte
	Tallies      []Tally
	Proposal     *Proposal
	// Witnessed is the latest statement that the peer has seen from the asker's key.
	Witnessed *signer.Statement
}

// Append appends the encoding of a.
func (a Answer) Append(b []byte) []byte {
	b = codec.AppendList(b, a.Certificates, func(c, b []byte) []byte { return codec.AppendBytes(b, c) })
	b = codec.AppendList(b, a.Tallies, Tally.append)
	if b = appendBool(b, a.Proposal != nil); a.Proposal != nil {
		b = a.Proposal.Append(b)
	}
	if b = appendBool(b, a.Witnessed != nil); a.Witnessed != nil {
		b = a.Witnessed.Append(b)
	}
	return b
}

// ParseAnswer decodes what [Answer.Append] wrote.
func ParseAnswer(b []byte) (Answer, error) {
	return codec.Parse(b, func(r *codec.Reader) (a Answer) {
		a.Certificates = codec.List(r, MaxCertificates, 1, "certificates", func(r *codec.Reader) []byte {
			return r.Bytes(certificate.MaxBytes, "certificate")
		})
		a.Tallies = codec.List(r, MaxTallies, 1, "tallies", readTally)
		if readBool(r) {
			a.Proposal = readProposal(r)
		}
		if readBool(r) {
			a.Witnessed = new(signer.ReadStatement(r))
		}
		return a
	})
}

func appendBool(b []byte, value bool) []byte {
	if value {
		return append(b, 1)
	}
	return append(b, 0)
}

func readBool(r *codec.Reader) bool { return r.Int(1, "flag") == 1 }
