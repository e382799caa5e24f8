package index

import (
	"cmp"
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

// noteConflict takes what the subscription has yielded, and what the client knew before that.
// A conflict lasts until a current node locks more on top of what the index holds, and no node is halted on a fork.
func (f *follower) noteConflict(ctx context.Context, known *chain.Network, event *api.Event, err error) error {
	switch {
	case errors.Is(err, client.ErrConflict):
		return f.beginConflict(ctx, database.Conflict{Restart: lastRestart(f.nodes.Load().Network())})
	case event.Stale && !event.Late || event.Type != api.EventLocked || !f.Health().Conflict || f.freshness.hearsOfFork():
		return nil
	}
	return f.changeConflict(ctx, func(c database.Conflict) database.Conflict {
		if lastRestart(known) < c.Restart || c.End != "" {
			return c // The client is new, and cannot tell whether the node has been left behind.
		}
		return database.Conflict{}
	})
}

// noteSeal takes why a final block of the stream has no seal, or nil. A seal of another block in its place proves a fork, until one of the stream's is sealed.
func (f *follower) noteSeal(err error) {
	f.failures.report("verify the latest seal", err, f.config.Log)
	if err == nil || errors.Is(err, client.ErrOutsealed) {
		f.freshness.noteFork(bySeal, err != nil)
	}
}

// watchConflicts finds one in word of a fork, or in the proof of a forced restart that the rows are from before, until the context ends.
// The restarted chain may be too short to contradict them, or its nodes may lack the hashes.
func (f *follower) watchConflicts(ctx context.Context, nodes *client.Client) {
	for wait.For(ctx, pollInterval) {
		network, progress := nodes.Network(), f.Health().Progress
		restart := progress.RestartAhead(network)
		// Rows of an unknown epoch may be from after the restart. A current node soon shows that, by carrying on from them.
		undone := restart != nil && restart.Base.Seq < progress.Locked && (progress.Epoch != database.UnknownEpoch || f.freshness.isInDoubt())
		if undone || f.freshness.hearsOfFork() {
			_ = f.beginConflict(ctx, database.Conflict{Restart: lastRestart(network)}) // It holds even if the database fails, and is saved later.
			wait.For(ctx, retryPause)
		}
	}
}

func (f *follower) beginConflict(ctx context.Context, found database.Conflict) error {
	f.freshness.update(func() { f.freshness.conflict = withConflict(f.freshness.conflict, found) }) // also if the database hangs
	f.note.begin(found)
	return f.changeConflict(ctx, func(c database.Conflict) database.Conflict { return withConflict(c, found) })
}

func withConflict(c, found database.Conflict) database.Conflict {
	if c.Restart == database.UnknownEpoch { // It has been found again.
		c.Restart = 0
	}
	return database.Conflict{Found: true, Restart: max(c.Restart, found.Restart), End: cmp.Or(found.End, c.End)}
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
	conflict := withConflict(saved, noted)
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
		f.freshness.update(func() { f.freshness.conflict = next })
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

// markStopped lets the next start trust the database, unless this run knows of a conflict that is not there, or an earlier one may have.
func (f *follower) markStopped(ctx context.Context) {
	if held := <-f.held; held.unsaved || f.Health().Unconfirmed {
		return
	}
	saving, cancel := context.WithTimeout(context.WithoutCancel(ctx), staleAfter)
	defer cancel()
	_ = f.db.MarkStopped(saving) // Otherwise the next start waits for a node.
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
