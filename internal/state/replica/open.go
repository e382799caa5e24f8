package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
)

// framesAhead is how many frames a replay reads at once. As a rule they are a block, so that each batch merges one.
const framesAhead = chain.PartialsPerBlock

// Open loads the latest checkpoint and executes the stored partial blocks after it, locked
// or not. Only the locked ones are shown. If the data is bad, the error wraps store.ErrCorrupt.
func Open(g *genesis.Genesis, s *store.Store, o Options) (*Writer, error) {
	if s.HasRows(store.SlicedBase) { // It would look like the chain at its genesis.
		return nil, errSliced
	}
	o.CheckpointEvery = cmp.Or(o.CheckpointEvery, 60)
	r := &Writer{Reader: newReader(&folder{genesis: g, store: s, options: o})}
	r.Chain, r.download.snapshots, r.Speculator.writer = r.Reader.Chain, r.Snapshots, r
	stored, err := r.committedProgress()
	if err != nil {
		return nil, err
	}
	if r.ancestry, err = ancestry.Open(s, o.hashesKept()); err != nil {
		return nil, err
	}
	r.draft.history, r.indexed = stored.history, stored.indexed
	if err := r.Epochs.loadEpochs(); err != nil {
		return nil, err
	}
	locked, err := load[chain.Header](r.folder, store.Headers, stored.locked)
	if err != nil {
		return nil, err
	}
	locked = cmp.Or(locked, &g.Network.Origin().Header)
	if err = cmp.Or(r.checkSpans(stored), r.loadGuards(), r.loadTransferLists(), r.loadCheckpoint()); err == nil {
		err = r.replay(stored.locked, locked.StateBlock)
	}
	if err != nil {
		return nil, r.Epochs.keepRecord(err, locked.Term)
	}
	if r.ending.Base() != nil {
		r.Epochs.wakeWatchers()
	}
	// Only now that all has loaded may anything be removed.
	if err = r.checkArchive(); err == nil {
		err = cmp.Or(r.recordPurpose(), r.Snapshots.removeUnused())
	}
	if err != nil {
		return nil, err
	}
	for _, row := range s.RaiseFormat(g.Network.ID, r.Network().Protocol) {
		s.Put(row.Table, row.N, row.Value)
	}
	// The first root hashes every account. Left to Work, that would compete with the first payments.
	for hashed := o.LazyRoots; !hashed; {
		hashed = r.ledger.Hash()
	}
	r.saveProgress() // the replay may have put one from halfway
	return r, nil
}

// CheckOlder loads a read-only store of an older format, so that it is left untouched if this version cannot go on from it.
// Format 7 changed the acts that begin epochs, and with them all that is saved about restarts and forks. What format 8 changed does not decode.
func CheckOlder(g *genesis.Genesis, s *store.Store, o Options) error {
	if !s.WasBefore(7) {
		_, err := Open(g, s, o)
		return err
	}
	changed := fmt.Errorf("%w: its chain has had a change of validators, a restart or a fork. Nothing in it was changed", store.ErrOlderFormat)
	if slices.ContainsFunc([]store.Table{store.Epochs, store.Consent, store.Rival, store.Forks}, s.HasRows) {
		return changed
	}
	r, err := Open(g, s, o)
	if err == nil && r.Head().Governance().Version(new(chain.SetValidators).Subject()) > 0 { // Even a declined act has a receipt.
		return changed
	}
	return err
}

// hashesKept returns how many hashes of partial blocks are kept, or 0 for all.
func (o *Options) hashesKept() uint64 {
	if o.Retain == 0 {
		return 0
	}
	return cmp.Or(o.RetainHashes, 90*PartialsPerDay)
}

// startAt makes a ledger's block the whole chain in memory. At the genesis, the head is empty. Any moves lead up to that block.
func (r *Writer) startAt(l *ledger.Ledger, b backlog, from *snapshotHead, moves ...*slicing.SavedMoves) {
	homes := slicing.NewDirectory(b.base.Seq, l.Homes, r.sideBySide)
	for _, earlier := range slices.Backward(moves) {
		homes = homes.Recalling(earlier)
	}
	r.start(&Executed{Frame: chain.Frame{Header: b.base}, governance: l.Base().Governance(), layer: l.Base(), homes: homes}, from.ancestors, from.anchor)
	r.backlog, r.Snapshots.captured = b, nil
	lock := r.ledgerLocks()
	lock.Lock()
	defer lock.Unlock()
	l.Spread(r.sideBySide)
	l.Pipeline(r.options.InOrder)
	r.ledger, r.increments.waiting = l, nil
	if b.base.Seq > 0 {
		r.markBase()
	}
	r.publish()
}

// replay executes the stored partial blocks. The roots up to the signed block are certified, and need not be computed again.
func (r *Writer) replay(locked, signed uint64) error {
	r.backlog.signed = signed
	frames, err := r.readAhead(r.Head().Header.Seq + 1)
	for err == nil && len(frames) > 0 {
		frames, err = r.replayAndReadOn(frames)
		if err == nil && r.options.Rebuild && r.backlog.base.Seq < r.indexed { // So far it has only put rows that are there already, but they might fill the memory.
			r.store.Commit()
		}
	}
	if err != nil {
		return err
	}
	r.MergeOld()
	if r.draft.locked != locked {
		return r.damaged(fmt.Errorf("partial block %d was locked, but the stored chain is locked up to %d", locked, r.draft.locked))
	}
	return nil
}

// replayAndReadOn executes some frames, and meanwhile reads the next and merges an earlier block.
func (r *Writer) replayAndReadOn(frames []Decoded) (next []Decoded, err error) {
	var chore *Chore
	if r.mergeDownTo(2); len(r.backlog.unmerged) > 1 && !r.owesRoot() {
		chore = r.Chore()
	}
	var unread error
	r.sideBySide(3, func(job int) {
		switch job {
		case 0:
			for i := 0; i < len(frames) && err == nil; i++ {
				err = r.replayFrame(frames[i])
			}
		case 1:
			for done := chore == nil; !done; {
				done = chore.Step()
			}
		case 2:
			next, unread = r.readAhead(frames[len(frames)-1].Header.Seq + 1)
		}
	})
	r.finishChore()
	return next, cmp.Or(err, unread)
}

// readAhead returns the next few stored frames. Reading and hashing them is most of a replay,
// above all from a cold disk, and unlike executing them it can be done side by side.
func (r *Writer) readAhead(from uint64) ([]Decoded, error) {
	var headers []*chain.Header
	for seq := from; len(headers) < framesAhead; seq++ {
		header, err := load[chain.Header](r.folder, store.Headers, seq)
		if err != nil {
			return nil, err
		}
		if header == nil {
			break
		}
		headers = append(headers, header)
	}
	frames, failures := make([]Decoded, len(headers)), make([]error, len(headers))
	r.sideBySide(len(headers), func(i int) { frames[i], failures[i] = r.loadDecoded(headers[i]) })
	return frames, r.damaged(cmp.Or(failures...))
}

func (r *Writer) replayFrame(frame Decoded) error {
	executed, err := r.VerifyDecoded(r.Head(), frame)
	if errors.Is(err, ErrOutdated) {
		return r.Epochs.outdated() // a later build wrote the data, which is not damaged
	} else if err != nil {
		return r.damaged(err)
	}
	r.extend(executed)
	row, err := r.store.Get(store.Certificates, executed.Header.Seq)
	if row == nil {
		return err
	}
	certificate, err := chain.Decode[chain.Certificate](row)
	if err != nil || certificate.Seq != executed.Header.Seq || certificate.Hash != executed.Header.Hash {
		return r.damaged(fmt.Errorf("partial block %d has a bad certificate", executed.Header.Seq))
	}
	r.lock(certificate)
	return nil
}
