package order

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
)

// A Program is the rules that the first charter should give an application.
type Program struct {
	Rules  uint64
	Schema format.Hash
	Joins  bool // see [genesis.Charter.JoinsLegs]; only for a genesis of format 4
}

// AdoptLeg returns the leg by which a validator's node key names its operator, and votes for the
// first charter. That has a program for each application, or with none leaves them all at rules 0.
func AdoptLeg(operator format.Address, programs []Program) format.Leg {
	if !slices.ContainsFunc(programs, func(p Program) bool { return p != Program{} }) {
		programs = nil
	}
	encoded := codec.AppendList(nil, programs, func(p Program, b []byte) []byte { return append(codec.AppendUint(b, p.Rules), p.Schema[:]...) })
	var joins uint64
	for part, p := range programs {
		if p.Joins {
			joins |= 1 << part
		}
	}
	if joins != 0 {
		encoded = codec.AppendUint(encoded, joins)
	}
	return format.Leg{App: format.NodeApp, Call: format.EncodeCall(methodAdopt, operator.Value(), format.Bytes(encoded))}
}

func parsePrograms(encoded []byte, g *genesis.Genesis) ([]Program, error) {
	return codec.Parse(encoded, func(r *codec.Reader) []Program {
		programs := codec.List(r, format.MaxApps, len(format.Hash{}), "programs", func(r *codec.Reader) (p Program) {
			p.Rules = r.Uint()
			r.Fill(p.Schema[:])
			return p
		})
		if r.Len() > 0 && g.Format >= genesis.Format4 {
			joins := r.Uint()
			for part := range programs {
				programs[part].Joins = joins&(1<<part) != 0
			}
		}
		return programs
	})
}

// mayJoin reports whether an application can be given joined legs. Those may act for several parties, which rules 0 cannot tell it.
func mayJoin(tenant *genesis.Tenant) bool { return tenant.Rules > 0 && !tenant.SinglesOnly }

// firstFormat is that of the first charter, if the genesis names none. To raise it would change the first charter of each old chain.
const firstFormat = 2

// adopt names a validator's operator, which a node key may do only until a charter has one. The genesis's comes first.
// While there is no charter it also votes for the first.
func (t *sitting) adopt(actor format.Address, args format.Values) fault {
	slot := t.newest.Roster.SlotOf(actor)
	if slot < 0 {
		return reject(format.CodeUnauthorized, "only a validator's node key may call adopt")
	}
	if f := t.ration(actor, 1, MaxVoterLegs); f != nil {
		return f
	}
	operator, encoded := args[0].Address(), []byte(args[1].Data)
	programs, err := parsePrograms(encoded, t.genesis)
	switch {
	case operator == format.Address{} || err != nil || len(programs) != 0 && len(programs) != len(t.newest.Applications):
		return reject(format.CodeBadCall, "adopt takes an operator that is not zero, and a program for each application or for none")
	case t.newest.Operators[slot].Key != format.Address{}:
		return reject(format.CodeExists, "the validator has an operator already")
	}
	t.namings = placed(t.namings, naming{slot, operator}, func(n naming) int { return n.slot })
	if t.newest.Adopted() || t.draft != nil || !t.cast(format.Sum(encoded), slot) {
		return nil
	}
	if err := t.genesis.CheckCharterSize(); err != nil {
		return reject(format.CodeUnsupported, "%v", err)
	}
	t.draft, t.votes = t.newest.Clone(), nil
	if t.draft.Format = cmp.Or(t.genesis.Format, firstFormat); t.draft.Format >= genesis.Format4 {
		t.draft.MaxRows = genesis.DefaultRows
	}
	for slot, v := range t.genesis.Validators {
		t.draft.Operators[slot].Key = v.Operator
	}
	for part, p := range programs {
		t.draft.Applications[part].Rules, t.draft.Applications[part].Schema = p.Rules, p.Schema
		if p.Joins && mayJoin(&t.draft.Applications[part]) {
			t.draft.SetJoinsLegs(part, true)
		}
	}
	_, f := t.provide(format.Address{})
	if f == nil && t.genesis.FirstPrices() != (genesis.Prices{}) {
		t.endow()
	}
	return f
}

// cast notes some validators' votes, and reports whether the motion has passed. That takes over
// two thirds of the power, and more than one validator unless there is no other.
func (t *sitting) cast(motion format.Hash, slots ...int) (passed bool) {
	for _, slot := range slots {
		t.votes = placed(t.votes, Vote{slot, motion, t.time}, func(v Vote) int { return v.Slot })
	}
	roster := t.charter(t.height).Roster
	power, voters := int64(0), 0
	for _, v := range t.votes {
		if v.Motion == motion && roster.Power(v.Slot) > 0 {
			power += roster.Power(v.Slot)
			voters++
		}
	}
	return power >= roster.Quorum() && voters >= min(2, roster.Voters())
}

// vote counts an operator's vote for the legs after the first, and if it is the last that they need,
// runs them as the council. A vote for legs that would fail now fails as they would.
func (t *sitting) vote(tx *format.Tx) format.Outcome {
	slots, f := t.voters(tx)
	if f != nil {
		return at(0, f)
	}
	passed := *t
	for i, leg := range tx.Legs[1:] {
		if f := passed.call(format.Address{}, true, leg.Call); f != nil {
			return at(i+1, f)
		}
	}
	if t.cast(format.Motion(tx.Legs[1:]), slots...) {
		*t = passed
		t.motions, t.votes = t.motions+1, nil
	}
	return format.Outcome{}
}

// voters returns the slots that a vote speaks for.
func (t *sitting) voters(tx *format.Tx) (slots []int, _ fault) {
	c, coming := t.charter(t.height), cmp.Or(t.draft, t.newest)
	for slot, operator := range c.Operators {
		// A vote stands for its slot, so that of an operator who is being replaced would count as its successor's.
		stays := cmp.Or(coming.Operators[slot].Key, operator.Key) == operator.Key
		if operator.Key == tx.Actor(0) && operator.Key != (format.Address{}) && stays {
			slots = append(slots, slot)
		}
	}
	_, rest, _ := format.CutMethod(tx.Legs[0].Call)
	switch args, ok := arguments(rest, []format.Kind{number}); {
	case !ok:
		return nil, reject(format.CodeBadCall, "vote takes the motion's number")
	case c.Council != format.Address{}:
		return nil, reject(format.CodeUnauthorized, "the council is an account, and not the operators")
	case len(slots) == 0:
		return nil, reject(format.CodeUnauthorized, "only an operator that the charter in force names, and that is not being replaced, may vote")
	case args[0].Uint != t.motions+1:
		return nil, reject(format.CodeStaleMotion, "the next motion is number %d, not %d", t.motions+1, args[0].Uint)
	}
	return slots, t.ration(tx.Actor(0), len(tx.Legs), MaxVoterLegs)
}

// amend returns the charter that this height will announce, for the caller to change.
func (t *sitting) amend() (*genesis.Charter, fault) {
	switch {
	case t.height < t.newest.Start:
		return nil, new(refusal("another charter has been announced, and has yet to start"))
	case t.draft == nil:
		t.draft = t.newest
	}
	t.draft = t.draft.Clone()
	return t.draft, nil
}

// set changes one of the charter's parameters.
func (t *sitting) set(_ format.Address, args format.Values) fault {
	c, f := t.amend()
	if f != nil {
		return f
	}
	name, value, mostRows := args[0].Data, args[1], t.mostRows()
	switch {
	case name == "council" && value.Kind == address && t.hasFormat3():
		f = t.nominate(c, value.Address())
	case name == "council" && value.Kind == address:
		c.Council = value.Address()
		_, f = t.provide(c.Council)
	case name == "format" && value.Kind == number && value.Uint >= max(c.Format, genesis.Format3) && value.Uint <= t.release.newestFormat():
		c.Format = value.Uint
		*t.ambiguous = *t.ambiguous || t.charter(t.height).Format < c.Format
	case name == "format" && value.Kind == number && value.Uint > genesis.Format4 && t.charter(t.height).Format >= genesis.Format4:
		f = t.setLaterFormat(c, value.Uint)
	case name == "earlier_heights":
		f = t.nameEarlierHeights(c, value)
	case name == "block_interval" && t.charter(t.height).Format >= genesis.Format4:
		f = t.setInterval(c, value)
	case name == "quarantine" && (value == format.Text("on") || value == format.Text("off")):
		c.Quarantine = value.Data == "on"
	case name == "row_price" && value.Kind == number:
		c.RowPrice = value.Uint
	case name == "byte_price" && value.Kind == number && value.Uint <= genesis.MaxPrice:
		c.BytePrice = value.Uint
	case name == "growth_price" && value.Kind == number && value.Uint <= genesis.MaxPrice:
		c.GrowthPrice = value.Uint
	case name == "node_price" && value.Kind == number && value.Uint <= genesis.MaxPrice:
		c.NodePrice = value.Uint
	case name == "max_rows" && value.Kind == number && value.Uint <= mostRows:
		c.MaxRows = value.Uint
	default:
		f = reject(format.CodeUnsupported, "council is an address, quarantine on or off, row_price a number, another price at most %d, and max_rows at most %d", genesis.MaxPrice, mostRows)
	}
	return f
}

// setInterval takes milliseconds. Under earlier formats the name is unsupported, as it was when their heights were decided.
func (t *sitting) setInterval(c *genesis.Charter, value format.Value) fault {
	least, most := t.genesis.IntervalBounds()
	if value.Kind != number || value.Uint < uint64(least.Milliseconds()) || value.Uint > uint64(most.Milliseconds()) {
		return reject(format.CodeBadCall, "block_interval is %d to %d milliseconds on this network", least.Milliseconds(), most.Milliseconds())
	}
	c.BlockInterval.Duration = time.Duration(value.Uint) * time.Millisecond
	return nil
}

// install adds an application. It holds nothing at first, and issues only assets that begin with its name.
func (t *sitting) install(_ format.Address, args format.Values) fault {
	c, f := t.amend()
	if f != nil {
		return f
	}
	tenant := genesis.NewTenant(genesis.Application{Name: args[0].Data, SinglesOnly: args[2].Data == "singles_only"})
	switch tenant.Rules = args[1].Uint; {
	case !format.ValidName(tenant.Name) || c.Part(tenant.Name) >= 0 || len(c.Applications) == format.MaxApps:
		return reject(format.CodeBadCall, "the name is taken or not valid, or the network has %d applications", format.MaxApps)
	case tenant.Rules > maxRules || !tenant.SinglesOnly && args[2].Data != "bundles":
		return reject(format.CodeBadCall, "an application has rules up to %d, and takes bundles or singles_only", maxRules)
	}
	if f := t.configure(&tenant, args[3].Data); f != nil {
		return f
	}
	first := t.genesis.FirstPrices()
	tenant.LegPrice, tenant.PublicRate = first.Leg, first.PublicRate
	c.Applications = append(c.Applications, tenant)
	return nil
}

// application changes one of an application's terms.
func (t *sitting) application(_ format.Address, args format.Values) fault {
	c, f := t.amend()
	if f != nil {
		return f
	}
	part := c.Part(args[0].Data)
	if part < 0 {
		return reject(format.CodeUnknownApplication, "the network has no such application")
	}
	tenant, field, value := &c.Applications[part], args[1].Data, args[2]
	// Room is only ever added: a state may have filled what it had.
	numbers := map[string]struct {
		place       *uint64
		least, most uint64
	}{
		"leg_price": {&tenant.LegPrice, 0, genesis.MaxPrice}, "public_rate": {&tenant.PublicRate, 0, format.MaxRate},
		"byte_share":  {&tenant.ByteShare, 1, genesis.MaxShare},
		"free_growth": {&tenant.FreeGrowth, 0, genesis.MaxMaxGrowth},
		"max_growth":  {&tenant.MaxGrowth, cmp.Or(tenant.MaxGrowth, genesis.DefaultMaxGrowth), genesis.MaxMaxGrowth},
	}
	switch n, known := numbers[field]; {
	case field == "config" && value.Kind == text && t.hasFormat3():
		return t.correct(format.Part(part), tenant, value.Data)
	case field == "program" && t.charter(t.height).Format >= genesis.Format4:
		return namePrograms(c, format.Part(part), value)
	case field == "joins" && t.charter(t.height).Format >= genesis.Format4:
		if value != format.Text("off") && (value != format.Text("on") || !mayJoin(tenant)) {
			return reject(format.CodeBadCall, "joins is on or off, and on takes an application with bundles and rules above 0")
		}
		c.SetJoinsLegs(part, value.Data == "on")
	case field == "time_share":
		return reject(format.CodeUnsupported, "%s cannot be set, since it would have no effect in this release", field)
	case (field == "max_growth" || field == "free_growth") && tenant.Rules == 0:
		return reject(format.CodeUnsupported, "under rules 0 an application takes its room from the genesis")
	case known && (value.Kind != number || value.Uint < n.least || value.Uint > n.most):
		return reject(format.CodeBadCall, "%s is a number from %d to %d", field, n.least, n.most)
	case known:
		*n.place = value.Uint
	case field == "rules" && value.Kind == number && value.Uint > tenant.Rules && value.Uint <= maxRules:
		tenant.Rules = value.Uint
	case field == "schema" && value.Kind == format.KindBytes && len(value.Data) == len(tenant.Schema):
		copy(tenant.Schema[:], value.Data)
	case field == "state" && (value == format.Text("suspended") || value == format.Text("running")):
		tenant.Suspended = value.Data == "suspended"
	default:
		return reject(format.CodeUnsupported, "no such field or value: rules only rise; state is suspended or running; a schema has 32 bytes")
	}
	return nil
}

// namePrograms takes hashes one after another, or none.
func namePrograms(c *genesis.Charter, part format.Part, value format.Value) fault {
	const size = len(format.Hash{})
	if value.Kind != format.KindBytes || len(value.Data)%size != 0 || len(value.Data) > genesis.MaxPrograms*size {
		return reject(format.CodeBadCall, "program is the bytes of up to %d SHA-256 hashes", genesis.MaxPrograms)
	}
	var hashes []format.Hash
	for hash := range slices.Chunk([]byte(value.Data), size) {
		hashes = append(hashes, format.Hash(hash))
	}
	c.SetPrograms(part, hashes)
	return nil
}

// maxRules bounds an application's rules.
const maxRules = 1 << 32

// Preview returns the charter that the council or its nominee would make of one by some calls, or else why it could not. It knows no rows, and no roots.
func Preview(g *genesis.Genesis, c *genesis.Charter, motion []format.Leg) (*genesis.Charter, format.Outcome) {
	t := (&State{genesis: g, genesisHash: g.Hash(), height: c.Start, affairs: affairs{newest: c}}).sit(0)
	t.previews = true
	t.heights = format.HeightRoot{} // The tree of that state begins anew.
	for i, leg := range motion {
		var actor format.Address
		if name, _, _ := format.CutMethod(leg.Call); name == methodAccept {
			actor = c.Nominee
		}
		if f := t.call(actor, true, leg.Call); f != nil && !slices.Contains([]string{format.CodeNoRow, format.CodeNoCredit}, f.Code) {
			return nil, at(i, f)
		}
	}
	return cmp.Or(t.draft, c), format.Outcome{}
}
