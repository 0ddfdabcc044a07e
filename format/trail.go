package format

// A Trail verifies receipts as [Receipt.Verify] does, and remembers the hashes on the way of the
// last. Neighbours in a sub-block share all but the lowest steps, so a stream of receipts takes
// about three hashes each, and not fourteen. The zero value is ready, and serves one goroutine.
type Trail struct {
	steps [24]struct{ left, right, sum Hash } // from the root down
}

// climb is the function of that name. A nil trail remembers nothing.
func (t *Trail) climb(hash Hash, path []Sibling) Hash {
	if t == nil || len(path) > len(t.steps) {
		return climb(hash, path)
	}
	for i := range path {
		left, right := &hash, &path[i].Hash
		if path[i].Left {
			left, right = right, left
		}
		step := &t.steps[len(path)-1-i]
		if step.left != *left || step.right != *right || step.sum == (Hash{}) {
			step.left, step.right, step.sum = *left, *right, inner(*left, *right)
		}
		hash = step.sum
	}
	return hash
}
