package validator

import (
	"context"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/backfill"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/replica"
)

// A short history is read back at once. So an act waits for that until rereadingHold after it was first submitted, and looks again after each rereadingPoll.
const rereadingHold, rereadingPoll = 400 * time.Millisecond, 20 * time.Millisecond

func (n *node) newBackfill() *backfill.Backfill {
	return backfill.New(backfill.Config{
		Store: n.store, Replica: n.replica, Host: n, Mesh: n, Seeds: n.Archives, Credentials: n.ArchiveCredentials, Net: n.Net, Log: n.Log,
		Copied: n.noteCopied, Copies: n.PruneCopies,
	})
}

// refuseRemoval refuses an act that would remove the last holder of some history. As with one that would halt the chain, execution cannot know that.
// If soon is true, the refusal may pass within a moment. It runs on the loop.
func (n *node) refuseRemoval(payment *chain.Payment) (refusal *api.Error, soon bool) {
	change := n.dueChange(payment)
	if change == nil || change.GiveUpHistory {
		return nil, false // Whatever else is wrong, the lane says.
	}
	if err := n.backfill.CheckChange(n.self, change, n.core.HasLoaded); err != nil {
		cure := "kestrel_missing_blocks is 0 on one that stays and retains as much"
		if errors.Is(err, backfill.ErrAwaitsArchive) {
			cure = "such an archive is running and has caught up"
		}
		return api.Refusef(api.CodeActNotAllowed, "it could lose history: %v. Submit it again once %s, or once each validator that gets a new key has loaded it. "+
			"If an archive has that history, or nobody needs it, draft it with --give-up-history", err, cure), false
	}
	if wait := n.backfill.AwaitsRereading(payment.Act.Digest(), change, n.core.HasLoaded); wait != nil {
		refusal = api.Refusef(api.CodeOverloaded, "the validators that stay are reading their history back, to be sure that the act loses none. "+
			"With a long history that takes hours: submit the same act again later").After(rereadingHold)
		refusal.Data.Progress = wait.Progress
		return refusal, time.Since(wait.Since) < rereadingHold
	}
	return nil, false
}

// Self implements backfill.Mesh.
func (n *node) Self() chain.Validator { return n.self }

// SendBulk implements backfill.Mesh.
func (n *node) SendBulk(to chain.Validator, message []byte) { n.Send(to, wire.Bulk, message) }

// Distance implements backfill.Mesh.
func (n *node) Distance(peer chain.Validator) time.Duration {
	for _, p := range n.peers.latest().peers {
		if p.Validator == peer {
			return p.RoundTrip
		}
	}
	return 0
}

// Idle implements backfill.Host.
func (n *node) Idle() bool {
	view := n.currentView()
	return (n.steady() < view.FreshUntil || n.standstill.Holds(n.replica.Chain)) && view.Idle
}

// Mend implements backfill.Host. The rows go to the disk with the core's next commit.
func (n *node) Mend(mend *replica.Mend) bool {
	applied, _ := ask(context.Background(), &n.mailbox, func() (bool, error) { return n.core.Replica.Mend(mend), nil })
	return applied
}

// awaitsArchives reports whether pruning waits for other copies.
func (c *Config) awaitsArchives() bool {
	return len(c.Archives) > 0 || c.PruneCopies > 0 && max(c.Retain, c.RetainBodies) > 0
}
