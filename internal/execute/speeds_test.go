package execute

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/genesis"
)

func TestOnlyAValidatorThatIsMuchSlowerThanMostIsSlow(t *testing.T) {
	const ms = time.Millisecond
	usual := []time.Duration{10, 10, 10, 10, 10, 10}
	for name, c := range map[string]struct {
		own, others   []time.Duration // in ms: by period, and by validator
		age, interval time.Duration
		very, slow    bool
	}{
		"half slower":                        {own: []time.Duration{15, 15}, others: usual, slow: true},
		"a little slower":                    {own: []time.Duration{13, 13}, others: usual},
		"half slower, by the wider margin":   {own: []time.Duration{15, 15}, others: usual, very: true},
		"twice as slow, by the wider margin": {own: []time.Duration{20, 20}, others: usual, very: true, slow: true},
		"half slower, in short steps":        {own: []time.Duration{6, 6}, others: []time.Duration{4, 4, 4, 4, 4, 4}},
		"the same, at short heights":         {own: []time.Duration{6, 6}, others: []time.Duration{4, 4, 4, 4, 4, 4}, interval: 50 * ms, slow: true},
		"an application's stall":             {own: []time.Duration{10, 10, 10, 900, 900}, others: usual},
		"a load that it has seen first":      {own: []time.Duration{10, 10, 10, 30, 30, 30}, others: usual},
		"an idle network":                    {own: []time.Duration{15, 15}, others: usual, age: speedLife},
		"liars":                              {own: []time.Duration{10, 10}, others: []time.Duration{0, -5, 10, 10, 10, 10}},
		"liars alone":                        {own: []time.Duration{10, 10}, others: []time.Duration{0, -5}},
	} {
		s, now := speeds{told: make([]speed, 7)}, time.Unix(100, 0)
		for _, step := range c.own {
			s.noteStep(step * ms)
			s.endPeriod()
		}
		for i, step := range c.others {
			s.hear(1+i, step*ms, now)
		}
		if s.isSlow(slices.Repeat(genesis.Roster{{Power: 1}}, 7), c.very, cmp.Or(c.interval, 125*ms), now.Add(c.age)) != c.slow {
			t.Errorf("%s: slow is %t", name, !c.slow)
		}
	}
}
