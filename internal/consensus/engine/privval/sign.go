package privval

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	pb "github.com/cometbft/cometbft/proto/tendermint/privval"

	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

const (
	// refusalPause paces the retries of a statement that the signer refuses.
	refusalPause = 250 * time.Millisecond
	// retryTimes is how many times, a millisecond apart, the retries of a statement go through. A cosigner of
	// Horcrux answers the bytes that it first saw with its first share, which is useless once that attempt
	// has failed. Each spoils at most one time, so this must exceed the number of cosigners.
	retryTimes = 32
)

var (
	errNotConnected = errors.New("the remote signer is not connected")
	errRefused      = errors.New("the remote signer refuses")
)

// SignStatement implements [signer.Remote].
//
// After a failure it asks for the very same bytes, which may have been signed. Only if the signer says
// that those can never be signed does it change the time.
func (k *Key) SignStatement(s signer.Statement) (signer.Statement, error) {
	k.signing.Lock()
	defer k.signing.Unlock()
	if s.Position != k.failedAt {
		k.failedAt, k.failures = s.Position, 0
	}
	request := k.request(retimed(s, k.failures))
	said, err := k.obtain(func(l *link) answer { return k.ask(l, s, request) })
	if err != nil && saysSpoilt(err.Error()) {
		k.failures++
	}
	return said, err
}

// SignOpening implements [signer.Remote]. Refusals are not signed, so a caller's move only what that caller is asked.
func (k *Key) SignOpening(opening signer.Statement) (signer.Statement, error) {
	k.signing.Lock()
	defer k.signing.Unlock()
	return k.obtain(func(l *link) answer {
		s := opening
		if used := l.used.Load(); used != nil && used.Height == s.Height {
			s.Round = max(s.Round, used.Round+2)
		}
		a := k.ask(l, s, k.request(s))
		if a.err == nil && !a.said.IsOpening() { // It has repeated an ordinary nil precommit.
			a.err = signer.ErrRoundUsed
		}
		if errors.Is(a.err, signer.ErrRoundUsed) {
			l.used.Store(&s.Position)
		}
		return a
	})
}

// obtain asks the link that signed last, or else all.
func (k *Key) obtain(ask func(*link) answer) (signer.Statement, error) {
	var a answer
	if slices.Contains(k.connected(), k.proven) {
		a = ask(k.proven)
	} else {
		a = k.askAll(ask)
	}
	if a.err == nil {
		k.proven = a.from
		k.prefer(a.from)
		a.from.trust()
		if err := k.known.add(a.from.conn.RemoteAddr()); err != nil {
			k.config.Logger.Warn("cannot note the remote signer's host, so a flood at its port could keep it out after a restart", "error", err)
		}
		return a.said, nil
	}
	k.proven = nil
	k.resting.Store(true)
	time.AfterFunc(refusalPause, func() { k.resting.Store(false) })
	return signer.Statement{}, a.err
}

// retimed returns a statement as it is asked for after so many times were spoilt. An opening keeps
// its time, by which it is known. So do the digits below the millisecond, which in a precommit ask for a fence.
func retimed(s signer.Statement, failures int) signer.Statement {
	if step := int64(failures % retryTimes); step > 0 && !s.IsOpening() {
		s.Time = min(s.Time, math.MaxInt64-retryTimes*int64(time.Millisecond)) + step*int64(time.Millisecond)
	}
	return s
}

// An answer is a signed statement, or why a link gave none.
type answer struct {
	from *link
	said signer.Statement
	err  error
}

// askAll returns the first signature from any link, also from one that joins meanwhile. Once one has
// refused, silent ones are not awaited for long. Refusals are not signed, so that of the foremost link counts.
func (k *Key) askAll(ask func(*link) answer) answer {
	var (
		asked    []*link
		owed     int
		enough   <-chan time.Time
		verdict  = answer{err: errNotConnected}
		answers  = make(chan answer)
		returned = make(chan struct{})
	)
	defer close(returned)
	for {
		for _, l := range k.connected() {
			if slices.Contains(asked, l) || l.asked.Swap(true) {
				continue
			}
			asked, owed = append(asked, l), owed+1
			go func() {
				a := ask(l)
				l.asked.Store(false)
				select {
				case answers <- a:
				case <-returned:
				}
			}()
		}
		if owed == 0 {
			return verdict
		}
		select {
		case a := <-answers:
			if owed--; a.err == nil {
				return a
			}
			if verdict.from == nil {
				verdict, enough = a, time.After(callTimeout)
			} else if slices.Index(asked, a.from) < slices.Index(asked, verdict.from) {
				verdict = a
			}
		case <-k.joined:
		case <-enough:
			if verdict.from != asked[0] {
				verdict.err = errors.New("the remote signer has not answered, and another caller gave no signature")
			}
			return verdict
		}
	}
}

func (k *Key) ask(l *link, s signer.Statement, request *pb.Message) answer {
	began := time.Now()
	reply, err := k.call(l, request)
	if err == nil {
		s, err = k.signed(s, reply)
	}
	if err == nil {
		k.patience.Store(int64(2 * time.Since(began)))
	} else if !errors.Is(err, errRefused) {
		// To hang up on a refusal too would be simpler, but CometBFT's own signer never dials again.
		k.drop(l)
	}
	return answer{l, s, err}
}

func (k *Key) request(s signer.Statement) *pb.Message {
	if s.Step == signer.Propose {
		proposal := wire.ToProposal(s).ToProto()
		proposal.Signature = nil
		return &pb.Message{Sum: &pb.Message_SignProposalRequest{SignProposalRequest: &pb.SignProposalRequest{Proposal: proposal, ChainId: k.chainID}}}
	}
	vote := wire.ToVote(s).ToProto()
	vote.Signature, vote.ValidatorAddress = nil, cmted25519.PubKey(k.config.ConsensusKey[:]).Address()
	return &pb.Message{Sum: &pb.Message_SignVoteRequest{SignVoteRequest: &pb.SignVoteRequest{Vote: vote, ChainId: k.chainID}}}
}

// signed returns s with the time and signature of a reply, and believes nothing else in it.
func (k *Key) signed(s signer.Statement, reply *pb.Message) (signer.Statement, error) {
	proposed, voted := reply.GetSignedProposalResponse(), reply.GetSignedVoteResponse()
	if err := errors.Join(refusal(proposed.GetError()), refusal(voted.GetError())); err != nil {
		if saysRoundUsed(err.Error(), s) {
			err = fmt.Errorf("%w: %w", err, signer.ErrRoundUsed)
		}
		return s, err
	}
	when, signature := voted.GetVote().Timestamp, voted.GetVote().Signature
	if s.Step == signer.Propose {
		when, signature = proposed.GetProposal().Timestamp, proposed.GetProposal().Signature
	}
	said := s
	said.Time = int64(when.Sub(time.Unix(0, 0))) // which saturates, and the signature then fails
	// Horcrux repeats its signature of an earlier attempt at a proposal, but states the new time.
	for earlier := 0; !ed25519.Verify(k.config.ConsensusKey[:], wire.SignBytes(k.chainID, said), signature); earlier++ {
		if earlier == retryTimes {
			return s, fmt.Errorf("the remote signer has not signed the %v", s.Position)
		}
		said = retimed(s, earlier)
	}
	copy(said.Signature[:], signature)
	return said, nil
}

func refusal(e *pb.RemoteSignerError) error {
	if e == nil {
		return nil
	}
	return fmt.Errorf("%w: %q", errRefused, e.Description)
}

// saysRoundUsed goes by the words of a refusal, since the protocol has no codes.
func saysRoundUsed(refusal string, s signer.Statement) bool {
	says := func(words string) bool { return strings.Contains(refusal, words) }
	return says("round regression") || says("conflicting data") || // CometBFT's signer
		says(fmt.Sprintf("Progress already started on block %d.", s.Height)) || says("differing block IDs") || // Horcrux
		says("double signing requested") || // tmkms
		says("already signed vote with") || s.IsOpening() && saysSpoilt(refusal)
}

// saysSpoilt recognizes Horcrux's refusal of bytes whose first attempt has failed.
func saysSpoilt(refusal string) bool {
	return strings.Contains(refusal, "ephemeral public keys do not match")
}
