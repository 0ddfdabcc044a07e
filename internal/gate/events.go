//go:build linux

package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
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

// A result is the verdict on a test, or on a job that is no test.
type result struct {
	verdict   string // pass, fail or skip
	pkg, name string
	seconds   float64 // its own or its slowest subtest's, without waits for a turn at the machine
	skipped   string  // why it or one of its subtests skipped
}

// A running test, or a package if its name is empty.
type running struct {
	output           strings.Builder
	waited, subtests float64
	skipped          string
}

// digest reads the output of go test -json to its end, and returns a result for each test.
// It shows each failure as soon as it has read it, and nothing of a test that passes.
func digest(events io.Reader, show func(string)) (results []result) {
	packages := map[string]tests{}
	for lines := bufio.NewReader(events); ; {
		line, err := lines.ReadBytes('\n')
		var e event
		if json.Unmarshal(line, &e) != nil {
			e = event{Action: "build-output", Output: string(line)}
		}
		if packages[e.Package] == nil {
			packages[e.Package] = tests{}
		}
		switch all := packages[e.Package]; e.Action {
		case "build-output":
			if strings.TrimSpace(e.Output) != "" {
				show(e.Output)
			}
		case "run":
			all.get(e.Test)
		case "output":
			all.get(e.Test).note(e.Output)
		case "pass", "fail", "skip":
			results = append(results, all.end(e, show)...)
		}
		if err != nil {
			break
		}
	}
	for _, name := range slices.Sorted(maps.Keys(packages)) {
		if len(packages[name]) > 0 { // The process was killed before it could say so.
			results = append(results, packages[name].end(event{Action: "fail", Package: name}, show)...)
		}
	}
	return results
}

func (r *running) note(line string) {
	if match := waited.FindStringSubmatch(line); match != nil {
		seconds, _ := strconv.ParseFloat(match[1], 64)
		r.waited += seconds
	} else if !strings.HasPrefix(line, "=== ") {
		r.output.WriteString(line)
	}
}

// report returns the output with the background first, so that a test's own messages stand next to its verdict.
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

func (all tests) end(e event, show func(string)) (results []result) {
	ended := all.get(e.Test)
	delete(all, e.Test)
	if e.Test == "" {
		if e.Action == "fail" {
			for _, name := range slices.Sorted(maps.Keys(all)) { // A crash or a timeout has cut them short.
				show(fmt.Sprintf("--- UNFINISHED: %s\n%s", name, all[name].report()))
				if !strings.Contains(name, "/") {
					results = append(results, result{verdict: "fail", pkg: e.Package, name: name})
				}
			}
			show(ended.report())
		}
		clear(all)
		return results
	}
	switch e.Action {
	case "fail":
		show(ended.report())
	case "skip":
		said, _, _ := strings.Cut(ended.output.String(), "--- SKIP")
		lines := strings.Split(strings.TrimSpace(said), "\n")
		ended.skipped = cmp.Or(strings.TrimSpace(lines[len(lines)-1]), "it gives no reason")
	}
	seconds := max(e.Elapsed-ended.waited, ended.subtests)
	if top, _, isSubtest := strings.Cut(e.Test, "/"); isSubtest {
		parent := all.get(top)
		parent.subtests, parent.skipped = max(parent.subtests, seconds), cmp.Or(parent.skipped, ended.skipped)
		return nil
	}
	return []result{{e.Action, e.Package, e.Test, seconds, ended.skipped}}
}
