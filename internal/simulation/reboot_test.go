package simulation

import (
	"slices"
	"time"

	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// operatorDelay is for how long a node must have asked for its operator, with nothing decided, before that acts.
const operatorDelay = time.Second

// attendReboots plays the operators of keys that wait after a reboot, since over a sixth of the power stays silent.
// They act only in a calm, only on what the node's status says, and only if the faulty alone are cause enough.
func (w *world) attendReboots() {
	asking, decided := map[*life]time.Time{}, w.auditor.decided
	for sleep(w.ctx, 100*ms) {
		if w.auditor.decided > decided {
			decided = w.auditor.decided
			clear(asking)
		}
		for _, n := range w.validators() {
			switch since := asking[n.life]; {
			case !w.calm || n.adversary != nil || !n.running() || (!n.isAsAfterAReboot() || !n.awaitsTheFaulty()) && !n.isAQuorumThatAwaitsTheFaulty():
				delete(asking, n.life)
			case since.IsZero():
				asking[n.life] = time.Now()
			case time.Since(since) >= operatorDelay:
				w.count("operators' recoveries after a reboot")
				n.forgetful, n.forgotten = true, max(n.forgotten, n.lastSigned)
				w.recover(n, slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return !other.isOut() }))
			}
		}
	}
}

// isAsAfterAReboot reports whether a key has yet to vote after a reboot, or has recovered and still owes its fence.
func (n *node) isAsAfterAReboot() bool { return n.rebooted || n.owesFence }

// awaited returns whom a node's status names. A status waits for locks, so the node may have been restarted since the last.
func (n *node) awaited() []string {
	if !n.running() {
		return nil
	}
	return n.life.engine.Status().Awaited
}

// awaitsTheFaulty reports whether a node waits for faulty validators that would be a quorum together with half of the power.
func (n *node) awaitsTheFaulty() bool {
	awaited := n.awaited()
	return n.couldHideAQuorum(n.world.power(func(other *node) bool {
		return other.power > 0 && other.isOut() && slices.Contains(awaited, n.rosterAt(forever)[other.peer].Name)
	}))
}

// isAQuorumThatAwaitsTheFaulty reports whether a key that needs no other's vote waits for peers, and only for faulty ones.
// If every peer has lost its record, none can ever answer it.
func (n *node) isAQuorumThatAwaitsTheFaulty() bool {
	awaited := n.awaited()
	remembers := func(other *node) bool { return other != n && other.power > 0 && !other.forgetful }
	return awaited != nil && n.isQuorum(n.auditor.decided+2, func(other *node) bool { return other == n }) &&
		(!slices.ContainsFunc(n.validators(), remembers) || !slices.ContainsFunc(n.validators(), func(other *node) bool {
			return other.power > 0 && !other.isOut() && slices.Contains(awaited, n.rosterAt(forever)[other.peer].Name)
		}))
}

// couldHideAQuorum counts the half in the largest unit that divides every power, since no validators hold a part of that.
func (w *world) couldHideAQuorum(silent int64) bool {
	total := w.power(func(*node) bool { return true })
	unit := total
	for slices.ContainsFunc(w.nodes, func(n *node) bool { return n.power%unit != 0 }) {
		unit--
	}
	return silent+total/2/unit*unit >= w.quorum()
}

// mayRecoverUnattended reports whether a key may have barred some rounds by itself, as it does after
// a reboot. Its record is never lost by that.
func (n *node) mayRecoverUnattended(record *signer.Record) bool {
	return n.isAsAfterAReboot() && !record.Lost && (record.Unattended || !record.Recovering)
}

func (w *world) listedFollowers() (listed []mesh.Follower) {
	for _, n := range w.nodes {
		if !n.hasKey() {
			listed = append(listed, mesh.Follower{Peer: n.peer})
		}
	}
	return listed
}
