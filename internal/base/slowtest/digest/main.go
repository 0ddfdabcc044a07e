// Command digest reads the output of go test -json for .ci/run. It prints what go test would have
// printed without -json, and appends a line for each test to the file that its argument names:
//
//	pass|fail|skip SECONDS PACKAGE TEST
//
// A subtest's line begins with subpass, subfail or subskip. A package that fails has a line too.
// The seconds are the test's own or its slowest subtest's,
// and leave out waits for a turn at the machine.
//
// A failed test's messages that begin with "background: " are printed first, so that its own stand next to its verdict.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// These match what e2e/harness logs.
var (
	waited     = regexp.MustCompile(`waited ([0-9.]+) s for its turn`)
	background = regexp.MustCompile(`^    \S+:\d+: background: `)
)

// continuation begins each line of a test's message but the first.
const continuation = "        "

// An event is described by go doc test2json.
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
}

// A running test, or a package if its name is empty.
type running struct {
	output           strings.Builder
	waited, subtests float64
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go test -json ... | digest FILE")
	}
	results, err := os.OpenFile(os.Args[1], os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err == nil {
		err = errors.Join(digest(os.Stdin, os.Stdout, results), results.Close())
	}
	if err != nil {
		log.Fatal(err)
	}
}

func digest(events io.Reader, out, results io.Writer) error {
	packages := map[string]tests{}
	for decoder := json.NewDecoder(events); decoder.More(); {
		var e event
		if err := decoder.Decode(&e); err != nil {
			return err
		}
		if packages[e.Package] == nil {
			packages[e.Package] = tests{}
		}
		switch all := packages[e.Package]; e.Action {
		case "build-output":
			fmt.Fprint(out, e.Output)
		case "output":
			all.get(e.Test).note(e.Output)
		case "pass", "fail", "skip":
			all.end(e, out, results)
		}
	}
	return nil
}

func (r *running) note(line string) {
	if match := waited.FindStringSubmatch(line); match != nil {
		seconds, _ := strconv.ParseFloat(match[1], 64)
		r.waited += seconds
	} else if !strings.HasPrefix(line, "=== ") {
		r.output.WriteString(line)
	}
}

// report returns the output with the background first.
func (r *running) report() string {
	var first, last strings.Builder
	to := &last
	for line := range strings.Lines(r.output.String()) {
		if background.MatchString(line) {
			to = &first
		} else if !strings.HasPrefix(line, continuation) {
			to = &last
		}
		to.WriteString(line)
	}
	return first.String() + last.String()
}

// tests are those of one package that have not ended.
type tests map[string]*running

func (all tests) get(name string) *running {
	if all[name] == nil {
		all[name] = new(running)
	}
	return all[name]
}

func (all tests) end(e event, out, results io.Writer) {
	ended := all.get(e.Test)
	delete(all, e.Test)
	switch {
	case e.Action == "fail" && e.Test == "":
		for _, name := range slices.Sorted(maps.Keys(all)) { // A crash or a timeout has cut them short.
			fmt.Fprintf(out, "--- UNFINISHED: %s\n%s", name, all[name].report())
		}
		fallthrough
	case e.Action == "fail":
		fmt.Fprint(out, ended.report())
	case e.Action == "pass" && e.Test == "" && !strings.Contains(ended.output.String(), "[no tests to run]"):
		fmt.Fprintf(out, "ok  \t%s\t%.3fs\n", e.Package, e.Elapsed)
	}

	seconds := max(e.Elapsed-ended.waited, ended.subtests)
	if top, _, isSubtest := strings.Cut(e.Test, "/"); isSubtest {
		parent := all.get(top)
		parent.subtests = max(parent.subtests, seconds)
		e.Action = "sub" + e.Action
	}
	if e.Test != "" || e.Action == "fail" {
		fmt.Fprintf(results, "%s %.1f %s %s\n", e.Action, seconds, e.Package, e.Test)
	}
}
