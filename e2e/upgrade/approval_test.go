package upgrade

import (
	"crypto/ed25519"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAnApprovalThatIsReplayedForeignLateOrUnderweightIsRefused(t *testing.T) {
	c := startCouncil(t, 1)
	rehearsal := *c.Genesis // with the same name and keys
	rehearsal.Time = rehearsal.Time.Add(-time.Hour)
	payee := format.AddressOf(testnet.Key("", ""))
	grant := client.NodeLeg("grant", payee.Value(), format.Uint(0), format.Uint(1), format.Uint(format.DefaultRanges))

	// As with amend --prepare, anybody may send what approve returns, until a deadline.
	var reference, salt uint64
	approve := func(by format.Party, keys []ed25519.PrivateKey, network format.Hash, deadline time.Time, legs ...format.Leg) format.Draft {
		reference++
		d := format.Draft{Genesis: network, Legs: legs}
		d.Parties, d.Actors, d.Reference, d.NotAfter = []format.Party{by}, make([]uint8, len(legs)), reference, deadline.UnixMilli()
		for _, key := range keys {
			d.Seals = append(d.Seals, d.Seal(0, format.Address{}, key))
		}
		return d
	}
	// The reason is the API's, or else the receipt's code, which is empty if it has applied.
	want := func(what, reason string, d format.Draft) {
		t.Helper()
		salt++
		d.Salt, d.Expiry = salt, must.Get(c.Client.Sync(Patient(t)))+c.Genesis.Window/2
		tx := must.Get(d.Sign(Alice))
		if _, err := Ask(c.Nodes[0].Raw.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes}); err != nil {
			if ErrorCode(err).String() != reason {
				t.Errorf("%s: %v, want %q", what, err, reason)
			}
			return
		}
		receipt := Begin(c.Client, client.Submission{Sign: func() (*format.Tx, error) { return tx, nil }}).Await(t)
		if receipt.Outcome.Code != reason {
			t.Errorf("%s: %v, want %q", what, receipt.Outcome, reason)
		}
	}
	here, tomorrow := c.Genesis.Hash(), time.Now().Add(24*time.Hour)
	passesOnce := func(by format.Party, keys []ed25519.PrivateKey, legs ...format.Leg) {
		t.Helper()
		foreign := approve(by, keys, rehearsal.Hash(), tomorrow, legs...)
		want("another chain's", apiv1.ErrorCode_ERROR_CODE_WRONG_NETWORK.String(), foreign)
		foreign.Genesis = here
		want("another chain's, readdressed", apiv1.ErrorCode_ERROR_CODE_BAD_SIGNATURE.String(), foreign)
		want("a late one", format.CodeUntimely, approve(by, keys, here, rehearsal.Time, legs...))
		good := approve(by, keys, here, tomorrow, legs...)
		want("a good one", "", good)
		want("its replay", format.CodeDuplicate, good)
	}

	t.Log("the operators are the council")
	keys := []ed25519.PrivateKey{c.Nodes[0].Key(c.Nodes[0].Home.OperatorKeyFile()), testnet.Key("", ""), testnet.Key("", "")}
	operator, board := partyOf(1, keys[:1]), partyOf(2, keys)
	passesOnce(operator, keys[:1], client.Vote(1, grant)...)
	want("a vote for a motion that has passed", format.CodeStaleMotion, approve(operator, keys[:1], here, tomorrow, client.Vote(1, grant)...))

	t.Log("two of three keys are")
	c.awaitStart(c.pass(client.NodeLeg("set", format.Text("council"), board.Account.Value())))
	if c.Genesis.Format >= genesis.Format3 {
		want("the board's acceptance", "", approve(board, keys[:2], here, tomorrow, client.NodeLeg("accept")))
		must.Get(c.Client.Terms(Patient(t), client.ReadOptions{}))
		c.awaitStart(c.Client.Charters()[len(c.Client.Charters())-1])
	}
	passesOnce(board, keys[:2], grant)
	if _, err := approve(board, keys[:1], here, tomorrow, grant).Sign(Alice); err == nil {
		t.Error("one seal of two makes a transaction")
	} else {
		WantText(t, err.Error(), "needs exactly 2")
	}
	board.Policy.Threshold = 1
	want("one key, which says that it is enough", format.CodeUnauthorized, approve(board, keys[:1], here, tomorrow, grant))

	if row, _, err := c.Client.Row(Patient(t), payee, client.ReadOptions{}); row == nil || row.Credit != 2 {
		t.Errorf("two grants of 1 have left the row %+v, %v", row, err)
	}
}

func partyOf(threshold int, keys []ed25519.PrivateKey) format.Party {
	var addresses []format.Address
	for _, key := range keys {
		addresses = append(addresses, format.AddressOf(key))
	}
	policy := must.Get(format.NewPolicy(threshold, addresses...))
	return format.Party{Account: policy.Lock(), Policy: policy}
}
