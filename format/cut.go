package format

import "fmt"

// ParseBatches decodes the batches of a cut, in its order, and checks that they are exactly those.
func (c Cut) ParseBatches(encoded [][]byte) ([]*Batch, error) {
	batches, first := make([]*Batch, len(encoded)), 0
	for _, run := range c {
		if first+run.Count > len(encoded) {
			return nil, fmt.Errorf("%w: too few batches", ErrMalformed)
		}
		for i, want := first+run.Count-1, run.Tip; i >= first; i-- {
			batch, err := ParseBatch(encoded[i])
			if err != nil {
				return nil, err
			}
			if batch.Digest != want {
				return nil, fmt.Errorf("%w: batch %d is not the cut's", ErrMalformed, i)
			}
			batches[i], want = batch, batch.Prev
		}
		first += run.Count
	}
	if first < len(encoded) {
		return nil, fmt.Errorf("%w: too many batches", ErrMalformed)
	}
	return batches, nil
}
