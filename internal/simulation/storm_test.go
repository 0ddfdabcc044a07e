package simulation

import "time"

// storm strikes with one fault after another. Each seed has its own few kinds,
// since a mix of all would keep the chain from getting anywhere.
func (w *world) storm() {
	all := []func(*node){
		w.crash, w.blackout, w.failDisk, w.slowDisk, w.wipe,
		w.partition, w.isolate, w.degradeLinks,
		w.stallApplication, w.stallEverywhere, w.crashApplication, w.corruptApplication, w.corruptWidely,
	}
	kinds := make([]func(*node), 1+w.IntN(6))
	for i := range kinds {
		kinds[i] = pick(w.dice, all...)
	}
	gap, length := pick(w.dice, 500*ms, 1500*ms, 3000*ms), time.Second+w.upTo(24*w.genesis.BlockInterval.Duration+4*time.Second)
	if w.pruning {
		kinds, gap, length = append(kinds, w.wipe, w.leave), 3000*ms, length+5*time.Second
	}
	for end := time.Now().Add(length); time.Now().Before(end); {
		if !sleep(w.ctx, w.upTo(gap)) {
			return
		}
		pick(w.dice, kinds...)(pick(w.dice, w.nodes...))
	}
}

// heal ends every fault but the adversaries.
func (w *world) heal() {
	w.calm = true
	w.tell("all heals")
	w.network.mend()
	for _, n := range w.nodes {
		n.syncTime, n.failSync = usualSyncTime, false
		for _, p := range n.processes {
			p.mend()
		}
		n.start()
	}
}

func (w *world) strike(fault string, whom any) {
	w.count("fault: " + fault)
	w.tell("fault: %s: %v", fault, whom)
}

// later undoes a fault after a while.
func (w *world) later(undo func()) { time.AfterFunc(w.upTo(4*time.Second), undo) }

func (w *world) crash(n *node) {
	if w.oneIn(2) {
		w.strike("kill", n)
		n.kill()
	} else {
		w.strike("power loss", n)
		n.losePower()
	}
	w.later(n.start)
}

// leave stops a node that the others can do without, for some tens of heights.
func (w *world) leave(n *node) {
	if w.power(func(other *node) bool { return other != n && other.alive() }) >= w.quorum() {
		w.strike("long absence", n)
		n.losePower()
		time.AfterFunc(3*time.Second+w.upTo(3*time.Second), n.start)
	}
}

func (w *world) blackout(*node) {
	w.strike("blackout", "all")
	for _, n := range w.nodes {
		n.losePower()
		time.AfterFunc(w.upTo(time.Second), n.start)
	}
}

func (w *world) failDisk(n *node) {
	w.strike("failed sync", n)
	n.failSync = true
}

func (w *world) slowDisk(n *node) {
	w.strike("slow disk", n)
	n.syncTime = 400 * ms
	w.later(func() { n.syncTime = usualSyncTime })
}

// wipe takes all its data from the fragile node, or from one of its applications.
func (w *world) wipe(*node) {
	for _, n := range w.nodes {
		switch {
		case !n.fragile:
		case w.oneIn(2):
			p := pick(w.dice, n.processes...)
			w.strike("application wiped", p)
			p.wipe()
		default:
			w.strike("node wiped", n)
			n.wipe()
			w.later(n.start)
		}
	}
}

func (w *world) partition(*node) {
	side := w.Uint64()
	w.strike("partition", side%(1<<len(w.nodes)))
	oneWay := w.oneIn(3)
	w.later(w.network.cut(func(from, to *node) bool {
		a, b := side>>from.peer&1, side>>to.peer&1
		return a > b || a < b && !oneWay
	}))
}

func (w *world) isolate(n *node) {
	w.strike("isolation", n)
	w.later(w.network.cut(func(from, to *node) bool { return from == n || to == n }))
}

func (w *world) degradeLinks(*node) {
	w.network.loss, w.network.jitter = pick(w.dice, 0, 0.02, 0.2), pick(w.dice, usualJitter, 100*ms, 600*ms)
	w.strike("bad links", []any{w.network.loss, w.network.jitter})
	w.later(func() { w.network.loss, w.network.jitter = 0, usualJitter })
}

func (w *world) stallApplication(n *node) {
	p := pick(w.dice, n.processes...)
	if w.oneIn(3) {
		w.strike("application hung", p)
		p.stall(time.Hour)
	} else {
		w.strike("application slow", p)
		p.stall(w.upTo(3 * time.Second))
	}
}

func (w *world) stallEverywhere(n *node) {
	part, d := w.IntN(len(n.processes)), w.upTo(4*time.Second)
	w.strike("application slow everywhere", part)
	for _, n := range w.nodes {
		n.processes[part].stall(d/2 + w.upTo(d))
	}
}

func (w *world) crashApplication(n *node) {
	p := pick(w.dice, n.processes...)
	w.strike("application crash", p)
	p.crash(w.upTo(2 * time.Second))
}

func (w *world) corruptApplication(n *node) { w.corrupt(pick(w.dice, n.processes...)) }

func (w *world) corruptWidely(n *node) {
	part := w.IntN(len(n.processes))
	for _, n := range w.nodes {
		if w.oneIn(2) {
			w.corrupt(n.processes[part])
		}
	}
}

// corrupt makes a copy of an application compute wrong results, unless the wrong
// and the adversaries would then be a quorum, which no design could survive.
func (w *world) corrupt(p *process) {
	if w.power(func(n *node) bool { return n == p.node || n.unsound || n.adversary != nil }) < w.quorum() {
		w.strike("application wrong", p)
		p.node.unsound, p.flaw = true, pick[uint64](w.dice, 1, 1, 2)
	}
}
