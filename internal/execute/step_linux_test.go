package execute

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"unsafe"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/bundle"
)

// A mailbox is a page that the node shares with one application. Its first word counts the
// messages, so it is odd while the application has one. Each side spins so many times, and then sleeps.
type mailbox struct {
	page  []byte
	spins int
}

func openMailbox(path string, spins int) mailbox {
	const size = 1 << 16
	f := must.Get(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600))
	defer f.Close()
	_ = f.Truncate(size)
	return mailbox{must.Get(syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)), spins}
}

func (m mailbox) word(i int) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&m.page[4*i])) }

func (m mailbox) send(message []byte) {
	binary.LittleEndian.PutUint32(m.page[12:], uint32(copy(m.page[16:], message)))
	if to := int(m.word(0).Add(1) % 2); m.word(1+to).Load() != 0 {
		_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(m.word(0))), 1, 1, 0, 0, 0)
	}
}

func (m mailbox) receive(side int) *codec.Reader {
	for i := 0; ; i++ {
		count := m.word(0).Load()
		if int(count%2) == side {
			return codec.NewReader(append([]byte(nil), m.page[16:][:binary.LittleEndian.Uint32(m.page[12:])]...))
		}
		if i >= m.spins {
			m.word(1 + side).Store(1)
			_, _, _ = syscall.Syscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(m.word(0))), 0, uintptr(count), 0, 0, 0)
			m.word(1 + side).Store(0)
		}
	}
}

// What an application does before it runs a leg.
const (
	goOn = iota
	keepItem
	undoItem
	startOver
)

// init lets the test binary serve as an application that runs one leg at a time.
func init() {
	name := os.Getenv("STEP_APPLICATION")
	app, ok := apps.Lookup(name)
	if !ok {
		return
	}
	g := must.Get(genesis.Load(os.Getenv("STEP_GENESIS")))
	host := must.Get(appkit.Open(app, appkit.Options{Genesis: g, Name: name}))
	box := openMailbox(os.Getenv("STEP_MAILBOX"), must.Get(strconv.Atoi(os.Getenv("STEP_SPINS"))))
	var (
		stepper *appkit.Stepper
		reply   []byte
	)
	for {
		r := box.receive(1)
		switch first := r.Byte(); first {
		case startOver:
			if stepper != nil {
				stepper.Discard()
			}
			stepper = must.Get(host.Step(must.Get(host.Info(context.Background())).Version, 1, g.Time.UnixMilli()))
		case keepItem, undoItem:
			stepper.EndItem(first == keepItem)
		}
		var sender format.Address
		r.Fill(sender[:])
		leg := protocol.Leg{Call: r.Bytes(format.MaxTxBytes, "call")}
		leg.Purse = must.Get(format.ParsePurse(r.Take(r.Len())))
		if purse, rejection := stepper.Run(sender, leg); rejection != nil {
			reply = codec.AppendBytes(codec.AppendBytes(reply[:0], rejection.Code), rejection.Reason)
		} else {
			reply = purse.Append(codec.AppendBytes(reply[:0], ""))
		}
		box.send(reply)
	}
}

// bySteps runs each leg exactly once, in order. It leaves out the node's checks of the purses.
func bySteps(boxes []mailbox, bundles []*bundle.Bundle) (transcript format.Transcript) {
	first := make([]byte, len(boxes))
	for part := range first {
		first[part] = startOver
	}
	var message []byte
	for _, one := range bundles {
		entry, purse, sender := format.Entry{Bundle: one.Position}, format.Purse{}, one.Tx.Sender()
		var ran bundle.Set
		for leg, part := range one.Parts {
			message = purse.Append(codec.AppendBytes(append(append(message[:0], first[part]), sender[:]...), one.Tx.Legs[leg].Call))
			first[part], ran = goOn, ran.With(part)
			boxes[part].send(message)
			r := boxes[part].receive(0)
			if code := r.Text(1<<10, "code"); code != "" {
				entry.Outcome = format.Reject(leg, code, r.Text(1<<10, "reason"))
				break
			}
			purse = must.Get(format.ParsePurse(r.Take(r.Len())))
			entry.Purses = append(entry.Purses, purse)
		}
		for part := range ran.All() {
			first[part] = undoItem
			if entry.Outcome.Status == format.Applied {
				first[part] = keepItem
			}
		}
		transcript = append(transcript, entry)
	}
	return transcript
}

// BenchmarkSteps sets the passes against one hand-over for each leg, through shared memory.
func BenchmarkSteps(b *testing.B) {
	const n = 6000
	names := []string{"ledger", "exchange", "lending", "names"}
	m := newMarket(b, names...)
	opening, _ := m.byPasses(b.Context(), m.order(m.bundles(b, 1, func(*rand.Rand, uint64) uint64 { return 0 })))
	firstRate := float64(opening[0].Purses[1].Amount("USD")) / float64(opening[0].Purses[0].Amount("USD"))
	crowd, _ := m.crowd(b, n)
	byPrice := m.bundles(b, n, func(r *rand.Rand, amount uint64) uint64 {
		return uint64(float64(amount) * (firstRate - r.Float64()*0.002*n/1800))
	})
	ways := map[string][]mailbox{"passes": nil}
	for way, spins := range map[string]int{"sleeping": 0, "spinning": 200_000} {
		ways[way] = make([]mailbox, len(m.branches))
		for _, name := range names {
			part, _ := m.genesis.Part(name)
			path := filepath.Join(b.TempDir(), "mailbox")
			ways[way][part] = openMailbox(path, spins)
			cmd := exec.CommandContext(b.Context(), os.Args[0])
			cmd.Env = append(os.Environ(), "STEP_APPLICATION="+name, "STEP_GENESIS="+m.genesisFile, "STEP_MAILBOX="+path, "STEP_SPINS="+strconv.Itoa(spins))
			cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			check(b, cmd.Start())
			b.Cleanup(func() { _ = cmd.Wait() })
		}
	}
	for traffic, bundles := range map[string][]*bundle.Bundle{"crowd": crowd, "by-price": byPrice} {
		ordering := m.order(bundles)
		want, _ := m.byPasses(b.Context(), ordering)
		bundles = inOrderOf(want, ordering)
		for way, boxes := range ways {
			b.Run(traffic+"/"+way, func(b *testing.B) {
				if boxes != nil && bySteps(boxes, bundles).Digest() != want.Digest() {
					b.Fatal("passes and steps disagree")
				}
				for b.Loop() {
					if boxes == nil {
						m.byPasses(b.Context(), ordering)
					} else {
						bySteps(boxes, bundles)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(n*b.N), "µs/bundle")
			})
		}
	}
}
