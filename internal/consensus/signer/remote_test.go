package signer

import (
	"errors"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestARemoteIsAskedForOneBlockInARound(t *testing.T) {
	none, a, b := blocks[0], blocks[1], blocks[2]
	grant := func(height format.Height) Statement { return Granting(GrantAt(height+GrantLead), format.Address{1}) }
	s := must.Get(Open(nil, create(t), &vault{PrivateKey: key}, signBytes))
	defer s.Close()
	for _, c := range []struct {
		want  Statement
		block Block
		err   error
	}{
		{want: grant(1), block: grant(1).Block},
		{want: statement(1, 0, Prevote, a), block: none},
		{want: statement(1, 0, Precommit, a), block: none},
		{want: grant(9), block: grant(9).Block},
		{want: statement(9, 0, Precommit, a), block: a},
		{want: statement(9, 1, Prevote, b), block: a},
		{want: statement(9, 1, Precommit, b), block: none},
		{want: statement(9, 2, Propose, b), block: b},
		{want: statement(9, 2, Prevote, b), err: ErrPast}, // It is locked, and a nil prevote could release the others.
		{want: statement(9, 2, Precommit, b), block: b},
	} {
		if said, err := s.Sign(c.want, false); !errors.Is(err, c.err) || said.Block != c.block {
			t.Fatalf("its %v is for %v, with error %v", c.want.Position, said.Block, err)
		}
	}
}

// That is also how 4d36357a has left a key in tmkms.
func TestARemoteThatHasSignedOnlyTheGrantComesToPrecommit(t *testing.T) {
	remote := &vault{PrivateKey: key, mute: true}
	s := must.Get(Open(nil, create(t), remote, signBytes))
	defer s.Close()
	if _, err := s.Sign(Granting(GrantAt(9+GrantLead), format.Address{1}), false); err == nil {
		t.Fatal("the reply was to be lost")
	}
	remote.mute = false
	want := statement(9, 0, Precommit, blocks[1])
	if _, err := s.Sign(want, false); !errors.Is(err, ErrRoundUsed) {
		t.Fatalf("the guard has answered %v", err)
	}
	if said, err := s.Sign(want, false); err != nil || said.Block != want.Block {
		t.Errorf("its precommit is for %v, with error %v", said.Block, err)
	}
}
