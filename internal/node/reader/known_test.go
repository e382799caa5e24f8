package reader

import (
	"errors"
	"testing"

	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/verify"
)

func TestKnownIssueAnArchiveLocksBlocksBeforeItHasTheirSignedPayments(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data := newArchiving(t), t.TempDir()
		a.grow(3)
		url, stop := a.start(data, true, a.validator)
		a.await(url, true)
		a.withholds.Store(true) // as if the validators were lost just after their stream's last block
		a.grow(1)
		last := a.await(url, false)
		check(t, stop())
		_, err := verify.Folder(t.Context(), a.network.Genesis, data, verify.Range{Last: last, SkipBodies: true})
		check(t, err)
		_, err = verify.Folder(t.Context(), a.network.Genesis, data, verify.Range{Last: last})
		knownissue.Expect(t, "the last block lacks its signed payments", errors.Is(err, verify.ErrOnlyReceipts))
	})
}
