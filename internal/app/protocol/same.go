package protocol

import "bytes"

// Work may be reused only for a request that the application could not tell from the first. So
// these functions compare what would be sent, and a new field counts as soon as the encoder has it.

// SameItems reports whether two lists would reach an application as the same bytes, even if it asks for contexts.
func SameItems(a, b []Item) bool {
	if len(a) != len(b) {
		return false
	}
	var x, y []byte
	for i := range a {
		if x, y = appendItem(x[:0], 1, &a[i]), appendItem(y[:0], 1, &b[i]); !bytes.Equal(x, y) {
			return false
		}
		for j := range a[i].Legs {
			if !a[i].Legs[j].Place.Equal(b[i].Legs[j].Place) {
				return false
			}
		}
	}
	return true
}

// Setting returns what the request's items run under: all but the items, and the fields that decide no result.
func (r ExecuteRequest) Setting() ExecuteRequest {
	r.Items, r.Release, r.Budget, r.Seal = nil, nil, 0, false
	return r
}

// SameSetting reports whether two requests have the same [ExecuteRequest.Setting].
func SameSetting(a, b ExecuteRequest) bool {
	a, b = a.Setting(), b.Setting()
	return bytes.Equal(encodeRequest(&a), encodeRequest(&b))
}
