package order_test

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/rules/order"
)

// proven adds the proof of two keys to a call, if the charter takes one.
func (g *governed) proven(call format.Leg, name string, consensus, node byte, operator format.Address) format.Leg {
	if g.Charter().Format >= genesis.Format3 {
		call.Call = genesis.ProveKeys(g.genesis.Hash(), name, keyOf(consensus), keyOf(node), operator).Append(slices.Clip(call.Call))
	}
	return call
}

func (g *governed) rotation(name string, consensus, node byte) format.Leg {
	return g.proven(leg("rotate", name, account(consensus), account(node)), name, consensus, node, format.Address{})
}

func (g *governed) addition(name string, consensus, node, operator byte) format.Leg {
	return g.proven(leg("add", name, account(consensus), account(node), account(operator), "host:1", ""), name, consensus, node, account(operator))
}

func TestAnOperatorCannotNameKeysThatItDoesNotHold(t *testing.T) {
	format3Mends(t, "rotate takes keys without a proof of possession", func() *governed { return named(t, 1, 1) }, func(g *governed) bool {
		g.time = order.RotationPause.Milliseconds()
		return g.order(g.sign(operatorKey(0), leg("rotate", "v0", account(1), account(2))))[0] == ""
	})
}

func TestAProofOfKeysHoldsForOneCallOnly(t *testing.T) {
	g, nobody := named(t, 1, 1), format.Address{}
	g.enact(leg("set", "format", 3))
	rotate, add := leg("rotate", "v0", account(1), account(2)), leg("add", "new", account(1), account(2), account(3), "host:1", "")
	for what, call := range map[string]format.Leg{
		"another validator's":     g.proven(rotate, "v1", 1, 2, nobody),
		"another consensus key's": g.proven(rotate, "v0", 9, 2, nobody),
		"another node key's":      g.proven(rotate, "v0", 1, 9, nobody),
		"another network's":       leg("rotate", "v0", account(1), account(2), genesis.ProveKeys(format.Hash{1}, "v0", keyOf(1), keyOf(2), nobody)),
		"a short":                 leg("rotate", "v0", account(1), account(2), format.Bytes([]byte{1})),
		"another operator's":      g.proven(add, "new", 1, 2, account(4)),
		"no":                      add,
	} {
		if codes := g.order(g.vote(0, call)); codes[0] != format.CodeBadCall {
			t.Errorf("with %s proof, the code is %q", what, codes[0])
		}
	}
	for _, signature := range []int{64, 128} {
		forged := g.rotation("v0", 1, 2)
		forged.Call[len(forged.Call)-signature] ^= 1
		g.want(format.CodeBadCall, g.vote(0, forged))
	}
	g.enact(g.rotation("v0", 1, 2), g.addition("new", 3, 4, 5))

	seat := genesis.Seat{Genesis: g.genesis.Hash(), Name: "v0", ConsensusKey: account(6), NodeKey: account(7)}
	remote := leg("rotate", "v0", account(6), account(7), seat.Sign(keyOf(7)))
	g.time = order.RotationPause.Milliseconds()
	g.want(format.CodeBadCall, g.sign(operatorKey(0), remote))
	g.enact(remote)
}

func TestAMistypedCouncilEndsNoGovernance(t *testing.T) {
	format3Mends(t, "an address that nobody holds can become the council", func() *governed { return adopted(t, 1) }, func(g *governed) bool {
		g.enact(leg("set", "council", account(1)))
		return g.order(g.vote(0, leg("set", "row_price", 1)))[0] != ""
	})
}

// The old council is still in force at that height. It would undo the acceptance, or leave a nominee who takes the place back.
func TestACouncilNamesNoSuccessorOnceOneHasAccepted(t *testing.T) {
	for _, named := range []format.Address{account(1), account(3), {}} {
		g, accept := adopted(t, 1), leg("accept")
		g.enact(leg("set", "format", 3))
		g.enact(leg("set", "council", account(1)))
		g.want("", g.sign(keyOf(1), accept))
		g.skip(genesis.Notice)
		g.want("", g.sign(keyOf(1), leg("set", "council", account(2))))
		g.skip(genesis.Notice)
		codes := g.order(g.sign(keyOf(2), accept), g.sign(keyOf(1), leg("set", "council", named)))
		g.skip(genesis.Notice)
		if c := g.Charter(); !slices.Equal(codes, []string{"", format.CodeUnauthorized}) || c.Council != account(2) || c.Nominee != (format.Address{}) {
			t.Errorf("naming %s gives %q, the council %s and the nominee %s", named, codes, c.Council, c.Nominee)
		}
	}
}

func TestANomineeGovernsOnceItHasAccepted(t *testing.T) {
	g, accept, grant := adopted(t, 1), leg("accept"), leg("grant", account(9), 0, 1, 16)
	g.want(format.CodeBadCall, g.sign(keyOf(1), accept))
	g.enact(leg("set", "format", 3))
	g.want(format.CodeUnauthorized, g.vote(0, accept))

	g.enact(leg("set", "council", account(2)))
	if codes := g.order(g.vote(0, leg("set", "council", account(1))), g.sign(keyOf(2), accept)); !slices.Equal(codes, []string{"", format.CodeUnauthorized}) {
		t.Fatalf("another nomination, and the former nominee's acceptance, give %q", codes)
	}
	g.want(format.CodeBacklog, g.sign(keyOf(1), accept))
	g.skip(genesis.Notice)
	g.want(format.CodeUnauthorized, g.sign(keyOf(1), grant))
	if next, outcome := order.Preview(g.genesis, g.Charter(), []format.Leg{accept}); next == nil || next.Council != account(1) {
		t.Errorf("a preview is %v", outcome)
	}
	g.want("", g.sign(keyOf(1), accept))
	g.skip(genesis.Notice)
	g.want("", g.sign(keyOf(1), grant))
	g.want(format.CodeUnauthorized, g.vote(0, grant))
	g.want(format.CodeUnauthorized, g.sign(keyOf(1), accept))

	g.want("", g.sign(keyOf(1), leg("set", "council", account(2)), leg("set", "council", format.Address{})))
	g.skip(genesis.Notice)
	g.want(format.CodeUnauthorized, g.sign(keyOf(2), accept))
	g.pass(grant)
}
