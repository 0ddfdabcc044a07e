package execute

import "tidewater.example/megablock/format"

// SendNotice lets a test play a faulty proposer.
func (x *Executor) SendNotice(round int, m format.Manifest) { x.sendNotice(round, m) }

// HeldMegablocks counts those that are in memory for applications that lag.
func (x *Executor) HeldMegablocks() int {
	x.decided.mu.Lock()
	defer x.decided.mu.Unlock()
	return len(x.decided.held)
}
