package node

import (
	"encoding/json"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestEachChangeThatMayLetPruningGoOnReleasesTheReserve(t *testing.T) {
	followers := []format.Address{{1}, {2}}
	var r reserve
	must.Do(json.Unmarshal(must.Get(json.Marshal(reserve{Bytes: 7, duty: duty{AwaitArchive: true, Followers: followers}})), &r))
	for name, c := range map[string]struct {
		now  duty
		left uint64
	}{
		"the list is reordered":  {duty{AwaitArchive: true, Followers: []format.Address{{2}, {1}}}, 7},
		"no archive is awaited":  {duty{Followers: followers}, 0},
		"an archive is listed":   {duty{AwaitArchive: true, Followers: []format.Address{{1}, {2}, {3}}}, 0},
		"a follower is unlisted": {duty{AwaitArchive: true, Followers: followers[1:]}, 0},
	} {
		if left := r.on(".", c.now); left != c.left {
			t.Errorf("%s, and %d bytes must stay free", name, left)
		}
	}
}
