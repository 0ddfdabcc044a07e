package genesis_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

const vectorFile = "testdata/genesis.json"

func frozenHash() string {
	return strings.TrimSpace(string(must.Get(os.ReadFile("testdata/hash.txt"))))
}

func TestHashVector(t *testing.T) {
	g := must.Get(genesis.Load(vectorFile))
	if got := g.Hash().String(); got != frozenHash() {
		t.Errorf("the hash has changed to %s", got)
	}
	saved := filepath.Join(t.TempDir(), "genesis.json")
	if err := g.Save(saved); err != nil {
		t.Fatal(err)
	}
	if must.Get(genesis.Load(saved)).Hash() != g.Hash() {
		t.Error("saving changes the hash")
	}
}

func TestAGenesisWithoutMaxGrowthHashesNoGrowths(t *testing.T) {
	g := must.Get(genesis.Load(vectorFile))
	g.Applications[0].MaxGrowth = 0
	if got := g.Hash().String(); got != "506fa81e6db74a79f435ccf5cddafbc0312d3d3ec1da3f8719d5b050aab58516" {
		t.Errorf("the hash has changed to %s", got)
	}
}

const foundedFile, foundedHash = "testdata/founded.json", "31c77b02ecee750d83ed256cdba8890d196781a47f691b79cac48464fb587fe4"

const pricedFile, pricedHash = "testdata/priced.json", "29211a536e4bf14cfbc7cdc5270984f730920478648417d6665e07fcdd5b3ee7"

const format3File, format3Hash = "testdata/format3.json", "d5095468b39609d3df99a61849f42f2dbe0c1a7b08f965f33c15dc77f29f73d8"

func TestHashVectorsWithFoundersAndPrices(t *testing.T) {
	for file, want := range map[string]string{foundedFile: foundedHash, pricedFile: pricedHash, format3File: format3Hash} {
		if got := must.Get(genesis.Load(file)).Hash().String(); got != want {
			t.Errorf("the hash of %s has changed to %s", file, got)
		}
	}
}

func TestJavaScriptComputesTheSameHash(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("it needs Node.js")
	}
	const script = `
		import { readFileSync } from "node:fs";
		import { genesisHash } from "../examples/encoding.mjs";
		process.stdout.write(genesisHash(readFileSync(process.argv[1], "utf8")).toString("hex"));`
	for file, want := range map[string]string{vectorFile: frozenHash(), foundedFile: foundedHash, pricedFile: pricedHash, format3File: format3Hash} {
		got, err := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", script, file).CombinedOutput()
		if err != nil || string(got) != want {
			t.Errorf("%s: got %s, %v", file, got, err)
		}
	}
}

// A field that is added to the genesis and not to its hash fails this test.
func TestHashCoversEveryFieldButDirections(t *testing.T) {
	directions := []string{".Validators.Mesh", ".Validators.API", ".Accounts.File"}
	g := must.Get(genesis.Load(vectorFile))
	g.Founders = must.Get(genesis.Load(foundedFile)).Founders
	g.Prices = must.Get(genesis.Load(pricedFile)).Prices
	g.Format, g.Validators[0].Operator = genesis.Format3, g.Founders[0]
	before := g.Hash()
	covered := map[string]bool{}
	changeEachField("", reflect.ValueOf(g).Elem(), func(path string) {
		covered[path] = covered[path] || g.Hash() != before
	})
	for path, is := range covered {
		if is == slices.Contains(directions, path) {
			t.Errorf("%s: covered is %t; the vector must set each field, and the hash include it", path, is)
		}
	}
}

// changeEachField calls changed while each field of v in turn is zero, or for a time, later.
func changeEachField(path string, v reflect.Value, changed func(path string)) {
	other := reflect.New(v.Type()).Elem()
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		other.Set(reflect.ValueOf(v.Interface().(time.Time).Add(time.Nanosecond)))
	case v.Kind() == reflect.Pointer:
		changeEachField(path, v.Elem(), changed)
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				changeEachField(path+"."+field.Name, value, changed)
			}
		}
		return
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Struct:
		for i := range v.Len() {
			changeEachField(path, v.Index(i), changed)
		}
	}
	original := reflect.ValueOf(v.Interface())
	v.Set(other)
	changed(path)
	v.Set(original)
}
