//go:build race

package catchup

func init() { raceDetector = true }
