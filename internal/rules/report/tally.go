package report

import (
	"bytes"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// remembered bounds the reports kept of each validator, so that one which lies
// can push out only its own. Validators repeat those that still matter.
const remembered = 2 * MaxReports

// A Tally counts the reports about one application.
type Tally struct {
	roster  genesis.Roster
	quorum  int64
	senders []sender
	polls   map[format.Hash]*poll
	divided int // the polls that have had more than one result
}

type sender struct {
	power      int64
	epoch      uint64
	dissenting bool
	late       bool
	missed     format.Height
	polls      []*poll // those it is in, oldest first
}

// A poll is the reports on one input.
type poll struct {
	input   format.Hash
	options []option
	choices []uint16 // by validator: 1 + its index in options, or 0
	voters  int
}

type option struct {
	Result
	power  int64
	voters int
}

// NewTally returns an empty tally.
func NewTally(roster genesis.Roster) *Tally {
	t := &Tally{senders: make([]sender, len(roster)), polls: map[format.Hash]*poll{}}
	t.Reweigh(roster)
	return t
}

// Reweigh counts by another roster of as many slots. It forgets the reports of every key that has left.
func (t *Tally) Reweigh(roster genesis.Roster) {
	for i, v := range roster {
		s := &t.senders[i]
		if t.roster != nil && v.NodeKey != t.roster[i].NodeKey {
			for len(s.polls) > 0 {
				t.forgetOldest(i)
			}
			*s = sender{}
		}
		for _, p := range s.polls {
			p.options[p.choices[i]-1].power += v.Power - s.power
		}
		s.power = v.Power
	}
	t.roster, t.quorum = roster, roster.Quorum()
}

// Add counts a validator's standing, and reports whether it gave some result a
// quorum. Within an epoch, only its first report on an input counts.
func (t *Tally) Add(validator int, standing Standing) (agreed bool) {
	s := &t.senders[validator]
	if s.epoch != standing.Epoch {
		for len(s.polls) > 0 {
			t.forgetOldest(validator)
		}
	}
	s.epoch, s.dissenting = standing.Epoch, standing.Dissenting
	s.late, s.missed = standing.Late, standing.Missed
	for _, report := range standing.Reports {
		p := t.polls[report.Input]
		if p == nil {
			p = &poll{input: report.Input, choices: make([]uint16, len(t.senders))}
			t.polls[report.Input] = p
		}
		if p.choices[validator] != 0 {
			continue
		}
		united := len(p.options) == 1
		power := p.join(validator, s.power, report.Result)
		if united && len(p.options) > 1 {
			t.divided++
		}
		agreed = agreed || power >= t.quorum && power-s.power < t.quorum
		if s.polls = append(s.polls, p); len(s.polls) > remembered {
			t.forgetOldest(validator)
		}
	}
	return agreed
}

// join adds a validator to a result, and returns that result's power.
func (p *poll) join(validator int, power int64, result Result) int64 {
	i := slices.IndexFunc(p.options, func(o option) bool { return o.Result == result })
	if i < 0 {
		// An abandoned option is used again, so there are never more options than validators.
		if i = slices.IndexFunc(p.options, func(o option) bool { return o.voters == 0 }); i < 0 {
			i, p.options = len(p.options), append(p.options, option{})
		}
		p.options[i].Result = result
	}
	p.options[i].power += power
	p.options[i].voters++
	p.choices[validator] = uint16(i + 1)
	p.voters++
	return p.options[i].power
}

func (t *Tally) forgetOldest(validator int) {
	s := &t.senders[validator]
	p := s.polls[0]
	s.polls = s.polls[1:]
	p.options[p.choices[validator]-1].power -= s.power
	p.options[p.choices[validator]-1].voters--
	p.choices[validator] = 0
	if p.voters--; p.voters == 0 {
		delete(t.polls, p.input)
		if len(p.options) > 1 {
			t.divided--
		}
	}
}

// Agreed returns the result that more than two thirds of the power report for
// an input, if there is one.
func (t *Tally) Agreed(input format.Hash) (Result, bool) {
	if p := t.polls[input]; p != nil {
		for _, o := range p.options {
			if o.power >= t.quorum {
				return o.Result, true
			}
		}
	}
	return Result{}, false
}

// QuorumOnTime reports whether more than two thirds of the power are present and
// do not say that their copies are late. Liars can make it true at will, but with
// under a third of the power they cannot make it false by themselves.
func (t *Tally) QuorumOnTime(present func(validator int) bool) bool {
	var power int64
	for i, s := range t.senders {
		if !s.late && present(i) {
			power += s.power
		}
	}
	return power >= t.quorum
}

// Missed reports whether any validator, honest or not, says that it has waited in vain
// for the application's result in a proposal at height.
func (t *Tally) Missed(height format.Height) bool {
	return slices.ContainsFunc(t.senders, func(s sender) bool { return s.missed == height })
}

// Stuck reports whether so many validators still lack the application's result for a proposal
// at height that the rest are no quorum. Liars alone cannot bring that about.
func (t *Tally) Stuck(height format.Height) bool {
	var rest int64
	for _, s := range t.senders {
		if !s.late || s.missed != height {
			rest += s.power
		}
	}
	return rest < t.quorum
}

// Disputed returns, sorted, the inputs on which no result could reach a quorum
// even if all who may yet report joined the strongest. Validators with under a
// third of the power cannot bring that about.
func (t *Tally) Disputed() []format.Hash {
	dissent := slices.ContainsFunc(t.senders, func(s sender) bool { return s.dissenting })
	if t.divided == 0 && !dissent {
		return nil
	}
	var inputs []format.Hash
	for input, p := range t.polls {
		if len(p.options) == 1 && !dissent {
			continue
		}
		if t.reach(p, func(int, sender) bool { return true }) < t.quorum {
			inputs = append(inputs, input)
		}
	}
	slices.SortFunc(inputs, func(a, b format.Hash) int { return bytes.Compare(a[:], b[:]) })
	return inputs
}

// Split reports whether the reports on an input differ, and no result has a quorum yet. Unlike a
// dispute this proves nothing: one liar brings it about for as long as the honest reports take.
func (t *Tally) Split(input format.Hash) bool {
	p := t.polls[input]
	if _, agreed := t.Agreed(input); agreed || p == nil {
		return false
	}
	results := 0
	for _, o := range p.options {
		if o.power > 0 {
			results++
		}
	}
	return results > 1
}

// NeedsAbsentees reports whether every result for an input needs, for a quorum, validators that are not
// present, dissent, or still lack a result for a proposal at height. While the honest are present and
// well, liars cannot bring that about.
func (t *Tally) NeedsAbsentees(input format.Hash, height format.Height, present func(validator int) bool) bool {
	p := t.polls[input]
	return p != nil && t.reach(p, func(i int, s sender) bool { return present(i) && (!s.late || s.missed != height) }) < t.quorum
}

// reach returns the power of a poll's strongest result, once all who may yet report have joined it.
// One that dissents will not.
func (t *Tally) reach(p *poll, mayReport func(validator int, s sender) bool) (power int64) {
	for _, o := range p.options {
		power = max(power, o.power)
	}
	for i, s := range t.senders {
		if p.choices[i] == 0 && !s.dissenting && mayReport(i, s) {
			power += s.power
		}
	}
	return power
}

// Opponents returns the validators behind the strongest result for an input
// other than the given one.
func (t *Tally) Opponents(input format.Hash, result Result) (validators []int) {
	p := t.polls[input]
	if p == nil {
		return nil
	}
	strongest := -1
	for i, o := range p.options {
		if o.Result != result && (strongest < 0 || o.power > p.options[strongest].power) {
			strongest = i
		}
	}
	for validator, choice := range p.choices {
		if choice != 0 && int(choice)-1 == strongest {
			validators = append(validators, validator)
		}
	}
	return validators
}
