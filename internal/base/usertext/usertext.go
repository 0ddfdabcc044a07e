// Package usertext reads what people write: text files, JSON, paths and addresses.
// Whatever could mean two things is an error that names the place.
package usertext

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadFile returns a text file as UTF-8, without a byte order mark.
func ReadFile(path string) ([]byte, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// DecodeJSON decodes one JSON value. It refuses an unknown key, and a key that is given twice in any case.
func DecodeJSON(text []byte, into any, options ...json.Options) error {
	err := json.Unmarshal(text, into, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true), json.JoinOptions(options...))
	at := func(offset int64, pointer jsontext.Pointer, problem error) error {
		line := 1 + bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n"))
		return &JSONError{Line: line, Pointer: string(pointer), Err: problem}
	}
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return at(e.ByteOffset, e.JSONPointer, e.Err)
	}
	e, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return at(e.ByteOffset, e.JSONPointer.Parent(), fmt.Errorf("unknown field %q", e.JSONPointer.LastToken()))
	case e.Err == nil:
		return at(e.ByteOffset, e.JSONPointer, fmt.Errorf("a JSON %v is not a %v", e.JSONKind, e.GoType))
	case len(e.JSONValue) > 0:
		return at(e.ByteOffset, e.JSONPointer, fmt.Errorf("%s is not a %v: %w", e.JSONValue, e.GoType, e.Err))
	}
	return at(e.ByteOffset, e.JSONPointer, e.Err)
}

// A JSONError says where a JSON text is wrong.
type JSONError struct {
	Line    int
	Pointer string // as in RFC 6901
	Err     error
}

func (e *JSONError) Error() string {
	if e.Pointer == "" {
		return fmt.Sprintf("line %d: %v", e.Line, e.Err)
	}
	return fmt.Sprintf("line %d, at %s: %v", e.Line, e.Pointer, e.Err)
}

func (e *JSONError) Unwrap() error { return e.Err }
