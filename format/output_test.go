package format_test

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

var (
	output  = format.NewOutput([][]byte{format.Uint(98).Append(nil)}, [][]byte{format.EncodeCall("filled", format.Uint(7), format.Text("USD"))})
	outputs = format.Outputs{{}, output}

	transcriptWithOutputs = format.Transcript{
		transcript[0],
		{Bundle: format.Position{Ordered: 5, Index: 2}, Purses: []format.Purse{purse, {}}, Outputs: outputs},
		{Bundle: format.Position{Ordered: 5, Index: 3}, Purses: []format.Purse{purse}, Outputs: outputs[1:], Outcome: rejection},
	}
	resultsWithOutputs = format.Results{
		{Ordered: 4, List: []format.Result{{ID: format.ID{31: 1}, Outputs: outputs[1:]}}},
		{Ordered: 5, List: []format.Result{{ID: single.ID}, {ID: bundle.ID, Outputs: outputs}, {ID: format.ID{31: 3}, Outcome: rejection}}},
	}
)

func TestOutputsCannotBeHiddenOrMadeUp(t *testing.T) {
	m := sealed(format.Manifest{Height: 5, Apps: []format.SubBlock{{Results: resultsWithOutputs.Root()}}})
	offers := [][]byte{nil, outputs.Append(nil), outputs[1:].Append(nil), format.Outputs{output, {}}.Append(nil), {1, 0, 0}}
	stored := must.Get(format.ParseResults(resultsWithOutputs.Append(nil)))
	for segment, s := range resultsWithOutputs {
		for index, result := range s.List {
			sent := must.Get(format.ParseReceipt(stored.Receipt(5, 0, segment, index).Append(nil)))
			if err := sent.Verify(m); err != nil {
				t.Fatalf("a client that knows nothing of outputs: %v", err)
			}
			for _, offer := range offers {
				r := sent
				if err := r.Attach(offer); (err == nil) != slices.Equal(offer, result.Outputs.Append(nil)) {
					t.Errorf("result %d of segment %d with the outputs %x: %v", index, segment, offer, err)
				} else if r.Outputs != nil && (err == nil) != (r.Verify(m) == nil) {
					t.Errorf("Verify and Attach differ over %x", offer)
				}
			}
			if result.Outputs != nil {
				if sent.Path = sent.Path[2:]; sent.Verify(m) == nil {
					t.Error("a receipt verifies with the mark of its outputs cut off")
				}
			}
		}
	}
}

func TestOutputLimits(t *testing.T) {
	const framing = 4
	event := make([]byte, 10+format.OutputSlack-framing)
	if full := format.NewOutput(nil, [][]byte{event}); !full.Fits(make([]byte, 10)) || full.Fits(make([]byte, 9)) {
		t.Error("the limit on bytes is off")
	}
	if !format.NewOutput(make([][]byte, format.MaxValues), nil).Fits(nil) || format.NewOutput(make([][]byte, format.MaxValues+1), nil).Fits(nil) {
		t.Error("the limit on values is off")
	}
}

func TestOutputText(t *testing.T) {
	for want, o := range map[string]format.Output{
		"returned 98; emitted filled 7 USD": output,
		"emitted <1b5b>":                    format.NewOutput(nil, [][]byte{[]byte("\x1b[")}),
		"":                                  {},
	} {
		if got := o.String(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func FuzzOutputs(f *testing.F) {
	fuzzCanonical(f, format.ParseOutputs, func(os format.Outputs) []byte {
		size := os.Size()
		for i, o := range os {
			_, _, _ = o.Decode()
			_ = o.String()
			os[i] = format.NewOutput(o.Lists())
		}
		return os.Append(nil)[:size]
	}, outputs.Append(nil))
}
