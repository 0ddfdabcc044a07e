package doors

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// The kit has a store and a protocol of its own, and so Pebble and gRPC. A client has neither.
func TestAuthorsProgramsGetNoneOfTheNode(t *testing.T) {
	const ofTheNode = `cometbft|/pgx|sqlite|cobra|megablock/internal/(node|mesh|lane|execute|history|consensus/engine|api$|relay$)`
	for library, unwanted := range map[string]string{
		"appkit": ofTheNode,
		"client": ofTheNode + `|cockroachdb|prometheus|google.golang.org/grpc|megablock/internal/app/protocol`,
	} {
		listed, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../"+library+"/...").Output()
		if err != nil || !strings.Contains(string(listed), "megablock/format\n") {
			t.Fatalf("go list: %v\n%s", err, listed)
		}
		if found := regexp.MustCompile(`(?m)^.*(`+unwanted+`).*$`).FindAllString(string(listed), -1); found != nil {
			t.Errorf("%s depends on %v", library, found)
		}
	}
}
