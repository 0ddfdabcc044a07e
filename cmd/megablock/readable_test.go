package main

import (
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

var testAccounts = accounts{{Name: "alice", Address: format.Address{1}}}

func TestAnABCIApplicationsWordsGoAsTheyAre(t *testing.T) {
	g := &genesis.Genesis{Applications: []genesis.Application{{Name: "kv", SinglesOnly: true}}}
	for want, args := range map[string][]string{
		`kv "name"`:            {"kv", "name"},
		`kv "{\"a\": 1, 2}"`:   {"kv", `{"a": 1, 2}`},
		`kv 0x696e`:            {"kv", "-"},
		`kv 0x00`:              {"kv 0x00"},
		`a kv name , kv "a=b"`: {"a kv name, kv a=b"},
	} {
		if got, err := wordsFor(g, args, strings.NewReader("in")); err != nil || strings.Join(got, " ") != want {
			t.Errorf("%q: got %q, %v; want %s", args, got, err, want)
		}
	}
}

func TestReadLegs(t *testing.T) {
	stranger := "@" + format.Address{2}.String()
	for _, test := range []struct {
		args []string
		want string // the legs printed back, or a part of the error
	}{
		{[]string{"ledger", "transfer", "@alice", "USD", "5"}, "ledger transfer @alice USD 5;"},
		{[]string{"ledger transfer " + stranger + " USD 5"}, "ledger transfer " + stranger + " USD 5;"},
		{[]string{"a", "b", "1,", "c", "d", ",", "e f"}, "a b 1;c d;e f;"},
		{[]string{`names register "a, \"b\"" 0x00ff`}, `names register "a, \"b\"" 0x00ff;`},
		{[]string{`kvstore "key=value"`}, `kvstore "key=value";`},
		{[]string{"sdk 0xff00"}, "sdk 0xff00;"},
		{[]string{"ledger"}, "leg 0: name an application and a method"},
		{[]string{"a b,"}, "leg 1: name an application and a method"},
		{[]string{"a b @nobody"}, "no key is named nobody"},
		{[]string{"a b 99999999999999999999"}, "out of range"},
	} {
		var got strings.Builder
		legs, err := testAccounts.readLegs(words(test.args))
		if err != nil {
			got.WriteString(err.Error())
		}
		for _, leg := range legs {
			got.WriteString(leg.App + " " + testAccounts.callText(leg.Call) + ";")
		}
		if !strings.Contains(got.String(), test.want) {
			t.Errorf("readLegs(%q) gave %q, want %q", test.args, got.String(), test.want)
		}
	}
}

func FuzzReadLegs(f *testing.F) {
	f.Add(`lending flash USD 5, names register "a b" @alice 0x00`)
	f.Fuzz(func(_ *testing.T, line string) { _, _ = testAccounts.readLegs(words([]string{line})) })
}
