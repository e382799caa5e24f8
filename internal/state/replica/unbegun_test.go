package replica_test

import (
	"testing"

	"kestrel/api"
	"kestrel/internal/state/replica"
)

func TestTheFeedTellsOfARestartsOwnLockOnlyOnceThatHasBegun(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	cursor := node.Start()
	base := node.CloseBlock().Header.Seq
	toldFinal := func() (final bool) {
		for step, ok := node.Next(cursor); ok; step, ok = node.Next(cursor) {
			cursor, final = step.Cursor, final || step.Type != api.EventPartial && step.Position.Seq == base
		}
		return final
	}
	expectError(t, "the restart", node.RestartAfterHead(8), nil)
	if toldFinal() {
		t.Fatal("the base is final, although the chain may yet replace it")
	}
	node.EnterEpoch()
	if node.Propose(); toldFinal() || node.Begun().Epoch == 8 {
		t.Fatal("the restart counts as begun, although it has locked nothing")
	}
	if node.Finalize(); !toldFinal() {
		t.Fatal("the restart has begun, and its base is not final")
	}
}
