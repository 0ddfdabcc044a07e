package appkit_test

import (
	"bytes"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func echoApp(name string) appkit.App {
	return appkit.App{Name: name, Run: func(leg *appkit.Leg) error { return leg.Return(must.Get(leg.Args())...) }}
}

// buyerApp believes its second argument only if it is the first value of "feed echo 7 8", called for the operator.
func buyerApp(name string, asks bool, operator *appkit.Address) appkit.App {
	wanted := format.EncodeCall("echo", format.Uint(7), format.Uint(8))
	return appkit.App{Name: name, Context: asks, Run: func(leg *appkit.Leg) error {
		switch source, fed := leg.SourceOf(1); {
		case !fed:
			return appkit.Reject("typed", "")
		case source.App != "feed" || !bytes.Equal(source.Call, wanted) || source.Index != 0 || source.Actor != *operator:
			return appkit.Reject("stranger", "")
		}
		return nil
	}}
}

func TestALegTellsAFedValueFromATypedOne(t *testing.T) {
	var operator appkit.Address
	n := must.Get(appkittest.New(appkittest.Config{Apps: []appkit.App{
		echoApp("feed"), echoApp("other"), buyerApp("buyer", true, &operator), buyerApp("deaf", false, &operator),
	}}))
	defer n.Close()
	operator = n.Address("olga")
	n.Play(t, `
		olga: feed echo 7 8; buyer buy 1 %0.0
		bob: as @olga feed echo 7 8; other echo 300; buyer buy %1.0 %0.0 5
		olga: buyer buy 1 7 => typed
		olga: feed echo 7 8; buyer buy 1 7 => typed at 1
		olga: feed echo 7 8; buyer buy %0.0 7 => typed at 1
		olga: feed echo 7 8; buyer buy %0.0 => typed at 1
		olga: feed echo 7 8; buyer buy 1 %0.1 => stranger at 1
		olga: feed echo 7 9; buyer buy 1 %0.0 => stranger at 1
		olga: other echo 7 8; buyer buy 1 %0.0 => stranger at 1
		bob: feed echo 7 8; buyer buy 1 %0.0 => stranger at 1
		# The source was signed as the wanted call, and ran as another.
		olga: other echo 1; feed echo %0.0 7 8; buyer buy 1 %1.0 => stranger at 2
		olga: feed echo 7 8; deaf buy 1 %0.0 => typed at 1
	`)

	// A feed into the middle of a value does not vouch for that value.
	call := append(format.EncodeCall("buy", format.Uint(1)), byte(format.KindBytes), 2)
	outcome, _ := n.RunDraft("olga", format.Draft{
		Legs:     []format.Leg{{App: "feed", Call: format.EncodeCall("echo", format.Uint(7), format.Uint(8))}, {App: "buyer", Call: call}},
		Sections: format.Sections{Feeds: []format.Feed{{Leg: 1, Offset: len(call)}}},
	})
	if outcome.Code != "typed" {
		t.Errorf("a value with a feed inside it is %s", outcome)
	}
}
