package node

import (
	"fmt"
	"strings"

	"tidewater.example/megablock/internal/execute"
)

// maxNamed keeps the warning to a line or two.
const maxNamed = 8

// trailingWarnings is what the status says of validators that have long been behind.
func trailingWarnings(short execute.Shortfall) []string {
	names := short.Trailing
	if len(names) == 0 {
		return nil
	}
	if len(names) > maxNamed {
		names = append(names[:maxNamed:maxNamed], fmt.Sprintf("and %d more", len(names)-maxNamed))
	}
	return []string{fmt.Sprintf("only %.0f%% of the power is at the tip, so receipts would wait if a third failed: check the CPU and the disks of %s",
		100*(1-short.Share), strings.Join(names, ", "))}
}
