package evm

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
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

// maxDryRuns lets every leg ask for more gas, and then for more room, and get what [sizeForCall] finds.
const maxDryRuns = 3*format.MaxLegs + 4

var errSendInBundle = errors.New("send cannot be part of a bundle, since anyone could take its transactions out: use eth_signed")

// Pad returns the transaction with the padding that dry runs show its legs to need, and some to spare for a change of
// the state. It also returns the last dry run, whose outcome may be a rejection for another reason.
//
// A contract may catch the lack of gas, and do less. So a [Call] gets enough to do what it does with the most gas that it can have.
//
// Seals cover the padding, so pad before [client.Propose]. The signature of a [Signed] leg covers the padding of
// all other kinds of leg, so with one of those in the bundle Pad changes only the signed legs.
func Pad(ctx context.Context, c *client.Client, t client.Transaction) (client.Transaction, *client.Trace, error) {
	t.Legs = slices.Clone(t.Legs)
	for _, leg := range t.Legs { // The council may have added an instance since the client last looked.
		if _, err := c.FindPart(ctx, leg.App, client.ReadOptions{}); err != nil && leg.App != format.NodeApp {
			return t, nil, err
		}
		if len(t.Legs) > 1 && methodOf(leg) == "send" && Runs(c, leg.App) { // An instance's first rules miss that before charter format 4.
			return t, nil, errSendInBundle
		}
	}
	anySigned := slices.ContainsFunc(t.Legs, func(l format.Leg) bool { return IsSigned(l.Call) })
	paddable := func(leg int) bool {
		return leg < len(t.Legs) && Runs(c, t.Legs[leg].App) && (!anySigned || IsSigned(t.Legs[leg].Call))
	}
	for runs, sized := 1, 0; ; runs++ {
		trace, err := dryRun(ctx, c, t)
		if err != nil {
			return t, nil, err
		}
		leg, size := int(trace.Outcome.Leg), Needed(trace.Outcome)
		for ; size == 0 && !anySigned && sized < min(len(t.Legs), len(trace.Legs)+1); sized++ {
			leg = sized
			if size, err = sizeForCall(ctx, c, t, leg, gasOf(trace, leg)); err != nil {
				return t, nil, err
			}
		}
		switch {
		case paddable(leg) && size > len(t.Legs[leg].Call) && runs < maxDryRuns:
			t.Legs[leg].Call = Padded(t.Legs[leg].Call, size)
		case trace.Outcome.Status == format.Applied:
			return withSpare(ctx, c, t, trace, paddable)
		default:
			return t, trace, nil
		}
	}
}

func methodOf(leg format.Leg) string {
	method, _, _ := format.CutMethod(leg.Call)
	return method
}

// sizeForCall returns about the least size with which a call uses as much gas as it does with the most,
// given what it uses now. It returns zero if the call needs no more, or if the leg is of another kind.
func sizeForCall(ctx context.Context, c *client.Client, t client.Transaction, leg int, used uint64) (int, error) {
	l := t.Legs[leg]
	lacks, suffices := len(l.Call), mostBytes(t.Legs, leg)
	if methodOf(l) != "call" || !Runs(c, l.App) || suffices <= lacks {
		return 0, nil
	}
	t.Legs = slices.Clone(t.Legs)
	gasWith := func(size int) (uint64, error) {
		t.Legs[leg].Call = Padded(l.Call, size)
		trace, err := dryRun(ctx, c, t)
		if err != nil {
			return 0, err
		}
		return gasOf(trace, leg), nil
	}
	want, err := gasWith(suffices)
	if want == 0 || want == used {
		return 0, err
	}
	for suffices-lacks > closeEnough {
		size := (lacks + suffices) / 2
		if gas, err := gasWith(size); err != nil {
			return 0, err
		} else if gas == want {
			suffices = size
		} else {
			lacks = size
		}
	}
	return suffices, nil
}

// closeEnough ends a search for a size after five dry runs.
const closeEnough = 256

// mostBytes returns the size to which a leg can be padded, beside the others in its instance.
func mostBytes(legs []format.Leg, leg int) int {
	const overshoot = 3 // of BytesFor and Padded together
	left := uint64(MaxBundleGas)
	for i, l := range legs {
		if i != leg && l.App == legs[leg].App {
			left -= min(left, Allowance(len(l.Call)))
		}
	}
	return BytesFor(left) - overshoot
}

// gasOf returns what a leg of a dry run has used, or zero if it has not applied.
func gasOf(trace *client.Trace, leg int) (gas uint64) {
	if leg >= len(trace.Legs) {
		return 0
	}
	_, events, _ := trace.Legs[leg].Output.Decode()
	for _, e := range events {
		if e.Method == "ran" && len(e.Args) > 0 {
			gas += e.Args[0].Uint
		}
	}
	return gas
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
		if size := comfortableSize(gasOf(trace, i), leg.Output); paddable(i) && size > len(t.Legs[i].Call) {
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
func comfortableSize(gas uint64, output format.Output) int {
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
