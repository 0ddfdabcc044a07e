package model

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A Charter is what votes decide of one.
type Charter struct {
	Announced, Start format.Height
	Operators        map[int]format.Address // by slot
	Validators       []Validator
	Applications     []Application
}

// Charters follows a network's adoption and its amendments.
type Charters struct {
	founding  Charter                // holds until a charter starts
	bound     map[int]format.Address // the operators that the genesis names
	votes     map[int]string         // by slot: the programs, or the motion
	operators map[int]format.Address // those that no charter has yet
	rules     []uint64               // of the first charter; nil until a vote has passed
	joins     uint64                 // a bit for each application that the first charter gives joined legs
	motions   uint64
	draft     *Charter // as amended by the open height
	announced []Charter
}

// NewCharters returns those of the genesis, which are none. On a real network the first rules are 0.
func NewCharters(g *genesis.Genesis, firstRules uint64) *Charters {
	founding, bound := Charter{Operators: map[int]format.Address{}}, map[int]format.Address{}
	for slot, v := range g.Validators {
		if v.Operator != (format.Address{}) {
			bound[slot] = v.Operator
		}
		founding.Validators = append(founding.Validators, Validator{v.Name, v.Power, v.ConsensusKey, v.NodeKey})
	}
	for _, a := range g.Applications {
		founding.Applications = append(founding.Applications, Application{Name: a.Name, Rules: firstRules})
	}
	return &Charters{founding: founding, bound: bound, votes: map[int]string{}, operators: map[int]format.Address{}}
}

// Announced returns the charters so far, oldest first.
func (c *Charters) Announced() []Charter { return slices.Clone(c.announced) }

// At returns the charter of a height, as far as it is known. It must not be changed.
func (c *Charters) At(height format.Height) *Charter {
	for i := len(c.announced) - 1; i >= 0; i-- {
		if c.announced[i].Start <= height {
			return &c.announced[i]
		}
	}
	return &c.founding
}

func (c *Charters) newest() *Charter { return c.At(math.MaxInt64) }

// Adopt runs a transaction of node legs. It reports false unless that is a validator's well-formed vote.
func (c *Charters) Adopt(tx *format.Tx) (format.Outcome, bool) {
	slot := slices.IndexFunc(c.newest().Validators, func(v Validator) bool { return v.Node == tx.Sender() })
	call, err := format.ParseCall(tx.Legs[0].Call)
	if err != nil || slot < 0 || len(tx.Legs) > 1 || call.Method != "adopt" || len(call.Args) != 2 {
		return format.Outcome{}, false
	}
	rules, joins, ok := c.readRules([]byte(call.Args[1].Data))
	if _, named := c.newest().Operators[slot]; named || !ok {
		return format.Reject(0, "exists", ""), ok
	}
	if c.operators[slot] = call.Args[0].Address(); c.rules == nil && c.cast(&c.founding, call.Args[1].Data, slot) {
		c.rules, c.joins = rules, joins
	}
	return format.Outcome{}, true
}

// cast notes some validators' votes, and reports whether their motion has passed.
func (c *Charters) cast(inForce *Charter, motion string, slots ...int) bool {
	for _, slot := range slots {
		c.votes[slot] = motion
	}
	var power, total, voters int64
	for i, v := range inForce.Validators {
		if total += v.Power; c.votes[i] == motion && v.Power > 0 {
			power, voters = power+v.Power, voters+1
		}
	}
	return 3*power > 2*total && (voters > 1 || power == total)
}

func (c *Charters) readRules(programs []byte) (rules []uint64, joins uint64, ok bool) {
	rules = make([]uint64, len(c.founding.Applications))
	if len(programs) == 0 || int(programs[0]) != len(rules) {
		return rules, 0, slices.Equal(programs, []byte{0})
	}
	programs = programs[1:]
	for part := range rules {
		var size int
		if rules[part], size = binary.Uvarint(programs); size <= 0 || len(programs) < size+len(format.Hash{}) {
			return nil, 0, false
		}
		programs = programs[size+len(format.Hash{}):]
	}
	joins, size := binary.Uvarint(programs)
	return rules, joins, size == len(programs)
}

// Joins reports whether a transaction of several legs runs as a single: a payment without feeds in one application that the first charter says so of.
func (c *Charters) Joins(tx *format.Tx) bool {
	s, app, bytes := tx.Sections(), tx.Legs[0].App, 0
	for _, leg := range tx.Legs {
		if bytes += len(leg.Call); leg.App != app {
			return false
		}
	}
	part := slices.IndexFunc(c.founding.Applications, func(a Application) bool { return a.Name == app })
	isPayment := s.Once.Key != "" || s.Reference != 0 && s.NotAfter == 0
	return len(tx.Legs) > 1 && isPayment && s.Feeds == nil && bytes <= 16<<10 && part >= 0 && c.joins>>part&1 == 1 && c.rules[part] > 0
}

// Close ends the ordering of a height.
func (c *Charters) Close(height format.Height) {
	next, notice := c.draft, format.Height(Notice)
	if next == nil && c.rules != nil && height >= c.newest().Start && len(c.operators) > 0 {
		next, notice = c.newest().clone(), 2
	}
	if next == nil {
		return
	}
	if c.announced == nil {
		maps.Copy(c.operators, c.bound)
		for part, rules := range c.rules {
			next.Applications[part].Rules = rules
		}
	}
	maps.Copy(next.Operators, c.operators)
	clear(c.operators)
	next.Announced, next.Start = height, height+notice
	c.announced, c.draft = append(c.announced, *next), nil
}
