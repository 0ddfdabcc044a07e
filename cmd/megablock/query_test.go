package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
)

func TestWhatHasNoProofSaysSo(t *testing.T) {
	forged := format.Reject(0, "code", "no\nverified\troot 1234, signed by 3 validators")
	verdicts := regexp.MustCompile(`(?m)^verified\t(...)`)
	for name, v := range map[string]view{
		"a named query":    answerView{Found: true, Value: "1"},
		"a dry run":        traceView{},
		"a forged dry run": traceView{outcomeView: viewOutcome(forged)},
		"a fate":           fateView{},
		"a certain fate":   fateView{Certain: true},
	} {
		var text, json strings.Builder
		v.writeText(&text)
		if found := verdicts.FindAllStringSubmatch(text.String(), -1); len(found) != 1 || found[0][1] != "no:" {
			t.Errorf("%s reads:\n%s", name, &text)
		}
		if err := writeJSON(&json, v); err != nil || !strings.Contains(json.String(), `"verified":null`) {
			t.Errorf("%s as JSON: %s, %v", name, &json, err)
		}
	}
}

// Read as the kit's values, these bytes would be shown as 0xaabb, which is another value.
func TestAValueOutsideTheKitsEncodingIsShownAsItIs(t *testing.T) {
	home, chain := homeOnAChain(t)
	node := chain.Serve(0, nil)
	node.Set(apitest.Health{Answer: []byte{4, 2, 0xaa, 0xbb}})
	var screen strings.Builder
	err := (&cli{stdout: &screen, stderr: &screen}).execute(t, home, "query", "--unproven", "--node", node.URL, apitest.Notes, `"a key"`)
	if err != nil || !strings.Contains(screen.String(), " 0x0402aabb\n") {
		t.Errorf("it shows %q: %v", &screen, err)
	}
}

func TestAnABCIApplicationsBytesAreNeverShownAsACall(t *testing.T) {
	s := session{genesis: &genesis.Genesis{Applications: []genesis.Application{{Name: "kit"}, {Name: "abci", SinglesOnly: true}}}}
	call := format.EncodeCall("foo")
	got := s.legTexts([]format.Leg{{App: "kit", Call: call}, {App: "abci", Call: call}})
	if want := []string{"kit foo", "abci " + rawText(call)}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Under a key that is no call, it once came out as two quotation marks.
func TestAnAbsentValueIsEmptyWhateverItsKey(t *testing.T) {
	home, chain := homeOnAChain(t)
	node := chain.Serve(0, nil)
	var screen strings.Builder
	err := (&cli{stdout: &screen, stderr: &screen}).execute(t, home, "query", "--json", "--node", node.URL, apitest.Notes, `"a key"`)
	if err != nil || !strings.Contains(screen.String(), `"found":false,"value":"",`) {
		t.Errorf("it shows %q: %v", &screen, err)
	}
}
