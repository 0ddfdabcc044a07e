//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These paths are relative to the repository's root, where .ci/run starts this program.
const (
	timesFile    = ".ci/times"
	lastFullFile = ".ci/last-full"
	reportDir    = "bin/gate"
)

const (
	// seedVariable is read by internal/base/chance/chancetest, and knownBugsVariable by internal/base/knownbug.
	seedVariable      = "MEGABLOCK_TEST_SEED"
	knownBugsVariable = "MEGABLOCK_KNOWN_BUGS"
	// bytesPerDiskTurn is twice what the largest test writes.
	bytesPerDiskTurn = 10 << 30
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	passed, err := gate(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Printf("%v\n0 passed, 1 failed, 0 skipped\n", err)
	}
	if !passed {
		os.Exit(1)
	}
}

func gate(ctx context.Context, words []string) (passed bool, err error) {
	words, onlyList := cutWord(words, "list")
	work, err := os.MkdirTemp("", "gate")
	if err != nil {
		return false, err
	}
	defer func() { _ = os.RemoveAll(work) }()
	jobs, err := planJobs(work)
	if err != nil {
		return false, err
	}
	times, _ := os.ReadFile(timesFile) // The queue works without them.
	known := parseCosts(string(times))
	for _, j := range jobs {
		known.apply(j)
	}
	chosen, err := choose(jobs, words)
	if err != nil {
		return false, err
	}
	if onlyList {
		for _, j := range chosen {
			fmt.Printf("%s\t%s\t%s\n", j.stage, j.class, j.name)
		}
		return true, nil
	}

	r, err := newRunner(work, os.Stdout)
	if err != nil {
		return false, err
	}
	seed := "1"
	if slices.Contains(words, "full") {
		seed = fmt.Sprint(rand.Uint32())
	}
	seed = seedVariable + "=" + cmp.Or(os.Getenv(seedVariable), seed)
	r.env = append(r.env, seed)
	fmt.Printf("== %d jobs on %d cores, with %s\n", len(chosen), len(r.cores), seed)

	r.run(ctx, slices.DeleteFunc(slices.Clone(chosen), func(j *job) bool { return j.class == quiet }))
	if !slices.Contains(words, "short") {
		r.run(ctx, leftOver(jobs, r.outcomes))
	}
	syscall.Sync() // What the earlier tests have written would otherwise slow down the quiet ones' syncs.
	r.run(ctx, chosen)

	printKnownBugs(work)
	if err := keepReports(jobs, r.outcomes, known); err != nil {
		fmt.Println("The reports could not be kept:", err)
	}
	summary, passed := summarize(jobs, r.outcomes, r.elapsed())
	if passed && slices.Equal(words, []string{"full"}) {
		fmt.Printf("== To record that this commit has passed in full: git rev-parse HEAD >%s\n", lastFullFile)
	}
	fmt.Printf("== This run had %s\n%s", seed, summary)
	return passed, nil
}

func cutWord(words []string, word string) (rest []string, found bool) {
	rest = slices.DeleteFunc(slices.Clone(words), func(w string) bool { return w == word })
	return rest, len(rest) < len(words)
}

// output runs a command that must succeed.
func output(args ...string) (string, error) {
	text, err := exec.Command(args[0], args[1:]...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w\n%s", strings.Join(args, " "), err, exit.Stderr)
	}
	return strings.TrimSpace(string(text)), err
}

func planJobs(work string) ([]*job, error) {
	packages, err := listPackages()
	if err != nil {
		return nil, err
	}
	tests, err := scan(packages)
	if err != nil {
		return nil, err
	}
	test2json, err := output("go", "tool", "-n", "test2json")
	if err != nil {
		return nil, err
	}
	p := planner{work: work, test2json: test2json, changed: changedSinceLastFull()}
	return p.plan(packages, tests), nil
}

// listPackages returns those of every module in the repository.
func listPackages() (packages []*goPackage, err error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	modules, err := output("git", "ls-files", "--cached", "--others", "--exclude-standard", ":(glob)**/go.mod", ":(exclude,glob)**/testdata/**")
	if err != nil {
		return nil, err
	}
	for file := range strings.SplitSeq(modules, "\n") {
		listed, err := output("go", "-C", path.Dir(file), "list", "-find", "-json=ImportPath,Dir,GoFiles,TestGoFiles,XTestGoFiles", "./...")
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(strings.NewReader(listed)); decoder.More(); {
			p := &goPackage{module: path.Dir(file)}
			if err := decoder.Decode(p); err != nil {
				return nil, err
			}
			if p.Dir, err = filepath.Rel(root, p.Dir); err != nil {
				return nil, err
			}
			packages = append(packages, p)
		}
	}
	return packages, nil
}

// changedSinceLastFull returns a function that reports whether any of some files or directories differs
// from the commit in [lastFullFile]. If the clone lacks that commit, everything counts as changed.
func changedSinceLastFull() func(paths ...string) bool {
	commit, readErr := os.ReadFile(lastFullFile)
	differing, diffErr := output("git", "diff", "--name-only", "--no-renames", strings.TrimSpace(string(commit)), "--")
	added, addedErr := output("git", "ls-files", "--others", "--exclude-standard")
	files := strings.Split(differing+"\n"+added, "\n")
	return func(paths ...string) bool {
		return cmp.Or(readErr, diffErr, addedErr) != nil || slices.ContainsFunc(files, func(file string) bool {
			return slices.ContainsFunc(paths, func(p string) bool { return file == p || strings.HasPrefix(file, p+"/") })
		})
	}
}

// newRunner uses the cores to which this process is confined, so taskset can give the gate a part of a machine.
func newRunner(work string, out io.Writer) (*runner, error) {
	var allowed unix.CPUSet
	var space unix.Statfs_t
	if err := errors.Join(unix.SchedGetaffinity(0, &allowed), unix.Statfs(work, &space)); err != nil {
		return nil, err
	}
	r := &runner{began: time.Now(), outcomes: map[*job]outcome{}, out: out}
	// GOMAXPROCS also knows a container's limit.
	for core := 0; len(r.cores) < min(allowed.Count(), max(2, runtime.GOMAXPROCS(0))); core++ {
		if allowed.IsSet(core) {
			r.cores = append(r.cores, core)
		}
	}
	r.diskTurns = max(1, min(len(r.cores)/8, int(space.Bavail*uint64(space.Bsize)/bytesPerDiskTurn)))
	r.env = []string{
		fmt.Sprint(networksVariable, "=", max(1, len(r.cores)*5/8)),
		fmt.Sprint(disksVariable, "=", r.diskTurns),
		knownBugsVariable + "=" + filepath.Join(work, "known-bugs"),
	}
	return r, nil
}

// printKnownBugs prints each bug once that a test has shown as expected.
func printKnownBugs(work string) {
	noted, _ := os.ReadFile(filepath.Join(work, "known-bugs")) // It exists only if there are any.
	lines := slices.CompactFunc(slices.Sorted(strings.Lines(string(noted))), func(a, b string) bool {
		bugA, _, _ := strings.Cut(a, " (Test")
		bugB, _, _ := strings.Cut(b, " (Test")
		return bugA == bugB
	})
	fmt.Print(strings.Join(lines, ""))
}

// keepReports writes every result to one file, and to another the times as they would be with this run's.
func keepReports(jobs []*job, outcomes map[*job]outcome, known costs) error {
	for j, o := range outcomes {
		if !o.failed {
			seconds := (o.ended - o.began).Seconds()
			known.note(j, cost{seconds, o.cpu.Seconds() / seconds})
		}
	}
	return errors.Join(
		os.MkdirAll(reportDir, 0o755),
		os.WriteFile(filepath.Join(reportDir, "results"), []byte(table(records(jobs, outcomes))), 0o644),
		os.WriteFile(filepath.Join(reportDir, "times"), []byte(known.text(jobs)), 0o644),
	)
}
