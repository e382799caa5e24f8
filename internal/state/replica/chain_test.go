package replica_test

import (
	"errors"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func TestAChainFollowsHeadersAndNoticesAForkWithoutALedger(t *testing.T) {
	network, node := newNode(replica.Options{})
	w, err := replica.StartHeadersOnly(network.Genesis, store.New(new(store.Memory)))
	expectError(t, "the start", err, nil)

	revoked := node.Propose(network.Purchase(0, 1, 1)).Header
	expectError(t, "a child", w.Extend(revoked), nil)
	node.Fork(0)
	kept := node.Finalize(network.Purchase(0, 1, 2)).Header
	if err := w.Extend(kept); !errors.Is(err, chain.ErrLink) {
		t.Errorf("a rival extends the head: %v", err)
	}
	w.Revoke(0, kept.Term)
	expectError(t, "a child", w.Extend(kept), nil)
	w.Lock(network.Certify(&kept))
	if w.Tips() != node.Tips() || w.End() != node.End() {
		t.Errorf("its ends are %+v, not %+v", w.Tips(), node.Tips())
	}
	if err := w.Forks().CheckAnchor(chain.Anchor{Certificate: network.Certify(&revoked)}); !errors.Is(err, replica.ErrFork) {
		t.Errorf("a lock of the other branch gives %v", err)
	}
}
