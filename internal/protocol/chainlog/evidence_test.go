package chainlog

import (
	"log/slog"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/env"
	"kestrel/internal/state/replica"
)

func TestEachKeyOfASeatIsAccusedOnce(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	node := network.NewNode(replica.Options{})
	earlier := node.Term
	node.ChangeValidators(network.Rekey(0))
	l := &Log{Env: &env.Env{Network: node.Network(), Logger: slog.New(slog.DiscardHandler)}, Config: Config{Store: node.Store}}
	for seq, term := range []chain.Term{earlier, earlier, node.Term, node.Term} {
		vote := SignedBallot{Ballot: chain.Ballot{Term: term, Seq: uint64(seq)}}
		l.Accuse(0, "vote", vote.encode(), vote.encode())
	}
	if len(l.Evidence) != 2 {
		t.Errorf("%d proofs are kept against two keys", len(l.Evidence))
	}
}
