package model

import (
	"reflect"

	"tidewater.example/megablock/format"
)

// An added is a number that later rules have put at the end of a record, which leaves it out while it is zero.
type added uint64

// fields lists the fields of a key or a record in order, with structs and
// arrays of numbers opened up.
func fields(v reflect.Value, list []any) []any {
	switch field := v.Addr().Interface().(type) {
	case *uint64, *added, *[]uint64, *string, *blob, *format.Address, *format.Hash:
		return append(list, field)
	}
	if v.Kind() == reflect.Array {
		for i := range v.Len() {
			list = fields(v.Index(i), list)
		}
		return list
	}
	for i := range v.NumField() {
		list = fields(v.Field(i), list)
	}
	return list
}

func encode[T any](record T) (values format.Values) {
	for _, field := range fields(reflect.ValueOf(&record).Elem(), nil) {
		switch field := field.(type) {
		case *uint64:
			values = append(values, format.Uint(*field))
		case *added:
			if *field != 0 {
				values = append(values, format.Uint(uint64(*field)))
			}
		case *[]uint64: // No key has a list, nor any record with money, so none is decoded.
			values = append(values, format.Uint(uint64(len(*field))))
			for _, n := range *field {
				values = append(values, format.Uint(n))
			}
		case *string:
			values = append(values, format.Text(*field))
		case *blob:
			values = append(values, format.Bytes([]byte(*field)))
		case *format.Address:
			values = append(values, field.Value())
		case *format.Hash:
			values = append(values, format.Bytes(field[:]))
		}
	}
	return values
}

// decode fills in record, and reports whether the values are its encoding.
func decode[T any](values format.Values, record *T) bool {
	list := fields(reflect.ValueOf(record).Elem(), nil)
	if len(list) < len(values) {
		return false
	}
	for i, field := range list[:len(values)] {
		switch field := field.(type) {
		case *uint64:
			*field = values[i].Uint
		case *added:
			*field = added(values[i].Uint)
		case *string:
			*field = values[i].Data
		case *blob:
			*field = blob(values[i].Data)
		case *format.Address:
			*field = values[i].Address()
		case *format.Hash:
			copy(field[:], values[i].Data)
		}
	}
	return string(encode(*record).Append(nil)) == string(values.Append(nil))
}
