package spare

import "golang.org/x/sys/unix"

// niceness is added to the thread's own. Against one other thread it then gets a tenth of a core.
const niceness = 10

// lowerPriority affects the calling thread alone. If the system refuses, the work is done all the same.
func lowerPriority() {
	if own, err := threadNiceness(); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), own+niceness)
	}
}

func threadNiceness() (int, error) {
	// The system call reports 20 less the niceness, so that it is never negative.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
	return 20 - priority, err
}

// allowedCores returns on how many cores the process may run now.
func allowedCores() int {
	var set unix.CPUSet
	if unix.SchedGetaffinity(unix.Getpid(), &set) != nil {
		return cores
	}
	return set.Count()
}
