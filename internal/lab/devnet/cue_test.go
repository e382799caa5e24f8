package devnet

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

func TestACueComesWhenChainTimeIsBehindTheWallClock(t *testing.T) {
	cluster := rpctest.Start(1, rpc.Limits{})
	defer cluster.Close()
	cluster.Ahead = -3 * time.Hour
	cluster.Run()
	network := &Network{Validators: []*Node{{URL: cluster.Nodes[0].URL}}}
	header, err := network.AwaitCue(t.Context(), time.Now(), 0, nil)
	if err != nil || header.Slot > chain.SlotAt(time.Now().Add(-time.Hour)) {
		t.Fatalf("got %+v and %v", header, err)
	}
}
