package largest

import (
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// largestResult returns the bytes that one transaction can add to the encoding of some results.
func largestResult(t *testing.T, tx *format.Tx) (most int) {
	applied := format.Result{Marks: format.Marks{RowCharge: 1}}
	for _, leg := range tx.Legs {
		output := format.Output{}
		for size := len(leg.Call) + format.OutputSlack; output.IsEmpty() || !output.Fits(leg.Call); size-- {
			output = format.NewOutput(nil, [][]byte{make([]byte, size)})
		}
		applied.Outputs = append(applied.Outputs, output)
	}
	rejected := format.Result{Marks: applied.Marks, Outcome: format.Reject(0, strings.Repeat("c", format.MaxNameBytes), strings.Repeat("r", format.MaxReasonBytes))}
	if !rejected.Outcome.Valid() {
		t.Fatal("the longest rejection is not valid")
	}
	for _, result := range []format.Result{applied, rejected} {
		const indexes = 2 * (1 + 2) // They take more bytes in a long list, of outputs and of marks.
		size := func(results int) int {
			return len(format.Results{{Ordered: math.MaxUint64, List: slices.Repeat([]format.Result{result}, results)}}.Append(nil))
		}
		most = max(most, size(2)-size(1)+indexes)
	}
	return most
}

func TestNoShapeOfTransactionGivesMoreResultsThanTheBounds(t *testing.T) {
	var inCut, inQueue int
	for legs := 1; legs <= format.MaxLegs; legs++ {
		for _, call := range []int{0, 1, 40, 61, 128, 1000} {
			draft := format.Draft{Legs: slices.Repeat([]format.Leg{{App: "a", Call: make([]byte, call)}}, legs)}
			tx := must.Get(draft.Blank(format.Address{}))
			result := largestResult(t, tx)
			inCut = max(inCut, format.MaxCutBytes/max(len(tx.Bytes), LeastTxWeight, legs*LeastLegWeight)*result)
			inQueue = max(inQueue, Queue/tx.Weight()*result)
		}
	}
	if inCut > SegmentResults || inCut < SegmentResults*4/5 || inCut+inQueue > SubBlockResults || inCut+inQueue < SubBlockResults*4/5 {
		t.Errorf("a cut gives up to %d MiB and a queue %d, and the bounds are %d and %d for both", inCut>>20, inQueue>>20, SegmentResults>>20, SubBlockResults>>20)
	}
}

func TestTheTypeScriptClientTakesTheLargestPage(t *testing.T) {
	source := string(must.Get(os.ReadFile("../../../clients/typescript/src/net/node.ts")))
	if want := "const pageBytes = " + strconv.Itoa(Page>>20) + " << 20;"; !strings.Contains(source, want) {
		t.Errorf("it lacks %q", want)
	}
}
