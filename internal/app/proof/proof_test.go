package proof

import (
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	ics23 "github.com/cosmos/ics23/go"

	"tidewater.example/megablock/internal/base/must"
)

func TestTheDocumentedSpecIsTheRealOne(t *testing.T) {
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile("../../../docs/reference/encoding.md"))), "## State proofs")
	_, block, _ := strings.Cut(section, "```json")
	documented := new(ics23.ProofSpec)
	if err := json.NewDecoder(strings.NewReader(block)).Decode(documented); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(documented, Spec()) {
		t.Errorf("docs/reference/encoding.md gives %v, want %v", documented, Spec())
	}
}
