package order_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

func withKeys(t *testing.T) *governed {
	g := adopted(t, 1)
	g.enact(leg("set", "format", 4))
	g.wait(1000 * time.Hour)
	return g
}

func (g *governed) wait(d time.Duration) { g.time += d.Milliseconds() }

// keyed returns a payment of account 1 whose deadline lies so far ahead.
func (g *governed) keyed(key string, life time.Duration, apps ...string) format.Draft {
	d := g.draft()
	for _, app := range apps {
		d.Legs = append(d.Legs, format.Leg{App: app})
	}
	d.Once.Key, d.NotBefore, d.NotAfter = key, g.time-time.Minute.Milliseconds(), g.time+life.Milliseconds()
	return d
}

// again returns another copy of a payment, signed now.
func (g *governed) again(d format.Draft) *format.Tx {
	fresh := g.draft()
	d.Salt, d.Expiry = fresh.Salt, fresh.Expiry
	return must.Get(d.Sign(keyOf(1)))
}

// settle commits a height that runs all the singles that it may, and returns the codes of the node's results.
func (g *governed) settle(txs ...*format.Tx) (codes []string) {
	batches := batchesOf(txs...)
	o := g.Order(g.time, batches)
	for _, segment := range g.commit(o, batches, []int{len(o.Runnable(0)), len(o.Runnable(1)), len(o.Runnable(2))}, nil).Results {
		for _, result := range segment.List {
			codes = append(codes, result.Outcome.Code)
		}
	}
	return codes
}

func (g *governed) wantEnded(tx *format.Tx, codes ...string) {
	g.t.Helper()
	if got := g.settle(tx); !slices.Equal(got, codes) {
		g.t.Fatalf("ordering gives %q, want %q", got, codes)
	}
}

func TestOfAllCopiesWithOneKeyAndDeadlineAtMostOneRuns(t *testing.T) {
	for _, app := range []string{"a", "old"} {
		g := withKeys(t)
		payment := g.keyed("invoice 7", time.Minute, app)
		if got := g.settle(g.again(payment), g.again(payment), must.Get(payment.Sign(keyOf(2)))); !slices.Equal(got, []string{format.CodeDuplicate}) {
			t.Fatalf("two copies and another account's payment get %q", got)
		}
		if g.Row(account(1)) != nil || len(must.Get(g.Record(g.Height())).Placement.Node) != 1 {
			t.Error("a key has taken a row, or made a bundle")
		}
		for range 3 * window { // beyond all records that a restore reads
			g.State = must.Get(order.Restore(g.genesis, g.last, g))
			g.wait(time.Second)
			g.wantEnded(g.again(payment), format.CodeDuplicate)
		}
		for _, pause := range []time.Duration{time.Minute, time.Hour} {
			g.wait(pause)
			g.wantEnded(g.again(payment), format.CodeUntimely)
		}
		if count := g.Keys(); count != 0 || g.HeadPart("keys") != nil {
			t.Errorf("%d keys outlive their end", count)
		}
	}
}

func TestAKeyIsRememberedUntilItsEndAndADuplicateMovesThat(t *testing.T) {
	g := withKeys(t)
	g.wantEnded(g.again(g.keyed("k", 0, "a")))
	g.wait(format.LeastKeep * time.Minute)
	later := g.keyed("k", time.Hour, "a")
	g.wantEnded(g.again(later), format.CodeDuplicate)
	g.wait(time.Hour) // Anyone may have the seals of that duplicate.
	g.wantEnded(g.again(later), format.CodeDuplicate)
	g.wait(time.Hour)
	g.wantEnded(g.again(g.keyed("k", 0, "a")))
}

func TestAnUndecidedHeightsKeysCountForTheNextAlone(t *testing.T) {
	g := withKeys(t)
	payment := g.keyed("k", time.Minute, "a")
	undecided := must.Get(g.Order(g.time, batchesOf(g.again(payment))).Settle([]int{1, 0, 0}, nil))
	if outcome := g.After(undecided).Try(g.time, g.again(payment)); outcome.Code != format.CodeDuplicate {
		t.Errorf("on top of it a copy is %s", outcome)
	}
	g.wantEnded(g.again(payment))
}

func TestABundleThatNeverRunsGivesItsKeyBack(t *testing.T) {
	g := withKeys(t)
	payment := g.keyed("k", time.Minute, "a", "b")
	subject := format.Subject{Account: account(1), Key: "k"}
	g.wantEnded(g.again(payment))
	if s := g.Standing(subject); !s.KeyUsed || s.IsSettled() {
		t.Errorf("while it waits: %+v", s)
	}
	if copied := g.again(payment); g.View(copied).Try(g.time, copied).Status != format.Applied {
		t.Error("a dry run takes the key for used")
	}
	g.wantEnded(g.again(payment), format.CodeDuplicate)
	g.wantEnded(g.again(payment), format.CodeDuplicate, format.CodeExpired) // by its height
	g.State = must.Get(order.Restore(g.genesis, g.last, g))
	g.wantEnded(g.again(payment))
	g.wait(2 * time.Minute)
	if got, s := g.settle(), g.Standing(subject); !slices.Equal(got, []string{format.CodeExpired}) || s.KeyUsed || !s.IsSettled() {
		t.Errorf("after its deadline it is %q, and %+v", got, s)
	}
}

// The chain has halted for so long that the bundle's key is forgotten, and another payment takes it in the cut that ends the bundle.
func TestABundleGivesBackNoOtherPaymentsKey(t *testing.T) {
	g := withKeys(t)
	g.wantEnded(g.again(g.keyed("k", time.Minute, "a", "b")))
	g.wait(time.Hour)
	next := g.keyed("k", time.Minute, "a")
	g.wantEnded(g.again(next), format.CodeExpired)
	g.wantEnded(g.again(next), format.CodeDuplicate)
}

func TestAKeyedSingleIsRefusedBehindALongerWaitThanItHasLeft(t *testing.T) {
	g := withKeys(t)
	g.order(newTx(0, g.Height()+1, 0, "a"))
	g.wait(time.Minute)
	g.order()
	hasty, patient := g.again(g.keyed("hasty", time.Second, "a")), g.again(g.keyed("patient", time.Hour, "a"))
	if g.Admit(hasty).Status != format.Refused || g.Admit(patient).Status != format.Applied {
		t.Error("the door judges them wrongly")
	}
	if got := g.order(hasty, patient); !slices.Equal(got, []string{format.CodeBacklog}) || g.Standing(format.Subject{Account: account(1), Key: "hasty"}).KeyUsed {
		t.Errorf("ordering gives %q", got)
	}
}

func TestNoKeyIsTakenBeforeFormat4(t *testing.T) {
	g := adopted(t, 1)
	g.wait(time.Hour)
	for _, apps := range [][]string{{"a"}, {"a", "b"}} {
		tx := g.again(g.keyed("k", time.Minute, apps...))
		if g.Admit(tx).Code != format.CodeNotAdopted {
			t.Error("the door takes it")
		}
		g.wantEnded(tx, format.CodeNotAdopted)
	}
}

// A stranger has used up the free rows, which keeps a newcomer from its references.
func TestANewcomerNeedsNoRowToPayOnceWithAKey(t *testing.T) {
	g := founded(t, account(2))
	g.enact(leg("set", "format", 4))
	g.wait(1000 * time.Hour)
	kept := false
	if referBesideAStranger(g, func(string, ...any) { kept = true }); !kept {
		t.Fatal("a row is still free")
	}
	payment := g.keyed("invoice", time.Minute, "a")
	g.wantEnded(g.again(payment))
	g.wantEnded(g.again(payment), format.CodeDuplicate)
}
