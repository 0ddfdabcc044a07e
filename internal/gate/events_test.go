//go:build linux

package main

import (
	"slices"
	"strings"
	"testing"
)

func digestText(events string) (shown string, results []result) {
	results = digest(strings.NewReader(events), func(text string) { shown += text })
	return shown, results
}

func TestOnlyFailuresAreShownAndWaitsAreNotCounted(t *testing.T) {
	shown, results := digestText(`
{"Action":"output","Package":"a","Test":"TestA/x","Output":"    slots.go:1: waited 7.00 s for its turn\n"}
{"Action":"output","Package":"a","Test":"TestA/x","Output":"chatter\n"}
{"Action":"output","Package":"b","Test":"TestB","Output":"=== RUN TestB\n"}
{"Action":"output","Package":"b","Test":"TestB","Output":"wrong\n"}
{"Action":"pass","Package":"a","Test":"TestA/x","Elapsed":10}
{"Action":"output","Package":"a","Test":"TestA/y","Output":"    a_test.go:1: it is slow\n"}
{"Action":"output","Package":"a","Test":"TestA/y","Output":"--- SKIP: TestA/y (0.00s)\n"}
{"Action":"skip","Package":"a","Test":"TestA/y"}
{"Action":"pass","Package":"a","Test":"TestA"}
{"Action":"pass","Package":"a","Elapsed":11}
{"Action":"fail","Package":"b","Test":"TestB","Elapsed":1}
{"Action":"output","Package":"b","Test":"TestC","Output":"panic: timed out\n"}
{"Action":"output","Package":"b","Output":"FAIL b\n"}
{"Action":"fail","Package":"b","Elapsed":2}
{"Action":"build-output","Output":"c.go: syntax error\n"}
no event
{"Action":"run","Package":"d","Test":"TestD"}
`)
	if want := "wrong\n--- UNFINISHED: TestC\npanic: timed out\nFAIL b\nc.go: syntax error\nno event\n--- UNFINISHED: TestD\n"; shown != want {
		t.Errorf("it shows %q, want %q", shown, want)
	}
	want := []result{{"pass", "a", "TestA", 3, "a_test.go:1: it is slow"}, {"fail", "b", "TestB", 1, ""}, {"fail", "b", "TestC", 0, ""}, {"fail", "d", "TestD", 0, ""}}
	if !slices.Equal(results, want) {
		t.Errorf("the results are %v, want %v", results, want)
	}
}

func TestAFailuresOwnMessageComesLast(t *testing.T) {
	shown, _ := digestText(`
{"Action":"output","Test":"T","Output":"    a_test.go:1: wrong:\n"}
{"Action":"output","Test":"T","Output":"        very\n"}
{"Action":"output","Test":"T","Output":"    network.go:2: background: a long line "}
{"Action":"output","Test":"T","Output":"comes in parts\n"}
{"Action":"output","Test":"T","Output":"        started\n"}
{"Action":"output","Test":"T","Output":"--- FAIL: T (1.00s)\n"}
{"Action":"fail","Test":"T"}
`)
	const want = `    network.go:2: background: a long line comes in parts
        started
    a_test.go:1: wrong:
        very
--- FAIL: T (1.00s)
`
	if shown != want {
		t.Errorf("it shows %q, want %q", shown, want)
	}
}
