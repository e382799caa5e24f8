package daemon

import (
	"testing"

	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestAwaitedHandoversCountAsMissing(t *testing.T) {
	node := chaintest.NewNetwork(3, 2, 1000).NewNode(replica.Options{})
	for _, awaited := range []bool{true, false} {
		node.Seals().Handovers.Await(awaited)
		if got := missing(node.Reader, rpc.Health{CaughtUp: true}, true); (got > 0) != awaited {
			t.Errorf("handovers are awaited: %t, and %d blocks are missing", awaited, got)
		}
	}
}
