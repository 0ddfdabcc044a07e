package doors

import (
	"regexp"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

// A validator that starts without its memo has rebooted, for all that it can tell, and may then halt a chain that needs it.
// So each file that restarts a node must put the memo into memory that outlives the process, or its container.
func TestEveryShippedDeploymentKeepsTheMemoAcrossARestart(t *testing.T) {
	for file, patterns := range map[string][]string{
		"megablock.service":    {`(?m)^RuntimeDirectory=\S+$`, `(?m)^RuntimeDirectoryPreserve=yes$`},
		"compose/compose.yaml": {`(?m)^x-node: &node\n(  .*\n)*    - memos:/dev/shm\b`, `(?m)^x-validator: &validator\n  <<: \*node$`, `(?m)^  memos:\n    driver_opts: .*type: tmpfs`},
	} {
		text := ReadFile(t, "../../deploy/"+file)
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(text) {
				t.Errorf("%s has nothing like %s", file, pattern)
			}
		}
	}
}
