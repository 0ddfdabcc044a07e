package appkit

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// A layout lists where the values of a T lie in memory.
//
// Reflection runs once, when the layout is made. After that fields are reached
// by offset, which keeps records on the stack: handing one to package reflect
// would move it to the heap on every read and write. Each offset comes from T
// itself and is applied only to a *T, so the conversions below are sound.
type layout[T any] []field

type field struct {
	name       string
	shape      shape
	offset     uintptr
	size       int // of an address or byte array
	list       *list
	annotation *annotation
	since      uint64 // the rules that added it, or zero
}

type shape uint8

const (
	shapeUint shape = iota
	shapeText
	shapeAddress
	shapeArray
	shapeSlice
	shapePortion
	shapeBool
	shapeInt
	shapeList
)

func layoutOf[T any]() layout[T] {
	return layout[T](appendFields(nil, reflect.TypeFor[T](), "", 0, annotation{})).checkAdded()
}

func appendFields(fields []field, t reflect.Type, name string, offset uintptr, n annotation) []field {
	n = n.ofType(t)
	leaf := func(s shape) []field {
		return append(fields, field{name, s, offset, int(t.Size()), nil, &n, n.since()})
	}
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[Address]():
		return leaf(shapeAddress)
	case t == reflect.TypeFor[Portion]():
		return leaf(shapePortion)
	case kind == reflect.Uint64:
		return leaf(shapeUint)
	case kind == reflect.Int64:
		return leaf(shapeInt)
	case kind == reflect.Bool:
		return leaf(shapeBool)
	case kind == reflect.String:
		return leaf(shapeText)
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return leaf(shapeSlice)
	case kind == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		return leaf(shapeArray)
	case kind == reflect.Slice && n.depth < maxListDepth && t.Elem().Size() > 0:
		fields = leaf(shapeList)
		fields[len(fields)-1].list = &list{t, appendFields(nil, t.Elem(), "", 0, annotation{tags: n.tags, depth: n.depth + 1}), t.Elem().Size()}
	case kind == reflect.Array:
		for i := range uintptr(t.Len()) {
			fields = appendFields(fields, t.Elem(), name, offset+i*t.Elem().Size(), n.ofElement(int(i), t.Len()))
		}
	case kind == reflect.Struct:
		for f := range t.Fields() {
			fields = appendFields(fields, f.Type, f.Name, offset+f.Offset, n.ofField(f))
		}
	default:
		panic(fmt.Sprintf("appkit: a record cannot hold %s %v", cmp.Or(name, "a"), t))
	}
	return fields
}

// String lists the fields, each after a space, as in " to:address amount:number".
func (l layout[T]) String() string {
	var b strings.Builder
	for _, f := range l {
		kind := [...]string{"number", "text", "address", fmt.Sprint(f.size, "bytes"), "bytes", "number|all", "true|false", "integer", "list"}[f.shape]
		if f.list != nil {
			kind += "(" + layout[T](f.list.fields).String()[1:] + ")"
		}
		b.WriteString(" " + strings.TrimPrefix(strings.ToLower(f.name)+":"+kind, ":"))
	}
	return b.String()
}

// append appends what [format.Values.Append] would. It may spoil the rest of b's capacity.
func (l layout[T]) append(b []byte, record *T) []byte {
	return appendValues(b, l.written(record), unsafe.Pointer(record))
}

func appendValues(b []byte, fields []field, record unsafe.Pointer) []byte {
	for i := range fields {
		f := &fields[i]
		switch at := unsafe.Add(record, f.offset); f.shape {
		case shapeUint:
			if cap(b)-len(b) < numberWidth {
				b = slices.Grow(b, numberWidth)
			}
			room := (*[numberWidth]byte)(b[len(b):cap(b)])
			room[0] = byte(format.KindUint)
			b = b[:len(b)+1+codec.PutUint((*[numberWidth - 1]byte)(room[1:]), *(*uint64)(at))]
		case shapeText:
			if !isText(*(*string)(at)) {
				panic("appkit: text is not UTF-8")
			}
			b = codec.AppendBytes(append(b, byte(format.KindText)), *(*string)(at))
		case shapeAddress:
			b = append(append(b, byte(format.KindAddress)), (*Address)(at)[:]...)
		case shapeArray:
			b = codec.AppendBytes(append(b, byte(format.KindBytes)), unsafe.Slice((*byte)(at), f.size))
		case shapeSlice:
			b = codec.AppendBytes(append(b, byte(format.KindBytes)), *(*[]byte)(at))
		case shapePortion:
			b = (*Portion)(at).Value().Append(b)
		case shapeBool:
			b = Bool(*(*bool)(at)).Append(b)
		case shapeInt:
			b = Int(*(*int64)(at)).Append(b)
		case shapeList:
			b = f.list.append(b, at)
		}
	}
	return b
}

// decode reports whether b holds exactly a T. Its strings share memory with b.
func (l layout[T]) decode(b []byte) (record T, ok bool) {
	if rest, ok := cutFields(l, unsafe.Pointer(&record), b); !ok || len(rest) > 0 {
		return *new(T), false
	}
	return record, true
}

// cutFields decodes the front of b. It is not generic, so that its reader stays on the stack wherever a
// layout is instantiated.
func cutFields(fields []field, record unsafe.Pointer, b []byte) (_ []byte, ok bool) {
	for i := range fields {
		f := &fields[i]
		at := unsafe.Add(record, f.offset)
		// Most fields are numbers, which need not pass through a value.
		if f.shape == shapeUint && len(b) > 0 && format.Kind(b[0]) == format.KindUint {
			n, size := codec.CutUint(b[1:])
			if size == 0 {
				return nil, false
			}
			*(*uint64)(at), b = n, b[1+size:]
			continue
		}
		// Nor need a short name or an address.
		if f.shape == shapeText && len(b) > 1 && format.Kind(b[0]) == format.KindText && b[1] < utf8.RuneSelf && int(b[1]) <= len(b)-2 {
			text := codec.String(b[2 : 2+int(b[1])])
			if !isText(text) {
				return nil, false
			}
			*(*string)(at), b = text, b[2+len(text):]
			continue
		}
		if f.shape == shapeAddress && len(b) >= addressBytes && format.Kind(b[0]) == format.KindAddress {
			*(*Address)(at), b = Address(b[1:]), b[addressBytes:]
			continue
		}
		if f.since > 0 && len(b) == 0 {
			break
		}
		value, rest, err := format.CutValue(b)
		if f.shape == shapeList && err == nil && value.Kind == format.KindUint {
			b, ok = f.list.decode(at, value.Uint, rest)
		} else {
			b, ok = rest, err == nil && f.store(at, &value)
		}
		if !ok {
			return nil, false
		}
	}
	return b, true
}

// isText is [utf8.ValidString], but spares a call for the names of a few letters that most texts are.
func isText(s string) bool {
	if len(s) > 8 {
		return utf8.ValidString(s)
	}
	var all byte
	for i := range len(s) {
		all |= s[i]
	}
	return all < utf8.RuneSelf || utf8.ValidString(s)
}

// store reports whether v is of the field's kind, and if so writes it at its place.
func (f *field) store(at unsafe.Pointer, v *format.Value) bool {
	switch {
	case f.shape == shapeText && v.Kind == format.KindText:
		*(*string)(at) = v.Data
	case f.shape == shapeAddress && v.Kind == format.KindAddress,
		f.shape == shapeArray && v.Kind == format.KindBytes && len(v.Data) == f.size:
		copy(unsafe.Slice((*byte)(at), f.size), v.Data)
	case f.shape == shapeSlice && v.Kind == format.KindBytes:
		*(*[]byte)(at) = []byte(v.Data)
	case f.shape == shapePortion && v.Kind == format.KindUint:
		*(*Portion)(at) = Exactly(v.Uint)
	case f.shape == shapePortion && *v == All().Value():
		*(*Portion)(at) = All()
	case f.shape == shapeBool && (*v == Bool(true) || *v == Bool(false)):
		*(*bool)(at) = *v == Bool(true)
	case f.shape == shapeInt:
		n, ok := intOf(v)
		*(*int64)(at) = n
		return ok
	default:
		return false
	}
	return true
}
