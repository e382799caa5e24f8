package client

import (
	"context"
	"sync"
	"time"

	"kestrel/chain"
)

// longestTurn is about how long a change of keys takes to learn that it has lost a race. So waiting longer would gain nothing,
// and a call that is stuck at a prompt or a seal cannot hold up the others.
const longestTurn = 2 * time.Second

// turns queues one client's calls for each account. It only saves time: the keyring's version is what keeps them correct.
type turns struct {
	latest sync.Map // from an account to the channel that closes when its latest turn ends
}

// take waits until the earlier turns or the context have ended. The caller must end its own turn.
func (t *turns) take(ctx context.Context, account chain.Address) (end func()) {
	ended := make(chan struct{})
	latest, _ := t.latest.Swap(account, ended)
	if earlier, ok := latest.(chan struct{}); ok {
		select {
		case <-earlier:
		case <-ctx.Done():
		}
	}
	turn, end := context.WithTimeout(ctx, longestTurn)
	context.AfterFunc(turn, func() {
		t.latest.CompareAndDelete(account, ended)
		close(ended)
	})
	return end
}
