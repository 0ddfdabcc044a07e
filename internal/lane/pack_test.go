package lane

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/snappy"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

func TestATranscriptIsPublishedInAFractionOfItsBytes(t *testing.T) {
	var transcript format.Transcript
	for i := range 1000 {
		purse := format.Purse{}.WithAmount("USD", uint64(i)).WithObligation(format.Obligation{Issuer: "lending", Terms: "USD"})
		transcript = append(transcript, format.Entry{Bundle: format.Position{Index: i}, Purses: []format.Purse{purse, purse, {}}})
	}
	if encoded := transcript.Encode(); len(PackTranscript(encoded)) > len(encoded)/2 {
		t.Errorf("%d bytes take %d", len(encoded), len(PackTranscript(encoded)))
	}
}

func TestASmallMessageCannotUnpackToALargeTranscript(t *testing.T) {
	zeros := make([]byte, format.MaxTranscriptBytes+1)
	for name, message := range map[string][]byte{
		"it has no padding": codec.AppendBytes(nil, snappy.Encode(nil, zeros[:1<<20])),
		"it is too large":   PackTranscript(zeros),
	} {
		if _, err := UnpackTranscript(message); err == nil {
			t.Errorf("%s, and is accepted", name)
		}
	}
}

func FuzzPackedTranscript(f *testing.F) {
	f.Add([]byte{})
	f.Add(make([]byte, 4096))
	f.Add(PackTranscript(format.Transcript{{}}.Encode()))
	f.Fuzz(func(t *testing.T, b []byte) {
		if got, err := UnpackTranscript(PackTranscript(b)); err != nil || !bytes.Equal(got, b) {
			t.Errorf("it comes back as %x: %v", got, err)
		}
		if got, _ := UnpackTranscript(b); len(got) > mostShrinkage*len(b) {
			t.Errorf("%d bytes unpack to %d", len(b), len(got))
		}
	})
}
