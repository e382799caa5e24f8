package validator

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/consensus"
)

// A markerFile keeps a chainlog.SyncMarker, and the chain's time, for the next process on this host.
// It lives in the runtime folder, which is in the host's memory, so no backup can bring an old one back.
//
// The file is one record of fixed size and a checksum. The checksum also covers the host's
// boot id, so a file that has somehow survived a reboot reads as damaged, and proves nothing.
type markerFile struct {
	file   *os.File
	bootID []byte
	// renewedAt is the uptime from which the marker's age counts.
	renewedAt time.Duration
}

type markerRecord struct {
	chainlog.SyncMarker
	// Uptime is the host's when the marker was last renewed, and ChainTime the chain's at that moment, or 0 if that was not known.
	Uptime, ChainTime time.Duration
}

// openMarkerFile opens or makes the marker of one seat on one chain. It keeps its name when the key changes.
func openMarkerFile(dir string, chainID chain.Hash, seat chain.Validator) (*markerFile, error) {
	bootID, err := hostBootID()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(dir, 0o700), checkOwnFolder(dir)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("%x-%d.marker", chainID[:8], seat)), os.O_RDWR|os.O_CREATE, 0o600)
	return &markerFile{file: file, bootID: bootID}, err
}

// read returns what the previous process left, or nil if that is missing or damaged.
// Loading a large ledger does not count against its age. Both times are uptimes of the host.
func (m *markerFile) read(startedAt, now time.Duration) *consensus.Predecessor {
	var record markerRecord
	data, err := io.ReadAll(io.NewSectionReader(m.file, 0, 1024))
	if err == nil {
		_, err = binary.Decode(data, binary.BigEndian, &record)
	}
	if err != nil || !bytes.Equal(data, m.encode(record)) {
		return nil
	}
	m.renewedAt = record.Uptime
	predecessor := &consensus.Predecessor{SyncMarker: record.SyncMarker, Age: startedAt - record.Uptime}
	if record.ChainTime != 0 {
		predecessor.ChainTime = time.Unix(0, int64(record.ChainTime+now-record.Uptime))
	}
	return predecessor
}

func (m *markerFile) write(record markerRecord) error {
	_, err := m.file.WriteAt(m.encode(record), 0)
	return err
}

func (m *markerFile) encode(record markerRecord) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, record) // It fails only for types without a fixed size.
	sum := sha256.Sum256(append(bytes.Clone(data), m.bootID...))
	return append(data, sum[:]...)
}

// discard empties the file and closes it. A marker that is no longer kept up to date would vouch for an old disk.
func (m *markerFile) discard() error { return errors.Join(m.file.Truncate(0), m.file.Close()) }

// A markerKeeper keeps the marker of one process. A validator works without one, but may have to wait for more of its peers after a restart.
// Once the node serves, only the sync loop touches it.
type markerKeeper struct {
	// dir is Config.RuntimeDir.
	dir   string
	clock HostClock
	log   *slog.Logger
	// boot tells this process from all others. startedAt is the host's uptime when it began, or ended its wait for a seat.
	boot      uint64
	startedAt time.Duration
	// marker is nil unless it is open, and up to date.
	marker *markerFile
}

// open returns what the previous process left, unless the data folder has been retired since.
func (k *markerKeeper) open(data string, chainID chain.Hash, seat chain.Validator) *consensus.Predecessor {
	if k.dir == "" {
		return nil
	}
	if k.marker == nil {
		marker, err := openMarkerFile(k.dir, chainID, seat)
		if err != nil {
			k.log.Warn("cannot use the runtime folder, so the next start cannot prove that its disk is current", "error", err)
			return nil
		}
		k.marker = marker
	}
	if isRetired(data) {
		return nil
	}
	return k.marker.read(k.startedAt, k.clock.Uptime())
}

// lastMarker returns what the last process in our seat has left on this host since it booted, however old, or nil.
func (n *node) lastMarker() *consensus.Predecessor {
	seat, seated := n.daemon.Replica.Network().SeatOf(n.Key.Public())
	if !seated || n.RuntimeDir == "" {
		return nil
	}
	marker, err := openMarkerFile(n.RuntimeDir, n.Genesis.Network.ID, seat)
	if err != nil {
		return nil
	}
	defer marker.file.Close()
	return marker.read(0, 0)
}

// save records that the disk is synced up to the ticket. Until it has returned, nothing that the ticket covers may be sent.
func (k *markerKeeper) save(ticket chainlog.Ticket, view consensus.View, steady time.Duration) error {
	marker := k.marker
	if marker == nil {
		return nil
	}
	now := k.clock.Uptime()
	if view.RenewsMarker {
		marker.renewedAt = now
	}
	record := markerRecord{SyncMarker: chainlog.SyncMarker{Boot: k.boot, Ticket: ticket}, Uptime: marker.renewedAt}
	if view.ClockTried {
		record.ChainTime = steady + view.ChainOffset - (now - record.Uptime)
	}
	err := marker.write(record)
	if err == nil {
		return nil
	}
	k.log.Warn("cannot write to the runtime folder, so the next start cannot prove that its disk is current", "error", err)
	k.marker = nil
	if err := marker.discard(); err != nil {
		return fmt.Errorf("stopping, because an outdated marker cannot be removed from %s: %w", k.dir, err)
	}
	return nil
}

func (k *markerKeeper) close() {
	if k.marker != nil {
		k.marker.file.Close()
	}
}
