package model

import (
	"encoding/binary"
	"testing"

	"tidewater.example/megablock/format"
)

func TestEveryValidatorIsAskedForTheNewestRowsAndSomeOfItsOwn(t *testing.T) {
	const validators, size = 100, 40
	for _, rows := range []int{size, size + 1, 50_000} {
		c := Credit{rows: map[format.Address]*Funds{}}
		for i := range rows {
			var account format.Address
			binary.BigEndian.PutUint64(account[:], uint64(i+1))
			c.rows[account] = &Funds{Changed: format.Height(i)}
		}
		all := map[format.Address]bool{}
		for _, sample := range c.Deal(validators, size) {
			newest := map[format.Address]bool{}
			for _, account := range sample[1:] {
				if all[account] = true; int(c.rows[account].Changed) >= rows-size/2 {
					newest[account] = true
				}
			}
			if sample[0] != (format.Address{}) || len(sample) <= size || len(newest) != size/2 {
				t.Fatalf("of %d rows, a sample has %d, and %d of the newest", rows, len(sample), len(newest))
			}
		}
		if len(all) < min(rows, validators*size/2) {
			t.Errorf("of %d rows, all samples have %d", rows, len(all))
		}
	}
}
