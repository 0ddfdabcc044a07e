package main

import (
	"errors"
	"strings"
	"testing"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestANetworksStatusShowsEachWarningOnce(t *testing.T) {
	warns := func(url string, warnings ...string) nodeStatus {
		return nodeStatus{url: url, GetStatusResponse: &apiv1.GetStatusResponse{Warnings: warnings}}
	}
	var text strings.Builder
	networkStatus{warns("a", "pass a motion"), {url: "b", err: errors.New("down")}, warns("c", "do not reboot", "pass a motion")}.writeText(&text)
	_, got, _ := strings.Cut(text.String(), "\n\n")
	if want := "WARNING from a, c: pass a motion.\n\nWARNING from c: do not reboot.\n"; got != want {
		t.Errorf("after its table the status has\n%swant\n%s", got, want)
	}
}
