package chance

import (
	"slices"
	"testing"
)

func TestOnlyASeedMakesDrawsRepeat(t *testing.T) {
	t.Cleanup(func() { current.Store(nil) })
	if slices.Equal(New().Perm(64), New().Perm(64)) {
		t.Error("two sources without a seed agree")
	}
	Seed(7)
	first, second := New().Perm(64), New().Perm(64)
	if slices.Equal(first, second) {
		t.Error("two components would make the same choices")
	}
	Seed(7)
	a, b := New(), New()
	if !slices.Equal(b.Perm(64), second) || !slices.Equal(a.Perm(64), first) {
		t.Error("the draws depend on which component draws first")
	}
	if Seed(8); slices.Equal(New().Perm(64), first) {
		t.Error("the draws do not depend on the seed")
	}
}
