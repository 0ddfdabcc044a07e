package wire

import (
	"bytes"
	"math"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/signer"
)

var (
	block    = signer.Block{Hash: format.Hash{1}, Parts: math.MaxInt32, PartsHash: format.Hash{2}}
	vote     = signer.Statement{Position: signer.Position{Height: 9, Round: 2, Step: signer.Precommit}, Block: block, Time: -1}
	proposal = &Proposal{
		Statement: signer.Statement{
			Position: signer.Position{Height: math.MaxInt - 1, Round: math.MaxInt32 - 1},
			Block:    block, ValidRound: math.MaxInt32 - 2, Time: -1,
		},
		Content: []byte("block"),
		Polka:   Polka{{0, prevote}, {7, prevote}},
	}
	prevote = signer.Statement{Position: signer.Position{Height: math.MaxInt - 1, Round: math.MaxInt32 - 2, Step: signer.Prevote}, Block: block}
)

func TestLargestStatementFits(t *testing.T) {
	if size := len(proposal.Statement.Append(nil)); size > signer.MaxStatementBytes {
		t.Errorf("%d bytes", size)
	}
}

// fuzz checks that whatever parses is canonical, and passes it on.
func fuzz[T interface{ Append([]byte) []byte }](f *testing.F, seed T, parse func([]byte) (T, error), then func(*testing.T, T)) {
	if _, err := parse(seed.Append(nil)); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if value, err := parse(b); err == nil {
			if again := value.Append(nil); !bytes.Equal(again, b) {
				t.Fatalf("%x is written back as %x", b, again)
			}
			then(t, value)
		}
	})
}

// The engine takes for granted that what it is given is well formed.
func checkVote(t *testing.T, s signer.Statement) {
	translated := ToVote(s)
	translated.ValidatorAddress = make([]byte, 20)
	back, exact := FromVote(translated.ToProto())
	if err := translated.ValidateBasic(); err != nil || back != s || !exact {
		t.Fatalf("%+v does not translate: %v", s, err)
	}
	SignBytes("chain", s)
}

func FuzzVote(f *testing.F) { fuzz(f, vote, ParseVote, checkVote) }

func FuzzProposal(f *testing.F) {
	fuzz(f, proposal, ParseProposal, func(_ *testing.T, p *Proposal) { SignBytes("chain", p.Statement) })
}

func FuzzTurn(f *testing.F) { fuzz(f, Turn{Height: 3, Round: 1}, ParseTurn, func(*testing.T, Turn) {}) }

func FuzzAsk(f *testing.F) {
	ask := Ask{Turn: Turn{Height: 3}, ValidRound: -1, Proposal: block, Stint: &Stint{Number: 5}}
	ask.Prevotes.Add(17)
	fuzz(f, ask, ParseAsk, func(_ *testing.T, a Ask) { a.Prevotes.Has(format.MaxValidators - 1) })
}

func FuzzAnswer(f *testing.F) {
	answer := Answer{
		Certificates: [][]byte{{1}},
		Votes:        []Vote{{0, vote}, {7, vote}},
		Valid:        &Valid{Polka: proposal.Polka, Content: proposal.Content},
		Vouches:      true,
		Doubts:       true,
		Forgot:       true,
		Starting:     true,
		Unused:       true,
		Proposal:     proposal,
		Witnessed:    &vote,
		Stints:       []Stint{{Number: 5}},
		Machine:      &Machine{Stint: Stint{Number: 6}},
	}
	fuzz(f, answer, ParseAnswer, func(t *testing.T, a Answer) {
		if a.Valid != nil {
			a.Votes = append(a.Votes, a.Valid.Polka...)
		}
		for _, vote := range a.Votes {
			checkVote(t, vote.Statement)
		}
		if a.Witnessed != nil {
			SignBytes("chain", *a.Witnessed)
		}
	})
}

func FuzzFenceRequest(f *testing.F) {
	fuzz(f, FenceRequest{Above: 9, Mark: 7}, ParseFenceRequest, func(*testing.T, FenceRequest) {})
}

func FuzzPresent(f *testing.F) {
	fuzz(f, Present{Signing: 5}, ParsePresent, func(*testing.T, Present) {})
}
