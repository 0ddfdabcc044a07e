package scope_test

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/internal/api/scope"
)

func TestAnAccountInAListOpensNoRecord(t *testing.T) {
	own, rival := format.Address{1}, format.Address{2}
	described := &schema.Schema{Tables: schema.Entries{{Name: "page", Values: schema.Fields{
		{Name: "holders", Type: schema.List, Of: schema.Fields{{Name: "account", Type: schema.Address}}}, {Name: "account", Type: schema.Address},
	}}}}
	member := scope.New([]format.Address{own}, nil, nil)
	for owner, want := range map[format.Address]bool{own: true, rival: false} {
		value := format.Values{format.Uint(2), own.Value(), rival.Value(), owner.Value()}.Append(nil)
		if got := member.HasRecord("bonds", described, format.EncodeCall("page"), value); got != want {
			t.Errorf("the page of %s may be read: %t", owner, got)
		}
	}
}
