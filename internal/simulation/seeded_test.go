package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// seedRuntime seeds the scheduler. It is nil but in a seeded build.
var seedRuntime func(seed uint64)

// An edit changes a source file for one build. It replaces the only match of a
// regular expression, or if there is no expression it is the whole file.
type edit struct{ file, old, new string }

// swap is the edit that replaces literal text. In new, ${0} stands for old.
func swap(file, old, new string) edit { return edit{file, regexp.QuoteMeta(old), new} }

// runtimeEdits make a program with one processor and no garbage collection a
// function of a seed. Their files are relative to the standard library.
var runtimeEdits = []edit{
	{file: "runtime/seeded.go", new: `package runtime

import _ "unsafe"

var seededState uint64

var channelBirths uintptr

func SeedScheduler(seed uint64) { seededState = seed }

//go:nosplit
//go:linkname seededRand
func seededRand() uint64 {
	seededState += 0x9e3779b97f4a7c15
	x := (seededState ^ seededState>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
`},
	// The seed chooses among ready cases, simultaneous timers and woken goroutines.
	swap("runtime/select.go", "cheaprandn(uint32(norder + 1))", "uint32(seededRand() % uint64(norder+1))"),
	swap("runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(seededRand())"),
	swap("runtime/proc.go", "randomizeScheduler && next && randn(2) == 0", "next && (gp.bubble == nil || seededRand()%2 == 0)"),
	swap("math/rand/rand.go", "runtime_rand runtime.rand", "runtime_rand runtime.seededRand"),
	swap("math/rand/v2/rand.go", "runtime_rand runtime.rand", "runtime_rand runtime.seededRand"),
	// Maps get constants: how many are made depends on what the process ran before.
	swap("runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:]); ${0}"),
	swap("runtime/rand.go", "func rand() uint64 {", "${0} if getg().bubble != nil { return 0x9e3779b97f4a7c15 }"),
	// A context cancels its children in the order of their birth, not of their addresses.
	{file: "context/seeded.go", new: `package context

import (
	"maps"
	"slices"
)

var births int

func byBirth(children map[canceler]int) []canceler {
	return slices.SortedFunc(maps.Keys(children), func(a, b canceler) int { return children[a] - children[b] })
}
`},
	swap("context/context.go", "children map[canceler]struct{}", "children map[canceler]int"),
	swap("context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"),
	swap("context/context.go", "p.children[child] = struct{}{}", "births++; p.children[child] = births"),
	swap("context/context.go", "for child := range c.children", "for _, child := range byBirth(c.children)"),
	// A select takes its channels in that order too. It starts their timers as it goes, and each of those draws from the seed.
	swap("runtime/chan.go", "\tlock mutex\n", "${0} birth uintptr\n"),
	swap("runtime/chan.go", "c.dataqsiz = uint(size)", "${0}; channelBirths++; c.birth = channelBirths"),
	swap("runtime/select.go", "return uintptr(unsafe.Pointer(c))", "return c.birth"),
	// Nothing depends on real time, or on how long the process has run.
	swap("runtime/proc.go", "if retake(now) != 0 {", "if false {"),
	swap("runtime/proc.go", "pp.schedtick%61 == 0 && !sched.runq.empty()", "false"),
	{"runtime/sema.go", `(func internal_sync_nanotime\(\) int64 \{\s+return) nanotime\(\)`, "${1} 1"},
	// The runtime's own goroutines wake by real time. Each would take a place in the run queue, and
	// so change which of a burst spill over into the global one. This queue is too long to spill.
	swap("runtime/runtime2.go", "runq     [256]guintptr", "runq [1 << 14]guintptr"),
	swap("runtime/proc.go", "batch *[256]guintptr", "batch *[1 << 14]guintptr"),
	// Fake time passes while a goroutine waits for a lock, as it does behind a slow disk.
	swap("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"${0} waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"),
}

// scaleEdits shrink constants of the product, so that a run of some tens of
// heights reaches what they guard, and a node starts without clearing 14 MB.
// Their files are relative to the module.
var scaleEdits = []edit{
	constant("internal/lane/signature/library.go", "cachedKeys", "1 << 2"),
	constant("internal/lane/group.go", "groupTxs", "4"),
	constant("internal/lane/intake.go", "handOffWeight", "4 * txWeight"),
	constant("internal/lane/verify.go", "provenSlots", "1 << 6"),
	constant("internal/lane/pool.go", "cacheWeight", "4096"),
	constant("internal/execute/replica/state.go", "checkpointHeights", "3"),
	constant("genesis/interval.go", "leastReadHeights", "4"),
	constant("genesis/interval.go", "leastReadTime", "time.Duration(0)"),
	constant("genesis/interval.go", "leastWindowTime", "time.Duration(0)"),
	constant("internal/execute/replica/session.go", "sealApartItems", "3"),
	constant("internal/execute/decided.go", "maxHeldBlocks", "8"),
	constant("internal/execute/schedule/overruns.go", "busyBundles", "2"),
	constant("format/once.go", "minuteMillis", fmt.Sprint(keyMinute)),
	constant("internal/rules/order/keyset/keyset.go", "minuteMillis", fmt.Sprint(keyMinute)),
	constant("internal/rules/order/keyset/table.go", "tableShards", "4"),
	constant("internal/history/keys.go", "keptKeyMinutes", "40"),
	constant("internal/history/prune.go", "minHeights", "8"),
	constant("internal/app/ranges/plan.go", "drift", "2"),
	constant("internal/history/catchup/restore.go", "snapshotTime", "400 * time.Millisecond"),
	constant("internal/consensus/engine/store.go", "minKept", "4"),
	constant("internal/consensus/engine/store.go", "fileRecords", "8"),
	// With the hashes of schemas, a vote for the first charter would not fit into the largest transaction.
	swap("internal/rules/order/council.go", "p.Schema[:]...", "p.Schema[:0]..."),
	swap("internal/rules/order/council.go", "r.Fill(p.Schema[:])", ""),
	swap("internal/rules/order/council.go", `len(format.Hash{}), "programs"`, `1, "programs"`),
	// Nor would one that adds a validator. Here its two keys are the same.
	swap("internal/rules/order/legs.go", "text, address, address, address, text, text", "text, address, text, address, text, text"),
	swap("internal/rules/order/validators.go", "NodeKey: args[2].Address()", "NodeKey: args[1].Address()"),
	// Nor would the proof of new keys. Here it is the first byte of each signature, and any will do.
	swap("genesis/possession.go", "ed25519.Sign(key, s.message())...", "ed25519.Sign(key, s.message())[0]"),
	swap("genesis/possession.go", "slices.Chunk(proof, ed25519.SignatureSize)", "slices.Chunk(proof, 1)"),
	swap("genesis/possession.go", "return format.Claim{", "return len(signature) == 1 || format.Claim{"),
}

// scale divides every size and rate that the packages in scaledDirs state as a constant such
// as 32 << 20. They all keep their proportions, and the largest cut has some 400 transactions.
const scale = 512

var (
	scaledDirs = []string{"format", "internal/lane", "internal/history", "internal/history/catchup"}
	size       = regexp.MustCompile(`(?m)^(?:const |\t)(\w*(?:Bytes|Weight|Rate|Cost|Burst)\w*) += \d+ << [12]0`)
	// These bound what does not shrink with the transactions.
	unscaled = []string{"MaxManifestBytes", "MaxHeadPartBytes", "memTableBytes", "blockCacheBytes"}
)

// scaleSizes applies [scale] to the sources under root.
func scaleSizes(root string, sources map[string]string) {
	for _, dir := range scaledDirs {
		for _, path := range must.Get(filepath.Glob(filepath.Join(root, dir, "*.go"))) {
			source, edited := sources[path]
			if !edited {
				source = string(must.Get(os.ReadFile(path)))
			}
			sources[path] = size.ReplaceAllStringFunc(source, func(declaration string) string {
				if slices.Contains(unscaled, size.FindStringSubmatch(declaration)[1]) {
					return declaration
				}
				return fmt.Sprint(declaration, " / ", scale)
			})
		}
	}
}

func constant(file, name, value string) edit {
	return edit{file, `(?m)^((?:const |\t)` + name + ` +=).*$`, "${1} " + value}
}

// seededBuild ties this package to the seeded runtime, [flushHistory] and [historyShape], and engines to [genuine].
var seededBuild = []edit{
	{file: "internal/simulation/overlay_test.go", new: `package simulation

import (
	"runtime"

	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/history"
)

func init() {
	seedRuntime, flushHistory, historyShape = runtime.SeedScheduler, history.Flush, history.Shape
	engine.IsGenuine = func(public, message, signature []byte) bool {
		return genuine[signedMessage{string(public), string(message), string(signature)}]
	}
}
`},
	{file: "internal/history/seeded.go", new: `package history

func Flush(s *Store) error { return s.db.flush() }

func Shape(s *Store) (uint64, string) { return s.prunings.Load(), string(s.held().layout.encode()) }
`},
	{file: "internal/consensus/engine/genuine.go", new: `package engine

var IsGenuine func(public, message, signature []byte) bool
`},
	swap("internal/consensus/engine/key.go", "!public.VerifySignature(c.Message, c.Signature)", "!IsGenuine(c.Key[:], c.Message, c.Signature) && ${0}"),
}

// seededBinary returns the path of a seeded build of these tests, with further
// edits to the module. No file on disk is changed.
func seededBinary(t *testing.T, edits ...edit) string {
	t.Helper()
	if seedRuntime != nil {
		if len(edits) > 0 {
			t.Skip("this needs the sources: use go test")
		}
		return must.Get(os.Executable())
	}
	sources, module := map[string]string{}, must.Get(filepath.Abs("../.."))
	library := filepath.Join(strings.TrimSpace(string(must.Get(exec.Command("go", "env", "GOROOT").Output()))), "src")
	for root, edits := range map[string][]edit{
		library: runtimeEdits,
		module:  slices.Concat(edits, scaleEdits, seededBuild),
	} {
		for _, e := range edits {
			if err := e.apply(root, sources); err != nil {
				t.Fatal(err)
			}
		}
	}
	if len(edits) > 0 && testing.Short() {
		t.Skip("the edits apply, and -short builds none")
	}
	scaleSizes(module, sources)

	dir, replace := t.TempDir(), map[string]string{}
	write := func(name string, content []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for path, source := range sources {
		replace[path] = write(fmt.Sprint(len(replace), ".go"), []byte(source))
	}
	overlay, binary := write("overlay.json", must.Get(json.Marshal(map[string]any{"Replace": replace}))), filepath.Join(dir, "simulation")
	build := exec.Command("go", "test", "-c", "-trimpath", "-vet=off", "-overlay", overlay, "-o", binary)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	// Tests in other processes need most of the same packages, and find them in the cache if they take turns.
	turn := must.Get(os.Open("."))
	defer turn.Close()
	must.Do(syscall.Flock(int(turn.Fd()), syscall.LOCK_EX))
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("the seeded build failed: %v\n%s", err, output)
	}
	if *keepFlag != "" {
		if err := os.WriteFile(*keepFlag, must.Get(os.ReadFile(binary)), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	return binary
}

func (e edit) apply(root string, sources map[string]string) error {
	path := filepath.Join(root, e.file)
	if e.old == "" {
		sources[path] = e.new
		return nil
	}
	if _, read := sources[path]; !read {
		source, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		sources[path] = string(source)
	}
	old := regexp.MustCompile(e.old)
	if n := len(old.FindAllString(sources[path], -1)); n != 1 {
		return fmt.Errorf("%s has %d matches of %s, not one: bring the simulation's edit up to date", path, n, e.old)
	}
	sources[path] = old.ReplaceAllString(sources[path], e.new)
	return nil
}
