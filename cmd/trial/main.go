// Trial runs a workload against a real network, with faults, checks every
// answer, and reports. See docs/run/trial.md, and start with:
//
//	trial run workloads/smoke.json
//
// It exits with 0 if the run passed, 1 if it failed and 2 if it was not run.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/report"
)

func main() {
	root := &cobra.Command{
		Use:           "trial",
		Short:         "Load, faults and checks for a megablock network",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	cobra.EnableCommandSorting = false
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(runCommand(), validatorCommand(), applicationsCommand(), followersCommand(), clientCommand(), mergeCommand(), hookedAppCommand(), byzantineNodeCommand())
	err := root.ExecuteContext(untilSignal())
	if verdict, ok := errors.AsType[verdictError](err); ok {
		os.Exit(report.Verdict(verdict).ExitCode())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "trial:", err)
		os.Exit(report.NotRun.ExitCode())
	}
}

// untilSignal returns a context that a signal ends. No signal that can be
// caught ends the process itself, which would leave disks mounted.
func untilSignal() context.Context {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // as when the reader of the progress has gone
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, _ := signal.NotifyContext(context.Background(), signals...)
	return ctx
}

// A verdictError is a verdict other than passed, which has been reported already.
type verdictError report.Verdict

func (v verdictError) Error() string { return string(v) }

func newLogger(w io.Writer) *slog.Logger {
	return slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				a.Value = slog.StringValue(a.Value.Time().Format("15:04:05.0"))
			}
			return a
		},
	}))
}

func runCommand() *cobra.Command {
	p := &part{clients: true, shares: 1}
	var out outputs
	cmd := &cobra.Command{
		Use:   "run FILE",
		Short: "Start a network on this machine, run a workload, check it and clean up",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := p.read(args[0]); err != nil {
				return err
			}
			for index := range p.workload.Nodes() {
				p.validators = append(p.validators, index)
			}
			return out.write(cmd.OutOrStdout(), p.run(cmd.Context(), cmd.ErrOrStderr()))
		},
	}
	p.runFlags(cmd)
	p.machineFlags(cmd)
	out.flags(cmd)
	return cmd
}

func validatorCommand() *cobra.Command {
	p := new(part)
	cmd := partCommand(p, "validator FILE", "Run this machine's validators, as part of a run on many machines")
	cmd.Flags().IntSliceVar(&p.validators, "index", nil, "which validators to run, by their `places` in --hosts")
	_ = cmd.MarkFlagRequired("index")
	return cmd
}

func applicationsCommand() *cobra.Command {
	p := new(part)
	cmd := partCommand(p, "applications FILE", "Run the applications of validators that are on other machines")
	cmd.Flags().IntSliceVar(&p.applicationsOf, "index", nil, "whose applications to run, by their `places` in --application-hosts")
	_ = cmd.MarkFlagRequired("index")
	_ = cmd.MarkFlagRequired("application-hosts")
	return cmd
}

func clientCommand() *cobra.Command {
	p := &part{clients: true}
	cmd := partCommand(p, "client FILE", "Send and check one share of the load, as part of a run on many machines")
	cmd.Flags().IntVar(&p.share, "share", 0, "which share to send, from 0; share `j` is in region j modulo the regions")
	cmd.Flags().IntVar(&p.shares, "shares", 1, "the `number` of clients that divide the load")
	return cmd
}

func partCommand(p *part, use, short string) *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := p.read(args[0]); err != nil {
				return err
			}
			rec := p.run(cmd.Context(), cmd.ErrOrStderr())
			if err := rec.Save(path); err != nil {
				return err
			}
			if len(rec.NotRun) > 0 {
				return errors.New(rec.NotRun[0].Detail)
			}
			return nil
		},
	}
	p.runFlags(cmd)
	p.machineFlags(cmd)
	p.networkFlags(cmd)
	cmd.Flags().StringVar(&path, "record", "", "the `file` for this part's record")
	_ = cmd.MarkFlagRequired("record")
	return cmd
}

func mergeCommand() *cobra.Command {
	var out outputs
	cmd := &cobra.Command{
		Use:   "merge RECORD...",
		Short: "Judge the records of all the parts of a run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			rec, err := record.Load(args...)
			if err != nil {
				return err
			}
			return out.write(cmd.OutOrStdout(), rec)
		},
	}
	out.flags(cmd)
	return cmd
}

// outputs are where a report goes, beside the summary.
type outputs struct{ json, html string }

func (o *outputs) flags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.json, "report", "", "write the report to a `file` as JSON")
	cmd.Flags().StringVar(&o.html, "html", "", "write the report to a `file` as a web page with plots")
}

func (o *outputs) write(summary io.Writer, rec *record.Record) error {
	r, err := report.Judge(rec)
	if err != nil {
		return err
	}
	if err := errors.Join(r.WriteText(summary), writeFile(o.json, r.WriteJSON), writeFile(o.html, r.WriteHTML)); err != nil {
		return err
	}
	if r.Verdict != report.Passed {
		return verdictError(r.Verdict)
	}
	return nil
}

// writeFile does nothing if path is empty.
func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
