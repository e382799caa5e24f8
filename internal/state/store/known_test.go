package store

import (
	"testing"

	"kestrel/internal/lab/knownissue"
)

func TestKnownIssueALostObjectCountsAsHeldUntilItIsRead(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(100)
		check(t, a.offload())
		a.bucket.Lose(a.bucket.Names(volumesFolder)...)
		for scrub, more := a.Scrub(), true; more; {
			_, more = scrub.Step()
		}
		knownissue.Expect(t, "a whole scrub lists none of the lost rows", len(a.Damaged()) == 0 && len(a.failures(100, a.Get)) > 0)
	})
}
