// Package registry keeps the numbered objects that an application has from
// genesis. Package owned keeps those that senders create.
package registry

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/rule"
)

const (
	// Standing objects, numbered from 0, exist at genesis and never lapse.
	Standing = 1024
	// Far is the year 2100, when standing objects that have an end reach it.
	Far = 4_102_444_800
)

// A Registry is a table of objects by number.
type Registry[R any] struct {
	*appkit.Table[uint64, R]
	noun string
}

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
	return Returning(r, func(leg *appkit.Leg, object *R, args A) (struct{}, error) {
		return struct{}{}, change(leg, object, args)
	})
}

// Returning is like [Method] for a change that returns values.
func Returning[R, A, V any](r Registry[R], change func(*appkit.Leg, *R, A) (V, error)) func(*appkit.Leg) error {
	type numbered struct {
		id   uint64
		rest A `name:"portion" decimals:"6" unit:"USD"` // unless it is a struct
	}
	return appkit.Returning(func(leg *appkit.Leg, a numbered) (values V, err error) {
		object, err := r.Find(leg, a.id)
		if err != nil {
			return values, err
		}
		if values, err = change(leg, &object, a.rest); err != nil {
			return values, err
		}
		r.Set(leg, a.id, object)
		return values, nil
	})
}
