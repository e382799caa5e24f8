// Package realclock keeps tests that depend on the real clock out of the stage of scripts/test in which every core is busy.
package realclock

import "os"

// Need declares that the test has timeouts on the real clock. In the busy stage, where each test has a process of
// its own, it ends that process with a code for which scripts/test runs the test in a later stage. Elsewhere it does nothing.
func Need() {
	const tryLater = 75
	if os.Getenv("KESTREL_TEST_BUSY") != "" {
		os.Exit(tryLater)
	}
}
