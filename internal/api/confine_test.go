package api

import (
	"testing"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestEveryMethodHasARuleForScopes(t *testing.T) {
	methods := apiv1.File_megablock_api_v1_api_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		rule, found := rules["/"+apiv1connect.NodeServiceName+"/"+string(method.Name())]
		if !found {
			t.Errorf("%s has no rule, so no member with a scope can call it: add one to rules", method.Name())
		}
		if rule.reply != nil && (method.IsStreamingServer() || method.IsStreamingClient()) {
			t.Errorf("%s is a stream, whose replies no rule sees", method.Name())
		}
	}
}
