package protocol

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"tidewater.example/megablock/format"
)

var (
	// ErrRulesNotKept is an [ErrHeightNotKept] for a named query. The keys of that height may still be readable.
	ErrRulesNotKept = fmt.Errorf("%w: an earlier release had the rules of that height", ErrHeightNotKept)
	// ErrSetAside means that an application may have a height on its disk, in a state that it does not serve.
	ErrSetAside = errors.New("height set aside")
)

// NotKept returns an [ErrHeightNotKept] that names the next height which the application can read.
func NotKept(height, next format.Height) error {
	return fmt.Errorf("%w: %d; next_height=%d", ErrHeightNotKept, height, next)
}

// The next height travels in the message, since that is all of an error which every transport carries.
var nextHeightPattern = regexp.MustCompile(`\bnext_height=(\d+)`)

// NextHeight returns the height that an [ErrHeightNotKept] names as the next, or zero.
func NextHeight(err error) format.Height {
	if !errors.Is(err, ErrHeightNotKept) {
		return 0
	}
	match := nextHeightPattern.FindStringSubmatch(err.Error())
	if match == nil {
		return 0
	}
	next, err := strconv.ParseUint(match[1], 10, 64)
	if err != nil {
		return 0
	}
	return format.Height(next)
}
