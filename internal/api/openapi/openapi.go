// Package openapi holds the API's OpenAPI document. `.ci/run generate` makes it from base.yaml and the protobuf schema.
package openapi

import _ "embed"

// Document describes the calls that JSON can make.
//
//go:embed openapi.json
var Document string
