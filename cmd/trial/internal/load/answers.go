package load

import (
	"sort"
	"sync"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/workload"
)

// answerSpacing is the least time between two remembered answers of one application.
const answerSpacing = 5 * time.Millisecond

// answers remembers some reads of keys, to be repeated once they are old. The model could not keep all
// writes for so long, but it has judged these answers. It is safe for concurrent use.
type answers struct {
	age time.Duration // the most that is asked for

	mu    sync.Mutex
	byApp [workload.AppCount][]answerAt // by rising time
}

type answerAt struct {
	at   time.Duration
	read *record.Read
}

func (a *answers) add(app workload.App, read record.Read, now time.Duration) {
	if a.age == 0 {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if list := a.byApp[app]; len(list) == 0 || now >= list[len(list)-1].at+answerSpacing {
		// A request may leave late.
		a.byApp[app] = append(list[max(0, lastBy(list, now-a.age-hopeless)):], answerAt{now, new(read)})
	}
}

// asOf returns the last answer that had come by some time, or nil.
func (a *answers) asOf(app workload.App, at time.Duration) *record.Read {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := lastBy(a.byApp[app], at); i >= 0 {
		return a.byApp[app][i].read
	}
	return nil
}

func lastBy(list []answerAt, at time.Duration) int {
	return sort.Search(len(list), func(i int) bool { return list[i].at > at }) - 1
}
