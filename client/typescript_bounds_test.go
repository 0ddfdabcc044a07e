package client_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/consensus/certificate"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Each reply is one field of bytes, in which every byte or two would become an object.
func TestNoEvidenceCanFillTypeScriptsMemory(t *testing.T) {
	t.Parallel()
	const size = 4 << 20
	fields := bytes.Repeat([]byte{4<<3 | byte(protowire.BytesType), 0}, size/2)
	oneResult := slices.Concat([]byte{1, 1, 1}, make([]byte, len(format.ID{})+1))
	emptyEvents := append(binary.AppendUvarint([]byte{1, 0, 0, 1, 0}, size), make([]byte, size)...)
	read := ts.Question{"bytesToRead", apitest.Notes, note("a").Key}
	for name, c := range map[string]struct {
		forge func(proto.Message)
		ts.Question
	}{
		"a certificate": {lieOnce(func(r *apiv1.GetLinksResponse) {
			header, manifest, _ := certificate.Split(r.Certificate)
			r.Certificate = certificate.Join(slices.Concat(header, fields), manifest)
		}), read},
		"a proof": {lieOnce(func(r *apiv1.QueryResponse) { r.Reads[0].Proof = fields }), read},
		"results": {lieOnce(func(r *apiv1.GetMegablockResponse) {
			r.Megablock.Parts[0].Results = slices.Concat(oneResult, emptyEvents)
		}), ts.Question{"bytesForMegablock"}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			settle(n.Chain, apitest.Write("a", "b"))
			n.corrupt(t, c.forge)
			if ratio := ts.Number(t, n.Genesis, c.Question) / size; ratio > 32 {
				t.Errorf("it takes %d bytes for each that was sent", ratio)
			} else {
				t.Log(ratio)
			}
		})
	}
}

func lieOnce[M proto.Message](forge func(M)) func(proto.Message) {
	var once sync.Once
	return lie(func(m M) { once.Do(func() { forge(m) }) })
}
