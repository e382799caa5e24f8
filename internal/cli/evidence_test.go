package cli

import (
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// Of seven validators, 0 and 1 vote on both sides, which never meet.
func TestEvidenceNamesTheKeysOfBothSidesAndConvictsThoseThatPledgedOnBoth(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		network, dir := chaintest.NewNetworkIn(chain.LatestProtocol, 7, 2, 1000), t.TempDir()
		succeed(t, network.Genesis.Save(dir))
		near, behind, far := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
		common := near.Attest(chain.Attestation{Stage: chain.StageSeal, Header: near.Finalize().Header}, 7)
		for _, node := range []*chaintest.Node{behind, far} {
			node.Follow(near)
			succeed(t, node.Seals().Keep(common))
		}
		succeed(t, near.Seals().Keep(near.Attest(chain.Attestation{Stage: chain.StageSeal, Header: near.Finalize(network.Purchase(0, 1, 1)).Header}, 5)))
		rival := far.CloseBlock(network.Purchase(0, 1, 2)).Header
		lock := &chain.Certificate{Ballot: rival.Ballot()}
		for _, v := range []chain.Validator{0, 1, 5, 6} {
			lock.Votes = append(lock.Votes, chain.Vote{Voter: v, Signature: network.ValidatorKeys[v].Sign(lock.Digest(network.Network.VoteScope(network.Network.ID)))})
		}
		far.Lock(lock)
		collect := func(exit int, want string, nodes ...*chaintest.Node) {
			t.Helper()
			var urls []string
			for _, node := range nodes {
				urls = append(urls, w.Serve(node, rpc.Limits{}).URL)
			}
			w.expectOf([]string{"evidence", "collect", "--genesis", dir, "--out", dir + "/fork.json", "--node", strings.Join(urls, ",")}, exit, want)
		}
		const both = "\n  validator 0, \\w+\n  validator 1, \\w+\n$"
		collect(exitDeclined, "^$", near, behind)
		collect(exitDeclined, "That is no proof[^\n]*"+both, near, behind, far)
		succeed(t, far.Seals().KeepTestimony(chain.Attestations{far.Attest(chain.Attestation{Stage: chain.StagePledge, Header: rival}, 2)}))
		collect(0, "two histories of chain \\w+: 2"+both, near, behind, far)
		w.expectOf([]string{"evidence", "check", dir + "/fork.json", "--genesis", dir}, 0, both)
	})
}
