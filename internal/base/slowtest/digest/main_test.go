package main

import (
	"io"
	"strings"
	"testing"
)

func TestOnlyFailuresAreShownAndWaitsAreNotCounted(t *testing.T) {
	const events = `
{"Action":"output","Package":"a","Test":"TestA/x","Output":"    slots.go:1: waited 7.00 s for its turn\n"}
{"Action":"output","Package":"a","Test":"TestA/x","Output":"chatter\n"}
{"Action":"output","Package":"b","Test":"TestB","Output":"=== RUN TestB\n"}
{"Action":"output","Package":"b","Test":"TestB","Output":"wrong\n"}
{"Action":"pass","Package":"a","Test":"TestA/x","Elapsed":10}
{"Action":"pass","Package":"a","Test":"TestA"}
{"Action":"pass","Package":"a","Elapsed":11}
{"Action":"fail","Package":"b","Test":"TestB","Elapsed":1}
{"Action":"output","Package":"b","Test":"TestC","Output":"panic: timed out\n"}
{"Action":"output","Package":"b","Output":"FAIL b\n"}
{"Action":"fail","Package":"b","Elapsed":2}
{"Action":"build-output","Output":"c.go: syntax error\n"}
`
	var out, results strings.Builder
	if err := digest(strings.NewReader(events), &out, &results); err != nil {
		t.Fatal(err)
	}
	if want := "ok  \ta\t11.000s\nwrong\n--- UNFINISHED: TestC\npanic: timed out\nFAIL b\nc.go: syntax error\n"; out.String() != want {
		t.Errorf("it prints %q, want %q", &out, want)
	}
	if want := "subpass 3.0 a TestA/x\npass 3.0 a TestA\nfail 1.0 b TestB\nfail 2.0 b \n"; results.String() != want {
		t.Errorf("the results are %q, want %q", &results, want)
	}
}

func TestAFailuresOwnMessageComesLast(t *testing.T) {
	const events = `
{"Action":"output","Test":"T","Output":"    a_test.go:1: wrong:\n"}
{"Action":"output","Test":"T","Output":"        very\n"}
{"Action":"output","Test":"T","Output":"    network.go:2: background: a long line "}
{"Action":"output","Test":"T","Output":"comes in parts\n"}
{"Action":"output","Test":"T","Output":"        started\n"}
{"Action":"output","Test":"T","Output":"--- FAIL: T (1.00s)\n"}
{"Action":"fail","Test":"T"}
`
	const want = `    network.go:2: background: a long line comes in parts
        started
    a_test.go:1: wrong:
        very
--- FAIL: T (1.00s)
`
	var out strings.Builder
	if err := digest(strings.NewReader(events), &out, io.Discard); err != nil || out.String() != want {
		t.Errorf("it prints %q and returns %v, want %q", &out, err, want)
	}
}
