package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// wordPattern matches a word of the readable form: quoted text, a run of other
// characters, or the comma between two legs.
var wordPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[^\s,]+|,`)

// words splits arguments into words, so that it does not matter how the shell
// grouped them.
func words(args []string) []string {
	return wordPattern.FindAllString(strings.Join(args, " "), -1)
}

func isABCI(g *genesis.Genesis, application string) bool {
	part, ok := g.Part(application)
	return ok && g.Applications[part].SinglesOnly
}

// isCall reports whether a leg or a question is in the kit's encoding, as the answer then is.
// Other bytes must be shown as they are: read as the kit's values, two could look alike.
func isCall(g *genesis.Genesis, leg format.Leg) bool {
	_, err := format.ParseCall(leg.Call)
	return err == nil && !isABCI(g, leg.App)
}

// wordsFor is [words] for a network. What follows the name of an ABCI application
// is not a call but that application's own bytes, which "-" reads from input.
func wordsFor(g *genesis.Genesis, args []string, input io.Reader) ([]string, error) {
	if slices.ContainsFunc(args, isBlank) {
		return nil, errors.New(`an argument is empty, as an unset variable is: for an empty text, write '""'`)
	}
	list := words(args)
	if len(args) == 2 && isABCI(g, args[0]) {
		list = slices.Clone(args)
	} else if err := checkGrouping(args); err != nil {
		return nil, err
	}
	for i := 1; i < len(list); i++ {
		acted := i > 2 && list[i-3] == "as" && strings.HasPrefix(list[i-2], "@") && (i == 3 || list[i-4] == ",")
		switch word := list[i]; {
		case i > 1 && list[i-2] != "," && !acted, !isABCI(g, list[i-1]), strings.HasPrefix(word, "0x"), strings.HasPrefix(word, `"`):
		case word == "-":
			data, err := io.ReadAll(io.LimitReader(input, format.MaxTxBytes+1))
			if err != nil || len(data) == 0 || len(data) > format.MaxTxBytes {
				return nil, errors.Join(err, fmt.Errorf("standard input must hold 1 to %d bytes", format.MaxTxBytes))
			}
			list[i] = format.Bytes(data).String()
		default:
			list[i] = strconv.Quote(word)
		}
	}
	return list, nil
}

// checkGrouping refuses a bundle unless its arguments are all whole legs, or all single words. Otherwise a script that
// passes on a customer's texts as the values of one leg could be made to send two.
func checkGrouping(args []string) error {
	var (
		bundle, split bool
		grouped       string // an argument with several words of one leg
	)
	line, arg, start, before := strings.Join(args, " "), 0, 0, -1 // before is the argument of the leg's last word
	for _, span := range wordPattern.FindAllStringIndex(line, -1) {
		for ; span[0] > start+len(args[arg]); arg++ {
			start += len(args[arg]) + 1
		}
		switch {
		case line[span[0]:span[1]] == ",":
			bundle, before = true, -1
			continue
		case before == arg:
			grouped = args[arg]
		case before >= 0:
			split = true
		}
		before = arg
	}
	if bundle && split && grouped != "" {
		return fmt.Errorf("the argument %.80q has several words, and others have only part of a leg: quote every leg whole, or only single values", grouped)
	}
	return nil
}

// readLegs reads legs such as "ledger withdraw USD 5, exchange deposit @bob USD all".
func (as accounts) readLegs(words []string) ([]format.Leg, error) {
	var legs []format.Leg
	for {
		end := slices.Index(words, ",")
		if end < 0 {
			end = len(words)
		}
		leg, err := as.readLeg(words[:end])
		if err != nil {
			return nil, fmt.Errorf("leg %d: %w", len(legs), err)
		}
		legs = append(legs, leg)
		if end == len(words) {
			return legs, nil
		}
		words = words[end+1:]
	}
}

// readLeg reads an application's name and what to tell it: a method with its
// arguments or, for an application that is not written on appkit, one quoted
// text or 0x byte string, which goes as it is.
func (as accounts) readLeg(words []string) (format.Leg, error) {
	if len(words) < 2 {
		return format.Leg{}, errors.New("name an application and a method, as in: ledger transfer @bob USD 100")
	}
	app, method, rest := words[0], words[1], words[2:]
	if raw, err := format.ReadValue(method); len(rest) == 0 && err == nil && (raw.Kind == format.KindBytes || method[0] == '"') {
		return format.Leg{App: app, Call: []byte(raw.Data)}, nil
	}
	if !format.ValidName(method) {
		return format.Leg{}, fmt.Errorf("%s cannot name a method", method)
	}
	args := make(format.Values, len(rest))
	for i, word := range rest {
		var err error
		if args[i], err = as.readValue(word); err != nil {
			return format.Leg{}, err
		}
	}
	return format.Leg{App: app, Call: format.EncodeCall(method, args...)}, nil
}

func (as accounts) readValue(word string) (format.Value, error) {
	name, isAddress := strings.CutPrefix(word, "@")
	if !isAddress || !format.ValidName(name) {
		return format.ReadValue(word)
	}
	for _, a := range as {
		if a.Name == name {
			return a.Address.Value(), nil
		}
	}
	return format.Value{}, fmt.Errorf("no key is named %s: see 'megablock keys', or write the address out", name)
}

// callText returns a call or a state key in readable form.
func (as accounts) callText(encoded []byte) string {
	call, err := format.ParseCall(encoded)
	if err != nil {
		return rawText(encoded)
	}
	return as.withNames(call.String())
}

// valueText returns a state value in readable form.
func (as accounts) valueText(encoded []byte) string {
	values, err := format.ParseValues(encoded)
	if err != nil {
		return rawText(encoded)
	}
	return as.withNames(values.String())
}

var addressOrText = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|@[0-9a-f]{64}`)

// respell rewrites each address in a text, but for those that are part of a quoted text.
func respell(text string, spell func(format.Address) string) string {
	return addressOrText.ReplaceAllStringFunc(text, func(word string) string {
		var address format.Address
		if address.UnmarshalText([]byte(word[1:])) != nil {
			return word
		}
		return "@" + spell(address)
	})
}

func (as accounts) withNames(text string) string {
	return respell(text, func(address format.Address) string {
		if i := slices.IndexFunc(as, func(a account) bool { return a.Address == address && format.ValidName(a.Name) }); i >= 0 {
			return as[i].Name
		}
		return address.String()
	})
}

// rawText returns bytes in the form that readLeg passes on as they are.
func rawText(b []byte) string {
	if slices.ContainsFunc(b, func(c byte) bool { return c < ' ' || c > '~' }) {
		return "0x" + hex.EncodeToString(b)
	}
	return fmt.Sprintf("%q", b)
}
