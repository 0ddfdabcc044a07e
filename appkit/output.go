package appkit

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/format"
)

// An output collects what a leg returns and emits. Its buffers serve one leg after another.
type output struct {
	call           []byte // the leg's, which sets the limit; nil if the rules keep no outputs
	data           []byte
	values, events [][]byte // in data
	framed         int      // their bytes, each with its length
	dropsEvents    bool     // an event that does not fit is left out, and does not end the leg
}

func (o *output) reset(call []byte) {
	*o = output{call, o.data[:0], o.values[:0], o.events[:0], 0, false}
}

// keep adds to list what extended has beyond o.data, and reports whether the output still fits.
func (o *output) keep(list *[][]byte, extended []byte) bool {
	item := extended[len(o.data):]
	*list, o.data = append(*list, item), extended
	o.framed += uintBytes(len(item)) + len(item)
	return o.fits()
}

func (o *output) fits() bool {
	return len(o.values) <= format.MaxValues && uintBytes(len(o.values))+uintBytes(len(o.events))+o.framed <= o.limit()
}

func uintBytes(n int) int { return protowire.SizeVarint(uint64(n)) }

func (o *output) limit() int { return len(o.call) + format.OutputSlack }

// An overflow is the panic that ends a leg with [CodeOutput].
type overflow struct{ *Rejection }

func (o *output) overflow(place string) overflow {
	return overflow{&Rejection{CodeOutput, fmt.Sprintf("with %s the output has over the %d bytes that this call allows", place, o.limit())}}
}

// Returning is like [Method] for a function that returns values, which are the fields of R.
// The receipt proves them. It panics if R has over [format.MaxValues] fields.
func Returning[A, R any](run func(*Leg, A) (R, error)) func(*Leg) error {
	takes, gives := layoutOf[A](), layoutOf[R]()
	if len(gives) > format.MaxValues {
		panic(fmt.Sprintf("appkit: a method returns at most %d values, not%s", format.MaxValues, gives))
	}
	return func(leg *Leg) error {
		if leg.survey != nil {
			return leg.survey.found(leg.Method, takes, gives)
		}
		takes := takes.under(leg.Rules)
		args, ok := takes.decode(leg.args)
		if !ok {
			return Reject(CodeMalformed, "want %s%s", leg.Method, takes)
		}
		result, err := run(leg, args)
		if err != nil || leg.output.call == nil || len(gives) == 0 {
			return err
		}
		leg.scratch = gives.append(leg.scratch[:0], &result)
		return leg.output.keepValues(leg.scratch)
	}
}

// Return adds values to the leg's output, for a method that has no fixed list of them. Others use [Returning].
func (l *Leg) Return(values ...format.Value) error {
	if l.output.call == nil {
		return nil
	}
	return l.output.keepValues(format.Values(values).Append(nil))
}

// keepValues returns encoded values, of which a list has made several.
func (o *output) keepValues(encoded []byte) error {
	for len(encoded) > 0 {
		_, rest, _ := format.CutValue(encoded)
		switch fits := o.keep(&o.values, append(o.data, encoded[:len(encoded)-len(rest)]...)); {
		case len(o.values) > format.MaxValues:
			return Reject(CodeOutput, "with its lists the method returns over %d values", format.MaxValues)
		case !fits:
			return o.overflow(fmt.Sprint("value ", len(o.values)-1)).Rejection
		}
		encoded = rest
	}
	return nil
}

// An Event is a kind of fact that legs report, with the fields of E. Like a [Table] it is
// declared once, as a package variable. It is encoded as a [format.Call].
type Event[E any] struct {
	name   string
	prefix []byte
	fields layout[E]
}

// NewEvent returns the event called name. It panics unless name is a [format.ValidName]
// and E a record type.
func NewEvent[E any](name string) *Event[E] {
	if !format.ValidName(name) {
		panic(fmt.Sprintf("appkit: %q cannot name an event", name))
	}
	return &Event[E]{name, format.EncodeCall(name), layoutOf[E]()}
}

// Encode returns an event as [Event.Emit] would add it.
func (e *Event[E]) Encode(event E) []byte { return e.fields.append(bytes.Clone(e.prefix), &event) }

// Parse decodes one of the events of [format.Output.Lists], and reports whether it is of this kind.
func (e *Event[E]) Parse(encoded []byte) (event E, ok bool) {
	if fields, named := bytes.CutPrefix(encoded, e.prefix); named {
		return e.fields.decode(fields)
	}
	return event, false
}

// Emit adds an event to the leg's output, which the receipt proves if the transaction applies.
// It ends the method with [CodeOutput] if the output gets too large.
func (e *Event[E]) Emit(leg *Leg, event E) {
	o, before := &leg.output, leg.output
	switch {
	case o.call == nil || o.keep(&o.events, e.fields.append(append(o.data, e.prefix...), &event)):
	case o.dropsEvents:
		*o = before
	default:
		panic(o.overflow(fmt.Sprintf("event %d, %s,", len(o.events)-1, e.name)))
	}
}
