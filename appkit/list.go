package appkit

import (
	"bytes"
	"cmp"
	"reflect"
	"strconv"
	"strings"
	"unsafe"

	"tidewater.example/megablock/format"
)

// This file has the shapes of field that are no single kind of value. They are made of the
// four kinds, so any tool can read and write them.

// maxListDepth bounds lists within lists, and so ends a type that holds itself.
const maxListDepth = 8

// A list describes a slice. It is encoded as a number, and then the fields of each element.
type list struct {
	slice  reflect.Type
	fields []field
	size   uintptr // of an element
}

// elementsAt returns the slice at an address, as its first element and its length.
func elementsAt(at unsafe.Pointer) (unsafe.Pointer, uintptr) {
	header := *(*[]byte)(at)
	return unsafe.Pointer(unsafe.SliceData(header)), uintptr(len(header))
}

func (l *list) append(b []byte, at unsafe.Pointer) []byte {
	first, count := elementsAt(at)
	b = format.Uint(uint64(count)).Append(b)
	for i := range count {
		b = appendValues(b, l.fields, unsafe.Add(first, i*l.size))
	}
	return b
}

// decode decodes so many elements from the front of b into the slice at an address.
func (l *list) decode(at unsafe.Pointer, count uint64, b []byte) (rest []byte, ok bool) {
	const leastValueBytes = 2
	if count == 0 || count > uint64(len(b)/(leastValueBytes*len(l.fields))) {
		return b, count == 0
	}
	first := reflect.MakeSlice(l.slice, int(count), int(count)).UnsafePointer()
	*(*[]byte)(at) = unsafe.Slice((*byte)(first), count)
	for i := range uintptr(count) {
		if b, ok = cutFields(l.fields, unsafe.Add(first, i*l.size), b); !ok {
			return nil, false
		}
	}
	return b, true
}

// Bool returns a boolean as an argument of a call: the text true or false.
func Bool(b bool) format.Value { return format.Text(strconv.FormatBool(b)) }

// Int returns a signed integer as an argument of a call: a number, or if it is negative its decimal text.
func Int(n int64) format.Value {
	if n < 0 {
		return format.Text(strconv.FormatInt(n, 10))
	}
	return format.Uint(uint64(n))
}

// intOf is the inverse of [Int].
func intOf(v *format.Value) (int64, bool) {
	n := int64(v.Uint)
	if v.Kind == format.KindText {
		n, _ = strconv.ParseInt(v.Data, 10, 64)
	}
	return n, Int(n) == *v
}

// compare orders records by their first field that differs: numbers by size, and the rest by their bytes.
// They have neither a list nor a portion.
func (l layout[T]) compare(a, b T) int {
	for i := range l {
		f, order := &l[i], 0
		switch x, y := unsafe.Add(unsafe.Pointer(&a), f.offset), unsafe.Add(unsafe.Pointer(&b), f.offset); f.shape {
		case shapeUint:
			order = cmp.Compare(*(*uint64)(x), *(*uint64)(y))
		case shapeInt:
			order = cmp.Compare(*(*int64)(x), *(*int64)(y))
		case shapeText:
			order = strings.Compare(*(*string)(x), *(*string)(y))
		case shapeSlice:
			order = bytes.Compare(*(*[]byte)(x), *(*[]byte)(y))
		default:
			order = bytes.Compare(unsafe.Slice((*byte)(x), f.size), unsafe.Slice((*byte)(y), f.size))
		}
		if order != 0 {
			return order
		}
	}
	return 0
}
