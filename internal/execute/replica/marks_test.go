package replica

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/rules/order"
)

func TestASinglesResultHasTheChargeForItsRow(t *testing.T) {
	segment := &order.Segment{Txs: []*format.Tx{{ID: format.ID{1}}, {ID: format.ID{2}}}, RowCharges: order.RowCharges{{2}: 9}}
	list := SegmentTasks([]*order.Segment{segment})[0].output(protocol.ExecuteResponse{Results: make([]protocol.Result, 2)}, nil).segment.List
	if list[0].Marks.RowCharge != 0 || list[1].Marks.RowCharge != 9 {
		t.Errorf("the results are %+v", list)
	}
}
