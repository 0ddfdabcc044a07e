package main

import (
	"regexp"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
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
