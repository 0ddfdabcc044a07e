package format

import (
	"slices"
	"strings"
)

// paddedMethods are those of an EVM instance, whose calls buy gas with their bytes.
var paddedMethods = []string{"send", "call", "eth_signed", "deposit", "withdraw"}

// IsPadding reports whether a value is padding if it comes last in a call to an EVM
// instance: a text of nothing but dots. At the end it moves no feed.
func (v Value) IsPadding() bool {
	return v.Kind == KindText && v.Data != "" && strings.Trim(v.Data, ".") == ""
}

// Unpadded returns a call without its padding, which does not change what the call asks for.
// The results of an instance depend on this function.
func Unpadded(call []byte) []byte {
	method, args, err := CutMethod(call)
	for padded := slices.Contains(paddedMethods, method); padded && err == nil && len(args) > 0; {
		var last Value
		start := len(call) - len(args)
		if last, args, err = CutValue(args); err == nil && len(args) == 0 && last.IsPadding() {
			return call[:start:start]
		}
	}
	return call
}
