package execute

import "tidewater.example/megablock/format"

// SendNotice lets a test play a faulty proposer.
func (x *Executor) SendNotice(round int, m format.Manifest) { x.sendNotice(round, m) }
