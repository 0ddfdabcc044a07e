package execute_test

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/mesh"
)

func TestOneLyingWitnessCannotHaveAnAlarmNameAnotherTransaction(t *testing.T) {
	for liar := range 3 { // Any of them may be asked first.
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, vaultGenesis(4))
			odd := c.nodes[3]
			odd.restart("a", wrongVault(500))
			time.Sleep(5 * time.Second)
			for topic, answer := range c.nodes[liar].services.Range {
				c.nodes[liar].services.Store(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
					fingerprints, err := answer.(func(context.Context, mesh.Peer, []byte) ([]byte, error))(ctx, from, request)
					if fingerprints = slices.Clone(fingerprints); len(fingerprints) > 0 {
						fingerprints[0]++
					}
					return fingerprints, err
				})
			}
			ids := c.submit(touching("a"), []format.Leg{leg("a", "take", 0, 0)})
			m := c.decide(0)
			time.Sleep(3 * time.Second)
			c.expectAlarm(odd, m.Height, ids[1])
		})
	}
}

// The peers have upgraded to a release with other results. A validator with that release has lost the application's data.
func TestANodeThatLacksRulesFromDoesNotDissentOnEarlierHeights(t *testing.T) {
	replayAfterAnUpgrade(t, 0, t.Errorf)
}

func TestANodeThatLacksRulesFromWaitsForPeersWhoseApplicationsStartLate(t *testing.T) {
	replayAfterAnUpgrade(t, time.Minute, knownbug.Expect(t, "a node that lacks rules_from dissents falsely if its peers do not name that in time").Errorf)
}

func replayAfterAnUpgrade(t *testing.T, peersLate time.Duration, fail func(string, ...any)) {
	for _, told := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, vaultGenesis(4))
			c.submit([]format.Leg{leg("a", "take", 0, 0)})
			earlier, halt, emptied := c.decide(0), c.decide(0), c.nodes[3]
			for _, n := range c.nodes {
				n.stop()
				if n != emptied || told {
					n.process("a").rulesFrom.Store(uint64(halt.Height + 1))
				}
			}
			emptied.restart("a", wrongVault(500))
			for _, n := range c.nodes {
				n.start()
			}
			time.Sleep(peersLate)
			for _, n := range c.nodes { // Until now the node has refused a program with rulesFrom.
				n.process("a").keepsBundles.Store(true)
			}
			time.Sleep(30 * time.Second)
			switch alarm := emptied.Status().Applications[partOf("a")].Alarm; {
			case alarm == nil:
			case !told && alarm.Height == earlier.Height:
				fail("it dissents at height %d, which earlier rules ran", alarm.Height)
			default:
				t.Errorf("it has rules_from: %v; its alarm is %+v", told, alarm)
			}
		})
	}
}

// A lie about an upgrade would let a copy that is wrong take a snapshot, and vote again.
func TestOneValidatorCannotExcuseAnothersDissent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		earlier, last, emptied := c.decide(0), c.decide(0), c.nodes[3]
		c.nodes[0].stop()
		c.nodes[0].process("a").rulesFrom.Store(uint64(last.Height + 1))
		c.nodes[0].process("a").keepsBundles.Store(true)
		c.nodes[0].start()
		emptied.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		if alarm := emptied.Status().Applications[partOf("a")].Alarm; alarm == nil || alarm.Height != earlier.Height {
			t.Errorf("its alarm is %+v", alarm)
		}
	})
}

// The operator has set the halt height as told, so no earlier program is left to name.
func TestACopyThatDiffersOnItsWayToTheUpgradesHaltRunsThatAnewOrDissents(t *testing.T) {
	for _, c := range []struct{ singlesOnly, inherited bool }{{false, false}, {true, false}, {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			g := vaultGenesis(4)
			g.Applications[partOf("a")].SinglesOnly = c.singlesOnly
			net := newCluster(t, g)
			net.submit(touching("a"))
			net.decide(0)
			net.decide(0)
			halt, emptied := net.decide(0).Height, net.nodes[3]
			for _, n := range net.nodes {
				n.stop()
			}
			for _, n := range net.nodes[:3] {
				n.process("a").rulesFrom.Store(uint64(halt + 1))
				n.process("a").keepsBundles.Store(true)
				n.start()
			}
			emptied.restart("a", vault)
			emptied.process("a").tamper.Store(new(func(r *protocol.Result) { r.Code = "other" }))
			emptied.process("a").inherited.Store(c.inherited)
			emptied.halt = halt
			emptied.start()
			time.Sleep(30 * time.Second)
			if status := emptied.Status().Applications[partOf("a")]; (status.Alarm == nil) != c.inherited || c.inherited && status.Height != halt {
				t.Errorf("%+v: its status is %+v", c, status)
			}
		})
	}
}

func TestAFollowerThatIsNearTheTipAsksForRulesFromToo(t *testing.T) {
	differNearTheTip(t, true, t.Errorf)
}

func TestAValidatorThatIsNearTheTipAsksForRulesFromToo(t *testing.T) {
	differNearTheTip(t, false, knownbug.Expect(t, "a validator that lacks rules_from dissents falsely if it is only a few heights behind").Errorf)
}

// The node gets the heights so soon after the upgrade that it never counts as behind.
func differNearTheTip(t *testing.T, follower bool, fail func(string, ...any)) {
	for from, dissents := range map[uint64]bool{0: true, 100: false} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, vaultGenesis(4))
			odd := c.nodes[3]
			for _, n := range c.nodes[:3] {
				for topic := range n.services.Range {
					if topic.(mesh.Topic).ID == 0x34 {
						n.services.Store(topic, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
							return binary.BigEndian.AppendUint64(nil, from), nil
						})
					}
				}
			}
			odd.stop()
			odd.restart("a", wrongVault(500))
			odd.follower = follower
			odd.start()
			time.Sleep(5 * time.Second)
			c.submit([]format.Leg{leg("a", "take", 0, 0)})
			c.commit(c.propose(0))
			c.commit(c.propose(0))
			time.Sleep(5 * time.Second)
			switch got := odd.Status().Applications[partOf("a")].Dissenting; {
			case dissents && !got:
				t.Error("it does not dissent, although the validators name no upgrade")
			case got && !dissents:
				fail("it dissents, although the validators name height %d", from)
			}
		})
	}
}
