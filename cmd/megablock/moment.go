package main

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
)

// A moment is the flag --at. A time needs its offset, so that it names the same height on every machine.
type moment struct{ time *time.Time }

func (m *moment) register(cmd *cobra.Command) {
	cmd.Flags().Var(m, "at", "read the last height that is not after this time, such as 2027-01-08T17:00:00+01:00 or '5m ago'")
	cmd.MarkFlagsMutuallyExclusive("at", "height")
	cmd.MarkFlagsMutuallyExclusive("at", "min-height")
}

func (m *moment) Set(text string) error {
	if span, relative := strings.CutSuffix(text, " ago"); relative {
		if age, err := time.ParseDuration(span); err == nil && age >= 0 {
			m.time = new(time.Now().Add(-age))
			return nil
		}
	}
	at, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1)) // RFC 3339 allows either.
	if err != nil {
		return errors.New("write a time with its offset, such as 2027-01-08T17:00:00Z or 2027-01-08T17:00:00+01:00, or an age such as '5m ago'")
	}
	m.time = &at
	return nil
}

func (m *moment) String() string {
	if m.time == nil {
		return ""
	}
	return m.time.Format(time.RFC3339Nano)
}

func (*moment) Type() string { return "time" }

// pin gives options the moment's height, if the flag was given. For a read of the newest state it
// learns the network's height, since one node could answer from any past one.
func (m *moment) pin(ctx context.Context, s *session, options *client.ReadOptions) (err error) {
	switch {
	case m.time != nil:
		options.Height, err = s.HeightAt(ctx, *m.time, *options)
	case options.Height == 0 && len(s.prober.urls) > 1:
		_, err = s.Sync(ctx)
	}
	return err
}
