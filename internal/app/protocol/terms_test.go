package protocol

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// amendedTerms are those of an application that is added with rules 1 at height 100. From 200 it has rules 2 and more room, and from 300 rules 4.
func amendedTerms() *Terms {
	book := genesis.NewBook(&genesis.Genesis{Validators: []genesis.Validator{{Power: 1}}, Applications: []genesis.Application{{Name: "ledger"}}})
	for i, terms := range []struct{ rules, growth uint64 }{{1, 4 << 20}, {2, 1 << 30}, {4, 1 << 30}} {
		tenant := genesis.Tenant{Rules: terms.rules}
		tenant.Name, tenant.MaxGrowth = "desk", terms.growth
		c := *book.Newest()
		c.Previous, c.Start = book.HashOf(book.Newest()), format.Height(100*(i+1))
		c.Applications = append(slices.Clip(c.Applications[:1]), tenant)
		must.Do(book.Add(&c))
	}
	return &Terms{Book: book, Part: 1}
}

func TestAProgramWithTheRulesThatItWasAddedWithRunsAllOfHistory(t *testing.T) {
	for oldest, want := range []format.Height{0, 0, 200} {
		info := Info{OldestRules: uint64(oldest)}
		if amendedTerms().complete(&info); info.RulesFrom != want {
			t.Errorf("with rules from %d it runs the heights from %d, not from %d", oldest, info.RulesFrom, want)
		}
	}
}

func TestTheLimitOfAStateFollowsTheCharter(t *testing.T) {
	const room = 500
	for height, want := range map[format.Height]uint64{50: room + 4<<20, 150: room + 4<<20, 250: room + 1<<30} {
		info := Info{Height: height, Usage: Usage{Limit: room + 4<<20}}
		if amendedTerms().complete(&info); info.Usage.Limit != want {
			t.Errorf("at height %d the limit is %d, not %d", height, info.Usage.Limit, want)
		}
	}
}

// The echo has rules 1 to 3, and would answer under any.
func TestNoProgramIsAskedANamedQueryUnderRulesThatItLacks(t *testing.T) {
	endpoint := newSocket(t)
	serve(t, must.Get(Listen(t.Context(), endpoint)), echo{})
	c := must.Get(Dial(endpoint))
	defer c.Close()
	c.Terms = amendedTerms()
	must.Get(c.Info(t.Context()))
	for height, want := range map[format.Height]error{50: ErrHeightNotKept, 300: ErrUnavailable} {
		if _, err := c.Query(t.Context(), QueryRequest{Height: height, Call: []byte("fee")}); !errors.Is(err, want) {
			t.Errorf("at height %d: %v", height, err)
		}
	}
}

func TestOnlyFormat3TellsWhatGrowthIsFree(t *testing.T) {
	for _, version := range []uint64{genesis.Format, genesis.Format3} {
		terms := amendedTerms()
		c := terms.Book.Newest().Clone()
		c.Previous, c.Start, c.Format, c.Applications[1].FreeGrowth = terms.Book.HashOf(c), 400, version, 200
		must.Do(terms.Book.Add(c))
		request := ExecuteRequest{Height: 400, Rules: 4, Items: []Item{{}}}
		terms.limit(&request)
		if told := request.FreeGrowth != nil && *request.FreeGrowth == 200; told != (version == genesis.Format3) {
			t.Errorf("under format %d, told is %t", version, told)
		}
	}
}

func TestOnlyASinglesOnlyApplicationIsToldTheFormatAndOnlyFrom5(t *testing.T) {
	for version, want := range map[uint64]uint64{genesis.Format4: 0, genesis.Format5: genesis.Format5} {
		terms := amendedTerms()
		c := terms.Book.Newest().Clone()
		c.Previous, c.Start, c.Format, c.Applications[1].SinglesOnly = terms.Book.HashOf(c), 400, version, true
		must.Do(terms.Book.Add(c))
		before, from, other := ExecuteRequest{Height: 399}, ExecuteRequest{Height: 400}, ExecuteRequest{Height: 400}
		terms.limit(&before)
		terms.limit(&from)
		(&Terms{Book: terms.Book}).limit(&other)
		if before.Format != 0 || from.Format != want || other.Format != 0 {
			t.Errorf("format %d is told as %d, before its height as %d, and to another application as %d", version, from.Format, before.Format, other.Format)
		}
	}
}
