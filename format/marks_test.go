package format_test

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestMarksSurviveEncodingAndCannotBeHidden(t *testing.T) {
	for _, outputs := range []format.Outputs{nil, {format.NewOutput([][]byte{{1}}, nil)}} {
		list := []format.Result{
			{ID: format.ID{1}, Outputs: outputs, Marks: format.Marks{RowCharge: 1 << 60}},
			{ID: format.ID{2}, Outputs: outputs},
			{ID: format.ID{3}, Outcome: format.Reject(0, format.CodeNoCredit, ""), Marks: format.Marks{UsedReference: true}},
		}
		made := format.Results{{Ordered: 1, List: list}}
		parsed, m := must.Get(format.ParseResults(made.Append(nil))), &format.Manifest{Height: 1, Node: format.SubBlock{Results: made.Root()}}
		for i, want := range list {
			r := must.Get(format.ParseReceipt(parsed.Receipt(1, format.NodePart, 0, i).Append(nil)))
			if err := r.Verify(m); err != nil || r.Marks() != want.Marks || r.HasOutputs() != (want.Outputs != nil) {
				t.Errorf("receipt %d has the marks %+v, and gives %v", i, r.Marks(), err)
			}
			at := 2 * len(want.Outputs)
			if r.Path = slices.Delete(r.Path, at, at+1); r.Verify(m) == nil {
				t.Errorf("receipt %d verifies without its marks", i)
			}
		}
	}
}
