package appkittest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// Send is [Network.Run] with legs as text, such as "ledger transfer @bob USD 100".
// One that begins with "as @NAME" acts for that account, as if it had signed too.
// An argument such as %1.0 is fed, with value 0 of those that leg 1 returns.
func (n *Network) Send(sender string, legs ...string) format.Outcome {
	var (
		draft format.Draft
		names []string
	)
	for _, leg := range legs {
		name := sender
		if rest, ok := strings.CutPrefix(strings.TrimSpace(leg), "as @"); ok {
			name, leg, _ = strings.Cut(rest, " ")
		}
		if !slices.Contains(names, name) {
			names, draft.Parties = append(names, name), append(draft.Parties, format.OneKey(n.Address(name)).Party())
		}
		draft.Actors = append(draft.Actors, uint8(slices.Index(names, name)))
		n.addLeg(&draft, leg)
	}
	outcome, _ := n.RunDraft(sender, draft)
	return outcome
}

func (n *Network) addLeg(draft *format.Draft, text string) {
	words := strings.Fields(text)
	isFed := func(word string) bool { return strings.HasPrefix(word, "%") }
	draft.Legs = append(draft.Legs, n.parse(strings.Join(slices.DeleteFunc(slices.Clone(words), isFed), " ")))
	signed := 0
	for _, word := range words[2:] {
		if !isFed(word) {
			signed++
			continue
		}
		var from, value int
		must(fmt.Sscanf(word, "%%%d.%d", &from, &value))
		draft.Feeds = append(draft.Feeds, must(format.FeedAt(draft.Legs, len(draft.Legs)-1, signed, from, value)))
	}
}

// Read returns the record under a key such as "ledger account @bob" as text, or
// "" if there is none.
func (n *Network) Read(key string) string {
	parsed := n.parse(key)
	return n.print(n.Get(parsed.App, parsed.Call))
}

// Query returns the answer to a named query such as "ledger balance @bob USD" as text.
func (n *Network) Query(query string) (string, error) {
	parsed := n.parse(query)
	answer, err := n.query(parsed.App, protocol.QueryRequest{Call: parsed.Call})
	return n.print(answer), err
}

// Play runs a script, and fails the test at each line that does not do what it
// says after its arrow. There are five kinds of line, and comments:
//
//	# A transaction has a sender and legs. Without an arrow it must apply.
//	alice: ledger withdraw USD 5; names extend shop @alice all
//	alice: ledger withdraw USD 5; names extend gone @alice all => not_found at 1
//	alice: ledger transfer @bob USD 0 => invalid
//	alice: ledger withdraw USD 5; ledger deposit @bob USD all
//	# What a leg of the last transaction returned and emitted.
//	output 1 => emitted took USD 5
//	read names name gone => absent
//	query ledger balance @bob USD => 100
//	wait 1h30m
//
// A query that is refused gives "error". Play also checks that a rejected
// transaction changes no root.
func (n *Network) Play(t testing.TB, script string) {
	t.Helper()
	for i, line := range strings.Split(script, "\n") {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		command, want, _ := strings.Cut(line, " => ")
		if got, detail := n.step(command); got != want {
			t.Errorf("line %d: %s\n got: %s %s\nwant: %s", i+1, command, got, detail, want)
		}
	}
}

// step runs one line, and returns what to compare and what else to show.
func (n *Network) step(command string) (got, detail string) {
	switch verb, rest, _ := strings.Cut(command, " "); {
	case verb == "wait":
		n.Wait(must(time.ParseDuration(rest)))
		return "", ""
	case verb == "output":
		return n.withNames(n.outputs.Of(must(strconv.Atoi(rest))).String()), ""
	case verb == "read":
		if got = n.Read(rest); got == "" {
			return "absent", ""
		}
		return got, ""
	case verb == "query":
		answer, err := n.Query(rest)
		if err != nil {
			return "error", fmt.Sprintf("(%v)", err)
		}
		return answer, ""
	case strings.HasSuffix(verb, ":"):
		return n.transact(strings.TrimSuffix(verb, ":"), strings.Split(rest, ";"))
	}
	panic("appkittest: cannot read the line " + command)
}

func (n *Network) transact(sender string, legs []string) (got, detail string) {
	before := n.roots()
	outcome := n.Send(sender, legs...)
	switch detail = "(" + outcome.String() + ")"; {
	case outcome.Status == format.Applied:
		return "", detail
	case n.roots() != before:
		return "a rejection that changed state", detail
	case len(legs) > 1:
		return fmt.Sprintf("%s at %d", outcome.Code, outcome.Leg), detail
	}
	return outcome.Code, detail
}

func (n *Network) roots() format.Hash {
	var roots []format.Hash
	for _, app := range n.genesis.Applications {
		roots = append(roots, n.Root(app.Name))
	}
	return format.Fold(roots)
}

// parse reads an application's name, a method and arguments, split at spaces.
func (n *Network) parse(text string) format.Leg {
	words := strings.Fields(text)
	if len(words) < 2 {
		panic(fmt.Sprintf("appkittest: %q does not start with an application and a method", text))
	}
	var args format.Values
	for _, word := range words[2:] {
		if name, ok := strings.CutPrefix(word, "@"); ok && format.ValidName(name) {
			word = n.Address(name).Value().String()
		}
		args = append(args, must(format.ReadValue(word)))
	}
	return format.Leg{App: words[0], Call: format.EncodeCall(words[1], args...)}
}

func (n *Network) print(encoded []byte) string {
	return n.withNames(must(format.ParseValues(encoded)).String())
}

func (n *Network) withNames(text string) string {
	for name := range n.keys {
		text = strings.ReplaceAll(text, n.Address(name).String(), name)
	}
	return text
}
