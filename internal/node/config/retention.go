package config

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// A Retention bounds history by size or by age. Exactly one field is positive.
type Retention struct {
	Bytes int64
	Age   time.Duration
}

var ambiguousNumber = regexp.MustCompile(`,|^\s*[1-9]\d{0,2}\.\d{3}\s*(?:h|\pL*B)`)

// UnmarshalText accepts a size, which ends in B, or an age.
func (r *Retention) UnmarshalText(text []byte) error {
	s := string(text)
	if ambiguousNumber.MatchString(s) {
		return fmt.Errorf("retention %q has a mark that may stand for decimals or for thousands: write a whole number, such as 1500GB", s)
	}
	if size, err := humanize.ParseBytes(s); err == nil && strings.HasSuffix(s, "B") && size > 0 && size <= math.MaxInt64 {
		*r = Retention{Bytes: int64(size)}
		return nil
	}
	if age, err := time.ParseDuration(s); err == nil && age > 0 {
		*r = Retention{Age: age}
		return nil
	}
	return fmt.Errorf("retention %q is neither a size such as 50GiB nor an age such as 72h", s)
}

// MarshalText writes the retention exactly, in the largest unit that allows it.
func (r Retention) MarshalText() ([]byte, error) {
	if r.Age > 0 {
		return []byte(r.Age.String()), nil
	}
	size, units := r.Bytes, []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for size%1024 == 0 && len(units) > 1 {
		size, units = size/1024, units[1:]
	}
	return fmt.Appendf(nil, "%d%s", size, units[0]), nil
}
