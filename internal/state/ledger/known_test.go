package ledger_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/ledger"
)

func TestKnownIssueAnAddedKeyLeavesRecordsForGood(t *testing.T) {
	var s story
	s.change(address(1), address(1), chain.KeyChange{Action: chain.AuthorizeKey, Key: address(4), Grant: chain.Grant{Rights: chain.MayPay}})
	l, committee := ledger.New(opening(2), new(chain.Governance)), &chain.Committee{Protocol: chain.LatestProtocol}
	layer := l.Execute(l.Execute(l.Base(), committee, now, s, nil), committee, chain.SlotAt(now.Start().AddDate(10, 0, 0)), nil, nil)
	knownissue.Expect(t, "they take free storage after ten years", l.Standing(layer, address(1)).Stored > 0)
}
