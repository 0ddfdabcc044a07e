package check

import (
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

// amendedStory passes a motion, and goes on until the next height is so far past the first at which that holds.
func amendedStory(t *testing.T, past int, motion format.Leg) *story {
	const operator = 9
	s := newStory(t, nil)
	alice := s.alice
	s.alice = format.AddressOf(certificatetest.Key(operator))
	s.adopt(s.firstCharter(), 0, 1, 2)
	s.commit(s.empty())
	s.vote(s.firstCharter(), client.Vote(1, motion), operator)
	for range genesis.Notice - 1 + past {
		s.commit(s.empty())
	}
	s.alice = alice
	return s
}

func TestARosterCountsOnlyUntilItsSuccessorStarts(t *testing.T) {
	for _, past := range []int{-1, 0} {
		s := amendedStory(t, past, client.NodeLeg("remove", format.Text(certificatetest.Validators(1)[0].Name)))
		if _, err := s.open(s.certify(s.empty()), s.height); (err == nil) != (past < 0) {
			t.Errorf("%d heights past the change: %v", past, err)
		}
	}
}

func TestAnAmendmentThatIsIgnoredIsFound(t *testing.T) {
	ledger := format.Text("ledger")
	for text, motion := range map[string]format.Leg{
		"which was suspended": client.NodeLeg("application", ledger, format.Text("state"), format.Text("suspended")),
		"upgraded":            client.NodeLeg("application", ledger, format.Text("rules"), format.Uint(model.NewestRules+1)),
		"has 12 applications": client.NodeLeg("install", format.Text("counter"), format.Uint(1), format.Text("bundles"), format.Text("")),
	} {
		s := amendedStory(t, -1, motion)
		s.commit(s.next())
		s.want(0, "")
		s.commit(s.next())
		s.want(record.RuleModel, text)
	}
}

func TestASuspensionThatNobodyPassedIsFound(t *testing.T) {
	s := newStory(t, nil)
	d := s.empty()
	d.unrun = []format.Result{{ID: s.transfer().ID, Outcome: format.Reject(0, format.CodeSuspended, "")}}
	s.commit(d)
	s.want(record.RuleModel, "and the model does not")
}
