package validator

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"

	"kestrel/chain"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/state/fsync"
)

// kindOffer is a message in which a waiting validator of the previous release tells of a read node's lock. It is ignored.
const kindOffer = kindForwardReply + 1

// A previousRecord is the file by which release 0.1.0 tells its disk from an old copy. It is kept up to date while a validator can go back to that.
//
// That release heeds the progressFile only if both name one Boot. It takes a disk for its own if that holds
// the noted lock, and was last written by a process whose boot number begins with the lower half of Boot.
type previousRecord struct {
	Epoch     chain.Epoch `json:"epoch"`
	Settled   uint64      `json:"forks_settled_through"`
	SettledAt chain.Slot  `json:"forks_settled_at,omitempty"`
	Boot      uint64      `json:"boot"`
	Checksum  string      `json:"checksum"`

	path    string
	written bool
}

func canRollBack(network *chain.Network) bool { return !network.Protocol.Rules().ColdStartOrders }

func openPreviousRecord(path string) (r previousRecord) {
	if readJSON(path, &r) != nil {
		r = previousRecord{}
	}
	if r.path = path; r.Boot == 0 {
		r.Boot = rand.Uint64() | 1
	}
	return r
}

// adapt returns the boot number to use in place of a random one.
func (r *previousRecord) adapt(boot uint64, network *chain.Network) uint64 {
	if !canRollBack(network) {
		return boot
	}
	return r.Boot<<32 | boot>>32
}

// update notes the epoch of a lock that has been synced.
func (r *previousRecord) update(network *chain.Network, locked uint64) error {
	if !canRollBack(network) {
		return nil
	}
	for _, c := range network.Committees() {
		if c.Epoch > r.Epoch && c.Base.Seq < locked {
			r.Epoch, r.written = c.Epoch, false
		}
	}
	if r.written {
		return nil
	}
	summed := fmt.Appendf(nil, "false %d %d %d", r.Epoch, r.Settled, r.Boot)
	if r.SettledAt != 0 {
		summed = fmt.Appendf(summed, " %d", r.SettledAt)
	}
	r.Checksum = fmt.Sprintf("%08x", crc32.ChecksumIEEE(summed))
	text, _ := json.Marshal(r) // It holds only numbers and text.
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-511s\n", text) // One sector is not torn, and covers any earlier record.
	err = errors.Join(err, file.Sync(), file.Close(), fsync.Folder(filepath.Dir(r.path)))
	r.written = err == nil
	return err
}

// inheritedNote returns the note of a validator that has so far run a build without notes, and whose progressFile bears out its disk. Otherwise it is zero.
func inheritedNote(path string, locked *chain.Header, diskIsCurrent bool) seal.Note {
	if _, err := os.Stat(path); !diskIsCurrent || !errors.Is(err, os.ErrNotExist) {
		return seal.Note{}
	}
	return seal.Note{Seq: locked.Seq, Hash: locked.Hash}
}
