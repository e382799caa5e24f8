package validator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrel/chain"
	"kestrel/internal/wait"
)

// firstRecordPoll is short, because a validator that votes and has no record yet would count as empty after a reboot.
const firstRecordPoll = 10 * time.Millisecond

// A record says how far the validator has seen the chain come. It is kept apart from the data folder, so
// it outlives a lost disk, and no backup of that brings an older one back. If it exists, the chain has begun.
//
// Without it, founders on old or newly prepared disks cannot know that the validators have changed, and may carry on an epoch that has ended.
// So a disk that comes without one counts as empty, and the first is written only once the validator votes.
type record struct {
	// Epoch is the latest in which it has locked a partial block.
	Epoch chain.Epoch `json:"epoch"`
	// Settled is the setting ForksSettledThrough at that time. Settling a later fork may give the epoch up, with the losing side.
	Settled uint64 `json:"forks_settled_through"`
}

// recordPath is the same for all of a validator's keys, as long as they share a file.
func (n *node) recordPath() string { return recordFile(n.RecordPrefix, n.Genesis.Network.ID) }

func recordFile(prefix string, chainID chain.Hash) string {
	return fmt.Sprintf("%s.%x.seen", prefix, chainID[:8])
}

// PlantRecord writes the record of a validator that has voted in the first epoch. It is for a test network whose disks are given an invented past.
func PlantRecord(prefix string, chainID chain.Hash) error {
	return writeJSON(recordFile(prefix, chainID), record{})
}

// loadRecord sets n.record, if there is one.
func (n *node) loadRecord() error {
	if n.RecordPrefix == "" {
		return nil
	}
	var saved record
	switch err := readJSON(n.recordPath(), &saved); {
	case err == nil:
		if n.record = &saved; n.ForksSettledThrough != 0 && n.ForksSettledThrough != saved.Settled {
			saved.Epoch = 0
		}
	case !errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("cannot read %s, the record of the latest epoch: %w", n.recordPath(), err)
	}
	return nil
}

// lacksRecord reports whether the process has started without the record that it would keep.
func (n *node) lacksRecord() bool { return n.RecordPrefix != "" && n.record == nil }

// describeLostEpoch says why the validator must not take its seat in this network, or is empty if it may.
func (n *node) describeLostEpoch(network *chain.Network) string {
	if n.record == nil || n.record.Epoch <= network.Epoch {
		return ""
	}
	return fmt.Sprintf("this validator has been in epoch %d, but its disk knows only of epoch %d, so it waits until a validator of a later one is in reach. "+
		"Only if that epoch is lost or given up everywhere, remove %s and start it again: its disk then counts as empty", n.record.Epoch, network.Epoch, n.recordPath())
}

// keepRecord keeps the record up to date, until the context ends. It is never ahead of the disk, or a loss of power could leave nobody who knows of its epoch.
func (n *node) keepRecord(ctx context.Context) {
	saved, warning := n.record, reminder{}
	for poll := firstRecordPoll; n.RecordPrefix != "" && wait.For(ctx, poll); {
		voting, locked := n.currentView().Voting, n.replica.Tips().Locked
		latest := &record{locked.Term.Epoch(), n.ForksSettledThrough}
		if saved != nil {
			latest.Epoch = max(latest.Epoch, saved.Epoch)
		}
		// What the validator has only fetched may be of an epoch that has ended, or of the losing side of a fork.
		if !voting && (saved == nil || locked.Seq <= n.ForksSettledThrough) {
			continue
		}
		if poll = operatorPoll; locked.Seq == 0 || saved != nil && *latest == *saved || !warning.due(n.steady(), true) || n.store.Sync() != nil {
			continue
		}
		if err := errors.Join(os.MkdirAll(filepath.Dir(n.RecordPrefix), 0o700), writeJSON(n.recordPath(), latest)); err != nil {
			n.Log.Warn("cannot record the latest epoch, so after a reboot this validator's disk will count as empty; set record-dir to a folder that it can write", "error", err)
		} else {
			saved, warning = latest, reminder{}
		}
	}
}
