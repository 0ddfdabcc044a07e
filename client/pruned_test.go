package client

import (
	"errors"
	"testing"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAPrunedHeightSaysHowManyNodesMayStillHaveIt(t *testing.T) {
	heard := objections{router: newRouter(2, 2, 0)}
	for endpoint, want := range []int{1, 0} {
		heard.add(endpoint, &Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED})
		if refusal, _ := errors.AsType[*Error](heard.verdict()); refusal.Unheard != want {
			t.Errorf("after %d of 2: %v", endpoint+1, refusal)
		}
	}
}
