package main

import (
	"context"
	"fmt"
	"math/big"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/format"
)

// evmProgram runs EVM instances and their gateways. It is a program of its own, since it links code under the LGPL.
const evmProgram = "megablock-" + evm.Program

func evmProgramBeside(self string) string { return filepath.Join(filepath.Dir(self), evmProgram) }

// pad gives a transaction's legs in EVM instances the bytes that buy their gas.
func (s *session) pad(ctx context.Context, t client.Transaction) (client.Transaction, error) {
	if !slices.ContainsFunc(t.Legs, func(leg format.Leg) bool { return evm.Runs(s.Client, leg.App) }) {
		return t, nil
	}
	t, _, err := evm.Pad(ctx, s.Client, t)
	if err != nil {
		err = fmt.Errorf("nothing was sent, since the dry run that finds the padding has failed: %w", err)
	}
	return t, err
}

// callTextOf shows a leg's call, with a count in place of any padding.
func (s *session) callTextOf(leg format.Leg) string {
	if bare := format.Unpadded(leg.Call); len(bare) < len(leg.Call) && s.Client != nil && evm.Runs(s.Client, leg.App) {
		return fmt.Sprintf("%s (and %d bytes of padding)", s.accounts.callText(bare), len(leg.Call)-len(bare))
	}
	return s.accounts.callText(leg.Call)
}

var functionPattern = regexp.MustCompile(`^[A-Za-z_$][\w$]*\((.*)\)$`)

// encodeFunctions finds each "INSTANCE call ADDRESS 'f(uint256,address)' ARGUMENT..." among a
// command's arguments, and writes the function and its arguments as the pieces of calldata.
func encodeFunctions(args []string, isInstance func(string) bool) ([]string, error) {
	if err := checkAddresses(args, isInstance); err != nil {
		return nil, err
	}
	args = slices.Clone(args)
	for i := 3; i < len(args); i++ {
		signature, ends := strings.CutSuffix(args[i], ",")
		match := functionPattern.FindStringSubmatch(signature)
		if match == nil || args[i-2] != "call" || !isInstance(args[i-3]) {
			continue
		}
		kinds := strings.FieldsFunc(match[1], func(r rune) bool { return r == ',' })
		args[i] = evm.Selector(signature).String() + args[i][len(signature):]
		for _, kind := range kinds {
			if i++; ends || i == len(args) || args[i] == "," {
				return nil, fmt.Errorf("%s takes %d arguments", signature, len(kinds))
			}
			var word string
			word, ends = strings.CutSuffix(args[i], ",")
			piece, err := encodeArgument(kind, word)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", signature, err)
			}
			args[i] = piece + args[i][len(word):]
		}
		if !ends && i+1 < len(args) && !strings.HasPrefix(args[i+1], ",") {
			return nil, fmt.Errorf("%s takes %d arguments", signature, len(kinds))
		}
	}
	return args, nil
}

var addressPattern = regexp.MustCompile(`^0x[[:xdigit:]]{40}$`)

// checkAddresses refuses an Ethereum address that fails its checksum, in any leg of an instance that takes addresses.
func checkAddresses(args []string, isInstance func(string) bool) error {
	var inLeg bool
	for i, arg := range args {
		word, ends := strings.CutSuffix(arg, ",")
		inLeg = inLeg || i > 0 && slices.Contains([]string{"call", "deposit", "eth_signed"}, word) && isInstance(args[i-1])
		if _, err := evm.ParseAddress(word); err != nil && inLeg && addressPattern.MatchString(word) {
			return err
		}
		inLeg = inLeg && !ends
	}
	return nil
}

var uintPattern = regexp.MustCompile(`^uint([1-9]\d*)$`)

// encodeArgument returns an argument of a leg that is one word of calldata.
func encodeArgument(kind, word string) (string, error) {
	address, notAddress := evm.ParseAddress(word)
	number, isNumber := new(big.Int).SetString(word, 10)
	value, _ := format.ReadValue(word)
	switch isUint := uintPattern.MatchString(kind); {
	case !isUint && !slices.Contains([]string{"address", "bool", "bytes32"}, kind):
		return "", fmt.Errorf("the command encodes only uintN, address, bool and bytes32, and not %q: give the whole calldata as 0xHEX", kind)
	case fedWord.MatchString(word), kind == "address" && strings.HasPrefix(word, "@"):
		return word, nil
	case kind == "address" && notAddress == nil:
		return address.Word().String(), nil
	case isUint && value.Kind == format.KindUint:
		return word, nil
	case isUint && isNumber && number.Sign() >= 0 && number.BitLen() <= 256:
		return format.Bytes(number.FillBytes(make([]byte, 32))).String(), nil
	case kind == "bool" && (word == "true" || word == "false"):
		return map[string]string{"true": "1", "false": "0"}[word], nil
	case kind == "bytes32" && (value.Kind == format.KindBytes && len(value.Data) == 32 || value.Kind == format.KindText && len(value.Data) <= 32):
		return word, nil
	}
	return "", fmt.Errorf("%.80q is no %s", word, kind)
}
