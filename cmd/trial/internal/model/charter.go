package model

import (
	"encoding/binary"
	"maps"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A Charter is what the votes for adoption decide of one.
type Charter struct {
	Announced, Start format.Height
	Operators        map[int]format.Address // by slot
	Rules            []uint64               // by application
}

// Charters follows a network's adoption. It knows no other node leg, since no workload sends one.
type Charters struct {
	// FirstRules hold until a charter starts. On a real network they are 0.
	FirstRules uint64

	genesis   *genesis.Genesis
	votes     map[int]string         // by slot: the programs
	operators map[int]format.Address // announced or not
	rules     []uint64               // nil until a vote has passed
	announced []Charter
}

// NewCharters returns those of the genesis, which are none.
func NewCharters(g *genesis.Genesis) *Charters {
	return &Charters{genesis: g, votes: map[int]string{}, operators: map[int]format.Address{}}
}

// Announced returns the charters so far, oldest first.
func (c *Charters) Announced() []Charter { return slices.Clone(c.announced) }

// Rules returns those of an application's work that sees a height.
func (c *Charters) Rules(part format.Part, height format.Height) uint64 {
	if len(c.announced) == 0 || height < c.announced[0].Start {
		return c.FirstRules
	}
	return c.rules[part]
}

func (c *Charters) newest() Charter {
	if len(c.announced) == 0 {
		return Charter{}
	}
	return c.announced[len(c.announced)-1]
}

// Adopt runs a transaction of node legs. It reports false unless that is a validator's well-formed vote.
func (c *Charters) Adopt(tx *format.Tx) (format.Outcome, bool) {
	slot := slices.IndexFunc(c.genesis.Validators, func(v genesis.Validator) bool { return v.NodeKey == tx.Sender() })
	call, err := format.ParseCall(tx.Legs[0].Call)
	if err != nil || slot < 0 || len(tx.Legs) > 1 || call.Method != "adopt" || len(call.Args) != 2 {
		return format.Outcome{}, false
	}
	rules, ok := c.readRules([]byte(call.Args[1].Data))
	if _, named := c.newest().Operators[slot]; named || !ok {
		return format.Reject(0, "exists", ""), ok
	}
	c.operators[slot], c.votes[slot] = call.Args[0].Address(), call.Args[1].Data
	var power, total, voters int64
	for i, v := range c.genesis.Validators {
		if total += v.Power; c.votes[i] == c.votes[slot] {
			power, voters = power+v.Power, voters+1
		}
	}
	if c.rules == nil && 3*power > 2*total && (voters > 1 || power == total) {
		c.rules = rules
	}
	return format.Outcome{}, true
}

func (c *Charters) readRules(programs []byte) (rules []uint64, ok bool) {
	rules = make([]uint64, len(c.genesis.Applications))
	if len(programs) == 0 || int(programs[0]) != len(rules) {
		return rules, slices.Equal(programs, []byte{0})
	}
	programs = programs[1:]
	for part := range rules {
		var size int
		if rules[part], size = binary.Uvarint(programs); size <= 0 || len(programs) < size+len(format.Hash{}) {
			return nil, false
		}
		programs = programs[size+len(format.Hash{}):]
	}
	return rules, len(programs) == 0
}

// Close ends the ordering of a height.
func (c *Charters) Close(height format.Height) {
	const notice = 2
	newest := c.newest()
	if c.rules != nil && height >= newest.Start && len(c.operators) > len(newest.Operators) {
		c.announced = append(c.announced, Charter{height, height + notice, maps.Clone(c.operators), c.rules})
	}
}
