package harness

import (
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/internal/consensus/certificate"
)

// FenceOf returns a validator's fence in the newest certificate, which the client has verified.
func (n *Network) FenceOf(validator int) certificate.Fence {
	n.T.Helper()
	newest, err := n.Client.Megablock(Patient(n.T), false, client.ReadOptions{})
	Check(n.T, err)
	c, err := certificate.Parse(newest.Certificate.Bytes)
	Check(n.T, err)
	return c.Fences.Of(validator)
}
