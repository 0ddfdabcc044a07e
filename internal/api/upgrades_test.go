package api

import (
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/execute"
)

func TestTheStatusGivesTheMotionForNewerRules(t *testing.T) {
	charter := &genesis.Charter{Start: 9, Applications: []genesis.Tenant{{Rules: 1}, {Rules: 2, Schema: format.Hash{1}}}}
	applications := make([]execute.ApplicationStatus, 2)
	for i, name := range []string{"invoices", "names"} {
		applications[i].Name, applications[i].Program = name, protocol.Info{NewestRules: 2, Schema: format.Hash{1}}
	}
	want := "'application invoices rules 2, application invoices schema 0x01" + strings.Repeat("00", 31) + "'"
	if got := upgradeAdvice(charter, applications); len(got) != 1 || !strings.HasSuffix(got[0], want) {
		t.Errorf("the advice is %q", got)
	}
}

func TestTheStatusGivesTheMotionForTheSchemaOfAnInstalledApplication(t *testing.T) {
	charter := &genesis.Charter{Start: 9, Applications: []genesis.Tenant{{Rules: 1, Schema: format.Hash{1}}, {Rules: 1}}}
	applications := make([]execute.ApplicationStatus, 2)
	for i, name := range []string{"ledger", "deposits"} {
		applications[i].Name, applications[i].Program = name, protocol.Info{NewestRules: 1, Schema: format.Hash{1}}
	}
	want := "'application deposits schema 0x01" + strings.Repeat("00", 31) + "'"
	if got := upgradeAdvice(charter, applications); len(got) != 1 || !strings.HasSuffix(got[0], want) {
		t.Errorf("the advice is %q", got)
	}
}
