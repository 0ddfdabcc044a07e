package appkit

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
)

type plainView map[string][]byte

func (v plainView) Get(key []byte) []byte { return v[string(key)] }

func (v plainView) Set(key, value []byte) {
	if v[string(key)] = bytes.Clone(value); value == nil {
		delete(v, string(key))
	}
}

func unmetered(v view) *Genesis { return &Genesis{state: state{view: v, budget: math.MaxUint64}} }

func TestScansAgreeWithASortedMapAndLeaveNoPageBehind(t *testing.T) {
	type key struct {
		n    int64
		text string
	}
	byFields := func(a, b key) int { return cmp.Or(cmp.Compare(a.n, b.n), cmp.Compare(a.text, b.text)) }
	table, stored, want := Sorted(NewTable[key, uint64]("t")), plainView{}, map[key]uint64{}
	g, random := unmetered(stored), rand.New(rand.NewPCG(1, 2))
	draw := func() key { return key{random.Int64N(2000) - 1000, []string{"", "b", "aa"}[random.IntN(3)]} }
	for round := range uint64(40) {
		for range 400 {
			if k := draw(); random.Uint64N(40) < round {
				table.Delete(g, k)
				delete(want, k)
			} else {
				table.Set(g, k, round)
				want[k] = round
			}
		}
		from, doomed := draw(), random.IntN(200)
		keys := slices.DeleteFunc(slices.SortedFunc(maps.Keys(want), byFields), func(k key) bool { return byFields(k, from) < 0 })
		var got []key
		for k, record := range table.From(g, from) {
			if got = append(got, k); record != want[k] {
				t.Fatalf("%v holds %d, want %d", k, record, want[k])
			}
			if len(got) < doomed {
				table.Delete(g, k)
				delete(want, k)
			}
		}
		if !slices.Equal(got, keys) {
			t.Fatalf("round %d scans %d keys from %v, and not these %d", round, len(got), from, len(keys))
		}
	}
	for k := range table.From(g, key{n: math.MinInt64}) {
		table.Delete(g, k)
	}
	if len(stored) > 0 {
		t.Errorf("an empty table leaves %d records", len(stored))
	}
}

type portfolio struct {
	Open  bool
	Asset string
	Lots  []struct {
		gain int64 `decimals:"2" unit_of:"asset"`
		tags []string
	}
}

func FuzzRecordsWithListsHaveOneEncodingThatTheSchemaTakes(f *testing.F) {
	f.Add(format.Values{Bool(true), format.Text("USD"), format.Uint(2), Int(-5), format.Uint(1), format.Text("x"), Int(7), format.Uint(0)}.Append(nil))
	f.Add(format.Values{Bool(false), format.Text("USD"), format.Uint(1), format.Text("-05"), format.Uint(0)}.Append(nil))
	f.Add(format.Values{Bool(false), format.Text("USD"), format.Uint(1), format.Uint(1 << 63), format.Uint(0)}.Append(nil))
	f.Add(format.Values{Bool(false), format.Text("USD"), format.Uint(math.MaxUint64)}.Append(nil))
	l := layoutOf[portfolio]()
	f.Fuzz(func(t *testing.T, b []byte) {
		record, ok := l.decode(b)
		values, err := format.ParseValues(b)
		if ok && !bytes.Equal(l.append(nil, &record), b) || ok != (err == nil && describeFields(l).Match(values)) {
			t.Errorf("%v decodes as %+v, %t", values, record, ok)
		}
	})
}

func TestListsAreLabelledByTheirPlace(t *testing.T) {
	l := layoutOf[portfolio]()
	values := format.Values{Bool(true), format.Text("USD"), format.Uint(1), Int(-1250), format.Uint(1), format.Text("x")}
	if got := entryOf("e", l, nil).LabelArguments(values).String(); got != "open true, lots 1, lots.0.gain -12.50 USD, lots.0.tags 1, lots.0.tags.0.text x" {
		t.Errorf("the labels are %q", got)
	}
	if got := l.String(); got != " open:true|false asset:text lots:list(gain:integer tags:list(text))" {
		t.Errorf("the usage is %q", got)
	}
}

func TestAnUpgradeReadsFormerRecords(t *testing.T) {
	type (
		first  struct{ amount uint64 }
		second struct {
			amount uint64
			frozen bool
			notes  []string
		}
	)
	g := unmetered(plainView{})
	NewTable[string, first]("account").Set(g, "old", first{7})
	table := Formerly(NewTable[string, second]("account"), func(old first) second { return second{amount: old.amount} })
	table.Set(g, "new", second{1, true, []string{"a"}})
	if got := []second{table.Get(g, "old"), table.Get(g, "new")}; !reflect.DeepEqual(got, []second{{amount: 7}, {1, true, []string{"a"}}}) {
		t.Errorf("the records are %+v", got)
	}
	defer func() {
		if recover() == nil {
			t.Error("a former type that could be taken for another was accepted")
		}
	}()
	Formerly(table, func(int64) second { return second{} })
}
