package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/node/config"
)

// A Recovery is what [RecoverSigner] is about to do.
type Recovery struct {
	Validator string // empty if no charter that the home has names its keys
	Dir       string // of the signer's record
	// Awaited are the other validators, each of which must answer before the key signs.
	// Gone are those that need not.
	Awaited, Gone []string
	// Unwitnessed says that this validator and those that are gone hold two thirds of
	// the power or more. They may then have decided what no other validator has seen.
	Unwitnessed bool

	gone []int // by index in the genesis
}

// RecoverSigner lets a stopped validator whose signer's record is lost vote again,
// although the chain cannot go on without it: see [signer.Recover]. It changes nothing
// unless confirm returns nil, and keeps the node from starting meanwhile. For voidAbove, which is mostly nil, see [signer.Void].
func RecoverSigner(ctx context.Context, home config.Home, gone []string, voidAbove *format.Height, confirm func(Recovery) error) (err error) {
	s, err := loadSettings(home)
	if s != nil && (s.awaitsCharter(err) || slices.ContainsFunc(gone, func(name string) bool { return s.book.Coming().Slot(name) < 0 })) {
		if err := s.fetchLinks(ctx); err != nil {
			return err
		}
		s, err = loadSettings(home)
	}
	if err := s.mayBeValidator(err); err != nil {
		return err
	}
	recovery, err := planRecovery(s.book.Coming(), s.validator.Name, gone)
	if err != nil {
		return err
	}
	recovery.Dir = s.signerDir
	unlock, err := s.lock(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unlock()) }()
	if err := confirm(recovery); err != nil {
		return err
	}
	if err := signer.Recover(nil, s.signerDir, recovery.gone); err != nil || voidAbove == nil {
		return err
	}
	return signer.Void(nil, s.signerDir, *voidAbove)
}

// mayBeValidator takes the error of [loadSettings]. It excuses a lack of charters, which the next start will fetch, if need be from a follower.
func (s *settings) mayBeValidator(err error) error {
	if _, stranger := errors.AsType[strangerError](err); err != nil && !stranger {
		return err
	}
	if !s.isValidator() && !s.awaitsCharter(err) {
		return cmp.Or(err, errors.New("a follower signs nothing, and has no record"))
	}
	return nil
}

func planRecovery(roster genesis.Roster, self string, gone []string) (Recovery, error) {
	for _, name := range gone {
		if name == self || roster.Slot(name) < 0 {
			return Recovery{}, fmt.Errorf("%q is not another validator of this genesis", name)
		}
	}
	r := Recovery{Validator: self}
	var gonePower, awaitedPower int64
	for i, v := range roster {
		switch {
		case slices.Contains(gone, v.Name):
			r.Gone = append(r.Gone, v.Name)
			r.gone = append(r.gone, i)
			gonePower += v.Power
		case v.Name != self && v.Power > 0:
			r.Awaited = append(r.Awaited, v.Name)
			awaitedPower += v.Power
		}
	}
	if gonePower >= roster.Blocking() {
		return Recovery{}, errors.New("the validators that are not gone would hold too little power to commit anything: bring some of the others back")
	}
	r.Unwitnessed = awaitedPower < roster.Credible()
	return r, nil
}
