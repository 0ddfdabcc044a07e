//go:build linux

package main

import (
	"cmp"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const (
	harnessPath = "tidewater.example/megablock/e2e/harness"
	// prebuiltVariable and the two after it are read by the harness.
	prebuiltVariable = "MEGABLOCK_TEST_PROGRAM"
	networksVariable = "MEGABLOCK_TEST_NETWORKS"
	disksVariable    = "MEGABLOCK_TEST_DISKS"

	// The tests in packageTests install the Debian package that the release stage has built.
	packageTests = "e2e/doors/package_test.go"

	// timeout only turns a hang into a failure with stacks.
	timeout = "60m"
	// defaultCores is the threads of a test that computes, and the cores of a quiet one.
	defaultCores = 4
	// racingNetworkCores is what a network takes under the race detector. Without it, one takes under a core.
	racingNetworkCores = 3
	// shortPackages is how many packages go test -short runs at once.
	shortPackages = 8
)

// stages are the names that choose jobs on the command line.
var stages = []string{"generate", "lint", "short", "test", "long", "simulate", "smoke", "byzantine", "race", "bench", "examples", "model", "release"}

// The jobs of these two stages are run only when other jobs need them, or a test is named.
const buildStage, quickStage = "build", "quick"

// A planner lists every job that any run may need.
type planner struct {
	work, test2json string
	changed         func(paths ...string) bool

	jobs     []*job
	byName   map[string]*job
	packages []*goPackage
}

// plan returns the jobs, each after those that it waits for.
func (p *planner) plan(packages []*goPackage, tests []*test) []*job {
	p.byName, p.packages = map[string]*job{}, packages
	p.step("generate", true, 4, p.install("node"))
	p.step("lint", true, 8, p.install("node"), p.compile(".", false))
	p.step("model", p.changed("spec"), 3)
	release := p.step("release", p.changed(".goreleaser.yaml", "deploy", packageTests), 6, p.compile(".", false))
	debianPackage := filepath.Join(p.work, "megablock.deb")
	release.args, release.vital = append(release.args, debianPackage), true
	p.trial("smoke", "workloads/smoke.json")
	p.trial("byzantine", "workloads/short/byzantine.json")
	p.trial("byzantine", "workloads/short/liars.json")

	byModule := map[string][]*test{}
	for _, t := range tests {
		if t.isBenchmark() {
			p.benchmark(t)
			continue
		}
		byModule[t.pkg.module] = append(byModule[t.pkg.module], t)
		p.test(t)
		if t.file == packageTests {
			j := p.run(t, "-package", false)
			j.args = append(j.args, debianPackage)
			j.stage, j.inGate, j.after = release.stage, release.inGate, append(j.after, release)
		}
	}
	for _, pkg := range packages {
		if tests := byModule[pkg.module]; len(tests) > 0 {
			p.short(pkg.module, tests)
		}
	}
	return p.jobs
}

// add returns the job of that name, which is j unless there is one already.
func (p *planner) add(j *job) *job {
	if p.byName[j.name] == nil {
		p.byName[j.name], p.jobs = j, append(p.jobs, j)
	}
	return p.byName[j.name]
}

// step adds a stage that is a function in .ci/steps.
func (p *planner) step(name string, inGate bool, places int, after ...*job) *job {
	return p.add(&job{name: name, stage: name, inGate: inGate, class: compute, places: places, after: after, args: []string{"bash", ".ci/steps", name}})
}

// install adds a function in .ci/steps that fetches tools.
func (p *planner) install(name string) *job {
	return p.add(&job{name: "install " + name, stage: buildStage, class: setUp, args: []string{"bash", ".ci/steps", name}})
}

// withTools adds to a test's build the jobs that install what tests may need.
func (p *planner) withTools(build *job) []*job {
	return []*job{p.install("node"), p.install("debian"), p.install("clients"), build}
}

// build adds a run of the go command. Only the main module's plain builds hold up the tests that watch a clock.
func (p *planner) build(name, module string, race bool, after []*job, verb string, args ...string) *job {
	j := &job{name: name, stage: buildStage, class: setUp, after: after, vital: true, dir: module, args: []string{"go", verb}}
	if race {
		j.name, j.args = name+" -race", append(j.args, "-race")
	}
	if race || module != "." {
		j.class = compute
	}
	j.args = append(j.args, args...)
	return p.add(j)
}

// compile fills the build cache, so that the builds that follow do not each compile what they share.
// It leaves it to them to report what does not compile. [choose] adds the packages that they need.
func (p *planner) compile(module string, race bool) *job {
	return p.build("compile "+module, module, race, nil, "list", "-e", "-test", "-export")
}

// binary returns the path of a package's tests, or of its command, and the job that links it.
func (p *planner) binary(module, dir string, tests, race bool) (string, *job) {
	name, verb, args := path.Base(dir), "build", []string{}
	if tests {
		name, verb, args = name+".test", "test", []string{"-c", "-vet=off", "-ldflags=-s -w"}
	}
	file := filepath.Join(p.work, fmt.Sprint("race-", race), dir, name)
	relative := "./" + strings.TrimPrefix(dir+"/", module+"/")
	compile := p.compile(module, race)
	link := p.build("link "+path.Join(dir, name), module, race, []*job{compile}, verb, append(args, "-o", file, relative)...)
	link.compiler, link.packages = compile, []string{relative}
	return file, link
}

func (p *planner) trial(stage, workload string) {
	trial, link := p.binary(".", "cmd/trial", false, false)
	p.add(&job{name: "trial " + workload, stage: stage, inGate: true, class: quiet, places: 8, after: []*job{link}, args: []string{trial, "run", workload}})
}

// isExample reports whether a module only shows how to use the product.
func isExample(module string) bool { return strings.HasPrefix(module, "examples/") }

// place returns the stage of a module's job, which is usual unless it is an example's, and whether the gate may run it.
func (p *planner) place(module, usual string) (stage string, inGate bool) {
	if isExample(module) {
		return "examples", p.changed(module)
	}
	return usual, true
}

// short adds the README's test command, less the tests that need quiet.
func (p *planner) short(module string, tests []*test) {
	j := &job{name: "go test -short " + module + "/...", class: clock, places: shortPackages, dir: module, after: p.withTools(p.compile(module, false))}
	j.stage, j.inGate = p.place(module, "short")
	j.compiler = p.compile(module, false)
	for _, pkg := range p.packages {
		if pkg.module == module { // A pattern would walk through node_modules while npm replaces it.
			j.packages = append(j.packages, pkg.ImportPath)
		}
	}
	if module != "." {
		j.places = 2
	}
	var apart []string
	for _, t := range tests {
		// -skip knows no packages, so it would take a namesake along.
		if t.class == quiet && !slices.ContainsFunc(tests, func(other *test) bool { return other.name == t.name && other.class != quiet }) {
			apart = append(apart, t.name)
		} else {
			j.expects = append(j.expects, t)
		}
	}
	j.args = []string{"go", "test", "-short", "-json", "-count=1", "-timeout", timeout, "-p", fmt.Sprint(j.places), "-skip", "^(" + strings.Join(apart, "|") + ")$", "./..."}
	p.add(j)
}

// test adds a test's runs, with and without the race detector.
func (p *planner) test(t *test) {
	stage, wanted := p.place(t.pkg.module, "test")
	wanted = wanted && (t.changed == nil || p.changed(t.changed...))
	switch {
	case t.class == quiet:
		stage = "long"
	case !t.slow && t.changed == nil && slices.Equal(t.runs, []string{""}):
		stage = quickStage
	case t.pkg.Dir == "internal/simulation":
		stage = "simulate"
	}
	for _, flags := range t.runs {
		j := p.run(t, flags, false)
		j.stage, j.inGate = stage, wanted && stage != quickStage
	}
	raceRuns := t.race
	if raceRuns == nil {
		raceRuns = t.runs
	}
	for _, flags := range raceRuns {
		if flags != "never" && !isExample(t.pkg.module) {
			j := p.run(t, flags, true)
			j.stage, j.inGate = "race", stage == quickStage && t.class == compute
		}
	}
}

func (p *planner) run(t *test, flags string, race bool) *job {
	binary, link := p.binary(t.pkg.module, t.pkg.Dir, true, race)
	j := &job{test: t, expects: []*test{t}, class: t.class, places: t.cores, dir: t.pkg.Dir, after: p.withTools(link)}
	j.args = []string{p.test2json, "-t", "-p", t.pkg.ImportPath, binary, "-test.v=test2json", "-test.paniconexit0", "-test.timeout=" + timeout, "-test.run=^" + t.name + "$"}
	j.args = append(j.args, strings.Fields(flags)...)
	j.name = strings.TrimSpace(t.pkg.Dir + " " + t.name + " " + flags)
	threads := cmp.Or(t.cores, defaultCores)
	if race {
		// Go 1.26's race detector crashes if two threads fire timers of one fake clock at once.
		threads = 1
		j.name += " -race"
		j.env = append(j.env, "GORACE=atexit_sleep_ms=0")
	}
	switch t.class {
	case compute:
		j.env = append(j.env, fmt.Sprint("GOMAXPROCS=", threads))
	case quiet:
		j.places = cmp.Or(t.cores, defaultCores)
	case disk:
		j.places = 1
	}
	if strings.HasPrefix(t.pkg.Dir, "e2e/") {
		program, link := p.binary(".", "cmd/megablock", false, race)
		j.after, j.env = append(j.after, link), append(j.env, prebuiltVariable+"="+program)
		if race && t.class == clock {
			j.places = max(j.places, racingNetworkCores)
		}
	}
	return p.add(j)
}

// benchmark adds one iteration of a benchmark, which shows that it still works.
func (p *planner) benchmark(t *test) {
	binary, link := p.binary(t.pkg.module, t.pkg.Dir, true, false)
	args := []string{"timeout", timeout, binary, "-test.run=^$", "-test.benchtime=1x", "-test.bench=^" + t.name + "$"}
	p.add(&job{
		name: t.pkg.Dir + " " + t.name, stage: "bench", test: t, inGate: p.changed(t.file), class: compute, places: t.cores,
		dir: t.pkg.Dir, after: p.withTools(link), args: append(args, strings.Fields(t.runs[0])...),
	})
}

// choose returns the jobs that the command line asks for, and those that they need.
// Its words are "full", stages, names of tests, and packages such as ./client.
func choose(jobs []*job, words []string) ([]*job, error) {
	var wantedStages, targets []string
	full := slices.Contains(words, "full")
	for _, word := range words {
		switch {
		case word == "full":
		case slices.Contains(stages, word):
			wantedStages = append(wantedStages, word)
		case slices.ContainsFunc(jobs, func(j *job) bool { return j.isNamed(word) }):
			targets = append(targets, word)
		default:
			return nil, fmt.Errorf("%q is no test, no package with tests, and none of these: full %s", word, strings.Join(stages, " "))
		}
	}
	chosen := withNeeds(jobs, func(j *job) bool {
		switch {
		case len(targets) > 0 && !slices.ContainsFunc(targets, j.isNamed):
			return false
		case len(wantedStages) > 0:
			return slices.Contains(wantedStages, j.stage)
		case len(targets) > 0:
			return full || j.stage != "race" && (j.stage != "bench" || slices.Contains(targets, j.test.name))
		case full:
			return j.stage != quickStage && j.stage != buildStage
		}
		return j.inGate
	})
	if len(chosen) == 0 {
		return nil, fmt.Errorf("%q chooses nothing: stages beside tests or packages mean those tests of those stages", strings.Join(words, " "))
	}
	for _, j := range chosen {
		if j.compiler != nil {
			j.compiler.args = append(j.compiler.args, j.packages...)
		}
	}
	return chosen, nil
}

func (j *job) isNamed(word string) bool {
	return j.test != nil && (word == j.test.name || strings.TrimSuffix(word, "/") == "./"+j.test.pkg.Dir)
}

// withNeeds returns the wanted jobs and all that they wait for, in their order.
func withNeeds(jobs []*job, wanted func(*job) bool) []*job {
	needed := map[*job]bool{}
	for _, j := range slices.Backward(jobs) {
		if needed[j] = needed[j] || wanted(j); needed[j] {
			for _, earlier := range j.after {
				needed[earlier] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return !needed[j] })
}
