package order_test

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/rules/order"
)

func TestTheCouncilCanCorrectTheConfigOfAnApplicationThatHasNeverRun(t *testing.T) {
	bug := knownbug.Expect(t, "an application's config cannot be corrected")
	g := named(t, 1)
	g.enact(leg("install", "tips", 1, "bundles", `{"slip":1}`))
	if next, outcome := order.Preview(g.book.Genesis(), g.book.Newest(), []format.Leg{leg("application", "tips", "config", "{}")}); next == nil {
		bug.Errorf("%s", outcome.Reason)
	}
}
