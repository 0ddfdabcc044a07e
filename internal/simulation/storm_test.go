package simulation

import (
	"encoding/binary"
	"io"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
)

// storm strikes with one fault after another. Each seed has its own few kinds,
// since a mix of all would keep the chain from getting anywhere.
func (w *world) storm() {
	all := []func(*node){
		w.crash, w.blackout, w.failDisk, w.slowDisk, w.wipe,
		w.restart, w.loseEngineDir, w.partition, w.isolate, w.degradeLinks, w.meddle,
		w.stallApplication, w.stallEverywhere, w.crashApplication, w.corruptApplication, w.corruptWidely,
		w.troubleApplication, w.troubleEverywhere,
	}
	kinds := make([]func(*node), 1+w.IntN(6))
	for i := range kinds {
		kinds[i] = pick(w.dice, all...)
	}
	gap, length := pick(w.dice, 500*ms, 1500*ms, 3000*ms), time.Second+w.upTo(24*w.genesis.BlockInterval.Duration+4*time.Second)
	switch w.theme {
	case aging:
		kinds, gap, length = append(kinds, w.wipe, w.leave), 3000*ms, length+5*time.Second
	case filling: // it takes many heights to fill a disk, so there are fewer kinds to hold them up
		kinds, gap, length = append(kinds[:1], w.wipe, w.leave, w.troubleEverywhere), 3000*ms, length+10*time.Second
	case crowd:
		kinds, gap, length = append(kinds[:1], w.leave), 3000*ms, length+2*time.Second
	case ailing:
		kinds, gap, length = append(kinds[:1], w.leave, w.leave, w.troubleApplication, w.troubleApplication), 1500*ms, length+3*time.Second
	case starve: // the adversaries need some turns to propose, and heights are slow
		kinds, gap, length = kinds[:1], 8*time.Second, length+8*time.Second
	case forge:
		kinds, length = kinds[:1], length+2*time.Second
	default:
	}
	victims := w.nodes
	if w.theme == ailing || w.oneIn(8) {
		victims = []*node{w.victim()}
	}
	for end := time.Now().Add(length); time.Now().Before(end); {
		if !sleep(w.ctx, w.upTo(gap)) {
			return
		}
		pick(w.dice, kinds...)(pick(w.dice, victims...))
	}
	if w.comingLag > 0 {
		w.outlastRetention(w.victim())
	}
}

// outlastRetention keeps a node away into the calm, until the others have pruned what it lacks.
func (w *world) outlastRetention(n *node) {
	if w.power(func(other *node) bool { return other != n && other.alive() }) < w.quorum() {
		return
	}
	w.strike("absence beyond the retention", n)
	n.losePower()
	for end := time.Now().Add(w.snapshotTime()*5/4 + 5*time.Second); time.Now().Before(end) && sleep(w.ctx, 100*ms); {
		n.kill() // The end of an earlier fault may have started it.
	}
}

// heal ends every fault but those that only keep an application from answering, and the
// adversaries, who may stop meddling with consensus.
func (w *world) heal() {
	w.calm = true
	w.tell("all heals")
	w.network.mend()
	if !w.oneIn(4) {
		w.tell("the adversaries fall silent")
		w.byzantine.fallSilent()
	}
	w.scheduler.end()
	for _, n := range w.nodes {
		n.syncTime, n.failLog, n.failEngine = usualSyncTime, false, false
		n.workTime, n.unready, n.doubting = usualWorkTime, false, false
		for _, p := range n.processes {
			p.correct()
		}
		n.start()
	}
}

func (w *world) reviveApplications() {
	for _, n := range w.nodes {
		for _, p := range n.processes {
			p.revive()
		}
	}
}

func (w *world) strike(fault string, whom any) {
	w.count("fault: " + fault)
	w.tell("fault: %s: %v", fault, whom)
}

// later undoes a fault after a while.
func (w *world) later(undo func()) {
	limit := 4 * time.Second
	if w.bare && !w.oneIn(4) { // its storms are short
		limit = 200 * ms
	}
	time.AfterFunc(w.upTo(limit), undo)
}

// restart stops a node cleanly, and starts it as soon as it has ended.
func (w *world) restart(n *node) {
	if !n.alive() {
		return
	}
	w.strike("clean restart", n)
	l := n.life
	n.halt()
	n.stopping = true
	go func() {
		if <-l.ended; n.life == l {
			n.start()
		}
	}()
}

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
	if w.bare || w.oneIn(3) {
		n.failEngine = true
	} else {
		n.failLog = true
	}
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
			if !w.oneIn(4) {
				n.forget()
			}
			w.later(n.start)
		}
	}
}

// outlastsOtherCopies reports whether a whole node's engine has a certificate that no other
// honest engine has, and no honest history has synced.
func (n *node) outlastsOtherCopies() bool {
	if n.bare || !n.honest() {
		return false
	}
	alone := n.certificatesOnDisk()
	for _, other := range n.nodes {
		if !other.honest() {
			continue
		}
		var held []format.Height
		if other != n {
			held = other.certificatesOnDisk()
		}
		alone = slices.DeleteFunc(alone, func(h format.Height) bool { return h <= other.durable() || slices.Contains(held, h) })
	}
	return len(alone) > 0 && slices.Min(alone) < n.auditor.decided // the signer keeps the newest
}

// certificatesOnDisk returns the heights in the engine's files, synced or not.
func (n *node) certificatesOnDisk() (heights []format.Height) {
	const headerBytes = 8 // a length and a checksum
	dir := path.Join(engineDir, "certificates")
	names, _ := n.engineDisk.List(dir) // The directory may have been lost.
	for _, name := range names {
		file := must.Get(n.engineDisk.Open(path.Join(dir, name)))
		data := must.Get(io.ReadAll(file))
		_ = file.Close()
		for len(data) > headerBytes {
			end := min(headerBytes+int(binary.BigEndian.Uint32(data)), len(data))
			if c, err := certificate.Parse(data[headerBytes:end]); err == nil {
				heights = append(heights, c.Height)
			}
			data = data[end:]
		}
	}
	return heights
}

func (w *world) loseEngineDir(n *node) {
	// No promise covers that loss if over a third of the power is then without its data.
	bereft := w.power(func(other *node) bool { return other.honest() && (other == n || other.bereft) })
	if bereft > w.genesis.TotalPower()-w.quorum() && n.outlastsOtherCopies() {
		w.count("last copies of a certificate spared")
		return
	}
	n.bereft = true
	w.strike("engine's directory lost", n)
	n.kill()
	replaceDir(n.engineDisk, vfs.NewMem(), engineDir)
	w.later(n.start)
}

func (w *world) restoreEngineDir(n *node) {
	w.strike("old engine's directory", n)
	n.kill()
	replaceDir(n.engineDisk, n.backup, engineDir)
	w.later(n.start)
}

// mayForget reports whether a validator can lose its record. The operators' recovery
// needs over a third of the power honest and whole.
func (w *world) mayForget(n *node) bool {
	others := w.power(func(other *node) bool { return other != n && other.honest() && !other.forgetful })
	return w.unattended || 3*others > w.genesis.TotalPower()
}

// loseRecord takes a validator's record, and mostly all else.
func (w *world) loseRecord(n *node) {
	if !w.mayForget(n) {
		return
	}
	w.strike("record lost", n)
	if !w.oneIn(4) {
		n.wipe()
	}
	n.forget()
	w.later(n.start)
	if w.oneIn(3) {
		w.later(func() { w.recoverEarly(n) })
	}
}

// restoreDisk puts back an old copy of the fragile node's whole disk. Nothing may
// show that, so the node counts toward the faulty third from then on.
func (w *world) restoreDisk(*node) {
	for _, n := range w.nodes {
		if n.fragile && w.mayForget(n) {
			w.strike("old disk", n)
			n.kill()
			n.engineDisk, n.rolledBack = n.backup.CrashClone(noLoss(w.dice)), n.power > 0
			w.later(n.start)
		}
	}
}

// recoverEarly is an operator who does not wait for the storm to end.
func (w *world) recoverEarly(*node) {
	gone := pick(w.dice, nil, w.faulty())
	for _, n := range w.validators() {
		if n.forgetful && !w.unattended && !w.calm && !w.oneIn(4) && !n.isWhole() {
			w.recover(n, gone)
		}
	}
}

// meddle hands consensus among whole nodes to the adversaries for a while.
func (w *world) meddle(*node) {
	w.strike("meddling with consensus", "all")
	aim := pick(w.dice, anything, divide)
	w.scheduler.redraw(aim, []func(*node){w.crash, w.restart})
	w.byzantine.redraw(aim)
	w.later(w.scheduler.end)
}

// troubleChain makes a bareChain slow, unready or doubtful until the calm.
func (w *world) troubleChain(n *node) {
	w.strike("troubled chain", n)
	switch w.IntN(3) {
	case 0:
		n.workTime = 2 * time.Second
	case 1:
		n.unready = true
		w.later(func() { n.unready = false })
	default:
		n.doubting = true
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

func (w *world) troubleApplication(n *node) { w.trouble("on one node", w.IntN(len(n.processes)), n) }

func (w *world) troubleEverywhere(n *node) {
	w.trouble("everywhere", w.IntN(len(n.processes)), w.nodes...)
}

// trouble has one application down, hung or slow on some nodes, for a while or into the calm.
func (w *world) trouble(where string, part int, nodes ...*node) {
	how := pick(w.dice, "down", "hung in its work", "frozen", "sluggish")
	lasts, sluggishness := pick(w.dice, w.upTo(10*time.Second), time.Hour), w.upTo(10*w.genesis.BlockInterval.Duration)
	w.strike("application "+how+" "+where, []any{part, nodes, lasts})
	for _, n := range nodes {
		switch p := n.processes[part]; how {
		case "down":
			p.crash(lasts)
		case "hung in its work":
			p.stall(lasts)
		case "frozen":
			p.frozenUntil = time.Now().Add(lasts)
		default:
			p.sluggishness = sluggishness
			time.AfterFunc(min(lasts, time.Hour/2), func() { p.sluggishness = 0 })
		}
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
