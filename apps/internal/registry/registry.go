// Package registry keeps an application's numbered objects.
package registry

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/rule"
)

const (
	// Standing objects, numbered from 0, exist at genesis and never lapse.
	Standing = 1024
	// Drafts is how many newer objects it takes for a draft to lapse. Anyone may
	// create a draft for nothing, so their number needs a bound. Numbers are
	// never used twice: a payment for a lapsed draft cannot reach a stranger's.
	Drafts = 4096
	// Far is the year 2100, when standing objects that have an end reach it.
	Far = 4_102_444_800
)

// A Registry is a table of objects by number. An application has at most one.
type Registry[R any] struct {
	*appkit.Table[uint64, R]
	noun string
}

var next = appkit.NewCell[uint64]("next")

// New returns the registry whose objects are called noun, in keys and in reasons.
func New[R any](noun string) Registry[R] {
	return Registry[R]{appkit.NewTable[uint64, R](noun), noun}
}

// Fill stores the standing objects.
func (r Registry[R]) Fill(g *appkit.Genesis, object R) {
	for id := range uint64(Standing) {
		r.Set(g, id, object)
	}
}

// Open is Fill for a registry in which legs will create more.
func (r Registry[R]) Open(g *appkit.Genesis, object R) {
	r.Fill(g, object)
	next.Set(g, Standing)
}

// Find returns an object, or rejects.
func (r Registry[R]) Find(state appkit.Reader, id uint64) (R, error) {
	object, ok := r.Lookup(state, id)
	if !ok {
		return object, appkit.Reject(rule.NotFound, "there is no %s %d", r.noun, id)
	}
	return object, nil
}

// Method returns a method whose first argument is the number of an object. It
// finds the object, lets change alter it given the other arguments, and stores it.
func Method[R, A any](r Registry[R], change func(*appkit.Leg, *R, A) error) func(*appkit.Leg) error {
	type numbered struct {
		id   uint64
		rest A
	}
	return appkit.Method(func(leg *appkit.Leg, a numbered) error {
		object, err := r.Find(leg, a.id)
		if err != nil {
			return err
		}
		if err := change(leg, &object, a.rest); err != nil {
			return err
		}
		r.Set(leg, a.id, object)
		return nil
	})
}

// Create stores an object under the next number, which it returns.
func (r Registry[R]) Create(leg *appkit.Leg, object R) uint64 {
	id := next.Get(leg)
	r.Set(leg, id, object)
	next.Set(leg, appkit.Add(id, 1))
	return id
}

// Draft creates an object, and deletes the one made [Drafts] before it if that
// is still a draft.
func (r Registry[R]) Draft(leg *appkit.Leg, object R, isDraft func(R) bool) {
	if id := r.Create(leg, object); id >= Standing+Drafts {
		if old, ok := r.Lookup(leg, id-Drafts); ok && isDraft(old) {
			r.Delete(leg, id-Drafts)
		}
	}
}
