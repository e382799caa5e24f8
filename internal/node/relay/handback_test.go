package relay

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/stripe"
)

// A waiter is a validator that waits, and takes no history.
type waiter struct{}

func (waiter) Awaits() (uint64, bool)                                   { return 0, true }
func (waiter) TakesHistory(uint64) bool                                 { return false }
func (waiter) TakeHistory([]chainlog.Fetched, *chain.Certificate) error { return nil }

func TestAFollowersLockCountsOnlyOnceItIsProven(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		ahead := r.network.NewNode(replica.Options{})
		ahead.Finalize()
		genuine := ahead.LatestLock().Certificate
		forged := *genuine
		forged.Seq++
		answer := func(c *chain.Certificate) []byte {
			return piece{last: true, data: new(catchup.StoredHistory).Append(c.Append(chain.EpochProofs{}.Append(nil)))}.encode()
		}
		claim := encodeFork(fork.Announce(ahead.Reader))
		for name, test := range map[string]struct {
			messages [][]byte
			proven   uint64
			ends     bool
		}{
			"a claim":               {messages: [][]byte{claim}},
			"a forged certificate":  {messages: [][]byte{claim, answer(&forged)}, ends: true},
			"an answer to nothing":  {messages: [][]byte{answer(genuine)}, ends: true},
			"a genuine certificate": {messages: [][]byte{claim, answer(genuine)}, proven: genuine.Seq},
		} {
			config := r.validator().config
			config.Recipient = waiter{}
			server := NewServer(config)
			url, _ := r.serve(r.server(), server)
			link, _, err := (&dialler{net: r.net, chain: r.network.Network.ID}).dial(t.Context(), url, "", 0)
			if err != nil {
				t.Fatal(err)
			}
			for _, message := range test.messages {
				link.Send(message)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			ended := make(chan error, 1)
			go func() { ended <- stripe.NewReceiver(link, maxDownward, func([]byte) error { return nil }).Run(ctx) }()
			time.Sleep(time.Second)
			if _, proven := server.FurthestFollower(); proven.Seq != test.proven || (len(ended) > 0) != test.ends {
				t.Errorf("after %s, the lock counts as %d, and the link has ended: %v", name, proven, len(ended) > 0)
			}
			cancel()
			t.Log(<-ended)
		}
	})
}

// The validator has lost its disk, and so knows only the genesis.
func TestAFollowerProvesItsLockInStepsIfItsEpochsOutgrowAnAnswer(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		ahead, moves := r.network.NewNode(replica.Options{}), slices.Repeat([]chain.Edit{{Kind: chain.MoveValidator, Address: strings.Repeat("a", 90) + ":7500"}}, 50)
		for size := 0; size < 2*maxProof; size += len(ahead.Network().Proof.Append(nil)) {
			ahead.ChangeValidators(moves...)
		}
		lock := ahead.Finalize().Header.Seq
		config := r.validator().config
		config.Recipient = waiter{}
		server := NewServer(config)
		url, _ := r.serve(r.server(), server)
		r.readerOn(ahead, url)
		r.await("the proof of its lock", false, func() bool {
			_, proven := server.FurthestFollower()
			return proven.Seq == lock
		})
	})
}
