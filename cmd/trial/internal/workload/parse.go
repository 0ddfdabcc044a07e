package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"tidewater.example/megablock/internal/base/usertext"
)

// Parse reads a workload, fills in the defaults and validates it.
func Parse(data []byte) (*Workload, error) {
	var tree any
	if err := usertext.DecodeJSON(data, &tree); err != nil {
		return nil, err
	}
	if err := conform("workload", tree, reflect.TypeFor[Workload]()); err != nil {
		return nil, err
	}
	w := &Workload{Drain: 30}
	if err := json.Unmarshal(data, w); err != nil {
		return nil, err
	}
	if err := w.validate(); err != nil {
		return nil, err
	}
	return w, nil
}

// conform finds what package json lets pass: fields that are unknown, missing,
// null or in another case, and arrays of the wrong length. Values of the wrong
// type are left for it to report.
func conform(path string, value any, t reflect.Type) error {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	var errs []error
	switch value := value.(type) {
	case nil:
		return fmt.Errorf("%s: is null", path)
	case []any:
		if t.Kind() == reflect.Array && len(value) != t.Len() {
			return fmt.Errorf("%s: want %d elements", path, t.Len())
		}
		if t.Kind() == reflect.Array || t.Kind() == reflect.Slice {
			for i, element := range value {
				errs = append(errs, conform(fmt.Sprintf("%s[%d]", path, i), element, t.Elem()))
			}
		}
	case map[string]any:
		if t.Kind() == reflect.Struct {
			return conformStruct(path, value, t)
		}
		if t.Kind() == reflect.Map {
			for _, key := range slices.Sorted(maps.Keys(value)) {
				errs = append(errs, conform(path+"."+key, value[key], t.Elem()))
			}
		}
	}
	return errors.Join(errs...)
}

func conformStruct(path string, object map[string]any, t reflect.Type) error {
	var errs []error
	unknown := maps.Clone(object)
	for field := range t.Fields() {
		name := field.Tag.Get("json")
		delete(unknown, name)
		if value, ok := object[name]; ok {
			errs = append(errs, conform(path+"."+name, value, field.Type))
		} else if field.Tag.Get("must") == "exist" {
			errs = append(errs, fmt.Errorf("%s: missing field %q", path, name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unknown)) {
		errs = append(errs, fmt.Errorf("%s: unknown field %q", path, name))
	}
	return errors.Join(errs...)
}

// DefaultStream returns a stream that has only its defaults.
func DefaultStream() Stream {
	uniform := Keys{Range: [2]float64{0, 1}}
	return Stream{Senders: uniform, Targets: uniform, Depth: 10}
}

// UnmarshalJSON fills in a stream's defaults.
func (s *Stream) UnmarshalJSON(data []byte) error {
	type plain Stream
	*s = DefaultStream()
	return json.Unmarshal(data, (*plain)(s))
}

var defaultRetry = Retry{After: 3000, Tries: 20}

// UnmarshalJSON fills in a retry's defaults.
func (r *Retry) UnmarshalJSON(data []byte) error {
	type plain Retry
	*r = defaultRetry
	return json.Unmarshal(data, (*plain)(r))
}

// UnmarshalJSON accepts a number, or the two ends of a ramp.
func (l *Load) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, &l.Start) == nil {
		l.End = l.Start
		return nil
	}
	var ramp []float64
	if json.Unmarshal(data, &ramp) != nil || len(ramp) != 2 {
		return fmt.Errorf("load %s: want a number or [start, end]", data)
	}
	l.Start, l.End = ramp[0], ramp[1]
	return nil
}
