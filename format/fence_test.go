package format_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
)

var fences = format.Fences{{Validator: 1, Height: 5}, {Validator: 200, Height: 3, Mark: 1}}

func fenced(fences ...format.Fence) *format.Manifest {
	m := *manifest
	m.Fences = fences
	return &m
}

func TestFencesEndAManifestAndHaveOneEncoding(t *testing.T) {
	plain, encoded := manifest.Encode(), fenced(fences...).Encode()
	if tail, _ := bytes.CutPrefix(encoded, plain); !bytes.Equal(tail, []byte{2, 1, 5, 0, 200, 1, 3, 1}) {
		t.Errorf("they are encoded as %v", tail)
	}
	if m, err := format.ParseManifest(encoded); err != nil || !slices.Equal(m.Fences, fences) {
		t.Errorf("they are not read back: %v", err)
	}
	for name, tail := range map[string][]byte{"empty": {0}, "unsorted": {2, 2, 5, 0, 1, 5, 0}, "twice": {2, 1, 5, 0, 1, 6, 0}, "at height zero": {1, 1, 0, 0}} {
		if _, err := format.ParseManifest(slices.Concat(plain, tail)); err == nil {
			t.Errorf("%s: it parses", name)
		}
	}
}

func TestANewFenceLeavesTheOldListAsItWas(t *testing.T) {
	next := fences.With(format.Fence{Validator: 1, Height: 9}).With(format.Fence{Validator: 7, Height: 9})
	if want := (format.Fences{{Validator: 1, Height: 9}, {Validator: 7, Height: 9}, fences[1]}); !slices.Equal(next, want) || fences.Of(1).Height != 5 || fences.Of(7).Height != 0 {
		t.Errorf("%v has become %v", fences, next)
	}
}
