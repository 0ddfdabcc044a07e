package evm

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// Bytes buy gas. The node's prices, shares and queues all count bytes, so they bound gas without knowing of it.
const (
	BaseGas    = 250_000 // what every leg may use
	GasPerByte = 256     // and for each signed byte of its call
	MaxGas     = 1 << 24 // which is also Ethereum's limit for one transaction
	// MaxBundleGas bounds what a bundle's legs may buy in one instance. At the slowest rates
	// that are known, that takes about the 50 ms which a proposer gives one call.
	MaxBundleGas = 2_000_000
)

// CodePadding rejects a leg whose call has too few bytes. Its reason is [PaddingReason].
const CodePadding = "padding"

// PaddingReason has the size that the call needs in all.
const PaddingReason = "the call needs %d bytes"

// Allowance returns the gas that a call of some size buys.
func Allowance(callBytes int) uint64 { return min(BaseGas+GasPerByte*uint64(callBytes), MaxGas) }

// BytesFor returns the size of the shortest call that buys some gas.
func BytesFor(gas uint64) int {
	return int((min(max(gas, BaseGas), MaxGas) - BaseGas + GasPerByte - 1) / GasPerByte)
}

// Needed returns the size that the rejected leg's call needs, or zero if the outcome is another.
func Needed(outcome format.Outcome) (size int) {
	if _, err := fmt.Sscanf(outcome.Reason, PaddingReason, &size); err != nil || outcome.Code != CodePadding || size < 0 || size > format.MaxTxBytes {
		return 0
	}
	return size
}

// Padded returns a call of at least some size, and at most two bytes more unless it has those already.
func Padded(call []byte, size int) []byte {
	if len(call) >= size {
		return call
	}
	call = slices.Clip(format.Unpadded(call))
	const leastFrame = 2 // the kind and the length
	return format.Text(strings.Repeat(".", max(1, size-len(call)-leastFrame))).Append(call)
}

// maxDryRuns lets every leg ask for more gas, and then for more room.
const maxDryRuns = 2*format.MaxLegs + 4

// Pad returns the transaction with the padding that dry runs show its legs to need, and some to spare for a change of
// the state. It also returns the last dry run, whose outcome may be a rejection for another reason.
//
// Seals cover the padding, so pad before [client.Propose]. The signature of a [Signed] leg covers the padding of
// all other kinds of leg, so with one of those in the bundle Pad changes only the signed legs.
func Pad(ctx context.Context, c *client.Client, t client.Transaction) (client.Transaction, *client.Trace, error) {
	t.Legs = slices.Clone(t.Legs)
	for _, leg := range t.Legs { // The council may have added an instance since the client last looked.
		if _, err := c.FindPart(ctx, leg.App, client.ReadOptions{}); err != nil && leg.App != format.NodeApp {
			return t, nil, err
		}
	}
	anySigned := slices.ContainsFunc(t.Legs, func(l format.Leg) bool { return IsSigned(l.Call) })
	paddable := func(leg int) bool {
		return leg < len(t.Legs) && Runs(c, t.Legs[leg].App) && (!anySigned || IsSigned(t.Legs[leg].Call))
	}
	for runs := 1; ; runs++ {
		trace, err := dryRun(ctx, c, t)
		if err != nil {
			return t, nil, err
		}
		if trace.Outcome.Status == format.Applied {
			return withSpare(ctx, c, t, trace, paddable)
		}
		leg, size := int(trace.Outcome.Leg), Needed(trace.Outcome)
		if !paddable(leg) || size <= len(t.Legs[leg].Call) || runs == maxDryRuns {
			return t, trace, nil
		}
		t.Legs[leg].Call = Padded(t.Legs[leg].Call, size)
	}
}

// dryRun takes one of the first party's keys for the sender of a transaction that is to be proposed, and so has none yet.
func dryRun(ctx context.Context, c *client.Client, t client.Transaction) (*client.Trace, error) {
	if t.Key == nil && t.Signer == nil && len(t.Parties) > 0 && len(t.Parties[0].Policy.Keys) > 0 {
		t.Signer = publicOnly{key: t.Parties[0].Policy.Keys[0]}
	}
	return c.DryRun(ctx, t, client.ReadOptions{})
}

// publicOnly is enough of a signer for a dry run, which signs nothing.
type publicOnly struct {
	crypto.Signer
	key format.Address
}

func (p publicOnly) Public() crypto.PublicKey { return ed25519.PublicKey(p.key[:]) }

// withSpare adds padding to the legs that came near their limits, unless that takes the bundle over its own.
func withSpare(ctx context.Context, c *client.Client, t client.Transaction, trace *client.Trace, paddable func(int) bool) (client.Transaction, *client.Trace, error) {
	roomy, grown := t, false
	roomy.Legs = slices.Clone(t.Legs)
	for i, leg := range trace.Legs {
		if size := comfortableSize(leg.Output); paddable(i) && size > len(t.Legs[i].Call) {
			roomy.Legs[i].Call, grown = Padded(t.Legs[i].Call, size), true
		}
	}
	if grown {
		if again, err := dryRun(ctx, c, roomy); err == nil && again.Outcome.Status == format.Applied {
			return roomy, again, nil
		}
	}
	return t, trace, nil
}

// comfortableSize allows for refunds, which hide up to a fifth of the gas, and for numbers that get longer.
func comfortableSize(output format.Output) int {
	var gas uint64
	_, events, _ := output.Decode()
	for _, e := range events {
		if e.Method == "ran" && len(e.Args) > 0 {
			gas += e.Args[0].Uint
		}
	}
	return max(BytesFor(gas+gas/2), output.Size()+output.Size()/8-format.OutputSlack)
}

// Submit is [client.Client.Submit] after [Pad].
func Submit(ctx context.Context, c *client.Client, t client.Transaction) (*client.Receipt, error) {
	t, _, err := Pad(ctx, c, t)
	if err != nil {
		return nil, fmt.Errorf("find the padding: %w", err)
	}
	return c.Submit(ctx, t)
}
