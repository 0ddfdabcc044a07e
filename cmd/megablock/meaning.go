package main

// This file puts the calls of a prepared transaction into words, for the person who approves it. That happens without a network.

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// offlineSchema returns the schema of a built-in application, or else the one that this home has last fetched, or nil.
func (s *session) offlineSchema(application string) (_ *schema.Schema, fetched bool) {
	if app, builtIn := apps.Lookup(application); builtIn {
		return app.Describe(), false
	}
	if !format.ValidName(application) { // It comes from a stranger's file, and goes into a path.
		return nil, false
	}
	text, err := os.ReadFile(schemaFile(s.home, application))
	if err != nil {
		return nil, false
	}
	described, _ := schema.Parse(text) // A torn file is as good as none.
	return described, described != nil
}

// meanings returns each leg's arguments with their names, and its amounts with their decimals, as in "to @bob, amount 92.00 EUR".
// Where no schema describes a call that has numbers, it says that those have no unit. It is empty if there is nothing to add.
func (s *session) meanings(t client.Transaction) []string {
	legs := fedLegs(t.Legs, t.Sections, nil)
	catalog := schema.Catalog{Genesis: s.Network(), Of: func(application string) *schema.Schema {
		described, _ := s.offlineSchema(application)
		return described
	}}
	texts := make([]string, len(legs))
	for i, leg := range legs {
		call, err := format.ParseCall(leg.Call)
		if err != nil || leg.App == format.NodeApp {
			continue
		}
		_, fetched := s.offlineSchema(leg.App)
		switch fields := labelFed(catalog.Bind(leg.App), call, slices.ContainsFunc(t.Feeds, func(f format.Feed) bool { return int(f.Leg) == i })); {
		case fields != nil && fetched:
			texts[i] = fmt.Sprintf("%s (by the schema that this home has last fetched)", s.accounts.withNames(fields.String()))
		case fields != nil:
			texts[i] = s.accounts.withNames(fields.String())
		case !hasNumber(call) || isABCI(s.Network(), leg.App):
		case catalog.Of(leg.App) == nil:
			texts[i] = fmt.Sprintf("not known: its amounts are in their smallest units, such as millionths. Run 'megablock schema %s' once where a node can be reached", leg.App)
		default:
			texts[i] = "not known: the application's schema has no such call, and its amounts are in their smallest units, such as millionths"
		}
	}
	return texts
}

// labelFed is [schema.Schema.Arguments] for a call in which [fedLegs] may have put words such as %1.0 for numbers and addresses.
func labelFed(described *schema.Schema, call format.Call, isFed bool) schema.Record {
	if described == nil || !isFed {
		return described.Arguments(call)
	}
	entry, _ := described.Methods.Find(call.Method)
	words, args := map[int]string{}, slices.Clone(call.Args)
	for i, value := range args[:min(len(args), len(entry.Arguments))] {
		if value.Kind != format.KindText || !fedWord.MatchString(value.Data) {
			continue
		}
		if kind := entry.Arguments[i].Type; kind == schema.Address {
			words[i], args[i] = value.Data, format.Address{}.Value()
		} else if kind == schema.Number || kind == schema.Portion || kind == schema.Integer {
			words[i], args[i] = value.Data, format.Uint(0)
		}
	}
	fields := described.Arguments(format.Call{Method: call.Method, Args: args})
	for i := range fields {
		if word, fed := words[i]; fed {
			_, unit, _ := strings.Cut(fields[i].Text, " ")
			fields[i].Text = strings.TrimSpace(word + " " + unit)
		}
	}
	return fields
}

func hasNumber(call format.Call) bool {
	return slices.ContainsFunc(call.Args, func(value format.Value) bool { return value.Kind == format.KindUint })
}
