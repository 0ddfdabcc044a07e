package api_test

import (
	"strings"
	"testing"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Programs rely on both the names and the numbers. A new code goes at the end.
func TestErrorCodesAreNeverChangedOrReused(t *testing.T) {
	t.Parallel()
	released := strings.Fields(`UNSPECIFIED MALFORMED TOO_LARGE WRONG_NETWORK UNKNOWN_APPLICATION BAD_SIGNATURE EXPIRED
		EXPIRY_TOO_FAR CATCHING_UP DISSENTING OVERLOADED BACKLOG PRUNED HEIGHT_NOT_REACHED APPLICATION_UNAVAILABLE
		QUERY_REJECTED INTERNAL NOT_A_MEMBER UNFUNDED UNAUTHORIZED NOT_ADOPTED`)
	for number, name := range released {
		if got := apiv1.ErrorCode(number).String(); got != "ERROR_CODE_"+name {
			t.Errorf("code %d was %s, and is %s", number, name, got)
		}
	}
}
