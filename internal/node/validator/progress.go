package validator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kestrel/internal/node/relay"
	"kestrel/internal/state/fsync"
	"kestrel/internal/wait"
)

// progressInterval is how often the progress is saved. A snapshot from within the last two may pass for the disk itself.
const progressInterval = time.Second

// progress is saved beside the record, and says how far the chain had come. The record cannot show that a snapshot of the last run is old.
//
// Unlike the record it vouches for nothing, so it may be missing, damaged or out of date, and nothing waits for a write of it.
type progress struct {
	// Locked is a seq that the process Boot had locked, and synced, while it voted.
	Boot, Locked uint64
	// Offered is the latest lock that a read node has proven since then. It may be of either side of a fork, so it counts only with the same ForksSettledThrough.
	Offered relay.ProvenLock
	Settled uint64
}

func (p progress) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, p) // It fails only for types without a fixed size.
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func (n *node) progressPath() string {
	return strings.TrimSuffix(n.recordPath(), ".seen") + ".last"
}

// loadProgress follows loadRecord. It keeps only what goes with that record.
func (n *node) loadProgress() {
	var saved progress
	data, err := os.ReadFile(n.progressPath())
	if err == nil {
		_, err = binary.Decode(data, binary.BigEndian, &saved)
	}
	if err != nil || string(data) != string(saved.encode()) || n.record == nil {
		return
	}
	// The record's process may have ended before it saved any. What the one before had locked still counts if they had the same disk: see newBoot.
	if saved.Boot == n.record.Boot || uint32(saved.Boot) == uint32(n.record.Boot>>32) {
		n.progress.Boot, n.progress.Locked = n.record.Boot, saved.Locked
	}
	if saved.Settled == n.ForksSettledThrough {
		n.offers.latest = saved.Offered
		n.offered.Store(&saved.Offered)
	}
}

// keepProgress saves the progress whenever it has changed, until the context ends.
func (n *node) keepProgress(ctx context.Context) {
	var saved progress
	for warning := (reminder{}); n.RecordPrefix != "" && wait.For(ctx, progressInterval); {
		next := n.progress
		if locked := n.syncedLock.Load(); locked != 0 {
			next = progress{Boot: n.boot, Locked: locked}
		}
		if offered := n.offered.Load(); offered != nil {
			next.Offered, next.Settled = *offered, n.ForksSettledThrough
		}
		if next == saved || n.recorder.saved.Load() == nil {
			continue
		}
		err := unlessHung(ctx, func() error { return writeProgress(n.progressPath(), next, saved == progress{}) })
		if warning.due(n.steady(), err != nil) {
			n.Log.Warn("cannot write beside the record, so a snapshot of this run would pass for the current disk; make record-dir writable", "error", err)
		} else if err == nil {
			saved = next
		}
	}
}

// writeProgress overwrites the file, which needs no room. The checksum shows if that is torn.
func writeProgress(path string, p progress, first bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(p.encode())
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil || !first {
		return err
	}
	return fsync.Folder(filepath.Dir(path))
}

// unlessHung runs a write, and gives up on it a second after the context has ended. A volume that hangs must not keep the validator from stopping.
func unlessHung(ctx context.Context, write func() error) error {
	done := make(chan error, 1)
	go func() { done <- write() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(time.Second):
		return ctx.Err()
	}
}

// describeLoss says what the validator once held, if that is beyond a seq, and is otherwise empty.
func (n *node) describeLoss(locked uint64) string {
	if n.progress.Locked <= locked {
		return ""
	}
	return fmt.Sprintf("This validator had locked partial block %d or later, and now has only %d. "+
		"Going on undoes those in between, unless another validator's log has them, and a read node or an archive that is down may hold them", n.progress.Locked, locked)
}

// votersLock returns the seq of a lock that the store has been given, or 0 unless the validator votes.
func (n *node) votersLock() uint64 {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if !n.view.Voting {
		return 0
	}
	return n.view.Locked
}
