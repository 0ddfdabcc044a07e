// Package scope decides what a member of the API may read. It only decides: package api applies
// the decisions to every call. docs/run/members.md gives the same rules to operators.
package scope

import (
	"maps"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// A Scope is the accounts and the applications that a credential may read. It never changes.
// A nil scope is an auditor's, or that of anyone on a node without members: it has everything.
type Scope struct {
	accounts     map[format.Address]bool
	applications map[string]bool
	shared       Shared
}

// Shared names, for each application, the tables and queries that are nobody's own, such as a
// market's prices. Every scope has them.
type Shared map[string][]string

// New returns the scope of some accounts, in all applications, and of some whole applications.
func New(accounts []format.Address, applications []string, shared Shared) *Scope {
	return &Scope{setOf(accounts), setOf(applications), shared}
}

func setOf[T comparable](list []T) map[T]bool {
	set := make(map[T]bool, len(list))
	for _, element := range list {
		set[element] = true
	}
	return set
}

// HasAccount reports whether an account is in the scope.
func (s *Scope) HasAccount(account format.Address) bool { return s == nil || s.accounts[account] }

// HasApplication reports whether all of an application is in the scope.
func (s *Scope) HasApplication(name string) bool { return s == nil || s.applications[name] }

// Covers reports whether the scope has all the accounts and applications of another.
func (s *Scope) Covers(other *Scope) bool {
	if s == nil || other == nil {
		return s == nil
	}
	return !slices.ContainsFunc(slices.Collect(maps.Keys(other.accounts)), func(a format.Address) bool { return !s.accounts[a] }) &&
		!slices.ContainsFunc(slices.Collect(maps.Keys(other.applications)), func(name string) bool { return !s.applications[name] })
}

// HasTransaction reports whether a transaction is in the history of something in the scope.
func (s *Scope) HasTransaction(tx *format.Tx, r format.Receipt) bool {
	for subject := range tx.SubjectsBy(r) {
		if subject.Application == "" && s.HasAccount(subject.Account) || subject.Application != "" && s.HasApplication(subject.Application) {
			return true
		}
	}
	return s == nil
}

// HasSigners reports whether a transaction's sender, and each account that a leg acts for, is in the scope.
func (s *Scope) HasSigners(tx *format.Tx) bool {
	for i := range tx.Legs {
		if !s.HasAccount(tx.Actor(i)) {
			return false
		}
	}
	return s.HasAccount(tx.Sender())
}

// HasRecord reports whether a key may be read, given its value, which is empty if it is absent.
// It may if its table is shared, or if the key or the record names an account in the scope. An account in a list
// of the record does not count: the list's other elements are others' business, as in a page of a sorted table's index.
//
// Only a key that the application's schema describes counts. The bytes of any other could
// happen to spell an address, and mean something else to the application.
func (s *Scope) HasRecord(application string, described *schema.Schema, key, value []byte) bool {
	if s.HasApplication(application) {
		return true
	}
	if described == nil {
		return false
	}
	table, arguments, ok := entryOf(described.Tables, key)
	if !ok { // It does no harm to say that one of its own has no record of a kind that the application lacks.
		return len(value) == 0 && slices.ContainsFunc(arguments, s.isOwn)
	}
	if s.shares(application, table) || slices.ContainsFunc(arguments, s.isOwn) {
		return true
	}
	values, err := format.ParseValues(value)
	fields, matches := table.Values.Flatten(values)
	for i := 0; err == nil && matches && i < len(values); i++ {
		if s.isOwn(values[i]) && slices.ContainsFunc(table.Values, func(f schema.Field) bool { return f.Name == fields[i].Name }) {
			return true
		}
	}
	return false
}

// MayAsk reports whether a named query is allowed. It is if it is shared, or if it names some
// account and all that it names are in the scope. Its answer may tell of any of them.
func (s *Scope) MayAsk(application string, described *schema.Schema, call []byte) bool {
	if s.HasApplication(application) {
		return true
	}
	if described == nil {
		return false
	}
	query, arguments, ok := entryOf(described.Queries, call)
	isAnothers := func(v format.Value) bool { return v.Kind == format.KindAddress && !s.isOwn(v) }
	return ok && (s.shares(application, query) || slices.ContainsFunc(arguments, s.isOwn) && !slices.ContainsFunc(arguments, isAnothers))
}

func (s *Scope) isOwn(v format.Value) bool {
	return v.Kind == format.KindAddress && s.accounts[v.Address()]
}

// policyTable says, in any application on the kit, whether an asset is paused or restricted. That binds every member.
const policyTable = "issuer_policy"

func (s *Scope) shares(application string, e schema.Entry) bool {
	return e.Name == policyTable || slices.Contains(s.shared[application], e.Name)
}

// entryOf returns the entry that a key or a call names, if it has that entry's arguments.
func entryOf(entries schema.Entries, encoded []byte) (_ schema.Entry, arguments format.Values, ok bool) {
	call, err := format.ParseCall(encoded)
	entry, found := entries.Find(call.Method)
	return entry, call.Args, err == nil && found && !entry.Untyped && entry.Arguments.Match(call.Args)
}
