package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/cputime"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

// spentServer returns a server of one core a second, which has nothing saved.
func spentServer() *Server {
	s := &Server{
		pools: newPools(), budget: newBudget(budgetShare),
		connections: connectionTable{node: newQuotas(nodeLimits), open: map[net.Conn]*connection{}, hosts: map[string]*host{}},
	}
	s.members.Store(new(members))
	s.budget.Charge(debtor{}, int(budgetSavings))
	return s
}

// callFrom returns a call on a new connection.
func (s *Server) callFrom(t *testing.T, host string) *call {
	ctx := context.WithValue(t.Context(), connectionKey{}, s.connections.add(&socketFrom{address: host + ":1"}))
	return s.newCall(ctx, httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil), terms{})
}

func TestATurnCostsItsProcessorTimeAndItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work, replyBytes = 10 * time.Millisecond, 1 << 20
		s := spentServer()
		c := s.callFrom(t, "192.0.2.1")
		done := must.Get(s.work(c.ctx, following))
		for worked := time.Duration(0); worked < work; {
			worked += cputime.Start()()
		}
		time.Sleep(time.Hour) // as if for a disk
		s.budget.Charge(debtor{}, int(budgetSavings))
		done()
		owed := s.budget.Delay(c.debtor(following))
		if owed < work || owed > time.Minute {
			t.Errorf("a turn that worked for %v and waited for an hour costs %v", work, owed)
		}
		must.Get(c.Write(make([]byte, replyBytes)))
		if more := s.budget.Delay(c.debtor(following)) - owed; more < replyBytes*replyByteCost/2 {
			t.Errorf("its reply costs %v", more)
		}
	})
}

func TestAFloodOfCostlyReadsGetsTheBudgetAndDelaysNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, period = 100 * time.Millisecond, time.Minute
		s := spentServer()
		var (
			flood  sync.WaitGroup
			served atomic.Int64
			end    = time.Now().Add(period)
		)
		for range 100 {
			c := s.callFrom(t, "192.0.2.1")
			flood.Go(func() {
				for time.Now().Before(end) {
					if done, err := s.work(c.ctx, polling); err == nil {
						time.Sleep(cost)
						s.budget.Charge(c.debtor(polling), int(cost))
						served.Add(1)
						done()
					}
				}
			})
		}
		other, polls, waited := s.callFrom(t, "192.0.2.2"), 0, time.Duration(0)
		for ; time.Now().Before(end); time.Sleep(7 * time.Millisecond) {
			began := time.Now()
			must.Get(s.work(other.ctx, polling))()
			polls, waited = polls+1, waited+time.Since(began)
			if time.Since(began) > 2*cost {
				t.Fatalf("another host's poll waited %v", time.Since(began))
			}
		}
		flood.Wait()
		if used := time.Duration(served.Load()) * cost; used < period*8/10 || used > period*11/10 {
			t.Errorf("the flood had %v of a core in %v", used, period)
		}
		if waited > period/4 {
			t.Errorf("%d polls of another host waited %v in all", polls, waited)
		}
	})
}

func TestAHostInDebtIsToldWhenToComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := spentServer()
		c := s.callFrom(t, "192.0.2.1")
		s.budget.Charge(c.debtor(polling), int(time.Minute))
		began := time.Now()
		_, err := s.work(c.ctx, polling)
		why, _ := errors.AsType[refusal](err)
		if time.Since(began) > maxQueueWait || why.retryAfter > time.Minute {
			t.Fatalf("after %v it got %v, and is to wait %v", time.Since(began), err, why.retryAfter)
		}
		time.Sleep(why.retryAfter)
		began = time.Now()
		if must.Get(s.work(c.ctx, polling))(); time.Since(began) > 0 {
			t.Errorf("it came back when it was told to, and waited %v", time.Since(began))
		}
	})
}

func TestAMembersConnectionIsNotClosedForItsNeighbours(t *testing.T) {
	table := &spentServer().connections
	add := func() *connection {
		near, _ := net.Pipe()
		return table.add(&socketFrom{near, "192.0.2.1:1"})
	}
	oldest, member := add(), &host{name: "member bank"}
	table.assign(oldest, member)
	for range maxConnections {
		add()
	}
	if table.open[oldest.socket] == nil {
		t.Fatal("strangers at its address have pushed it out")
	}
	for socket := range table.open {
		table.observe(socket, http.StateClosed)
	}
	if table.assign(oldest, member); member.connections != 0 || len(table.hosts) != 0 {
		t.Errorf("with none open, the member has %d connections, and %d hosts are known", member.connections, len(table.hosts))
	}
}

func TestStrangersOfManyAddressesCannotPushOutAMembersConnections(t *testing.T) {
	table := &spentServer().connections
	table.most = 100
	add := func(address int) *connection {
		near, _ := net.Pipe()
		return table.add(&socketFrom{near, fmt.Sprintf("10.0.%d.%d:1", address/256, address%256)})
	}
	member := &host{name: "member bank", member: true}
	for range 20 {
		table.assign(add(0), member)
	}
	for address := range 1000 {
		add(1 + address)
	}
	if member.connections != 20 || len(table.open) != table.most {
		t.Errorf("of %d connections, the member has %d left", len(table.open), member.connections)
	}

	t.Log("nor can that member keep out a newcomer, who may be another")
	for range 1000 {
		table.assign(add(0), member)
	}
	newcomer := add(2000)
	add(2001)
	if table.open[newcomer.socket] == nil {
		t.Error("the next newcomer has pushed it out")
	}
}

// A read is paid for afterwards, and each comes from an address that owes nothing.
func TestCostlyReadsFromEverNewAddressesStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, period = 100 * time.Millisecond, 10 * time.Second
		s := spentServer()
		var (
			flood             sync.WaitGroup
			addresses, served atomic.Int64
			end               = time.Now().Add(period)
		)
		for range nodeLimits.reads {
			flood.Go(func() {
				for time.Now().Before(end) {
					address := addresses.Add(1)
					c := s.callFrom(t, fmt.Sprintf("10.0.%d.%d", address/256, address%256))
					if done, err := s.work(c.ctx, polling); err == nil {
						time.Sleep(cost)
						s.budget.Charge(c.debtor(polling), int(cost))
						served.Add(1)
						done()
					}
				}
			})
		}
		flood.Wait()
		if used := time.Duration(served.Load()) * cost; used > 2*period {
			t.Errorf("with a budget of one core, %d addresses had %v in %v", addresses.Load(), used, period)
		}
	})
}

// Nothing tells an honest reader from the others before its read has run, so the ceiling stops them all alike.
func TestCostlyReadsFromEverNewAddressesHaveNoHonestReadRefused(t *testing.T) {
	bug := knownbug.Expect(t, "strangers with ever new addresses have others' reads refused")
	synctest.Test(t, func(t *testing.T) {
		const cost, perSecond, seconds = 100 * time.Millisecond, 40, 10
		s := spentServer()
		var (
			calls   sync.WaitGroup
			refused atomic.Int64
		)
		for i := range perSecond * seconds {
			c, honest := s.callFrom(t, fmt.Sprintf("10.0.%d.%d", i/256, i%256)), i%7 == 0
			calls.Go(func() {
				done, err := s.work(c.ctx, polling)
				if err != nil {
					if honest {
						refused.Add(1)
					}
					return
				}
				defer done()
				if !honest {
					time.Sleep(cost)
					s.budget.Charge(c.debtor(polling), int(cost))
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		if calls.Wait(); refused.Load() > 0 {
			bug.Errorf("%d reads that cost nothing were refused", refused.Load())
		}
	})
}

// Its first turns of every kind are free, however costly, and it may have them again once it has paid.
func TestNoHostAloneBringsTheOthersToTheCeiling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := spentServer()
		flood, other := s.callFrom(t, "192.0.2.1"), s.callFrom(t, "192.0.2.2")
		for k := polling; k <= submitting; k++ {
			s.budget.Charge(flood.debtor(k), int(nodeLimits.reads)*int(5*time.Second))
		}
		for s.budget.Owed(flood.debtor(polling)) > 0 {
			for k := range turns {
				began := time.Now()
				done, err := s.work(other.ctx, k)
				if err != nil || time.Since(began) > 0 {
					t.Fatalf("another host waited %v: %v", time.Since(began), err)
				}
				done()
			}
			time.Sleep(time.Second)
		}
	})
}

func TestTheCeilingHoldsUpOnlyTheFloodedKindAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts, cost = 50, 100 * time.Millisecond
		s := spentServer()
		var flood sync.WaitGroup
		defer flood.Wait()
		end := time.Now().Add(3 * time.Minute)
		for i := range hosts * connectionLimits.megablocks {
			c := s.callFrom(t, fmt.Sprintf("10.0.0.%d", i%hosts))
			flood.Go(func() {
				for time.Now().Before(end) {
					if done, err := s.work(c.ctx, following); err == nil {
						time.Sleep(cost)
						s.budget.Charge(c.debtor(following), int(cost))
						done()
					}
				}
			})
		}
		other := s.callFrom(t, "192.0.2.2")
		for ; time.Now().Before(end); time.Sleep(time.Second) {
			began := time.Now()
			if must.Get(s.work(other.ctx, polling))(); time.Since(began) > 0 {
				t.Fatalf("a poll waited %v beside a flood of megablocks", time.Since(began))
			}
			if overrun := s.budget.overrun(following); overrun > 0 && time.Until(end) < 2*time.Minute {
				t.Fatalf("%v before the end, the same addresses still keep the ceiling overrun by %v", time.Until(end), overrun)
			}
		}
	})
}

// The ceiling admits half as much again as is paid off, and an address that never comes back leaves its debt behind.
func TestEverNewAddressesLeaveABoundedTableOfDebts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, perStep = time.Millisecond, 100 * ceilingPercent / 100
		b, most := newBudget(budgetShare), 0
		for address := range 6 * maxDebts {
			if address%perStep == 0 {
				time.Sleep(100 * cost)
				if b.overrun(polling) > 0 {
					t.Fatal("the flood is faster than the ceiling allows")
				}
			}
			b.Charge(debtor{fmt.Sprint(address), polling}, int(cost))
			most = max(most, b.Debtors())
		}
		if most > maxDebts {
			t.Errorf("the table has had %d debts", most)
		}
		b.Charge(debtor{"another", polling}, int(time.Minute))
		b.Charge(debtor{"a third", polling}, int(time.Minute))
		if owed := time.Duration(b.ceiling.Owed(polling)); owed < time.Minute {
			t.Errorf("beside a full table the ceiling is owed only %v", owed)
		}
	})
}
