//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// An outcome is how a job went.
type outcome struct {
	results      []result
	failed       bool
	began, ended time.Duration // since the run began
	cpu          time.Duration
}

// A runner starts the processes that a queue admits, and keeps their outcomes.
type runner struct {
	cores     []int
	diskTurns int
	env       []string
	began     time.Time
	outcomes  map[*job]outcome

	mu  sync.Mutex
	out io.Writer
}

func (r *runner) printf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.out, format, args...)
}

func (r *runner) elapsed() time.Duration { return time.Since(r.began) }

// run runs those of the jobs that have not run yet, and returns when all have ended.
func (r *runner) run(ctx context.Context, jobs []*job) {
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { _, ran := r.outcomes[j]; return ran })
	q := newQueue(newPools(r.cores, r.diskTurns), jobs)
	type ending struct {
		*job
		outcome
	}
	endings, since := make(chan ending), map[*job]time.Duration{}
	for progress := time.Tick(time.Minute); len(q.pending) > 0; {
		for _, j := range q.admit() {
			since[j] = r.elapsed()
			cores := q.running[j]
			hopeless := ctx.Err() != nil || slices.ContainsFunc(j.after, func(earlier *job) bool { return earlier.vital && r.outcomes[earlier].failed })
			go func() {
				if hopeless {
					endings <- ending{j, outcome{failed: true}}
				} else {
					endings <- ending{j, r.execute(ctx, j, cores)}
				}
			}()
		}
		select {
		case e := <-endings:
			r.outcomes[e.job] = e.outcome
			q.finish(e.job)
			delete(since, e.job)
		case <-progress:
			oldest := slices.SortedFunc(maps.Keys(since), func(a, b *job) int { return cmp.Compare(since[a], since[b]) })[0]
			r.printf("== %.0f s: %d jobs run and %d wait. The oldest has had %.0f s: %s\n",
				r.elapsed().Seconds(), len(since), len(q.waiting), (r.elapsed() - since[oldest]).Seconds(), oldest.name)
		}
	}
}

// command confines a job to its cores. Under Linux's idle policy, a job that computes gives up
// its core the moment that any other process wants it.
func (r *runner) command(ctx context.Context, j *job, cores []int) *exec.Cmd {
	list := make([]string, len(cores))
	for i, core := range cores {
		list[i] = strconv.Itoa(core)
	}
	args := []string{"-c", strings.Join(list, ",")}
	if j.class == compute {
		args = append(args, "chrt", "--idle", "0")
	}
	cmd := exec.CommandContext(ctx, "taskset", append(args, j.args...)...)
	cmd.Dir = j.dir
	cmd.Env = slices.Concat(cmd.Environ(), r.env, j.env)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Minute // for a stray process that holds the job's output open
	return cmd
}

// execute runs a job, and prints its failures as they come.
func (r *runner) execute(ctx context.Context, j *job, cores []int) outcome {
	o, cmd := outcome{began: r.elapsed()}, r.command(ctx, j, cores)
	var output bytes.Buffer
	var err error
	if cmd.Stdout, cmd.Stderr = &output, &output; j.expects == nil {
		err = cmd.Run()
	} else {
		events, stdout := io.Pipe()
		cmd.Stdout = stdout
		go func() {
			err = cmd.Run()
			_ = stdout.Close()
		}()
		o.results = digest(events, func(text string) { r.printf("%s", text) })
	}
	if o.ended = r.elapsed(); cmd.ProcessState != nil {
		o.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	o.results, err = judge(j, o.results, err)
	if o.failed = err != nil; o.failed && ctx.Err() == nil {
		r.printf("%s== FAILED after %.0f s: %s: %v\n", &output, o.ended.Seconds(), j.name, err)
	} else if !o.failed && j.test == nil && j.stage != buildStage {
		r.printf("== passed after %.0f s: %s\n", o.ended.Seconds(), j.name)
	}
	return o
}

// judge fails a job whose process has failed, or that has given no verdict on one of its tests.
// It adds a result for the job itself unless its tests' results tell all.
func judge(j *job, results []result, err error) ([]result, error) {
	verdicts, testFailed := map[[2]string]bool{}, false
	for _, r := range results {
		verdicts[[2]string{r.pkg, r.name}], testFailed = true, testFailed || r.verdict == "fail"
	}
	if testFailed {
		err = cmp.Or(err, errors.New("a test failed"))
	}
	missing := slices.DeleteFunc(slices.Clone(j.expects), func(t *test) bool { return verdicts[[2]string{t.pkg.ImportPath, t.name}] })
	if len(missing) > 0 {
		err = errors.Join(err, fmt.Errorf("%d of its tests did not run, first %s in %s", len(missing), missing[0].name, missing[0].file))
	}
	switch {
	case err != nil && !testFailed:
		results = append(results, result{verdict: "fail", name: j.name})
	case j.expects == nil && j.stage != buildStage:
		results = append(results, result{verdict: "pass", name: j.name})
	}
	return results, err
}
