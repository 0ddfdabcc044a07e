package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/internal/node/config"
)

// keepingFlags say how much history a new node keeps.
type keepingFlags struct {
	retention string
	archive   bool
}

func (f *keepingFlags) register(cmd *cobra.Command) {
	// Both are off by default: the first may delete the last copy of a receipt, and the second never deletes
	// one. See [config.History] for when to set each.
	cmd.Flags().StringVar(&f.retention, "retention", "",
		"delete history beyond this `size or age`, such as 50GiB or 72h, even if no archive has it; by default a validator waits for an archive")
	cmd.Flags().BoolVar(&f.archive, "archive", false, "keep all history, which is best done on a follower")
	cmd.MarkFlagsMutuallyExclusive("retention", "archive")
}

const keepingQuestion = `A receipt that every node has deleted cannot be made again. How much history should this validator keep?
Press Enter to keep all until an archive has it (25 GB an hour at 30,000 transactions a second),
or give a size or an age, such as 50GiB or 72h, beyond which it is deleted: `

// ask lets a person at a terminal choose, unless a flag has.
func (f *keepingFlags) ask(c *cli) {
	if *f == (keepingFlags{}) && !c.json && isTerminal(os.Stdin) && isTerminal(c.stdout) && isTerminal(c.stderr) {
		_, _ = io.WriteString(c.stderr, keepingQuestion)
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // no answer leaves the safe default
		f.retention = strings.TrimSpace(line)
	}
}

func (f keepingFlags) apply(history *config.History, validator bool) error {
	history.Archive = f.archive
	history.AwaitArchive = validator && f == keepingFlags{}
	if f.retention == "" {
		return nil
	}
	if number, ok := strings.CutSuffix(f.retention, "m"); ok && !strings.Contains(number, "h") {
		return fmt.Errorf("--retention %s may mean minutes or months: write minutes as %[1]s0s, and a month as 744h", f.retention)
	}
	if err := history.Retention.UnmarshalText([]byte(f.retention)); err != nil {
		return fmt.Errorf("--%w", err)
	}
	return nil
}
