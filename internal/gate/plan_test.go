//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

const sampleHarness = `package harness
import "testing"
func TakeDisk(t *testing.T) {}
type Network struct{}
func (Network) Start(t *testing.T) { if testing.Short() { t.Skip() } }
`

const sampleTests = `package p
import (
	"testing"
	clock "testing/synctest"
	. "` + harnessPath + `"
)
var size = func() int { if testing.Short() { return 1 }; return 100 }
func inFakeTime(t *testing.T) { clock.Test(t, nil) }
func Testimony() {}
func ExampleUnchecked() {}
func ExampleChecked() {
	// Output: x
}
func BenchmarkB(b *testing.B) {}
func TestQuick(t *testing.T) { _ = inFakeTime }
func TestQuickInFakeTime(t *testing.T) { inFakeTime(t) }
func TestShrinks(t *testing.T) { size(); inFakeTime(t) }
func TestLarge(t *testing.T) { var n Network; n.Start(t); TakeDisk(t) }
//gate:class quiet
//gate:run -long
//gate:race never
func TestQuiet(t *testing.T) {}
//gate:run
//gate:run -amended
//gate:race
func TestTwice(t *testing.T) {}
//gate:changed p/bugs
func TestPlanted(t *testing.T) {}
`

// sample scans a harness, a package p with that source, and another module.
func sample(t *testing.T, source string) ([]*goPackage, []*test, error) {
	t.Chdir(t.TempDir())
	for file, text := range map[string]string{
		"h/h.go":      sampleHarness,
		"p/p_test.go": source,
		"m/m_test.go": "//gate:class compute\n//gate:race never\n\npackage m\nimport \"testing\"\nfunc TestM(t *testing.T) { testing.Short() }",
	} {
		must.Do(os.MkdirAll(filepath.Dir(file), 0o700))
		must.Do(os.WriteFile(file, []byte(text), 0o600))
	}
	packages := []*goPackage{
		{ImportPath: harnessPath, Dir: "h", GoFiles: []string{"h.go"}, module: "."},
		{ImportPath: "p", Dir: "p", TestGoFiles: []string{"p_test.go"}, module: "."},
		{ImportPath: "m", Dir: "m", TestGoFiles: []string{"m_test.go"}, module: "m"},
	}
	tests, err := scan(packages)
	return packages, tests, err
}

func sampleJobs(t *testing.T, changed ...string) []*job {
	packages, tests, err := sample(t, sampleTests)
	must.Do(err)
	p := planner{changed: func(paths ...string) bool { return slices.Contains(changed, paths[0]) }}
	return p.plan(packages, tests)
}

// testJobs lists the jobs that run tests or benchmarks.
func testJobs(jobs []*job) string {
	var lines []string
	for _, j := range jobs {
		if j.test != nil || j.expects != nil {
			lines = append(lines, fmt.Sprint(j.class, " ", j.name))
		}
	}
	return strings.Join(lines, "; ")
}

func TestTheCommandLineChoosesJobs(t *testing.T) {
	const slow = "compute p TestQuickInFakeTime -race; compute p TestShrinks; disk p TestLarge; quiet p TestQuiet -long; clock p TestTwice; clock p TestTwice -amended; "
	const rest = "compute m TestM; clock go test -short ./...; clock go test -short m/..."
	for _, c := range []struct{ words, changed, want string }{
		{"", "", slow + rest},
		{"", "p/bugs p/p_test.go", "compute p BenchmarkB; " + slow + "clock p TestPlanted; " + rest},
		{"TestQuick TestTwice", "", "clock p TestQuick; clock p TestTwice; clock p TestTwice -amended"},
		{"race TestTwice TestQuiet", "", "clock p TestTwice -race"},
		{"./m/", "", "compute m TestM"},
		{"full", "", "clock p ExampleChecked -race; compute p BenchmarkB; clock p TestQuick -race; compute p TestQuickInFakeTime -race; " +
			"compute p TestShrinks; compute p TestShrinks -race; disk p TestLarge; disk p TestLarge -race; quiet p TestQuiet -long; " +
			"clock p TestTwice; clock p TestTwice -amended; clock p TestTwice -race; clock p TestPlanted; clock p TestPlanted -race; " + rest},
	} {
		t.Run(c.words, func(t *testing.T) {
			chosen := must.Get(choose(sampleJobs(t, strings.Fields(c.changed)...), strings.Fields(c.words)))
			if got := testJobs(chosen); got != c.want {
				t.Errorf("it chooses\n%s\nwant\n%s", got, c.want)
			}
			for i, j := range chosen {
				if slices.ContainsFunc(j.after, func(earlier *job) bool { return !slices.Contains(chosen[:i], earlier) }) {
					t.Errorf("%s comes without a job that it needs", j.name)
				}
			}
		})
	}
}

func TestAFileThatRaceBuildsLeaveOutHasNoRunsThere(t *testing.T) {
	packages, tests, err := sample(t, "// Why.\n//go:build !race\n\n"+sampleTests)
	must.Do(err)
	p := planner{changed: func(...string) bool { return false }}
	if chosen := testJobs(must.Get(choose(p.plan(packages, tests), []string{"full"}))); strings.Contains(chosen, "-race") {
		t.Errorf("it chooses %s", chosen)
	}
}

func TestMistakesAreRefused(t *testing.T) {
	for _, words := range []string{"TestMisspelt", "lint ./p", "./m long"} {
		if _, err := choose(sampleJobs(t), strings.Fields(words)); err == nil {
			t.Errorf("%s would run no test, and pass", words)
		}
	}
	for _, directive := range []string{"quiet", "class loud", "cores many"} {
		if _, _, err := sample(t, "package p\n//gate:"+directive+"\nfunc TestA() {}"); err == nil || !strings.Contains(err.Error(), "p/p_test.go: TestA") {
			t.Errorf("%s gives %v", directive, err)
		}
	}
}

func named(jobs []*job, name string) *job {
	return jobs[slices.IndexFunc(jobs, func(j *job) bool { return j.name == name })]
}

func TestAQuickTestThatSkippedAPartIsRunAgainInFull(t *testing.T) {
	jobs := sampleJobs(t)
	outcomes := map[*job]outcome{named(jobs, "go test -short ./..."): {results: []result{
		{"pass", "p", "TestQuick", 0, "it is slow"}, {"pass", "p", "TestQuickInFakeTime", 0, ""}, {"skip", "p", "TestPlanted", 0, "it is slow"},
	}}}
	if got := testJobs(leftOver(jobs, outcomes)); got != "clock p TestQuick" {
		t.Errorf("it runs %q", got)
	}
}

func TestTheLastLineCountsEachTestOnce(t *testing.T) {
	jobs := sampleJobs(t)
	first, second := named(jobs, "p TestTwice"), named(jobs, "p TestTwice -amended")
	verdict := func(verdict string) []result { return []result{{verdict: verdict, pkg: "p", name: "TestTwice"}} }
	for want, runs := range map[string][2][]result{
		"1 passed, 0 failed, 0 skipped": {verdict("pass"), verdict("skip")},
		"0 passed, 0 failed, 1 skipped": {verdict("skip"), verdict("skip")},
		"0 passed, 1 failed, 0 skipped": {verdict("fail"), verdict("pass")},
		"1 passed, 1 failed, 0 skipped": {verdict("pass"), nil}, // The second has ended well, and run nothing.
	} {
		outcomes := map[*job]outcome{}
		for i, j := range []*job{first, second} {
			results, err := judge(j, runs[i], nil)
			outcomes[j] = outcome{results: results, failed: err != nil}
		}
		if summary, passed := summarize(jobs, outcomes, 0); !strings.HasSuffix(summary, "\n"+want+"\n") || passed != strings.Contains(want, "0 failed") {
			t.Errorf("it has passed: %v, with\n%swant %s", passed, summary, want)
		}
	}
	if results, err := judge(first, verdict("pass"), errors.New("exit status 66")); err == nil || results[1].verdict != "fail" {
		t.Errorf("a process that fails after its test has passed gives %v", results)
	}
}

func TestDamagedTimesOnlyChangeTheOrder(t *testing.T) {
	jobs := sampleJobs(t)
	known := parseCosts("<<<<<<< HEAD\n30 2.6 p TestShrinks\n9 1 p TestGone\nNaN -1 p TestLarge\n7\n")
	for name, want := range map[string]cost{"p TestShrinks": {30, 3}, "p TestLarge": {unknownSeconds, 1}, "p TestQuick": {0, 0}} {
		j := named(jobs, name)
		if known.apply(j); j.seconds != want.seconds || j.places != int(want.cores) {
			t.Errorf("%s gets %v s and %d places, want %v", name, j.seconds, j.places, want)
		}
	}
	if _, got, _ := strings.Cut(known.text(jobs), "\n"); got != "30 2.6 p TestShrinks\n" {
		t.Errorf("it keeps %q", got)
	}
}
