package format

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater.example/megablock/internal/base/codec"
)

// A Kind is the type of a [Value], and the first byte of its encoding.
type Kind uint8

// The kinds of value, with their readable forms.
const (
	KindUint    Kind = iota + 1 // 100
	KindText                    // USD or "any text"
	KindAddress                 // @ and 64 hexadecimal digits
	KindBytes                   // 0x and hexadecimal digits
)

// A Value is an argument of a call or a field of a record. It describes itself,
// so that any tool can read and print it without knowing the application.
type Value struct {
	Kind Kind
	Uint uint64 // for KindUint
	Data string // for the other kinds
}

// Uint returns n as a value.
func Uint(n uint64) Value { return Value{Kind: KindUint, Uint: n} }

// Text returns s as a value.
func Text(s string) Value { return Value{Kind: KindText, Data: s} }

// Bytes returns b as a value.
func Bytes(b []byte) Value { return Value{Kind: KindBytes, Data: string(b)} }

// Value returns the address as a value.
func (a Address) Value() Value { return Value{Kind: KindAddress, Data: string(a[:])} }

// Address returns the address in a value of [KindAddress].
func (v Value) Address() (a Address) {
	copy(a[:], v.Data)
	return a
}

// Append appends the value's encoding to b.
func (v Value) Append(b []byte) []byte {
	b = append(b, byte(v.Kind))
	switch v.Kind {
	case KindUint:
		return codec.AppendUint(b, v.Uint)
	case KindAddress:
		return append(b, v.Data...)
	default:
		return codec.AppendBytes(b, v.Data)
	}
}

// CutValue decodes the value at the front of b, and returns what follows it.
// It does not allocate.
func CutValue(b []byte) (v Value, rest []byte, err error) {
	if len(b) > 0 && Kind(b[0]) == KindUint { // Most are numbers, which need no reader.
		if n, size := codec.CutUint(b[1:]); size > 0 {
			return Uint(n), b[1+size:], nil
		}
	}
	r := codec.NewReader(b)
	switch v.Kind = Kind(r.Byte()); v.Kind {
	case KindUint:
		v.Uint = r.Uint()
	case KindAddress:
		v.Data = codec.String(r.Take(len(Address{})))
	case KindText, KindBytes:
		v.Data = r.View(len(b), "value")
	default:
		r.Fail("unknown kind of value")
	}
	if v.Kind == KindText && !utf8.ValidString(v.Data) {
		r.Fail("text is not UTF-8")
	}
	return v, b[len(b)-r.Len():], r.Err()
}

// ParseValue decodes exactly one value.
func ParseValue(b []byte) (Value, error) {
	v, rest, err := CutValue(b)
	if err == nil {
		err = codec.NewReader(rest).Close()
	}
	return v, err
}

// String returns the readable form, which [ReadValue] reads back.
func (v Value) String() string {
	switch {
	case v.Kind == KindUint:
		return strconv.FormatUint(v.Uint, 10)
	case v.Kind == KindAddress:
		return "@" + v.Address().String()
	case v.Kind == KindBytes:
		return "0x" + hex.EncodeToString([]byte(v.Data))
	case ValidName(v.Data) && unicode.IsLetter(rune(v.Data[0])):
		return v.Data
	}
	return strconv.Quote(v.Data)
}

// ReadValue reads one value in its readable form. A word that is no number,
// address, byte string or quoted text stands for itself as text.
func ReadValue(word string) (Value, error) {
	var (
		v   = Text(word)
		err error
	)
	switch {
	case strings.HasPrefix(word, "@"):
		var a Address
		err = a.UnmarshalText([]byte(word[1:]))
		v = a.Value()
	case strings.HasPrefix(word, "0x"):
		var b []byte
		b, err = hex.DecodeString(word[2:])
		v = Bytes(b)
	case strings.HasPrefix(word, `"`):
		v.Data, err = strconv.Unquote(word)
	case word != "" && strings.Trim(word, "0123456789") == "":
		v = Uint(0)
		v.Uint, err = strconv.ParseUint(word, 10, 64)
	}
	if err != nil {
		return Value{}, fmt.Errorf("value %s: %w", word, err)
	}
	return v, nil
}

// Values are the arguments of a call or the fields of a record. They are
// encoded one after another, without a count.
type Values []Value

// Append appends the values' encoding to b.
func (vs Values) Append(b []byte) []byte {
	for _, v := range vs {
		b = v.Append(b)
	}
	return b
}

// ParseValues decodes values up to the end of b.
func ParseValues(b []byte) (Values, error) {
	var vs Values
	for len(b) > 0 {
		v, rest, err := CutValue(b)
		if err != nil {
			return nil, err
		}
		vs, b = append(vs, v), rest
	}
	return vs, nil
}

func (vs Values) String() string {
	words := make([]string, len(vs))
	for i, v := range vs {
		words[i] = v.String()
	}
	return strings.Join(words, " ")
}

// A Call is a name with arguments. Applications written on appkit use it for
// their legs, their queries and the keys of their state.
type Call struct {
	Method string
	Args   Values
}

// EncodeCall returns the encoding of a call.
func EncodeCall(method string, args ...Value) []byte {
	return Call{method, args}.Append(make([]byte, 0, 64))
}

// Append appends the call's encoding to b.
func (c Call) Append(b []byte) []byte { return c.Args.Append(codec.AppendBytes(b, c.Method)) }

// CutMethod decodes the method at the front of an encoded call, and returns the
// encoded arguments that follow it. It does not allocate.
func CutMethod(b []byte) (method string, args []byte, err error) {
	r := codec.NewReader(b)
	method = readName(r, "method name")
	return method, b[len(b)-r.Len():], r.Err()
}

// ParseCall decodes a call.
func ParseCall(b []byte) (Call, error) {
	method, rest, err := CutMethod(b)
	if err != nil {
		return Call{}, err
	}
	args, err := ParseValues(rest)
	return Call{method, args}, err
}

// String returns the readable form, such as "transfer @3f…9c USD 100".
func (c Call) String() string { return strings.TrimSpace(c.Method + " " + c.Args.String()) }
