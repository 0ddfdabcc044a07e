package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tidewater.example/megablock/internal/base/wholefile"
)

const membersMark = "This node serves only members. While this file is here, it will not start without any.\n"

// markMembers sees that a node which has served only members serves anyone only if its operator
// says so. A config.toml that has lost its last lines lists none, and cannot be told from an edited one.
func (n *node) markMembers() error {
	listed, mark := len(n.config.API.Members) > 0, n.home.MembersMark()
	switch _, err := os.Stat(mark); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && !listed:
		return fmt.Errorf("this node has served only members, and config.toml now lists none. "+
			"Restore them, or remove %s to serve anyone", mark)
	case err != nil && listed:
		return wholefile.Write(mark, []byte(membersMark), 0o644)
	}
	return nil
}
