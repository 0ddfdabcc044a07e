// Package protoweight tells what a protobuf message would take in memory, before it is decoded.
//
// A limit on a message's bytes is not enough. Two bytes make an empty member of a
// list, which takes from 16 to over 100 once decoded. So the members are weighed
// first, without allocating, and a message is refused if they would take more
// than its own size and a fixed slack.
package protoweight

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// About what one takes in memory, apart from its content.
const (
	MessageWeight = 128
	BytesWeight   = 24
	NumberWeight  = 8
)

// ErrTooDense means that a message is over its limit.
var ErrTooDense = errors.New("too many members for a message of this size")

// ErrGroup refuses the one kind of field that could nest without a schema.
var ErrGroup = errors.New("a group, which no schema here has")

// A Limit says which messages may be decoded.
type Limit struct {
	// Slack is how much more than its own size a message's members may weigh.
	Slack int
	// Strict refuses unknown fields of the binary encoding.
	Strict bool
}

// Check returns an error unless a message in the binary encoding is within the limit.
func (l Limit) Check(b []byte, schema protoreflect.MessageDescriptor) error {
	s := scale{left: len(b) + l.Slack, strict: l.Strict}
	return s.weigh(b, schema)
}

// CheckJSON is Check for a message in JSON.
func (l Limit) CheckJSON(b []byte) error {
	if weighJSON(b) > len(b)+l.Slack {
		return ErrTooDense
	}
	return nil
}

// A scale weighs one message in the binary encoding.
type scale struct {
	left   int
	strict bool
}

// weigh recurses only as deep as the schema, in which no message contains itself.
func (s *scale) weigh(b []byte, schema protoreflect.MessageDescriptor) error {
	fields := schema.Fields()
	for len(b) > 0 {
		number, wire, n := protowire.ConsumeTag(b)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if wire == protowire.StartGroupType {
			return ErrGroup
		}
		b = b[n:]
		n = protowire.ConsumeFieldValue(number, wire, b)
		if n < 0 {
			return protowire.ParseError(n)
		}
		switch field := fields.ByNumber(number); {
		case field != nil && accepts(field, wire):
			if err := s.weighField(b[:n], field, wire); err != nil {
				return err
			}
		case s.strict:
			return fmt.Errorf("%s has no field %d of wire type %d", schema.Name(), number, wire)
		}
		b = b[n:]
	}
	return nil
}

func (s *scale) weighField(value []byte, field protoreflect.FieldDescriptor, wire protowire.Type) error {
	switch {
	case field.Message() != nil:
		if err := s.add(MessageWeight); err != nil {
			return err
		}
		content, _ := protowire.ConsumeBytes(value)
		return s.weigh(content, field.Message())
	case !field.IsList():
		return nil
	case wireType(field) == protowire.BytesType:
		return s.add(BytesWeight)
	case wire == protowire.BytesType:
		return s.add(NumberWeight * len(value)) // packed numbers take a byte or more each
	default:
		return s.add(NumberWeight)
	}
}

func (s *scale) add(weight int) error {
	s.left -= weight
	if s.left < 0 {
		return ErrTooDense
	}
	return nil
}

// accepts reports whether protobuf takes a value for the field's. It treats any
// other as an unknown field.
func accepts(field protoreflect.FieldDescriptor, wire protowire.Type) bool {
	return wire == wireType(field) || field.IsList() && wire == protowire.BytesType
}

func wireType(field protoreflect.FieldDescriptor) protowire.Type {
	switch field.Kind() {
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	default:
		return protowire.VarintType
	}
}

// weighJSON needs no schema: outside strings, every message starts with a brace,
// and every member of a list follows a bracket or a comma.
func weighJSON(b []byte) (weight int) {
	quoted := false
	for i := 0; i < len(b); i++ {
		switch c := b[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == '{':
			weight += MessageWeight
		case c == '[', c == ',':
			weight += BytesWeight
		}
	}
	return weight
}
