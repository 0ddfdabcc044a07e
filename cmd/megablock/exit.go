package main

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
)

// The statuses of a command that fails. Go takes 2 for a crash.
const (
	// exitFailure says of a payment that it has not applied and never will. A script may then pay anew.
	exitFailure = 1
	// exitUnknown says that a payment may have applied, or may yet.
	exitUnknown = 3
	// exitUsage says no more of a payment than exitUnknown, and that to repeat the command will not help.
	exitUsage = 64
)

// A statusError is an error that has been given its exit status.
type statusError struct {
	error
	status int
}

func (e statusError) Unwrap() error { return e.error }

func withStatus(status int, err error) error {
	if err == nil {
		return nil
	}
	return statusError{err, status}
}

func exitStatus(err error) int {
	if judged, ok := errors.AsType[statusError](err); ok {
		return judged.status
	}
	return exitFailure
}

var errUndecided = errors.New("this does not show that the payment failed, so do not pay anew")

// judge gives a status to an error that has none yet, if the command is about a payment that may have been made without it.
// Only evidence gives such a command [exitFailure].
func judge(cmd *cobra.Command, args []string, err error) error {
	if err == nil && helpedInstead(cmd) {
		return withStatus(exitUsage, errors.New("this has only shown the help: to give -h as a value, put -- before the arguments"))
	}
	if _, judged := errors.AsType[statusError](err); err == nil || judged || !followsUp(cmd, args) {
		return err
	}
	if mayPass(err) {
		return withStatus(exitUnknown, errors.Join(err, errUndecided))
	}
	return withStatus(exitUsage, errors.Join(err, errUndecided))
}

// followsUp reports whether a command looks a payment up, or sends one that can be sent many times.
func followsUp(cmd *cobra.Command, args []string) bool {
	flags := cmd.Flags()
	dryRun, _ := flags.GetBool("dry-run") // A command without these flags has not set them.
	signOnly, _ := flags.GetBool("sign-only")
	if dryRun || signOnly || flags.Changed("prepare") {
		return false
	}
	mistakesKey := flags.Lookup("idempotency-key") != nil && flags.Lookup("key") == nil // Where --key exists, it names a signer.
	// The parser stops at the first mistake, and may have taken the flag, or the command's name, for another's value.
	referenced := slices.ContainsFunc(args, func(arg string) bool {
		bare := strings.TrimLeft(arg, dashes)
		return bare != arg && (strings.HasPrefix(bare, "ref") || strings.HasPrefix(bare, "idem") || strings.HasPrefix(bare, "key") && mistakesKey)
	})
	nearly := func(word string) bool { return slices.ContainsFunc(cmd.SuggestionsFor(word), namesFollowUp) }
	return referenced || namesFollowUp(cmd.Name()) || !cmd.HasParent() && slices.ContainsFunc(args, nearly)
}

func namesFollowUp(word string) bool {
	return word == "send" || word == "revoke" || word == "receipt" || word == "reference" || word == "payment"
}

// helpedInstead reports whether a command whose status 0 says "applied" was given a payment, and has shown its help.
func helpedInstead(cmd *cobra.Command) bool {
	flags := cmd.Flags()
	helped, _ := flags.GetBool("help")
	return helped && (flags.NArg() > 0 || flags.Changed("from")) && (flags.Lookup("sign-only") != nil || namesFollowUp(cmd.Name()))
}

// An unreachableError is why the nodes cannot answer.
type unreachableError struct{ error }

func (e unreachableError) Unwrap() error { return e.error }

// mayPass reports whether an error is the network's or a signal's, and not the command line's or the home's.
func mayPass(err error) bool {
	_, refused := errors.AsType[*client.Error](err)
	_, unreachable := errors.AsType[unreachableError](err)
	passing := []error{context.Canceled, context.DeadlineExceeded, client.ErrGaveUp, client.ErrUnverifiable}
	return refused || unreachable || slices.ContainsFunc(passing, func(target error) bool { return errors.Is(err, target) })
}
