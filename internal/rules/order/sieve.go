package order

import (
	"encoding/binary"

	"tidewater.example/megablock/format"
)

// A sieve has a bit set for each of some accounts, which others may share. Nil is empty.
type sieve [1 << 17]byte

func placeInSieve(account format.Address) (index int, bit byte) {
	return int(binary.LittleEndian.Uint32(account[1:])>>3) % len(sieve{}), 1 << (account[1] % 8)
}

func (s *sieve) mayHave(account format.Address) bool {
	index, bit := placeInSieve(account)
	return s != nil && s[index]&bit != 0
}

// with adds an account, to a copy if the sieve is still the shared one.
func (s *sieve) with(account format.Address, shared *sieve) *sieve {
	switch {
	case s.mayHave(account):
		return s
	case s == nil:
		s = new(sieve)
	case s == shared:
		s = new(*s)
	}
	index, bit := placeInSieve(account)
	s[index] |= bit
	return s
}
