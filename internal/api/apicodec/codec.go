// Package apicodec decodes the API's messages within a bound on memory, on a
// node and in a client alike.
//
// A limit on a message's bytes is not enough. Two bytes make an empty member of a
// list, which takes from 16 to over 100 once decoded. So the members are weighed
// first, without allocating, and a message is refused if they would take more
// than its own size and a fixed slack.
package apicodec

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// About what one takes in memory, apart from its content.
const (
	messageWeight = 128
	bytesWeight   = 24
	numberWeight  = 8
)

var (
	errTooDense = errors.New("too many members for a message of this size")
	errGroup    = errors.New("the API has no groups") // which would nest without a schema
)

type binaryCodec struct {
	slack  int
	strict bool // refuses unknown fields
}

func (binaryCodec) Name() string { return "proto" }

func (binaryCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

// A recyclingCodec lets Connect reuse its buffers. It is not for a node, where a
// small reply that nobody reads would hold the buffer of a large one.
type recyclingCodec struct{ binaryCodec }

func (recyclingCodec) MarshalAppend(b []byte, m any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(b, m.(proto.Message))
}

func (c binaryCodec) Unmarshal(b []byte, m any) error {
	message := m.(proto.Message)
	s := scale{left: len(b) + c.slack, strict: c.strict}
	if err := s.weigh(b, message.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(b, message)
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
			return errGroup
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
		if err := s.add(messageWeight); err != nil {
			return err
		}
		content, _ := protowire.ConsumeBytes(value)
		return s.weigh(content, field.Message())
	case !field.IsList():
		return nil
	case wireType(field) == protowire.BytesType:
		return s.add(bytesWeight)
	case wire == protowire.BytesType:
		return s.add(numberWeight * len(value)) // packed numbers take a byte or more each
	default:
		return s.add(numberWeight)
	}
}

func (s *scale) add(weight int) error {
	s.left -= weight
	if s.left < 0 {
		return errTooDense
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

type jsonCodec struct {
	name  string
	slack int
}

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

func (c jsonCodec) Unmarshal(b []byte, m any) error {
	if weighJSON(b) > len(b)+c.slack {
		return errTooDense
	}
	return protojson.Unmarshal(b, m.(proto.Message))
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
			weight += messageWeight
		case c == '[', c == ',':
			weight += bytesWeight
		}
	}
	return weight
}
