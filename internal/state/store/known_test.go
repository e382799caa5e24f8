package store

import (
	"testing"

	"kestrel/internal/lab/knownissue"
)

func TestKnownIssueAnObjectWithWrongBytesCountsAsHeldUntilItIsRead(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(100)
		check(t, a.offload())
		a.garbleVolumes()
		_ = a.Audit(t.Context())
		a.scrub()
		listed := len(a.Damaged())
		knownissue.Expect(t, "an audit and a whole scrub list only some of the damaged rows", listed < len(a.failures(100, a.Get)))
	})
}
