package adversary

import (
	"tidewater.example/megablock/cmd/trial/internal/hook"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/api"
)

// A flooder is the lane of a validator that ignores the shares. It takes all that it has credit for.
type flooder struct {
	api.Lane
	panel *hook.Panel
}

func (f flooder) Enter(source string, encoded [][]byte) (verdicts []error, leave func(forged ...int)) {
	if !f.panel.In(workload.Flood) {
		return f.Lane.Enter(source, encoded)
	}
	for range encoded {
		f.panel.Did(workload.Flood)
	}
	return make([]error, len(encoded)), func(...int) {}
}
