package cli

import (
	"path/filepath"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/replica"
)

func TestSubmitTellsAnOldActThatExecutedFromOneThatDidNot(t *testing.T) {
	w, dir := newWallet(t), t.TempDir()
	issue := func(version uint64, reference string) *chain.Act {
		act := w.Act(version, &chain.Issue{Issuer: w.Address(0), To: w.Address(1), Amount: 1, Reference: reference}, w.AccountKeys[0])
		if err := (&actfile.File{Network: w.Network.Network, Act: act}).Create(filepath.Join(dir, reference)); err != nil {
			t.Fatal(err)
		}
		return act
	}
	source := w.NewNode(replica.Options{CheckpointEvery: 2})
	source.FinalizeActs(w.Act(0, &chain.SetCap{Issuer: w.Address(0), Cap: 10}), issue(0, "winner"), issue(0, "loser"), issue(1, "latest"))
	for range 6 {
		source.Finalize()
	}
	restored := w.NewNode(replica.Options{})
	if err := restored.RestoreFrom(source); err != nil {
		t.Fatal(err)
	}
	restored.Follow(source)
	archive, forgetful := w.Serve(source, rpc.Limits{}), w.Serve(restored, rpc.Limits{})
	for _, node := range []*rpctest.Node{archive, forgetful} {
		node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeActVersionUsed, "used"))
		})
	}
	submit := func(name, nodes string) []string {
		return []string{"act", "submit", filepath.Join(dir, name), "--node", nodes}
	}
	both := forgetful.URL + "," + archive.URL
	w.expectOf(submit("winner", both), 0, "had already taken effect")
	w.expectOf(submit("loser", both), exitExpired, "^$")
	w.expectOf(submit("latest", forgetful.URL), 0, "had already taken effect")
	w.expectOf(submit("winner", forgetful.URL), exitUndecided, "^$")
	w.expectOf(submit("loser", forgetful.URL), exitUndecided, "^$")
}
