package replica_test

import (
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// Both locks are in one block, so the validator still holds the base, and no other rule objects.
func TestAValidatorThatHasLockedMoreConsentsToNoRestart(t *testing.T) {
	network, node := newNode(replica.Options{})
	node.LockAt(node.Propose().Header.Seq)
	request := replica.ConsentRequest{EpochProof: network.OrdinaryRestartProof(node.LatestLock(), 8), DryRun: true}
	_, err := node.Consent(request, network.ValidatorKeys, replica.Standing{Sure: true})
	expectError(t, "at the base", err, nil)
	_, err = node.Consent(request, network.AccountKeys, replica.Standing{Sure: true})
	expectError(t, "without a validator's key", err, replica.ErrNoConsent)

	node.LockAt(node.Propose().Header.Seq)
	if _, err := node.Consent(request, network.ValidatorKeys, replica.Standing{Sure: true}); err == nil || !strings.Contains(err.Error(), "has moved on") {
		t.Errorf("it answers %v", err)
	}
}

func TestARestartsBaseRanksWithTheLogThatItChose(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	lock := node.LatestLock()
	proof := network.OrdinaryRestartProof(lock, 8)
	restart := *proof.Act.Change.(*chain.Restart)
	restart.Term = (lock.Certificate.Term.Round() + 1).Start()
	proof.Act = network.Act(0, &restart)
	next, err := node.Epochs.AfterRestart(proof)
	if err != nil {
		t.Fatal(err)
	}
	if rank := next.Rank(lock.Certificate); rank.Term != restart.Term {
		t.Errorf("it ranks in term %d, and the log ended in %d", rank.Term, restart.Term)
	}
}
