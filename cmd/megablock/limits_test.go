package main

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestThePayerOfAStaleReferenceIsToldHowToPay(t *testing.T) {
	d := newDesk(t)
	for i := range format.DefaultRanges + 1 {
		d.want(0, "applied", fmt.Sprint(pay, "notes write a b --reference ", 2*i+2))
	}
	d.want(1, "Pay with a new reference", pay+"notes write a b --reference 1")
	d.want(1, "pay with a new reference", "reference --timeout 10m @alice 1")
	d.want(0, "applied, by transaction", pay+"notes write a b --reference 2") // which is forgotten too

	for range 200 {
		d.chain.Commit(apitest.Plan{})
	}
	d.chain.Prune()
	d.want(3, "If you first sent it after that", pay+"notes write a b --reference 1")
	d.want(3, "If you first sent it after that", "reference --timeout 10m @alice 1")
}

func TestAnUnusedReferenceOutlastsManyGaps(t *testing.T) {
	bug := knownbug.Expect(t, "an account with over 16 ranges of references can never use a lower number")
	d := newDeskOf(t, 1)
	for i := range format.DefaultRanges + 1 {
		d.want(0, "applied", fmt.Sprint(pay, "notes write a b --reference ", 2*i+2))
	}
	if _, output := d.run(io.Discard, pay+"notes write a b --reference 1"); strings.Contains(output, format.CodeStaleReference) {
		bug.Errorf("reference 1 was never used, and is stale")
	}
}
