// Package chancetest seeds the random choices of the components in a test's process. Import it for that effect.
//
// The seed is 1 unless MEGABLOCK_TEST_SEED gives another. .ci/run full draws one, and prints it.
package chancetest

import (
	"cmp"
	"os"
	"strconv"

	"tidewater.example/megablock/internal/base/chance"
	"tidewater.example/megablock/internal/base/must"
)

func init() {
	chance.Seed(must.Get(strconv.ParseUint(cmp.Or(os.Getenv("MEGABLOCK_TEST_SEED"), "1"), 10, 64)))
}
