package validator

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/fsync"
	"kestrel/internal/wait"
)

// firstRecordPoll is short, because until its record says that the chain has begun, a founder could be prepared for a second one.
const firstRecordPoll = 10 * time.Millisecond

// hungRecordAfter is far longer than a sound volume takes to write a record.
const hungRecordAfter = 5 * time.Second

// A record says how far the validator has seen the chain come. It is kept apart from the data folder, so
// it outlives a lost disk, and no backup of that brings an older one back.
//
// Without it, founders on old or newly prepared disks cannot know that the validators have changed, and may carry on an epoch that has ended.
// So a disk that comes without one counts as empty, and the first is written only once the disk counts: before it votes, and never while it only waits.
//
// A record may be old, since a move leaves one behind. So what it says only ever lowers the trust in a disk.
// One that can be neither written nor removed makes the disk count as stuck: the validator promises nothing that it would have to record.
type record struct {
	// FirstStart says that the validator has yet to lock anything, so the chain may not have begun.
	FirstStart bool `json:"first_start,omitempty"`
	// Epoch is the latest in which it has locked a partial block.
	Epoch chain.Epoch `json:"epoch"`
	// Settled is the setting ForksSettledThrough at that time. Settling a later fork may give the epoch up, with the losing side.
	Settled uint64 `json:"forks_settled_through"`
	// SettledAt is the date of that settlement, which a later disk must not move on.
	SettledAt chain.Slot `json:"forks_settled_at,omitempty"`
	// Boot is that of the last process that voted. A disk that does not go back to that one is an old copy: see newBoot.
	Boot uint64 `json:"boot,omitempty"`
}

func (r *record) saysBegun() bool { return r != nil && !r.FirstStart }

// A storedRecord is what the file holds. Earlier builds left the checksum out.
type storedRecord struct {
	record
	Checksum string `json:"checksum,omitempty"`
}

func (r *record) checksum() string {
	text := fmt.Appendf(nil, "%t %d %d %d", r.FirstStart, r.Epoch, r.Settled, r.Boot)
	if r.SettledAt != 0 {
		text = fmt.Appendf(text, " %d", r.SettledAt)
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text))
}

func readRecord(path string) (record, error) {
	var stored storedRecord
	err := readJSON(path, &stored)
	if err == nil && stored.Checksum != "" && stored.Checksum != stored.checksum() {
		err = errors.New("its checksum is wrong")
	}
	return stored.record, err
}

func writeRecord(path string, r record) error {
	stored := storedRecord{r, r.checksum()}
	err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), writeJSON(path, stored))
	if err != nil && overwriteRecord(path, stored) == nil {
		return nil
	}
	return err
}

// overwriteRecord needs no room on most file systems. It writes one sector, which is longer than any record, and the checksum shows if that is torn.
func overwriteRecord(path string, stored storedRecord) error {
	text, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-511s\n", text)
	return errors.Join(err, file.Sync(), file.Close())
}

// recordPath is the same for all of a validator's keys, as long as they share a file.
func (n *node) recordPath() string { return recordFile(n.RecordPrefix, n.Genesis.Network.ID) }

func recordFile(prefix string, chainID chain.Hash) string {
	return fmt.Sprintf("%s.%x.seen", prefix, chainID[:8])
}

// PlantRecord writes the record of a validator that has voted in the first epoch. It is for a test network whose disks are given an invented past.
func PlantRecord(prefix string, chainID chain.Hash) error {
	return writeRecord(recordFile(prefix, chainID), record{})
}

// loadRecord sets n.record, if there is one.
func (n *node) loadRecord() error {
	if n.RecordPrefix == "" {
		return nil
	}
	switch saved, err := readRecord(n.recordPath()); {
	case err == nil:
		n.recorder.filed, n.recordedEpoch = saved, saved.Epoch
		if n.record = &saved; n.ForksSettledThrough != 0 && n.ForksSettledThrough != saved.Settled {
			saved.Epoch = 0
		}
		n.recorder.saved.Store(n.record)
	case !errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("cannot read %s, the record of the latest epoch: %w. If it is damaged, remove it: the disk then counts as empty", n.recordPath(), err)
	}
	return nil
}

// lacksRecord reports whether the process has started without the record that it would keep.
func (n *node) lacksRecord() bool { return n.RecordPrefix != "" && n.record == nil }

// recordsAnotherDisk reports whether the disk is not the one on which the validator voted last. Only until the core exists may it be called.
func (n *node) recordsAnotherDisk() bool {
	if n.record == nil || n.record.Boot == 0 {
		return false
	}
	last, _ := chainlog.LastBoot(n.store)
	return last != n.record.Boot && uint32(last>>32) != uint32(n.record.Boot) || n.daemon.Replica.Head().Header.Seq < n.progress.Locked
}

// newBoot returns a random number for this process. On the disk that the record knows, its upper half is the lower half of the record's.
// So that disk is still known after any number of starts in which the validator did not get to vote, and a copy never comes to pass for it.
func (n *node) newBoot() uint64 {
	var random [8]byte
	rand.Read(random[:])
	boot := binary.BigEndian.Uint64(random[:])
	switch last, voting := chainlog.LastBoot(n.store); {
	case n.onACopy || last == 0:
		return boot
	case n.record != nil && n.record.Boot != 0:
		return n.record.Boot<<32 | boot>>32
	case voting: // The record may be put back.
		return last<<32 | boot>>32
	default:
		return last>>32<<32 | boot>>32
	}
}

// recordsSettlement reports whether the validator had gone on with its present ForksSettledThrough before this start.
func (n *node) recordsSettlement() bool {
	return n.record != nil && n.ForksSettledThrough != 0 && n.record.Settled == n.ForksSettledThrough
}

// doubtsSide reports whether the disk may hold the losing side of the settled fork.
// The operators vouched for the side of the disk that they kept, and not for that of a backup from before.
func (n *node) doubtsSide() bool {
	return n.recordsSettlement() && n.replica.Forks().CannotTellSide(n.ForksSettledThrough)
}

func (n *node) hasLostEpoch(network *chain.Network) bool {
	return n.record != nil && n.record.Epoch > network.Epoch
}

// describeLostEpoch says why the validator must not take its seat in this network, or is empty if it may.
func (n *node) describeLostEpoch(network *chain.Network) string {
	if !n.hasLostEpoch(network) {
		return ""
	}
	return fmt.Sprintf("this validator has been in epoch %d, but its disk knows only of epoch %d, so it waits until a validator of a later one is in reach, or a read node of one links to it. "+
		"Only if that epoch is lost or given up everywhere, remove %s and start it again: its disk then counts as empty", n.record.Epoch, network.Epoch, n.recordPath())
}

// A recorder is what the goroutines share that write the record.
type recorder struct {
	// saved is what was last read or written, or nil.
	saved atomic.Pointer[record]
	// stuck says that the file can be neither written nor removed, or that a write hangs.
	stuck atomic.Bool
	// triedFor is 1 more than the epoch for which the sync loop has last tried a write. It belongs to that loop.
	triedFor chain.Epoch
	// mu is held while the file is written, and guards the rest.
	mu sync.Mutex
	// filed is saved as the file has it, whatever the settings say. owed says that it must be written even if nothing has changed.
	filed   record
	owed    bool
	retryAt time.Duration
	warning reminder
}

// nextRecord returns what should follow a record, or nil if the validator must have none yet.
func (n *node) nextRecord(saved *record) *record {
	view, locked := n.currentView(), n.replica.Tips().Locked
	next := record{FirstStart: true}
	if saved != nil {
		next = *saved
	} else if !view.DiskCounts || n.RecordPrefix == "" {
		return nil
	}
	// What the validator has only fetched may be of an epoch that has ended, or of the losing side of a fork.
	if locked.Seq > 0 && (saved == nil || view.Voting || locked.Seq > n.ForksSettledThrough) {
		next.FirstStart, next.Epoch, next.Settled = false, max(next.Epoch, locked.Term.Epoch()), n.ForksSettledThrough
		next.SettledAt = n.replica.Forks().SettledAt()
	}
	if view.Voting {
		next.Boot = n.boot
	}
	return &next
}

// prepareRecord does what cannot wait for keepRecord. The sync loop holds back what it has to say meanwhile.
//
// It writes the first record. It also tries a write before the process promises anything, and before it helps to end an epoch or
// enters one. Otherwise a read-only volume would show only after the votes that the record is there to remember.
func (n *node) prepareRecord() {
	r, epoch := &n.recorder, n.replica.Network().Epoch
	if head, _ := n.replica.LogEnd(); head.Ending() != nil {
		epoch = max(epoch, head.Ending().Epoch)
	}
	if r.triedFor != epoch+1 {
		r.triedFor = epoch + 1
		n.updateRecord(true)
	} else if r.saved.Load() == nil && n.nextRecord(nil) != nil {
		n.updateRecord(false)
	}
}

// keepRecord keeps the record up to date, until the context ends.
func (n *node) keepRecord(ctx context.Context) {
	for poll := firstRecordPoll; n.RecordPrefix != "" && wait.For(ctx, poll); {
		if n.updateRecord(false); poll != operatorPoll && n.recorder.saved.Load().saysBegun() {
			poll = operatorPoll
			_ = os.Remove(filepath.Join(n.Data, stampFile)) // or a backup could be written over it
		}
	}
}

// updateRecord writes the record if it has changed, or anyway. It is never ahead of the disk, or a loss of power could leave nobody who knows of its epoch.
func (n *node) updateRecord(anyway bool) {
	r := &n.recorder
	r.mu.Lock()
	defer r.mu.Unlock()
	saved := r.saved.Load()
	next := n.nextRecord(saved)
	if next == nil || n.steady() < r.retryAt {
		return
	}
	file := *next
	switch changed := saved == nil || *next != *saved; {
	case !changed && (anyway || r.owed):
		file = r.filed
	case !changed, n.store.Sync() != nil:
		return
	}
	effect := ""
	err := n.watchWrite(func() error {
		err := writeRecord(n.recordPath(), file)
		if err != nil {
			effect = n.dropOutdatedRecord(saved != nil)
		}
		return err
	})
	r.owed = err != nil
	if r.stuck.Store(effect == recordStays); err == nil {
		r.saved.Store(next)
		r.filed, r.warning = file, reminder{}
		return
	}
	if r.retryAt = n.steady() + operatorPoll; r.warning.due(n.steady(), true) {
		n.Log.Warn("cannot write the record, so "+effect+"; make record-dir writable", "error", err)
	}
}

// recordStays is what it means if the record can be neither replaced nor removed.
const recordStays = "this validator does not vote"

// watchWrite runs a write of the record. If that does not return in time, it warns, and counts the record as stuck.
func (n *node) watchWrite(write func() error) error {
	marked := make(chan struct{})
	hung := time.AfterFunc(hungRecordAfter, func() {
		n.recorder.stuck.Store(true)
		close(marked)
		n.Log.Warn("a write of the record hangs, so " + recordStays)
	})
	err := write()
	if !hung.Stop() {
		<-marked
	}
	return err
}

// dropOutdatedRecord removes a record that could not be replaced, since it would vouch for a backup of its own time.
// It says what the failure means for the operator.
func (n *node) dropOutdatedRecord(hadOne bool) (effect string) {
	_, err := os.Lstat(n.recordPath()) // A read-only volume refuses to remove even what is not there.
	if err == nil {
		err = os.Remove(n.recordPath())
	}
	if err == nil || hadOne && errors.Is(err, os.ErrNotExist) {
		err = fsync.Folder(filepath.Dir(n.recordPath()))
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return recordStays
	}
	return "after a reboot or a long stop this validator's disk will count as empty"
}
