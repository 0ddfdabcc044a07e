package appkit

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// What one step of an [Agenda] may use. A leg takes another step only while it has that much left.
const (
	StepMeter  = MeterLimit / 10
	StepOutput = format.OutputSlack / 2 // bytes of events
)

// CodeNothingDue rejects a call of an [Agenda]'s method that finds no work.
const CodeNothingDue = "nothing_due"

// A Slot names a task: by the time at which it falls due, in Unix seconds, and then as they were added.
type Slot struct {
	At     uint64 `unit:"time"`
	Number uint64
}

type agendaCounts struct{ tasks, steps uint64 }

// An Agenda holds work that falls due at a time, as tasks of type T. They run in the order of their
// slots, a step at a time, over as many legs as they need.
//
// List [Agenda.Method] and [Agenda.Query] both as [schema.Due], and the agenda in [App.Schema]. Validators then call the
// method by themselves while work is due, and so may anyone else. Other transactions run between those legs.
type Agenda[T any] struct {
	tasks  *SortedTable[Slot, T]
	counts Cell[agendaCounts]
}

// NewAgenda returns the agenda called name, which is also that of its table. It panics as [NewTable] and [Sorted] do.
func NewAgenda[T any](name string) Agenda[T] {
	return Agenda[T]{Sorted(NewTable[Slot, T](name)), NewCell[agendaCounts](name + "_count")}
}

func (a Agenda[T]) declare(s *schema.Schema) { Schema{a.tasks, a.counts}.declare(s) }

// Add adds a task that falls due at a time.
func (a Agenda[T]) Add(w Writer, at uint64, task T) Slot {
	counts := a.counts.Get(w)
	counts.tasks++
	a.counts.Set(w, counts)
	a.tasks.Set(w, Slot{at, counts.tasks}, task)
	return Slot{at, counts.tasks}
}

// Remove removes a task, if it is still there.
func (a Agenda[T]) Remove(w Writer, slot Slot) { a.tasks.Delete(w, slot) }

// Next returns the first task that is due at a time, if there is one.
func (a Agenda[T]) Next(r Reader, now uint64) (slot Slot, task T, due bool) {
	for slot, task = range a.tasks.From(r, Slot{}) {
		return slot, task, slot.At <= now
	}
	return slot, task, false
}

// Method returns the method that works on the tasks that are due, for as long as the meter allows.
//
// step does a portion of a task, within [StepMeter] and [StepOutput], and notes in the task where to go on. It must not
// go by the leg's sender, or touch the purse. If it panics or exceeds a limit, the whole leg is undone, and no later task
// runs until that one succeeds or is removed.
//
// From [App.KitRules] on, a task may be as large as any record, and the sender buys no growth for the steps: see [Leg.Prepay].
// Under earlier rules a task of over 62 KB, or a step that adds more than is free, can block the agenda.
func (a Agenda[T]) Method(step func(leg *Leg, task *T) (done bool)) func(*Leg) error {
	return Method(func(leg *Leg, _ struct{}) error {
		advance := a.advanceAsAtFirst
		if leg.laterKit {
			advance = a.advance
		}
		var steps uint64
		leg.inStep = leg.secondKit
		for advance(leg, step) {
			steps++
		}
		if steps == 0 {
			return Reject(CodeNothingDue, "no work is due")
		}
		counts := a.counts.Get(leg)
		counts.steps += steps
		a.counts.Set(leg, counts)
		return nil
	})
}

// advance makes a step, if a task is due and the leg has enough left for the step and for storing the largest task.
func (a Agenda[T]) advance(leg *Leg, step func(*Leg, *T) bool) bool {
	const (
		meter  = StepMeter + MaxRecordBytes + StepMeter/2 // the last for the index and the counts
		output = StepOutput*3/2 + 4                       // An event has two bytes at least, and its length then takes one.
	)
	if leg.budget < meter || leg.output.limit()-leg.output.framed < output {
		return false
	}
	slot, task, due := a.Next(leg, leg.Now)
	if !due || leg.budget < meter {
		return false
	}
	if leg.due = true; step(leg, &task) {
		a.tasks.deleteUnread(leg, slot)
	} else {
		a.tasks.setUnread(leg, slot, task)
	}
	return true
}

// advanceAsAtFirst is for the heights before [App.KitRules], whose results must stay.
func (a Agenda[T]) advanceAsAtFirst(leg *Leg, step func(*Leg, *T) bool) bool {
	if leg.budget < 2*StepMeter || leg.output.limit()-leg.output.framed < StepOutput+4 {
		return false
	}
	switch slot, task, due := a.Next(leg, leg.Now); {
	case !due:
		return false
	case step(leg, &task):
		a.tasks.Delete(leg, slot)
	default:
		a.tasks.Set(leg, slot, task)
	}
	return true
}

// Query returns the query that says whether work is due, and how many steps there have ever been.
func (a Agenda[T]) Query() func(*Query) ([]byte, error) {
	type answer struct {
		due   bool
		steps uint64
	}
	return Answer(func(q *Query, _ struct{}) (answer, error) {
		_, _, due := a.Next(q, q.Now)
		return answer{due, a.counts.Get(q).steps}, nil
	})
}
