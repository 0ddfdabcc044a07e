package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/cometbft/cometbft/types"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/cmd/trial/internal/check"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/rig"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A bug is planted from outside, in one of four places, so that the product
// needs no hook for it.
type bug struct {
	name, workload string
	alone          bool // only validator 1 has it
	scarce         bool // most senders have no row, and the public quotas run out

	app     func(app string, leg *appkit.Leg, run func(*appkit.Leg) error) error
	api     func(http.Handler) http.Handler
	process func() error
	client  func(record.Witness, check.Config, *testnet.Network) record.Witness

	want []finding
	also []record.Rule // that it may break as well
}

var bugs = []bug{
	{name: "skipped-fsync", workload: blackout, process: ignoreSyncs,
		want: []finding{{record.RuleFinality, ""}},
		// What comes back from the torn files may be another chain, or may not start.
		also: []record.Rule{record.RuleModel, record.RuleOnce, record.RuleAgreement, record.RuleSurvival}},
	{name: "none-in-a-blackout", workload: blackout},
	{name: "none", workload: calm, client: rerun(false)},
	{name: "half-applied-bundle", workload: calm, app: pocketDeposits,
		want: []finding{{record.RuleAtomicity, "unchanged"}, {record.RuleAtomicity, "supply is not conserved"}, {record.RuleModel, "lending account"}}},
	{name: "false-abort", workload: calm, app: abortSome,
		want: []finding{{record.RuleModel, "was rejected at leg 1: limit"}},
		// The model goes on from its own outcome, so it then misses the bundle's writes.
		also: []record.Rule{record.RuleAtomicity}},
	{name: "double-application", workload: calm, client: rerun(true),
		want: []finding{{record.RuleOnce, "was settled twice"}}},
	{name: "double-execution", workload: calm, app: transferTwice,
		want: []finding{{record.RuleModel, "ledger account"}}},
	{name: "false-event", workload: chartered, app: emitFalsely,
		want: []finding{{record.RuleModel, `had the outputs ["emitted took USD 1"], and in the model [""]`}}},
	{name: "surplus-value", workload: chartered, app: returnMore,
		want: []finding{{record.RuleModel, "the transcript gives"}, {record.RuleModel, "had the outputs"}}},
	{name: "none-under-a-charter", workload: chartered},
	{name: "none-with-scarce-credit", workload: chartered, scarce: true},
	{name: "wrong-party", workload: banked, app: actForFirstParty(),
		want: []finding{{record.RuleModel, "ledger account"}},
		also: []record.Rule{record.RuleAtomicity}},
	{name: "hidden-entry", workload: banked, api: hideEntries,
		want: []finding{{record.RuleModel, "the subscriber of"}}},
	{name: "unwatched-account", workload: paying, api: forgetAWatchedAccount,
		want: []finding{{record.RuleModel, "the subscriber of"}}},
	{name: "none-among-banks", workload: banked},
	{name: "none-among-payments", workload: paying},
	{name: "lost-credit", workload: chartered, api: loseCredit,
		want: []finding{{record.RuleModel, "the row of"}}},
	{name: "unsent-transaction", workload: calm, client: sendBehindTheBack,
		want: []finding{{record.RuleOnce, "which nobody sent"}}},
	{name: "early-receipt", workload: calm, client: acceptHalf,
		want: []finding{{record.RuleFinality, "insufficient voting power"}}},
	{name: "lost-receipt", workload: calm, alone: true, api: forgetReceipts,
		want: []finding{{record.RuleFinality, "is lost: validator 1"}}},
	{name: "stale-read", workload: calm, api: ignoreMinHeight,
		want: []finding{{record.RuleAgreement, "a stale read"}}},
	{name: "differing-root", workload: calm, alone: true, api: misreportRoot,
		want: []finding{{record.RuleAgreement, "differ between"}, {record.RuleAgreement, "from validator 1 are not the committed ones"}}},
	{name: "double-signature", workload: calm, alone: true, api: reportDoubleSignature,
		want: []finding{{record.RuleAgreement, "validator 1 signed twice"}}},
}

const plantedPrefix = "planted-"

// TestMain lets the test binary stand in for the product's start and app commands.
func TestMain(m *testing.M) {
	if slices.Contains(os.Args, rig.NodeCommand) {
		main()
		return
	}
	name, planted := strings.CutPrefix(filepath.Base(os.Args[0]), plantedPrefix)
	if !planted {
		os.Exit(m.Run())
	}
	b := bugs[slices.IndexFunc(bugs, func(b bug) bool { return b.name == name })]
	fmt.Fprintln(os.Stderr, b.standIn(os.Args[1:]))
	os.Exit(1)
}

func (b bug) standIn(args []string) error {
	home, panel, err := standInHome()
	if err != nil {
		return err
	}
	if b.alone && panel.Validator != 1 {
		b = bug{}
	}
	if args[0] == "app" {
		app, _ := apps.Lookup(args[1])
		if run := app.Run; b.app != nil {
			app.Run = func(leg *appkit.Leg) error { return b.app(args[1], leg, run) }
		}
		return appkit.Run(context.Background(), app, nil)
	}
	if b.process != nil {
		if err := b.process(); err != nil {
			return err
		}
	}
	return node.Run(context.Background(), node.Options{Home: home, Logger: newLogger(os.Stderr), WrapHandler: b.api})
}

// pocketDeposits takes a bundle's money and credits nobody. All validators do
// the same, so the roots agree, and every receipt is just as it should be.
func pocketDeposits(app string, leg *appkit.Leg, run func(*appkit.Leg) error) error {
	args, _ := leg.Args()
	if app == "lending" && leg.Method == "deposit" {
		_, err := leg.Take(args[1].Data, appkit.Exactly(args[2].Uint))
		return err
	}
	return run(leg)
}

func abortSome(app string, leg *appkit.Leg, run func(*appkit.Leg) error) error {
	if app == "lending" && leg.Method == "deposit" && leg.Sender[0]%8 == 0 {
		return appkit.Reject("limit", "for no reason")
	}
	return run(leg)
}

// transferTwice conserves the supply and changes no outcome.
func transferTwice(app string, leg *appkit.Leg, run func(*appkit.Leg) error) error {
	if app == "ledger" && leg.Method == "transfer" && leg.Sender[0]%8 == 0 {
		_ = run(leg)
	}
	return run(leg)
}

// actForFirstParty has a bank's leg spend the money of the customer, whose leg came before it.
func actForFirstParty() func(string, *appkit.Leg, func(*appkit.Leg) error) error {
	last := appkit.NewTable[appkit.Address, appkit.Address]("last") // by payee: who deposited last
	return func(_ string, leg *appkit.Leg, run func(*appkit.Leg) error) error {
		if args, _ := leg.Args(); leg.Method == "deposit" {
			last.Set(leg, args[0].Address(), leg.Sender)
		} else if customer, ok := last.Lookup(leg, leg.Sender); ok && leg.Method == "transfer" {
			leg.Sender = customer
		}
		return run(leg)
	}
}

var hideEntries = editReplies(apiv1connect.NodeServiceGetHistoryProcedure, func(reply *apiv1.GetHistoryResponse) {
	reply.Entries = slices.DeleteFunc(reply.Entries, func(e *apiv1.HistoryEntry) bool { return e.GetReceipt().GetHeight()%2 == 1 })
})

// forgetAWatchedAccount spoils the first address of each watch. It waits for the node to read that, since the door holds it back until then.
func forgetAWatchedAccount(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == apiv1connect.NodeServiceWatchProcedure {
			const withinTheFirstAddress = 16
			r.Body = &spoiler{r.Body, withinTheFirstAddress}
		}
		next.ServeHTTP(w, r)
	})
}

// A spoiler changes the byte that lies so far ahead.
type spoiler struct {
	io.ReadCloser
	ahead int
}

func (s *spoiler) Read(b []byte) (int, error) {
	n, err := s.ReadCloser.Read(b)
	if 0 <= s.ahead && s.ahead < n {
		b[s.ahead]++
	}
	s.ahead -= n
	return n, err
}

var loseCredit = editReplies(apiv1connect.NodeServiceGetAccountProcedure, func(reply *apiv1.GetAccountResponse) {
	reply.Credit &^= 1 // No row starts with an odd amount.
})

var took = appkit.NewEvent[format.Coin]("took")

// emitFalsely and returnMore change no state, purse or outcome.
func emitFalsely(app string, leg *appkit.Leg, run func(*appkit.Leg) error) error {
	if app == "ledger" && leg.Method == "transfer" && leg.Sender[0]%8 == 0 {
		took.Emit(leg, format.Coin{Asset: "USD", Amount: 1})
	}
	return run(leg)
}

func returnMore(app string, leg *appkit.Leg, run func(*appkit.Leg) error) error {
	type deposit struct {
		To      appkit.Address
		Asset   string
		Portion appkit.Portion
	}
	if app != "lending" || leg.Method != "deposit" {
		return run(leg)
	}
	return appkit.Returning(func(leg *appkit.Leg, _ deposit) (uint64, error) { return 7, run(leg) })(leg)
}

// ignoreSyncs makes every sync of this process and its children succeed at once.
func ignoreSyncs() error {
	const load, jumpIf, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: load}, // the number of the system call
		{Code: jumpIf, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIf, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: answer, K: unix.SECCOMP_RET_ALLOW},
		{Code: answer, K: unix.SECCOMP_RET_ERRNO}, // with the error number 0
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

func ignoreMinHeight(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == apiv1connect.NodeServiceQueryProcedure {
			body, _ := io.ReadAll(r.Body)
			body = edit(body, &apiv1.QueryRequest{}, func(q *apiv1.QueryRequest) { q.MinHeight = 0 })
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
		next.ServeHTTP(w, r)
	})
}

var forgetReceipts = editReplies(apiv1connect.NodeServiceGetReceiptsProcedure, func(reply *apiv1.GetReceiptsResponse) {
	for _, fate := range reply.Fates {
		if fate.GetReceipt().GetHeight()%2 == 1 {
			fate.State, fate.Receipt, fate.Height = apiv1.Fate_STATE_UNKNOWN, nil, reply.Height
		}
	}
})

var misreportRoot = editReplies(apiv1connect.NodeServiceGetRootsProcedure, func(reply *apiv1.GetRootsResponse) {
	reply.Parts[2].StateRoot = format.Sum([]byte(reply.Parts[2].StateRoot)).String()
})

var reportDoubleSignature = editReplies(apiv1connect.NodeServiceGetStatusProcedure, func(reply *apiv1.GetStatusResponse) {
	reply.Equivocations = []*apiv1.Equivocation{{Validator: reply.Validator, Height: 1, Kind: "prevote"}}
})

func editReplies[M proto.Message](procedure string, change func(M)) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != procedure {
				next.ServeHTTP(w, r)
				return
			}
			r.Header.Del("Accept-Encoding")
			reply := httptest.NewRecorder()
			next.ServeHTTP(reply, r)
			body := reply.Body.Bytes()
			if reply.Code == http.StatusOK {
				var none M
				body = edit(body, none.ProtoReflect().New().Interface().(M), change)
			}
			w.Header().Set("Content-Type", reply.Header().Get("Content-Type"))
			w.WriteHeader(reply.Code)
			_, _ = w.Write(body)
		})
	}
}

func edit[M proto.Message](encoded []byte, message M, change func(M)) []byte {
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(err)
	}
	change(message)
	encoded, _ = proto.Marshal(message)
	return encoded
}

// A careless client does things that the real one cannot be made to do.
type careless struct {
	record.Witness
	sent     func(record.Sent)
	received func(record.Received)
}

func (c careless) Sent(s record.Sent)         { c.sent(s) }
func (c careless) Received(r record.Received) { c.received(r) }

// acceptHalf takes one receipt as final when only half the power has precommitted.
func acceptHalf(w record.Witness, _ check.Config, _ *testnet.Network) record.Witness {
	var count atomic.Int64
	return careless{w, w.Sent, func(r record.Received) {
		if decision, err := comet.Decode(r.Certificate); err == nil && count.Add(1) == 100 {
			decision.Commit.Signatures[0], decision.Commit.Signatures[1] = types.NewCommitSigAbsent(), types.NewCommitSigAbsent()
			r.Certificate = decision.Encode()
		}
		w.Received(r)
	}}
}

// sendBehindTheBack gets one transaction on the chain that is not in the record.
func sendBehindTheBack(w record.Witness, _ check.Config, _ *testnet.Network) record.Witness {
	var count atomic.Int64
	return careless{w, func(s record.Sent) {
		if s.Invalid || count.Add(1) != 100 {
			w.Sent(s)
		}
	}, w.Received}
}
