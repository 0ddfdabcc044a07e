//go:build !linux

package activity

import "testing"

func evict(b *testing.B, _ string) { b.Skip("it needs Linux") }
