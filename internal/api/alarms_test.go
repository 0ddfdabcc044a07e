package api

import (
	"strings"
	"testing"

	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/execute/replica"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestADissentWithoutAnAlarmHasItsHeightAndEvidence(t *testing.T) {
	app := execute.ApplicationStatus{Name: "deposits", Dissenting: true, Dissent: &replica.Alarm{Height: 3622, Evidence: "deposits-3622.json"}}
	if d := disagreement(apiv1.Disagreement_KIND_DISSENT, app); d.Height != 3622 || !strings.Contains(d.Detail, "deposits-3622.json") {
		t.Errorf("got %v", d)
	}
}
