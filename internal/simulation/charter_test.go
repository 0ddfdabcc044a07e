package simulation

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/history/links"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/adoption"
)

func operatorKey(slot int) ed25519.PrivateKey { return clientKey(byte(100 + slot)) }

// adopt is the product's own vote for the first charter.
func (l *life) adopt() {
	must.Do(adoption.Run(l.ctx, adoption.Config{
		Silent: l.executor.IsUnnamed,
		Book:   l.store.Book(), Executor: l.executor, NodeKey: l.key.node, Logger: slog.New(storyHandler{life: l}),
		Programs: programsOf(l.genesis.Founding()),
		Operator: func() (format.Address, error) { return format.AddressOf(operatorKey(int(l.peer))), nil },
		Submit: func(ctx context.Context, txs []*format.Tx) []error {
			l.clients.genuine[string(txs[0].Bytes)] = true
			return l.lanes.Submit(ctx, txs)
		},
	}))
}

func nodeLeg(method string, args ...format.Value) format.Leg {
	return format.Leg{App: format.NodeApp, Call: format.EncodeCall(method, args...)}
}

func (c *clients) signAs(key ed25519.PrivateKey, legs ...format.Leg) *format.Tx {
	draft := format.Draft{Genesis: c.genesis.Hash(), Salt: uint64(len(c.sent)), Expiry: c.oracle.now().height + c.genesis.Window - 1, Legs: legs}
	tx := must.Get(draft.Sign(key))
	c.sent, c.genuine[string(tx.Bytes)] = append(c.sent, tx), true
	return tx
}

// govern has the operators vote for grants and amendments in turn, and the payers open rows and give credit.
func (c *clients) govern() {
	for sleep(c.ctx, c.upTo(16*c.genesis.BlockInterval.Duration)) && !c.idle {
		now, txs := c.oracle.now(), []*format.Tx(nil)
		sign := func(key ed25519.PrivateKey, legs ...format.Leg) { txs = append(txs, c.signAs(key, legs...)) }
		motion := []format.Leg{nodeLeg("grant", format.AddressOf(clientKeys[0]).Value(), format.Uint(0), format.Uint(20), format.Uint(format.DefaultRanges))}
		switch turn := (now.affairs.motions + uint64(c.seed/4%2)) % 4; {
		case c.owesFormat3():
			motion = []format.Leg{c.setFormat()}
		case turn == 1 && len(c.genesis.Validators) <= 4: // More would not fit in a transaction here.
			motion = nil
			for _, v := range scaled(c.genesis, now.affairs.nextScale()) {
				motion = append(motion, nodeLeg("validator", format.Text(v.Name), format.Text("power"), format.Uint(uint64(v.Power))))
			}
		case turn%2 == 1 && now.hasFormat3(now.height) && laterFormatOf(c.seed) >= genesis.Format4:
			interval := c.genesis.BlockInterval.Duration * time.Duration(1+2*((c.seed+now.affairs.motions/4)%2)) / 2
			motion = []format.Leg{nodeLeg("set", format.Text("block_interval"), format.Uint(uint64(max(interval, genesis.MinBlockInterval)/ms)))}
			c.count("ballots on the block interval")
		case turn%2 == 1:
			motion = []format.Leg{nodeLeg("set", format.Text("max_rows"), format.Uint(100))}
		}
		for slot := range c.genesis.Validators {
			if c.oneIn(2) {
				sign(operatorKey(slot), append([]format.Leg{nodeLeg("vote", format.Uint(now.affairs.motions+1))}, motion...)...)
			}
		}
		to := format.AddressOf(clientKey(byte(c.IntN(6)))).Value()
		sign(pick(c.dice, clientKeys...), []format.Leg{nodeLeg("open", to), nodeLeg("give", to, format.Uint(7))}[c.IntN(2):]...)
		c.submit(pick(c.dice, c.nodes...), txs...)
	}
}

// scaled returns the validators with every power multiplied. That is another roster to the product, which must hand over to it
// and whose certificates the old one does not take. But the same validators are a quorum, so every check and adversary holds across it.
func scaled(g *genesis.Genesis, scale int64) genesis.Roster {
	roster := slices.Clone(g.Roster())
	for slot := range roster {
		roster[slot].Power *= scale
	}
	return roster
}

func (a serialAffairs) nextScale() int64 { return int64(len(a.eras)) + 2 }

// forever is a height under the newest charter.
const forever = ^format.Height(0)

// An era is a roster, and its first height.
type era struct {
	start  format.Height
	roster genesis.Roster
}

func (s *serial) rosterAt(height format.Height) genesis.Roster {
	for _, e := range slices.Backward(s.affairs.eras) {
		if e.start <= height {
			return e.roster
		}
	}
	return s.genesis.Roster()
}

// rosterAt returns the validators of a height, by what is decided.
func (w *world) rosterAt(height format.Height) genesis.Roster { return w.oracle.now().rosterAt(height) }

// cometAt returns them as CometBFT sees them.
func (w *world) cometAt(height format.Height) *comet.Network {
	return comet.NetworkOf(w.genesis, w.rosterAt(height))
}

// linkSources has a node ask each validator that it can reach, whether or not its own mesh runs.
func (l *life) linkSources() (sources []links.Source) {
	for _, to := range l.validators() {
		sources = append(sources, func(ctx context.Context, topic mesh.Topic, request []byte) ([]byte, error) {
			if to == l.node || !sleep(ctx, l.upTo(20*ms)) {
				return nil, errLink
			}
			return l.callEarly(ctx, to.peer, topic, request)
		})
	}
	return sources
}

func (l *life) serveLinks() {
	l.links.Serve(l.endpoint, func() []byte {
		if c, err := l.engine.Certificate(l.engine.Newest()); err == nil {
			return c.Bytes
		}
		return nil
	})
}

// followLinks is the product's own search for the charters that a node has missed.
func (l *life) followLinks() {
	l.serveLinks()
	l.launch("links", links.Follower{
		Store: l.links, Height: l.executor.Height, Patience: time.Second + 2*l.genesis.BlockInterval.Duration,
		Sources: l.linkSources, Learn: l.engine.Learn,
	}.Run)
}

// openEngineWithLinks fetches links first if the signer's directory needs them, as a node does.
func (l *life) openEngineWithLinks(fs disk, logger *slog.Logger) (*engine.Engine, error) {
	for {
		e, err := (*engine.Engine)(nil), certificate.ErrUnknownRoster
		if slot, _ := l.links.Book().Holder(l.presented); slot >= 0 || !l.turnover {
			e, err = l.openEngine(fs, logger)
		}
		if !errors.Is(err, certificate.ErrUnknownRoster) || !sleep(l.ctx, time.Second) {
			return e, err
		}
		l.count("starts that need links first")
		if err := l.seekLinks(); err != nil {
			return nil, err
		}
	}
}

// seekLinks asks all sources at once, as a node does, and ends with the first that has shown its certificate.
func (l *life) seekLinks() error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	var asking errgroup.Group
	for _, source := range l.linkSources() {
		asking.Go(func() error {
			c, err := l.links.Fetch(ctx, source)
			if c != nil || err != nil {
				cancel()
			}
			return err
		})
	}
	return asking.Wait()
}

// serialAffairs is the part of a [serial] that those legs change.
type serialAffairs struct {
	starts    []format.Height       // of the charters announced
	operators map[int]format.Height // by slot: the start of the first charter that has it, or zero if that is yet to come
	amended   bool                  // by the height that is being ordered
	eras      []era                 // of those that change the validators
	installed format.Height         // the first height of the application that is added, or zero
	format3   format.Height         // the first height after a change to it, or zero
	motions   uint64
	votes     map[int]string // by slot: the call
	credit    map[format.Address]uint64
}

func (a serialAffairs) clone() serialAffairs {
	a.operators, a.votes, a.credit = maps.Collect(maps.All(a.operators)), maps.Collect(maps.All(a.votes)), maps.Collect(maps.All(a.credit))
	return a
}

func (s *serial) charterPending() bool {
	return slices.ContainsFunc(s.affairs.starts, func(start format.Height) bool { return start > s.height })
}

func (s *serial) runNodeLegs(tx *format.Tx) format.Outcome {
	before := s.affairs
	s.affairs = before.clone()
	for i := range tx.Legs {
		if code := s.runNodeLeg(tx, i); code != "" {
			outcome := format.Reject(i, code, "")
			if s.affairs = before; code == format.CodeBacklog {
				outcome.Status = format.Refused
			}
			return outcome
		}
	}
	return format.Outcome{}
}

func (s *serial) runNodeLeg(tx *format.Tx, leg int) (code string) {
	a, call, sender := &s.affairs, must.Get(format.ParseCall(tx.Legs[leg].Call)), tx.Sender()
	slot, inForce := -1, s.rosterAt(s.height)
	for i, v := range s.rosterAt(s.height + genesis.Notice - 1) {
		if v.NodeKey == sender || format.AddressOf(operatorKey(i)) == sender && i < len(inForce) && !inForce[i].IsVacant() {
			slot = i
		}
	}
	switch method := call.Method; {
	case method == "adopt" && slot < 0:
		return format.CodeUnauthorized
	case method == "adopt" && a.installed != 0 && !slices.Contains([]int{0, len(s.genesis.Applications)}, int(call.Args[1].Data[0])):
		return format.CodeBadCall // It counts its programs as they were before one was added.
	case method == "adopt" && a.operators[slot] != 0:
		return format.CodeExists
	case method == "adopt":
		a.operators[slot] = 0
		a.amended = a.amended || len(a.starts) == 0 && s.passes(slot, method)
	case len(a.starts) == 0 || s.height < a.starts[0]:
		return format.CodeNotAdopted
	case method == "open", method == "give":
		return a.useRow(sender, call)
	case a.operators[slot] == 0 || s.height < a.operators[slot]:
		return format.CodeUnauthorized
	case method == "vote" && call.Args[0].Uint != a.motions+1:
		return format.CodeStaleMotion
	case leg > 1: // The first call stands for the motion.
	case hasProof(call) && !s.hasFormat3(s.height):
		return format.CodeBadCall
	case method != "vote" && method != "grant" && s.charterPending():
		return format.CodeBacklog
	case method == "set" && call.Args[0].Data == "window":
		return format.CodeUnsupported
	case method != "vote" && s.passes(slot, motionOf(call)):
		if a.motions++; method == "grant" {
			a.credit[call.Args[0].Address()] += call.Args[2].Uint
		} else {
			s.amend(tx.Legs[1:])
		}
	}
	return ""
}

// motionOf tells apart the motions that can share a number. Which setting is proposed may change with the format.
func motionOf(call format.Call) string {
	if call.Method == "set" {
		return "set " + call.Args[0].Data
	}
	return call.Method
}

// amend runs a motion that changes the charter.
func (s *serial) amend(motion []format.Leg) {
	a, start, roster := &s.affairs, s.height+genesis.Notice, s.rosterAt(forever)
	for _, leg := range motion {
		call := must.Get(format.ParseCall(leg.Call))
		switch call.Method {
		case "add":
			a.operators[len(roster)] = start
		case "install":
			a.installed = start
		case "set":
			if call.Args[0].Data == "format" {
				a.format3 = start
			}
		}
		roster = amended(roster, call)
	}
	if a.amended = true; !slices.Equal(roster, s.rosterAt(forever)) {
		a.eras = append(slices.Clip(a.eras), era{start, roster})
	}
}

// parts counts the applications of the present height.
func (s *serial) parts() int {
	if installed := s.affairs.installed; installed != 0 && installed <= s.height {
		return len(s.genesis.Applications)
	}
	return len(s.genesis.Founding().Applications)
}

func (s *serial) passes(slot int, motion string) bool {
	s.affairs.votes[slot] = motion
	var power, total, voters int64
	for slot, v := range s.rosterAt(s.height) {
		if total += v.Power; s.affairs.votes[slot] == motion {
			power, voters = power+v.Power, voters+min(v.Power, 1)
		}
	}
	if 3*power <= 2*total || voters < 2 {
		return false
	}
	clear(s.affairs.votes)
	return true
}

func (a *serialAffairs) useRow(sender format.Address, call format.Call) (code string) {
	to := call.Args[0].Address()
	own, hasRow := a.credit[sender]
	_, exists := a.credit[to]
	switch opens := call.Method == "open"; {
	case !hasRow:
		return format.CodeNoRow
	case opens && exists:
		return format.CodeExists
	case opens:
		a.credit[to] = 0
	case own < call.Args[1].Uint:
		return format.CodeNoCredit
	case !exists:
		return format.CodeNoRow
	default:
		a.credit[sender] -= call.Args[1].Uint
		a.credit[to] += call.Args[1].Uint
	}
	return ""
}

// announce ends the ordering of a height.
func (s *serial) announce() {
	a := s.affairs.clone()
	if !a.amended && (len(a.starts) == 0 || s.charterPending() || !slices.Contains(slices.Collect(maps.Values(a.operators)), 0)) {
		return
	}
	start := s.height + genesis.Notice
	if len(a.starts) == 0 || !a.amended {
		start = s.height + genesis.FirstNotice
	}
	for slot, v := range s.genesis.Validators {
		if len(a.starts) == 0 && v.Operator != (format.Address{}) {
			a.operators[slot] = start
		}
	}
	for slot, since := range a.operators {
		if since == 0 {
			a.operators[slot] = start
		}
	}
	a.starts, a.amended = append(slices.Clip(a.starts), start), false
	s.affairs = a
}

// checkLinks sees that a node which has applied a height has a link to every charter so far, even if it came by a snapshot.
func (o *oracle) checkLinks(l *life, height format.Height) {
	for index, start := range o.chain[height].after.affairs.starts {
		if _, err := l.store.Link(index); err != nil || l.store.Book().Charters()[index].Start != start {
			o.fail("links: at height %d, %v lacks the charter that starts at %d: %v", height, l.node, start, err)
		} else if !slices.EqualFunc(l.store.Book().At(start).Roster, o.rosterAt(start), sameSeat) {
			o.fail("links: %v has other validators from height %d than a serial run gives", l.node, start)
		}
	}
}

func sameSeat(a, b genesis.Validator) bool {
	a.Mesh, a.Operator = b.Mesh, b.Operator
	return a == b
}

// countAffairs counts what a decided height has changed.
func (o *oracle) countAffairs(before, after serialAffairs) {
	if len(after.starts) > len(before.starts) {
		o.count(fmt.Sprint("charters, number ", min(len(after.starts), 3)))
	}
	if slices.ContainsFunc(after.eras, func(e era) bool { return e.start == o.now().height }) {
		o.count("changes of roster")
	}
	if after.format3 != 0 && after.format3 == o.now().height {
		o.count("changes to format 3")
	}
	if len(before.starts) == 0 && len(after.starts) > 0 && o.genesis.Format >= genesis.Format3 {
		o.count("first charters of format 3")
	}
	if after.installed != before.installed {
		o.count("applications added")
	}
	if len(after.credit) > len(before.credit) {
		o.count("heights that open rows")
	}
}
