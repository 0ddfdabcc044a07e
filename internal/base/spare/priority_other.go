//go:build !linux

package spare

// lowerPriority does nothing where a priority belongs to the whole process.
func lowerPriority() {}

func allowedCores() int { return cores }
