package load

import (
	"testing"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
)

func TestARepeatedReadIsJustAsOldAsAsked(t *testing.T) {
	const age = 600
	a := answers{age: age * time.Second}
	for second := range 3 * age {
		now := time.Duration(second) * time.Second
		a.add(1, record.Read{Height: format.Height(second)}, now)
		read := a.asOf(1, now-a.age)
		if (read == nil) != (second < age) || read != nil && int(read.Height) != second-age {
			t.Fatalf("at %v the read to repeat is %+v", now, read)
		}
	}
	if kept := len(a.byApp[1]); kept > age+20 || a.asOf(0, time.Hour) != nil {
		t.Errorf("%d answers are kept, and another application has %v", kept, a.asOf(0, time.Hour))
	}
}
