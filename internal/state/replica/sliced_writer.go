package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
)

// A SlicedWriter changes a [Sliced] chain. It belongs to one goroutine, which commits the store.
// It executes nothing, so it takes an outcome on the word of the header's signers, as a wallet does.
type SlicedWriter struct {
	*Chain // which both of the next have too
	*Sliced
	chainWriter

	// governance has only the succession of the operators.
	governance *chain.Governance
	nextPrune  uint64
}

// OpenSliced reads a sliced node's history back. Of the options it uses Retain and Protocol. If the data is bad, the error wraps store.ErrCorrupt.
func OpenSliced(g *genesis.Genesis, s *store.Store, set slicing.Set, o Options) (*SlicedWriter, error) {
	c := newChain(&folder{genesis: g, store: s, options: o})
	w := &SlicedWriter{Chain: c, Sliced: &Sliced{Chain: c, Slices: set}, chainWriter: chainWriter{Chain: c}, governance: new(chain.Governance)}
	w.Feed = newFeed(c, w.frame)
	saved, err := loadSlicedBase(c.folder, set)
	if err != nil {
		return nil, err
	}
	if w.ancestry, err = ancestry.Open(s, PartialsPerDay); err != nil {
		return nil, err
	}
	if err := c.Epochs.loadEpochs(); err != nil {
		return nil, err
	}
	if err := c.loadGuards(); err != nil {
		return nil, err
	}
	if saved == nil {
		w.startAt(&SlicedStart{Anchor: chain.Anchor{Headers: []chain.Header{g.Network.Origin().Header}}})
	} else {
		w.governance = &chain.Governance{Succession: saved.succession}
		w.startAt(&SlicedStart{saved.anchor, saved.ancestors, slicing.NewRoster(set, maps.All(saved.homes))})
		if err := w.replay(); err != nil {
			return w, err
		}
	}
	if c.ending.Base() != nil { // A saved successor vouches for its base.
		c.Epochs.wakeWatchers()
	}
	return w, nil
}

// CheckSliced fails with ErrPurpose unless a store is new, or was kept for just these slices. It changes nothing.
func CheckSliced(g *genesis.Genesis, s *store.Store, set slicing.Set) error {
	_, err := loadSlicedBase(&folder{genesis: g, store: s}, set)
	return err
}

func (w *SlicedWriter) replay() error {
	for {
		cut, err := w.loadCut(w.Head().Header.Seq + 1)
		if cut == nil {
			return err
		}
		executed, err := w.VerifyDecoded(w.Head(), Decoded{Frame: frameOf(cut), cut: cut})
		if err != nil {
			return cmp.Or(w.Epochs.outdated(), w.damaged(err))
		}
		w.extend(executed)
		switch certificate, err := load[chain.Certificate](w.folder, store.Certificates, cut.Header.Seq); {
		case err != nil:
			return err
		case certificate != nil && certificate.Hash != cut.Header.Hash:
			return w.damaged(fmt.Errorf("partial block %d has a bad certificate", cut.Header.Seq))
		case certificate != nil:
			w.lockThrough(certificate)
		}
	}
}

// A SlicedStart is all that a sliced node needs to go on from a final block.
type SlicedStart struct {
	// Anchor begins with the partial block that closes it, and Ancestors has the hashes before that.
	Anchor    chain.Anchor
	Ancestors ancestry.Edge
	// Roster has been verified against that header.
	Roster *slicing.Roster
}

// HasBegun reports whether the chain has a SlicedStart. Until then it takes no partial block.
func (s *Sliced) HasBegun() bool { return s.Tip(chain.Final).Seq > 0 }

// Begin gives up the history, and goes on from a later final block. Subscribers are told of the gap. Once the
// chain has begun, that takes the path from its lock to that block. It fails with ErrOldSnapshot, ErrUnprovenSnapshot, ErrFork, or
// with an error that means that the sender has lied or is in a later epoch.
func (w *SlicedWriter) Begin(b *SlicedStart, path *chain.Ancestor) error {
	level, err := b.Anchor.Verify(w.Network())
	if err != nil {
		return err
	}
	base, locked := &b.Anchor.Headers[0], &w.Locked().Header
	switch {
	case level != chain.Final || !base.Closes || b.Ancestors.Accumulator().Root() != base.Ancestors:
		return fmt.Errorf("%w: partial block %d is no final block with these ancestors", chain.ErrProof, base.Seq)
	case base.Seq <= locked.Seq:
		return cmp.Or(w.forks.CheckAnchor(b.Anchor), ErrOldSnapshot)
	case !w.HasBegun():
	case path == nil || path.Seq != locked.Seq || !path.Of(base):
		return ErrUnprovenSnapshot
	case path.Hash != locked.Hash:
		return w.forks.Check(&chain.LockProof{Ancestor: *path, Anchor: b.Anchor})
	}
	for _, dropped := range w.dropAbove(locked.Seq) {
		w.store.Delete(store.Cuts, dropped.Header.Seq)
	}
	w.startAt(b)
	w.store.Put(store.Headers, base.Seq, base.Append(nil))
	if len(b.Anchor.Headers) == 1 {
		w.store.Put(store.Certificates, base.Seq, b.Anchor.Certificate.Append(nil))
	}
	w.saveBase(b.Anchor, b.Ancestors, maps.Collect(b.Roster.Members()))
	return nil
}

func (w *SlicedWriter) startAt(b *SlicedStart) {
	base := &b.Anchor.Headers[0]
	w.mu.Lock()
	w.members.begin(base, b.Roster)
	if w.index = newSlicedIndex(smallGeneration); len(w.Slices) > FewSlices {
		w.index.most = largeGeneration
	}
	for i := range w.keyVersions {
		w.keyVersions[i].Add(1)
	}
	w.mu.Unlock()
	anchor := b.Anchor
	if anchor.Certificate == nil {
		anchor = chain.Anchor{}
	}
	w.start(&Executed{Frame: chain.Frame{Header: *base}, governance: w.governance}, b.Ancestors, anchor)
	w.draft.history, w.draft.revoked = history{{after: base.Seq, from: base.Slot + 1, until: endless}}, nil
	w.publish()
}

// TakeSuccession keeps the acts that have replaced the operators, if they are news. It fails unless each was signed by those before.
func (w *SlicedWriter) TakeSuccession(acts []*chain.Act) error {
	if known := w.governance.Succession; len(acts) <= len(known) || !chain.Succeeds(acts, known) {
		return nil
	}
	if _, err := w.Network().OperatorsAfter(acts); err != nil {
		return err
	}
	w.governance = &chain.Governance{Succession: acts}
	w.store.Put(store.SlicedBase, successionRow, appendActs(nil, acts))
	return nil
}

// Complete returns the frame, which DecodeCut has left whole.
func (w *SlicedWriter) Complete(_ *Executed, frame Decoded) (Decoded, error) { return frame, nil }

// VerifyDecoded fails unless what DecodeCut returned may follow parent.
func (w *SlicedWriter) VerifyDecoded(parent *Executed, frame Decoded) (*Executed, error) {
	if parent.Header.Seq == 0 {
		return nil, fmt.Errorf("%w: a partial block has come before a beginning", chain.ErrLink)
	}
	if err := w.CheckLink(parent, &frame.Header); err != nil {
		return nil, err
	}
	return &Executed{Frame: *frame.Frame, cut: frame.cut, governance: w.governance, ancestors: parent.lineage()}, nil
}

// Adopt is as in Writer.
func (w *SlicedWriter) Adopt(executed *Executed) {
	w.extend(executed)
	header := &executed.Header
	w.store.PutShared(store.Headers, header.Seq, header.Append(nil))
	w.store.PutShared(store.Cuts, header.Seq, executed.cut.Append(nil, w.Slices))
	if header.Part == 1 {
		w.store.Put(store.Blocks, header.Block, be.AppendUint64(nil, header.Seq))
	}
}

func (w *SlicedWriter) extend(executed *Executed) {
	w.link(executed)
	w.remember(executed.cut)
}

// Revoke is as in Writer.
func (w *SlicedWriter) Revoke(to uint64, term chain.Term) {
	dropped := slices.Clone(w.draft.entries[to+1-w.draft.first():])
	w.chainWriter.Revoke(to, term) // first, or a reader could miss a receipt that is still shown
	for _, e := range slices.Backward(dropped) {
		w.forget(e.cut)
		w.store.Delete(store.Cuts, e.Header.Seq)
	}
}

// Lock is as in Writer.
func (w *SlicedWriter) Lock(c *chain.Certificate) {
	if c.Seq > w.draft.locked {
		w.store.PutShared(store.Certificates, c.Seq, c.Append(nil))
		w.lockThrough(c)
	}
}

// Prune deletes the blocks beyond the retention, now and then. A failure of the store stops the node by way of Store.Err.
func (w *SlicedWriter) Prune() {
	v, retain, final := w.published.Load(), w.options.Retain, w.Final().Header.Block
	if retain == 0 || final <= w.members.base.Block+retain || final < w.nextPrune {
		return
	}
	w.nextPrune = final + max(retain/8, 1)
	first, err := w.firstPart(v, final-retain+1)
	if err != nil {
		return
	}
	anchor, err := w.anchor(v, first.Seq-1, first.Seq-1)
	ancestors, known := v.ancestry.EdgeAt(first.Seq - 1)
	if err != nil || !known {
		return
	}
	w.mu.Lock()
	homes := w.members.cut(&anchor.Headers[0], w.Slices)
	w.index.prune(first.Seq)
	w.mu.Unlock()
	w.draft.history = w.draft.history.cut(first)
	w.publish()
	w.saveBase(anchor, ancestors, homes)
}

// saveBase makes a final block the start of the stored history.
func (w *SlicedWriter) saveBase(anchor chain.Anchor, ancestors ancestry.Edge, homes map[chain.Address]chain.Address) {
	base := &anchor.Headers[0]
	w.store.PutShared(store.SlicedBase, baseRow, (&slicedBase{set: w.Slices, anchor: anchor, ancestors: ancestors, homes: homes}).Append(nil))
	w.store.DeleteBelow(store.Blocks, base.Block+1)
	w.store.DeleteBelow(store.Headers, base.Seq)
	w.store.DeleteBelow(store.Certificates, base.Seq)
	w.store.DeleteBelow(store.Cuts, base.Seq+1)
	w.ancestry.Prune(base.Seq)
}
