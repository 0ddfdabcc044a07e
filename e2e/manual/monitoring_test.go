package manual

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	Check(t, json.Unmarshal([]byte(ReadFile(t, "../../deploy/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

func TestEveryAlertIsExplainedAndTested(t *testing.T) {
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(ReadFile(t, "../../deploy/alerts.yml"), -1) {
		if !strings.Contains(ReadFile(t, "../../docs/run/operations.md"), "`"+alert[1]+"`") {
			t.Errorf("operations.md does not say what to do about %s", alert[1])
		}
		if !strings.Contains(ReadFile(t, "../../deploy/alerts_test.yml"), `"`+alert[1]+`"`) {
			t.Errorf("alerts_test.yml never raises %s", alert[1])
		}
	}
}

func TestPrometheusAcceptsTheRulesAndTheDashboard(t *testing.T) {
	Need(t, "bash", "promtool")
	t.Parallel()
	shell(t, "../../deploy", "promtool check config prometheus.yml && promtool test rules alerts_test.yml")

	dir, rules := t.TempDir(), "groups:\n- name: dashboard\n  rules:\n"
	for i, query := range dashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", i, query)
	}
	Check(t, os.WriteFile(filepath.Join(dir, "rules.yml"), []byte(rules), 0o644))
	shell(t, dir, "promtool check rules rules.yml")
}

func TestEveryWatchedMetricIsExported(t *testing.T) {
	n := NewNetwork(t, 1, 1, 0)
	validator, follower := n.Nodes[0], n.Nodes[2]
	scrape := func(v *Node) string { return Body(t)(http.Get("http://" + v.Admin + "/metrics")) }
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	_, err := n.Client.Submit(Patient(t), SignedBy(Alice, client.Leg("ledger", "burn", format.Text("USD"), format.Uint(1))))
	Check(t, err)
	if _, err := Ask(validator.Raw.Submit, &apiv1.SubmitRequest{}); err == nil { // for a refusal to count
		t.Fatal("an empty transaction was admitted")
	}

	Await(t, "the gauges to agree with the status", func() bool {
		return strings.Contains(scrape(validator), "\nmegablock_api_ready 1\n") && strings.Contains(scrape(validator), "\nmegablock_api_voting 1\n")
	})
	if strings.Contains(scrape(follower), "megablock_api_voting") {
		t.Error("a follower would raise MegablockNotVoting")
	}
	exported := scrape(validator)
	watched := ReadFile(t, "../../deploy/alerts.yml") + strings.Join(dashboardQueries(t), "\n")
	for _, name := range regexp.MustCompile(`\b(megablock|process)_\w+`).FindAllString(watched, -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(exported) {
			t.Errorf("the node does not export %s", name)
		}
	}
}
