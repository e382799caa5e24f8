package index

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index/database"
	"kestrel/internal/wait"
)

// noteConflict takes what the subscription has yielded, and what the client knew before that. A conflict lasts until
// a current node locks more on top of what the index holds, as when a second restart has gone back to that side,
// or reports a mere gap after a restart that is shown to have kept it.
func (f *follower) noteConflict(ctx context.Context, known *chain.Network, event *api.Event, err error) error {
	switch {
	case errors.Is(err, client.ErrConflict):
		return f.beginConflict(ctx, lastRestart(f.nodes.Load().Network()))
	case event.Stale || !f.Health().Conflict:
		return nil
	case errors.Is(err, client.ErrReset) && f.isKept(ctx, known):
		f.freshness.hear(event)
	case event.Type != api.EventLocked:
		return nil
	}
	return f.endConflict(ctx, known)
}

func (f *follower) endConflict(ctx context.Context, known *chain.Network) error {
	return f.changeConflict(ctx, func(c database.Conflict) database.Conflict {
		if lastRestart(known) < c.Restart && !known.Overrules(c.Restart) {
			return c // The client is new, and cannot tell whether the node has been left behind.
		}
		return database.Conflict{}
	})
}

// watchRestarts finds a conflict in a restart's own proof, until the context ends. An abandoned node has that, but serves no subscription.
func (f *follower) watchRestarts(ctx context.Context, nodes *client.Client) {
	for wait.For(ctx, pollInterval) {
		if network := nodes.Network(); f.checkRestart(ctx, nodes, network, lastRestart(network)) {
			wait.For(ctx, retryPause)
		}
	}
}

// watchPendingRestarts does the same, while no current node serves the index, for a restart that is not known to have begun.
// A node on the losing side may never hear that it has. The conflict is not tied to that restart, which may also have come too late.
func (f *follower) watchPendingRestarts(ctx context.Context, nodes *client.Client) {
	for wait.For(ctx, pollInterval) {
		if !f.freshness.isInDoubt() {
			continue
		}
		pending := nodes.PendingRestarts(ctx)
		for _, network := range pending {
			if f.freshness.isInDoubt() {
				f.checkRestart(ctx, nodes, network, lastRestart(nodes.Network()))
			}
		}
		if len(pending) == 0 {
			f.confirmIfKept(ctx, nodes)
		}
		wait.For(ctx, f.freshness.ration.restartPause())
	}
}

// confirmIfKept does for an index that no node can serve what a reported gap does: the client reports none while a node is out of reach.
// If a current node's last restart descends from the rows, nothing on its chain can contradict them, whatever began the conflict.
func (f *follower) confirmIfKept(ctx context.Context, nodes *client.Client) {
	network, before := nodes.Network(), f.Health()
	if !before.WebhooksHeld || before.Progress.RestartAhead(network) == nil || !f.isKept(ctx, network) {
		return
	}
	asking, cancel := context.WithTimeout(ctx, staleAfter)
	defer cancel()
	if _, err := f.Present(asking); err != nil || nodes.Network() != network || f.Health().Progress.Locked != before.Progress.Locked {
		return
	}
	if f.endConflict(ctx, network) == nil {
		f.freshness.confirmAt(before.Progress.Head, network)
	}
}

// checkRestart begins a conflict if the network has a restart that has not kept the index's rows. It reports whether there was one to check.
func (f *follower) checkRestart(ctx context.Context, nodes *client.Client, network *chain.Network, begun chain.Epoch) bool {
	progress := f.Health().Progress
	restart := progress.RestartAhead(network)
	// Rows of an unknown epoch may be from after the restart. A current node soon shows that, by carrying on from them.
	if restart == nil || progress.Epoch == database.UnknownEpoch && !f.freshness.isInDoubt() {
		return false
	}
	if restart.Base.Seq < progress.Locked || f.freshness.isInDoubt() && f.lostTo(ctx, nodes, network, restart) {
		_ = f.beginConflict(ctx, begun) // It holds even if the database fails, and is saved later.
	}
	return true
}

// lostTo reports whether the nodes fail to show that a restart has kept the index's last lock. It may have settled a fork for a longer side.
func (f *follower) lostTo(ctx context.Context, nodes *client.Client, network *chain.Network, restart *chain.Committee) bool {
	lock, err := f.db.LastLock(ctx)
	if err != nil {
		return false
	}
	return lock.Seq == restart.Base.Seq && lock.Hash != restart.Base.Hash || errors.Is(f.checkKept(ctx, nodes, network, restart, lock), chain.ErrProof)
}

// isKept reports whether there is a restart ahead of the index, and it is proven to descend from the index's last lock.
func (f *follower) isKept(ctx context.Context, network *chain.Network) bool {
	progress := f.Health().Progress
	restart := progress.RestartAhead(network)
	lock, err := f.db.LastLock(ctx)
	if err != nil || restart == nil {
		return false
	}
	return lock.Hash == restart.Base.Hash || lock.Seq < restart.Base.Seq && f.checkKept(ctx, f.nodes.Load(), network, restart, lock) == nil
}

// A descent is proven: a restart's base descends from a lock.
type descent struct{ lock, base chain.Hash }

// checkKept remembers what the nodes have proven, so that their later silence begins no conflict.
func (f *follower) checkKept(ctx context.Context, nodes *client.Client, network *chain.Network, restart *chain.Committee, lock chain.Position) error {
	wanted := descent{lock.Hash, restart.Base.Hash}
	if f.kept.Load() == wanted {
		return nil
	}
	err := nodes.CheckKeptIn(ctx, network, lock)
	if err == nil && network.ForcedAfter(lock.Seq) == restart {
		f.kept.Store(wanted)
	}
	return err
}

func (f *follower) beginConflict(ctx context.Context, restart chain.Epoch) error {
	f.freshness.update(func() { f.freshness.conflict = true }) // also if the database hangs
	f.note.begin(restart)
	return f.changeConflict(ctx, func(c database.Conflict) database.Conflict { return withConflict(c, restart) })
}

func withConflict(c database.Conflict, restart chain.Epoch) database.Conflict {
	if c.Restart == database.UnknownEpoch { // It has been found again.
		c.Restart = 0
	}
	return database.Conflict{Found: true, Restart: max(c.Restart, restart)}
}

// recallConflict returns the conflict that the database or the note has. The note says nothing of a database without locks, which is a new one.
func (f *follower) recallConflict(ctx context.Context) (heldConflict, error) {
	saved, err := f.db.Conflict(ctx)
	if err != nil {
		return heldConflict{}, fmt.Errorf("database: %w", err)
	}
	noted, err := f.note.load()
	if err != nil || !noted.Found {
		return heldConflict{Conflict: saved}, err
	}
	progress, err := f.db.Progress(ctx)
	if err != nil {
		return heldConflict{}, fmt.Errorf("database: %w", err)
	}
	if progress.Locked == 0 {
		f.note.set(database.Conflict{})
		return heldConflict{Conflict: saved}, nil
	}
	conflict := withConflict(saved, noted.Restart)
	return heldConflict{conflict, conflict != saved}, nil
}

// A heldConflict is what the index believes. It is unsaved if the latest write failed, so that the database may say otherwise.
type heldConflict struct {
	database.Conflict
	unsaved bool
}

// changeConflict begins a conflict whether or not the database takes that, and ends one only if it does.
func (f *follower) changeConflict(ctx context.Context, change func(database.Conflict) database.Conflict) (err error) {
	held := <-f.held
	defer func() { f.held <- held }()
	next := change(held.Conflict)
	if next.Found {
		f.note.set(next)
	}
	if next != held.Conflict || next.Found { // A restore may have undone the last write.
		err = f.saveConflict(ctx, next)
		held.unsaved = err != nil
	}
	if err == nil || next.Found {
		held.Conflict = next
		f.note.set(next)
		f.freshness.update(func() { f.freshness.conflict = next.Found })
	}
	return err
}

// keepConflictSaved repeats a write that failed, until the context ends. The node that showed the conflict may never do so again.
func (f *follower) keepConflictSaved(ctx context.Context) {
	for wait.For(ctx, retryPause) {
		select {
		case held := <-f.held:
			held.unsaved = held.unsaved && f.saveConflict(ctx, held.Conflict) != nil
			f.held <- held
		default: // Another is at it.
		}
	}
}

// saveConflict makes a stop wait, since the next start may reach only the undone side.
func (f *follower) saveConflict(ctx context.Context, conflict database.Conflict) error {
	saving, cancel := context.WithTimeout(context.WithoutCancel(ctx), databasePatience)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopPatience, cancel) })()
	if err := f.db.SetConflict(saving, conflict); err != nil {
		return fmt.Errorf("database: %w", err)
	}
	return nil
}

func lastRestart(network *chain.Network) chain.Epoch {
	if restart := network.LastRestart(); restart != nil {
		return restart.Epoch
	}
	return 0
}
