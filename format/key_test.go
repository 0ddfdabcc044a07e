package format_test

import (
	"errors"
	"testing"

	"tidewater.example/megablock/format"
)

func TestEveryKeyIsAKeyAndFewHashesAre(t *testing.T) {
	passed := 0
	for seed := range byte(255) {
		if key := format.AddressOf(keyOf(seed)); !key.IsKey() {
			t.Errorf("%s is refused", key)
		}
		policy := policyOf(2, seed, seed+1)
		if _, err := format.NewPolicy(1, policy.Lock()); !errors.Is(err, format.ErrNoKey) {
			passed++
		}
		var read format.Address
		if text := policy.Checksummed(); !format.NamesSeveralKeys(text) || read.UnmarshalText([]byte(text)) != nil || read != policy.Lock() {
			t.Errorf("%s is read as %s", text, read)
		}
	}
	if passed > 32 || (format.Address{}).IsKey() || (format.Address{1}).IsKey() {
		t.Errorf("%d of 255 locks pass for keys, or a point of small order does", passed)
	}
}
