package simulation

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

var (
	seedsFlag  = flag.String("seeds", "", "a seed, or a `range` of them (default 1-400, or 1-40 with -short)")
	worldsFlag = flag.String("worlds", "all", "which of the seeds to run: `all`, bare, whole, or the whole ones of a theme")
	shardFlag  = flag.String("shard", "1/1", "`i/n` runs the i-th of n equal shares of the seeds")
	storyFlag  = flag.Bool("story", false, "print every event, and the nodes' logs")
	keepFlag   = flag.String("keep", "", "copy the seeded binary to this `path`")
)

const (
	// workerVariable holds the seeds that a process runs for its parent.
	workerVariable = "SIMULATION_SEEDS"
	// noiseVariable, if set, gives the process a goroutine that wakes by real time.
	noiseVariable = "SIMULATION_NOISE"
	reportPrefix  = "report: "
	// workerSeeds is the most seeds that one process is given.
	workerSeeds = 100
	// seedTimeout is when a seed, which takes a fraction of a second, is taken to spin. See [watchdog].
	seedTimeout = 2 * time.Minute
	// maxFailures ends a range early.
	maxFailures = 20
)

// A report is how one seed went.
type report struct {
	Seed    uint64
	History string // a hash of every event, with its time
	Failure string
	Counts  map[string]int
}

//gate:cores 10
//gate:run -seeds 1000000001-1000000008,1500000001-1500000004,1750000001-1750000004,500000001-500000120,750000001-750000120,125000001-125000200,625000001-625000040,875000001-875000040,1125000001-1125000002,1-6000
func TestSeeds(t *testing.T) {
	binary := seededBinary(t)
	seeds := chosenSeeds(t)
	passed, failed, whole, counts := 0, 0, 0, map[string]int{}
	runSeeds(binary, seeds, nil, func(r report) bool {
		for name, n := range r.Counts {
			counts[name] += n
		}
		if r.Failure == "" {
			passed++
			if !isBare(r.Seed) {
				whole++
			}
		} else {
			failed++
			t.Errorf("seed %d: %s\nreplay it: go test ./internal/simulation -run Seeds -seeds %[1]d -story", r.Seed, r.Failure)
		}
		return failed < maxFailures
	})
	t.Logf("%d of %d seeds passed, %d of them with whole nodes", passed, len(seeds), whole)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[name], name)
	}
}

// The second run has other processes, and in each a seed follows other seeds. They
// also have a goroutine that keeps waking by real time, as the runtime's own seldom do.
//
//gate:cores 4
func TestOneSeedGivesOneHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	binary, seeds := seededBinary(t), chosenSeeds(t)
	histories := map[uint64]string{}
	runSeeds(binary, seeds, nil, func(r report) bool {
		histories[r.Seed] = r.History
		return true
	})
	if distinct := len(slices.Compact(slices.Sorted(maps.Values(histories)))); distinct != len(seeds) {
		t.Errorf("%d seeds gave %d histories", len(seeds), distinct)
	}
	slices.Reverse(seeds)
	runSeeds(binary, seeds, []string{noiseVariable + "=1"}, func(r report) bool {
		if r.History != histories[r.Seed] {
			t.Errorf("seed %d gave the history %s, and then %s", r.Seed, histories[r.Seed], r.History)
		}
		return true
	})
}

// chosenSeeds returns those that the flags name.
func chosenSeeds(t *testing.T) []uint64 {
	t.Helper()
	var shard, shards int
	if _, err := fmt.Sscanf(*shardFlag, "%d/%d", &shard, &shards); err != nil || shard < 1 || shard > shards {
		t.Fatalf("%q is no shard such as 3/8", *shardFlag)
	}
	chosen := cmp.Or(*seedsFlag, "1-400")
	if testing.Short() {
		chosen = cmp.Or(*seedsFlag, "1-40")
	}
	seeds := slices.DeleteFunc(parseSeeds(t, chosen), func(seed uint64) bool { return !isAmong(seed, *worldsFlag) })
	if len(seeds) == 0 {
		t.Fatalf("none of the seeds %s has a world that is %q", chosen, *worldsFlag)
	}
	return seeds[len(seeds)*(shard-1)/shards : len(seeds)*shard/shards]
}

// isAmong reports whether a seed's world is of a kind that [worldsFlag] can name.
func isAmong(seed uint64, worlds string) bool {
	if isBare(seed) {
		return worlds == "all" || worlds == "bare"
	}
	return worlds == "all" || worlds == "whole" || themeOf(seed) == theme(worlds)
}

func parseSeeds(t *testing.T, text string) (seeds []uint64) {
	t.Helper()
	for span := range strings.SplitSeq(text, ",") {
		ends := strings.SplitN(span, "-", 2)
		first, firstErr := strconv.ParseUint(ends[0], 10, 63)
		last, lastErr := strconv.ParseUint(ends[len(ends)-1], 10, 63)
		if firstErr != nil || lastErr != nil || last < first {
			t.Fatalf("%q is neither a seed nor a range such as 1-1000", span)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// busyCores has an element for each worker, so that tests which run side by side start one for each core in all.
var busyCores = make(chan struct{}, runtime.GOMAXPROCS(0))

// runSeeds runs seeds in a process for each core, with further environment
// variables, and passes on their reports until more returns false.
func runSeeds(binary string, seeds []uint64, env []string, more func(report) bool) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	cores := runtime.GOMAXPROCS(0)
	shares := slices.Collect(slices.Chunk(seeds, min(len(seeds)/cores+4, workerSeeds)))
	queue, reports := make(chan []uint64, len(shares)), make(chan report)
	for _, share := range shares {
		queue <- share
	}
	close(queue)

	var workers sync.WaitGroup
	for range cores {
		workers.Go(func() {
			for share := range queue {
				for len(share) > 0 && ctx.Err() == nil {
					busyCores <- struct{}{}
					share = share[runWorker(ctx, binary, share, env, reports):]
					<-busyCores
				}
			}
		})
	}
	go func() {
		workers.Wait()
		close(reports)
	}()
	for r := range reports {
		if ctx.Err() == nil && !more(r) {
			cancel()
		}
	}
}

// runWorker runs seeds in one process, and returns how many it has reported on.
// If the process dies, that is the failure of the seed that it was running.
func runWorker(ctx context.Context, binary string, seeds []uint64, env []string, reports chan<- report) (done int) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	worker := exec.CommandContext(ctx, binary, "-test.run=^TestWorker$", fmt.Sprint("-story=", *storyFlag))
	list := strings.Trim(string(must.Get(json.Marshal(seeds))), "[]")
	worker.Env = slices.Concat(os.Environ(), env, []string{"GOMAXPROCS=1", workerVariable + "=" + list})
	// A worker that is stopped cannot remove its own files.
	dir := must.Get(os.MkdirTemp("", "simulation"))
	defer func() { _ = os.RemoveAll(dir) }()
	worker.Env = append(worker.Env, "TMPDIR="+dir, "GOTMPDIR="+dir)
	var stderr strings.Builder
	worker.Stderr = &stderr
	lines := bufio.NewScanner(must.Get(worker.StdoutPipe()))
	err := worker.Start()
	var dog watchdog
	if err == nil {
		go func() {
			if dog.watch(ctx, worker.Process.Pid, seedTimeout) {
				cancel(fmt.Errorf("it has spun or hung for %v", seedTimeout))
			}
		}()
	}
	for err == nil && lines.Scan() {
		var r report
		if text, ok := strings.CutPrefix(lines.Text(), reportPrefix); ok && json.Unmarshal([]byte(text), &r) == nil {
			reports <- r
			dog.reset()
			done++
		} else if *storyFlag {
			fmt.Println(lines.Text())
		}
	}
	if err == nil {
		err = worker.Wait()
	}
	if done < len(seeds) {
		reports <- report{Seed: seeds[done], Failure: fmt.Sprintf("the process died: %v\n%.4000s", cmp.Or(context.Cause(ctx), err), stderr.String())}
		done++
	}
	return done
}

func TestWorker(t *testing.T) {
	if os.Getenv(workerVariable) == "" {
		t.Skip("only the other tests start workers")
	}
	// A collection would reorder the goroutines. Only a run that is out of hand gets one.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(2 << 30)
	if os.Getenv(noiseVariable) != "" {
		go func() {
			for {
				time.Sleep(100 * time.Microsecond)
			}
		}()
	}
	for _, seed := range parseSeeds(t, os.Getenv(workerVariable)) {
		var r report
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dir := t.TempDir()
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(*testing.T) {
				seedRuntime(seed)
				r = newWorld(seed, dir).run()
			})
		})
		fmt.Printf("%s%s\n", reportPrefix, must.Get(json.Marshal(r)))
		// Twice, so that no sync.Pool hands the next seed something of this one's.
		runtime.GC()
		runtime.GC()
	}
}
