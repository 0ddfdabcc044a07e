package harness

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
)

// WithoutFollowers empties a validator's mesh.followers for a while, so that it prunes what an archive lacks.
func (v *Node) WithoutFollowers(meanwhile func()) {
	var listed []format.Address
	v.Configure(func(c *config.Config) { listed, c.Mesh.Followers = c.Mesh.Followers, nil })
	meanwhile()
	v.Configure(func(c *config.Config) { c.Mesh.Followers = listed })
}
