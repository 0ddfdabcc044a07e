package appkit

import (
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
)

// openFull returns a notebook that has reached its limit, on a network with one founder.
func openFull(t *testing.T, founder Address) *Host {
	options := tallyOptions()
	options.Genesis.Applications[0].MaxGrowth, options.Genesis.Founders = 146+10*138, []Address{founder}
	h := noError(Open(notebook, options))
	t.Cleanup(func() { _ = h.Close() })
	for id := range uint64(10) {
		settle(t, h, note(id, 1))
	}
	return h
}

// Once the council bounds free_growth, the node sends that as the growth of a leg that has bought none.
func TestFreeGrowthDoesNotOpenTheReserve(t *testing.T) {
	bug := knownbug.Expect(t, "with a bounded free_growth, strangers can fill the reserve")
	free := note(10, 1)
	free.LegGrowth = new(uint64(200))
	if settle(t, openFull(t, Address{7}), free)[0].Code == "" {
		bug.Errorf("a stranger has added a record beyond the limit")
	}
}

func TestFoundersCannotKeepOthersRecordsFromGrowingByAByte(t *testing.T) {
	bug := knownbug.Expect(t, "founders can fill a state so that others' payments fail")
	founder := Address{7}
	h := openFull(t, founder)
	for id := range uint64(7) {
		added := note(10+id, 1)
		added.Sender = founder
		settle(t, h, added)
	}
	if code := settle(t, h, note(1, 2))[0].Code; code != "" {
		bug.Errorf("another's record cannot grow by a byte: %s", code)
	}
}
