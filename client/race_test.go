//go:build race

package client_test

// The large tables would take many minutes with the race detector, so it gets a part of each. They run whole without it.
const raceDetector = true
