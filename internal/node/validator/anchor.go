package validator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/anchor"
	"kestrel/internal/node/daemon"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/signstate"
	"kestrel/internal/state/fsync"
)

// anchoredFile is in the data folder of a validator that has run with an anchor, and names the last such process. If it ran without, the anchor would vouch for less than it has signed.
const anchoredFile = "anchored"

// openAnchor returns nil if the validator has none. A missing one is no mistake in the settings, since its volume may be about to be mounted.
func (c *Config) openAnchor(ctx context.Context) (*anchor.Anchor, error) {
	if c.Anchor == "" {
		return nil, nil
	}
	opened := make(chan *anchor.Anchor, 1)
	err := c.awaitAnchor(ctx, func() error {
		a, err := anchor.Open(c.Anchor, c.Genesis.Network.ID, c.Key.Public())
		opened <- a
		return err
	})
	const ifLost = "Only if it is lost for good, make another with 'kestrel anchor new': see docs/anchors.md"
	switch {
	case errors.Is(err, anchor.ErrMissing):
		return nil, fmt.Errorf("%w. Mount its volume there. %s", err, ifLost)
	case errors.Is(err, anchor.ErrUnreadable):
		return nil, fmt.Errorf("%w. Mend the volume. %s", err, ifLost)
	case errors.Is(err, anchor.ErrDamaged), errors.Is(err, anchor.ErrOtherKey):
		return nil, fmt.Errorf("%w: %w. Mount this validator's own. %s", daemon.ErrSettings, err, ifLost)
	case err != nil:
		return nil, fmt.Errorf("cannot open the anchor: %w", err)
	}
	a := <-opened
	if a.LostSlot {
		c.Log.Error("half of the anchor is damaged, and may have held its latest write. It proves nothing until this validator has caught up with the others; check its volume", "anchor", c.Anchor)
	}
	if err := anchor.CheckApart(filepath.Join(c.Anchor, anchor.FileName), c.Data, c.KeyFile); err != nil && !c.AnchorAnywhere {
		a.Close()
		return nil, fmt.Errorf("%w: %w", daemon.ErrSettings, err)
	}
	if inMemory(c.Anchor) && !c.AnchorAnywhere {
		c.Log.Error("the anchor is in the host's memory, and a reboot will lose it. Move it to a lasting volume: see 'Move a validator' in docs/anchors.md", "anchor", c.Anchor)
	}
	a.SyncDelay = c.AnchorDelay
	return a, nil
}

// awaitAnchor runs some work on the anchor's volume, and logs if that hangs. During a start nothing else could tell.
func (c *Config) awaitAnchor(ctx context.Context, work func() error) error {
	warning := time.AfterFunc(stuckAfter, func() {
		c.Log.Warn("the anchor's volume hangs, and this validator can neither start nor vote until it answers", "anchor", c.Anchor)
	})
	defer warning.Stop()
	return unlessHung(ctx, work)
}

// checkAnchorSetting refuses to run without an anchor, unless the settings allow that or the validator has always done so.
func (n *node) checkAnchorSetting(disk chainlog.Disk) error {
	mark := filepath.Join(n.Data, anchoredFile)
	last, err := os.ReadFile(mark)
	switch had, boot := !errors.Is(err, os.ErrNotExist), fmt.Append(nil, n.marker.boot); {
	case n.anchor != nil && had:
		_ = fsync.Replace(mark, boot) // A full disk must not keep it from starting.
		return nil
	case n.anchor != nil:
		return fsync.Create(mark, boot)
	case n.AllowNoAnchor, had && string(last) != fmt.Sprint(disk.Written.Boot) && n.ranWithoutAnchor(disk):
		return removeIfPresent(mark)
	case had:
		return fmt.Errorf("%w: this validator has run with an anchor, so set --anchor. To go on without, destroy the anchor and set --allow-no-anchor", daemon.ErrSettings)
	case !n.Exposed:
		return nil
	case disk == chainlog.Disk{} && !hasRecords(n.RecordPrefix):
		return fmt.Errorf("%w: a new validator that listens beyond the loopback needs --anchor, or else --allow-no-anchor: see docs/anchors.md", daemon.ErrSettings)
	}
	n.Log.Warn("this validator has no anchor, so after a reboot it cannot show that its disk is current: see 'Adopt an anchor' in docs/anchors.md")
	return nil
}

// ranWithoutAnchor reports whether the process that wrote the disk last had no anchor in force, as under 0.3.0. It has then left a marker that matches the disk.
func (n *node) ranWithoutAnchor(disk chainlog.Disk) bool {
	last := n.lastMarker()
	return last != nil && last.Boot == disk.Written.Boot && disk.Covers(last.SyncMarker)
}

// updateAnchor returns once a change is durable. The validator must stop if it fails, as for its disk.
func (n *node) updateAnchor(ctx context.Context, change func(*signstate.State)) error {
	return n.writeAnchor(ctx, func() error { return n.anchor.Update(change) })
}

// anchorKey makes the anchor, or the records, those of a next key, before the validator uses that.
func (n *node) anchorKey(key chain.PublicKey) error {
	n.progress.addSigners(signersOf(key))
	return n.writeAnchor(n.stop, func() error { return n.anchor.AddKey(key) })
}

func (n *node) writeAnchor(ctx context.Context, write func() error) error {
	if n.anchor == nil {
		return nil
	}
	if err := n.awaitAnchor(ctx, write); err != nil {
		return fmt.Errorf("stopping, because the anchor cannot be written: %w", err)
	}
	return nil
}

// noteSync records that the disk is synced up to the ticket. Until it has returned, nothing that the ticket covers may be sent.
func (n *node) noteSync(ctx context.Context, ticket chainlog.Ticket) error {
	view, synced := *n.currentView(), chainlog.SyncMarker{Boot: n.marker.boot, Ticket: ticket}
	if !view.DiskLost {
		if err := n.noteBegun(ctx); err != nil {
			return err
		}
	}
	if err := n.updateAnchor(ctx, func(s *signstate.State) { s.Advance(synced, view.Progress); synced = s.ForHost(synced) }); err != nil {
		return err
	}
	return n.marker.save(synced.Ticket, view, n.steady())
}
