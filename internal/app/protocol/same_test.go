package protocol

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
)

// vary changes each field of a value in turn, however deep it lies, and calls check while it differs.
func vary(t *testing.T, path string, v reflect.Value, check func(path string)) {
	try := func(other reflect.Value) {
		was := reflect.New(v.Type()).Elem()
		was.Set(v)
		v.Set(other.Convert(v.Type()))
		check(path)
		v.Set(was)
	}
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[Place]():
		try(reflect.ValueOf(Place{Tx: new(format.Tx)}))
	case v.Type() == reflect.TypeFor[*Singles]():
		try(reflect.ValueOf(threeSingles().Singles))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			vary(t, path+"."+v.Type().Field(i).Name, v.Field(i), check)
		}
	case kind == reflect.Array:
		vary(t, path, v.Index(v.Len()-1), check)
	case kind == reflect.Slice && v.Len() > 0:
		vary(t, path, v.Index(0), check)
		try(reflect.Zero(v.Type()))
	case kind == reflect.Pointer && !v.IsNil():
		vary(t, path, v.Elem(), check)
		try(reflect.Zero(v.Type()))
	case kind == reflect.Bool:
		try(reflect.ValueOf(!v.Bool()))
	case kind == reflect.String:
		try(reflect.ValueOf(v.String() + "x"))
	case v.CanInt():
		try(reflect.ValueOf(v.Int() + 1))
	case v.CanUint():
		try(reflect.ValueOf(v.Uint() + 1))
	default:
		t.Fatalf("%s is empty in the sample, or of a kind that this test cannot vary", path)
	}
}

func TestWorkIsReusedForNoRequestThatDiffersInAnyField(t *testing.T) {
	sample := func() ExecuteRequest {
		purse := format.Purse{}.WithAmount("X", 1).WithObligation(format.Obligation{Issuer: "a", Terms: "t"})
		return ExecuteRequest{
			FreeGrowth: new(uint64(1)),
			Release:    []Version{1},
			Items:      []Item{{Legs: []Leg{{Call: []byte{1}, Purse: purse, Sender: new(format.Address), Context: []byte{1}}}, LegGrowth: new(uint64)}},
		}
	}
	first, twin := sample(), sample()
	same := func() bool { return SameSetting(first, twin) && SameItems(first.Items, twin.Items) }
	vary(t, "", reflect.ValueOf(&twin).Elem(), func(path string) {
		if decidesNoResult := slices.Contains([]string{".Release", ".Budget", ".Seal"}, path); same() != decidesNoResult {
			t.Errorf("twins that differ in %s count as the same: %t", strings.TrimPrefix(path, "."), same())
		}
	})
	if !same() {
		t.Error("a request differs from its copy")
	}
}
