package attest

import (
	"errors"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/base/codec"
)

// MaxFacts bounds the keys of one question, which goes to a third of the validators.
const MaxFacts = 32

// A Question is an attestation with the proofs that a validator needs in order to sign it.
type Question struct {
	format.Attestation
	account format.Address // of a row
	proofs  [][]byte       // one for each fact
}

// OfState returns a question about an application's state, as yet without keys.
func OfState(root format.Hash) Question { return Question{Attestation: format.Attestation{Root: root}} }

// Add adds a key with its value, which is empty if the key is absent, and its ICS-23 proof.
func (q *Question) Add(key, value, plain []byte) error {
	blinded, err := proof.Blind(plain)
	q.Facts, q.proofs = append(q.Facts, format.FactOf(key, value)), append(q.proofs, blinded)
	return err
}

// OfRow returns the question about an account's row, or its absence.
func OfRow(nodeRoot format.Hash, account format.Address, p format.RowProof) Question {
	fact := format.FactOf(account[:], p.Rows.Find(account))
	return Question{format.Attestation{OfRow: true, Root: nodeRoot, Facts: []format.Fact{fact}}, account, [][]byte{p.Encode()}}
}

func (q Question) encode() []byte {
	b := append(append(codec.AppendBool(nil, q.OfRow), q.Root[:]...), q.account[:]...)
	b = codec.AppendList(b, q.Facts, format.Fact.Append)
	for _, p := range q.proofs {
		b = codec.AppendBytes(b, p)
	}
	return b
}

func parseQuestion(genesis format.Hash, b []byte) (Question, error) {
	return codec.Parse(b, func(r *codec.Reader) (q Question) {
		q.Genesis, q.OfRow = genesis, r.Bool()
		r.Fill(q.Root[:])
		r.Fill(q.account[:])
		q.Facts = codec.List(r, MaxFacts, 2*len(format.Hash{}), "facts", func(r *codec.Reader) (f format.Fact) {
			r.Fill(f.Key[:])
			r.Fill(f.Value[:])
			return f
		})
		for range q.Facts {
			q.proofs = append(q.proofs, r.Bytes(r.Len(), "proof"))
		}
		return q
	})
}

// check fails unless every fact is proven. It needs no state, so a validator attests any height, however far behind it is.
func (q Question) check() error {
	for i, fact := range q.Facts {
		if err := q.checkFact(fact, q.proofs[i]); err != nil {
			return err
		}
	}
	return nil
}

func (q Question) checkFact(fact format.Fact, encoded []byte) error {
	if !q.OfRow {
		return proof.VerifyBlind(q.Root, fact.Key, fact.Value, encoded)
	}
	p, err := format.ParseRowProof(encoded)
	if err == nil {
		_, err = p.Verify(q.account, q.Root)
	}
	if err == nil && fact != format.FactOf(q.account[:], p.Rows.Find(q.account)) {
		err = errors.New("the proof is of another row")
	}
	return err
}
