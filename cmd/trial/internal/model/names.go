package model

import (
	"strconv"
	"strings"

	"tidewater.example/megablock/format"
)

type registration struct {
	Owner            format.Address
	Expiry, Renewals uint64
}

type names struct {
	till  till
	names *table[string, registration]
	queue queue[string]
}

func foundNames(app *application) {
	first := map[string]bool{}
	for i := range objects {
		first["name-"+strconv.Itoa(i)] = true
	}
	x := names{
		till: newTill(app),
		names: newTable(app, "name", func(name string) (registration, bool) {
			return registration{app.model.operator, far, 0}, first[name]
		}, nil),
		queue: newQueue[string](app),
	}
	app.on("register name seconds tip", x.register)
	app.on("tidy", x.tidy)
	app.on("renew name seconds", func(l *leg) {
		seconds := goodTerm(l.uint(1))
		name, r := x.live(l)
		r.Expiry = max(r.Expiry, add(l.now, seconds))
		raise(&r.Renewals, 1)
		l.returns(r.Expiry)
		x.names.set(name, r)
	})
	app.on("extend name @owner portion", func(l *leg) {
		name, r := x.live(l)
		require(r.Owner == l.address(1), "changed")
		n := l.portion(2, usd)
		raise(&r.Expiry, n)
		x.till.receive(n)
		l.returns(r.Expiry)
		x.names.set(name, r)
	})
	app.on("transfer name @to", func(l *leg) {
		name, r := x.live(l)
		require(l.sender == r.Owner, "denied")
		r.Owner = l.address(1)
		x.names.set(name, r)
	})
}

func goodTerm(seconds uint64) uint64 {
	require(1 <= seconds && seconds <= 86400, "invalid")
	return seconds
}

// name copies the first argument, which as a key would pin its whole megablock in memory.
func (l *leg) name() string { return strings.Clone(l.text(0)) }

func (x names) live(l *leg) (string, registration) {
	r := x.names.get(l.text(0))
	require(l.now < r.Expiry, "not_found")
	return l.name(), r
}

func (x names) register(l *leg) {
	name := l.name()
	require(1 <= len(name) && len(name) <= 32 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-") == "", "invalid")
	seconds := goodTerm(l.uint(1))
	old, recorded := x.names.lookup(name)
	require(l.now >= old.Expiry, "taken")
	x.names.set(name, registration{l.sender, l.returns(add(l.now, seconds)), 0})
	if !recorded {
		x.queue.push(name)
		x.tidy(l)
	}
	x.till.tip(l)
}

func (x names) tidy(l *leg) {
	for i := 0; i < 2 && !x.queue.isEmpty(); i++ {
		if oldest := x.queue.pop(); l.now < x.names.get(oldest).Expiry {
			x.queue.push(oldest)
		} else {
			x.names.delete(oldest)
		}
	}
}
