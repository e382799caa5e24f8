package validator

import (
	"cmp"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/protocol/signstate"
)

// A recollection is what the anchor or the host's records said when the process started, and what that allowed.
type recollection struct {
	signstate.State
	rights signstate.Rights
}

// recollect reads those, before anything is added to the disk.
func (n *node) recollect() (err error) {
	notes, replica := &n.sealing.notes, n.daemon.Replica
	disk, network := chainlog.ReadDisk(n.store, replica.Head().Header.Seq), replica.Network()
	if err := n.checkAnchorSetting(disk); err != nil {
		return err
	}
	progress, keys := n.progress.read(), n.heldKeys()
	memory := signstate.Memory{State: signstate.State{Locked: progress.Locked, Note: notes.read()}, Retired: n.mayHaveMoved()}
	rights, _ := memory.Judge(disk, network, n.Key.Public())
	memory.Note = cmp.Or(memory.Note, inheritedNote(notes.path, &replica.Locked().Header, memory.Locked > 0 && !rights.Vote.Lost()))
	n.nameSigners(progress, keys, memory.OnceLocked() > 0, !rights.Vote.Lost())
	if n.anchor != nil {
		anchored := n.anchor.State()
		if anchored.Born != (chain.PublicKey{}) && progress.Signers.excludes(append(keys, anchored.Born)...) {
			memory.State = signstate.State{} // They are a former validator's.
		}
		if memory.State = anchored.Beside(memory.State); anchored.Stage == signstate.Fresh && memory.Stage != signstate.Fresh {
			n.Log.Warn("this host's records show votes, so the key may have run without its unused anchor, and is no longer taken for new. "+
				"If they are a removed validator's, and this key has yet to be added, begin again with another key and anchor, and an empty record-dir", "records", n.RecordPrefix+".*")
		}
		rights, _ = memory.Judge(disk, network, n.Key.Public())
	}
	memory.Note = rights.Limit(memory.Note)
	if n.recalled = (recollection{memory.State, rights}); n.anchor != nil {
		if err := n.leaveRecords(); err != nil {
			return err
		}
	} else if err := notes.write(memory.Note, true); err != nil {
		n.Log.Warn(cannotNote, "error", err)
		return nil
	}
	n.keepTenure(memory.Retired)
	return nil
}

// heldKeys returns the validator's key, and its next one if that is there.
func (n *node) heldKeys() []chain.PublicKey {
	keys := []chain.PublicKey{n.Key.Public()}
	if n.NextKey != nil {
		if next, ok := n.NextKey(); ok {
			keys = append(keys, next.Public())
		}
	}
	return keys
}

// nameSigners has the records name our keys. Those of an earlier build are ours if they bear out our disk, and otherwise anybody's.
func (n *node) nameSigners(progress progressRecord, keys []chain.PublicKey, used, diskIsCurrent bool) {
	ours, unnamed := signersOf(keys...), used && progress.Signers == signers{}
	if n.progress.addSigners(progress.Signers.with(ours)); unnamed && !diskIsCurrent {
		n.progress.addSigners(anyKey)
	} else if unnamed && n.anchor != nil { // Nothing else will write them.
		_ = n.progress.write(progressRecord{Locked: progress.Locked, Signers: ours}, true) // They otherwise stay anybody's.
	}
}

// leaveRecords saves in the anchor what the host's records held. Those are no longer kept, so their note must never pass for the whole again.
func (n *node) leaveRecords() error {
	if err := n.updateAnchor(n.stop, func(s *signstate.State) { *s = n.recalled.State }); err != nil {
		return err
	}
	n.progress.path = ""
	if note := n.sealing.notes.read(); note != (seal.Note{}) && !note.Partial {
		note.Partial = true
		if err := n.sealing.notes.write(note, true); err != nil {
			return fmt.Errorf("the anchor replaces a note in record-dir, which must be writable once more: %w", err)
		}
	}
	return nil
}

// forgetful reports whether the validator may have helped to lock or to seal more than it can show.
func (n *node) forgetful() bool {
	lost := !n.recalled.rights.Report
	if n.running.Load() {
		lost = n.currentView().DiskLost
	}
	return lost || n.replica.Network().Protocol.Rules().Seals && !n.sealing.remembers.Load()
}

// signed returns what the core is to go by. The sealer may have added to the anchor while the validator waited for its seat.
func (n *node) signed() signstate.State {
	if n.anchor != nil {
		return n.anchor.State()
	}
	return n.recalled.State
}
