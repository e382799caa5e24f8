package replica

import (
	"errors"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/store"
)

// A Feed tells the events of a replica, in order, after any cursor.
type Feed struct {
	*folder
	chain *Chain
	// frame returns a partial block of a view, with the receipts that the node holds of it.
	frame  func(v *view, seq uint64) (*chain.Frame, error)
	forks  *Forks
	epochs *Epochs

	frames  recall[chain.Frame]
	mending mending
}

func newFeed(c *Chain, frame func(*view, uint64) (*chain.Frame, error)) *Feed {
	return &Feed{folder: c.folder, chain: c, frame: frame, forks: &c.forks, epochs: c.Epochs}
}

// A Step is one event of the feed. Nothing that it points to may be changed.
type Step struct {
	// Type is partial, locked, final, revoked or reset.
	Type     api.EventType
	Position chain.Position
	// Header is the one at Position.
	Header *chain.Header
	// Frame comes with a partial.
	Frame *chain.Frame
	// Certificate comes with a lock, unless the replica holds none for maxTail partial blocks.
	Certificate *chain.Certificate
	// Revoked lists what a revocation takes back, the oldest first. With Incomplete, some is missing.
	Revoked    []*chain.Frame
	Incomplete bool
	// Conflict comes with a reset, if the cursor was told of a lock that this chain contradicts.
	Conflict bool
	// Cursor resumes just after this step.
	Cursor Cursor
}

func newStep(kind api.EventType, header *chain.Header, next Cursor) *Step {
	return &Step{Type: kind, Position: header.Position(), Header: header, Cursor: next}
}

// Next returns the event that follows a cursor, or false if there is none yet. The cursor
// may come from any node. If it is ahead of this one, or on a branch that may be newer, it waits.
func (fd *Feed) Next(c Cursor) (Step, bool) {
	v := fd.chain.published.Load()
	step, err := fd.next(v, c)
	if errors.Is(err, store.ErrUnreadable) {
		step = fd.skipDamage(v, c)
	} else if errors.Is(err, ErrPruned) {
		step = fd.reset(c)
	}
	// Any other error is a failure of the store, which stops the node by way of Store.Err.
	if step == nil || step.Type != api.EventPartial && step.Type != api.EventRevoked && fd.epochs.AwaitsRestart(step.Position.Seq) {
		return Step{}, false
	}
	// Every other kind of step has compared the cursor's hashes with the chain already.
	if (step.Type == api.EventFinal || step.Type == api.EventReset) && fd.contradicts(v, c) {
		return v.conflict(), true
	}
	// A final event speaks of the subscriber's own partial blocks, which are not known to be ours until we have shown as much.
	if step.Type == api.EventFinal && c.locked > v.locked && (c.locked > v.shown || short(v.entry(c.locked).Header.Hash) != c.hash(c.locked)) {
		return Step{}, false
	}
	return *step, true
}

func (v *view) conflict() Step {
	final := &v.tip(chain.Final).Header
	step := newStep(api.EventReset, final, cursorAfter(final))
	step.Conflict = true
	return *step
}

// Undone returns the reset for a cursor that was told of a lock which a restart has undone, once this node follows that restart.
// Next finds the same by the hashes, but only if the node has those, and the restarted chain has grown as long.
func (fd *Feed) Undone(c Cursor) (Step, bool) {
	if v := fd.chain.published.Load(); fd.undone(v, c) {
		return v.conflict(), true
	}
	return Step{}, false
}

func (fd *Feed) undone(v *view, c Cursor) bool {
	network := fd.chain.Network()
	committees, foreign := network.Committees(), c.locked > v.locked && isForeign(network, c.term)
	for i := len(committees) - 1; i > 0 && (foreign || committees[i].Epoch > c.term.Epoch()); i-- {
		if restart := committees[i]; restart.Restarted() && c.locked > restart.Base.Seq && v.tip(chain.Locked).Header.Term.Epoch() >= restart.Epoch {
			return true
		}
	}
	return false
}

// isForeign reports whether a term cannot be of this network, since its proposer has no seat in the epoch of that number. An undone branch may have had one too.
func isForeign(network *chain.Network, term chain.Term) bool {
	committee := network.CommitteeOf(term.Epoch())
	return committee != nil && term != term.Round().Start() && !committee.Has(term.Proposer())
}

// contradicts reports whether the view is known to have locked another partial block than the cursor's latest locked one.
func (fd *Feed) contradicts(v *view, c Cursor) bool {
	if c.hashes == "" || c.locked > v.locked {
		return false
	}
	hash, known := fd.lockedHash(v, c.locked)
	return known && !c.IsLockedAt(hash)
}

// HasLockOf reports whether the node's own hashes show that it has locked the cursor's latest locked partial block.
func (fd *Feed) HasLockOf(c Cursor) bool {
	v := fd.chain.published.Load()
	if c.locked > v.locked {
		return false
	}
	hash, known := fd.lockedHash(v, c.locked)
	return known && c.IsLockedAt(hash)
}

func (fd *Feed) lockedHash(v *view, seq uint64) (_ chain.Hash, known bool) {
	if header, err := fd.chain.header(v, seq); err == nil {
		return header.Hash, true
	}
	return v.ancestry.Hash(seq)
}

// Unchecked returns nil unless the node has passed a cursor's lock and lacks its hash. The cursor may then be from the other side of a fork, and a
// path from that seq to the header that is returned would tell. With suspect the node has a reason to think so, and a reset must not pass for a mere gap
// without that path: it has halted on a fork, or the header is the base of a forced restart, which may have settled one.
func (fd *Feed) Unchecked(c Cursor) (top *chain.Header, suspect bool) {
	v := fd.chain.published.Load()
	if c.locked == 0 || c.locked > v.locked || c.hashes == "" {
		return nil, false
	}
	if _, known := fd.lockedHash(v, c.locked); known {
		return nil, false
	}
	if restart := fd.chain.Network().ForcedAfter(c.locked - 1); restart != nil {
		return &restart.Base, true
	}
	return &v.tip(chain.Locked).Header, fd.forks.Open() != nil
}

// Conflict returns the reset for a cursor whose lock is not on this chain.
func (fd *Feed) Conflict() Step { return fd.chain.published.Load().conflict() }

// next tells the oldest news first, so that a cursor's tail stays short in a backlog.
func (fd *Feed) next(v *view, c Cursor) (*Step, error) {
	if c.hashes == "" {
		return nil, ErrPruned
	}
	if step, err := fd.nextFinal(v, c); step != nil || err != nil {
		return step, err
	}
	if c.locked > v.shown {
		return nil, nil
	}
	fork, err := fd.fork(v, c)
	switch {
	case err != nil:
		return nil, err
	case fork == nil && c.locked <= v.locked:
		// No node of this chain gave out that cursor.
		final := &v.tip(chain.Final).Header
		return newStep(api.EventReset, final, cursorAfter(final)), nil
	case fork == nil:
		return nil, nil // it is this node that is on a dead branch
	case fork.Seq < c.Head() && v.supersedes(c, fork.Seq+1):
		return v.revocation(c, fork), nil
	}
	if step, err := fd.nextLock(v, c, fork.Seq); step != nil || err != nil || fork.Seq < c.Head() {
		return step, err
	}
	return fd.nextPartial(v, c)
}

func (fd *Feed) nextFinal(v *view, c Cursor) (*Step, error) {
	for seq := c.final + 1; seq <= min(c.locked, v.locked); seq++ {
		header, err := fd.chain.header(v, seq)
		if err != nil {
			return nil, err
		}
		if header.Closes {
			c.final = seq
			return newStep(api.EventFinal, header, c), nil
		}
	}
	return nil, nil
}

// fork returns the latest header that the cursor shares with the shown chain, or nil.
func (fd *Feed) fork(v *view, c Cursor) (*chain.Header, error) {
	for seq := min(c.Head(), v.shown); ; seq-- {
		header, err := fd.chain.header(v, seq)
		if err != nil || string(header.Hash[:shortSize]) == c.hash(seq) {
			return header, err
		}
		if seq == c.locked {
			return nil, nil
		}
	}
}

// Lacks reports whether a cursor is ahead of the shown chain, before its history, or on another branch. That chain then says nothing of what follows it.
func (fd *Feed) Lacks(c Cursor) bool {
	v := fd.chain.published.Load()
	if c.Head() > v.shown || c.Head() < v.history[0].after { // Headers before the history can be read until the next commit.
		return true
	}
	header, err := fd.chain.header(v, c.Head())
	return err != nil || c.hashes == "" || short(header.Hash) != c.hash(c.Head())
}

// revoked reports whether the view knows that the cursor's latest partial block has been replaced.
// It judges as the feed does, so a question about a payment and a subscription agree.
func (fd *Feed) revoked(v *view, c Cursor) (bool, error) {
	if fd.undone(v, c) {
		return true, nil
	}
	if c.hashes == "" || c.locked > v.shown {
		return false, nil
	}
	fork, err := fd.fork(v, c)
	switch {
	case errors.Is(err, ErrPruned):
		return false, nil
	case err != nil:
		return false, err
	case fork == nil:
		return c.locked <= v.locked, nil
	}
	return fork.Seq < c.Head() && v.supersedes(c, fork.Seq+1), nil
}

// supersedes reports whether the view knows that the cursor's partial block at seq,
// which it does not show, has been replaced. Merely lacking it proves nothing.
func (v *view) supersedes(c Cursor, seq uint64) bool {
	if seq <= v.locked || seq <= v.shown && v.term > c.term {
		return true
	}
	// A term after the one that revoked it may have brought it back.
	old := v.findRevoked(c, seq)
	return old != nil && old.by >= c.term
}

func (v *view) findRevoked(c Cursor, seq uint64) *revokedFrame {
	i := slices.IndexFunc(v.revoked, func(old revokedFrame) bool {
		return old.Header.Seq == seq && short(old.Header.Hash) == c.hash(seq)
	})
	if i < 0 {
		return nil
	}
	return &v.revoked[i]
}

func (v *view) revocation(c Cursor, fork *chain.Header) *Step {
	step := newStep(api.EventRevoked, fork, c.revoke(fork.Seq, v.term))
	for seq := fork.Seq + 1; seq <= c.Head(); seq++ {
		if old := v.findRevoked(c, seq); old != nil {
			step.Revoked = append(step.Revoked, old.Frame)
		} else {
			step.Incomplete = true
		}
	}
	return step
}

// nextLock tells the latest certificate for what the cursor shares with the chain.
func (fd *Feed) nextLock(v *view, c Cursor, shared uint64) (*Step, error) {
	for seq := min(shared, v.locked); seq > c.locked; seq-- {
		certificate, err := fd.chain.certificate(v, seq)
		if err != nil {
			return nil, err
		}
		if certificate == nil && seq < c.locked+maxTail {
			continue
		}
		header, err := fd.chain.header(v, seq)
		if err != nil {
			return nil, err
		}
		step := newStep(api.EventLocked, header, c.lock(seq))
		step.Certificate = certificate
		return step, nil
	}
	return nil, nil
}

func (fd *Feed) nextPartial(v *view, c Cursor) (*Step, error) {
	seq := c.Head() + 1
	// What a node of an older term has beyond the lock may be just what the subscriber saw revoked.
	if seq > v.shown || seq > v.locked && v.term < c.term || seq > c.locked+maxTail {
		return nil, nil
	}
	header, err := fd.chain.header(v, seq)
	if err != nil {
		return nil, err
	}
	frame, err := fd.frames.get(header, func() (*chain.Frame, error) { return fd.frame(v, seq) })
	if err != nil {
		return nil, err
	}
	c.hashes, c.term = c.hashes+short(frame.Header.Hash), max(c.term, frame.Header.Term)
	if seq > v.locked {
		c.term = v.term
	}
	step := newStep(api.EventPartial, &frame.Header, c)
	step.Frame = frame
	return step, nil
}

// reset moves a cursor over a gap in the history, to the start of the next span.
func (fd *Feed) reset(c Cursor) *Step {
	v := fd.chain.published.Load()
	header := &v.tip(chain.Final).Header
	if i := slices.IndexFunc(v.history, func(s span) bool { return s.after > c.final }); i >= 0 {
		// If even that has just been pruned, the latest final block will do.
		if start, err := fd.chain.header(v, v.history[i].after); err == nil {
			header = start
		}
	}
	if c.final < header.Seq && header.Seq <= c.locked {
		// The subscriber has had all that is missing, and must not be told it twice.
		if c.final+uint64(header.Part) >= header.Seq {
			c.final = header.Seq
			return newStep(api.EventFinal, header, c)
		}
		// An earlier block's final event is lost. That takes a reset, which only ever moves forward.
		if header = fd.finalAfter(v, c.locked); header == nil {
			return nil
		}
	}
	next := cursorAfter(header)
	next.term = max(next.term, min(c.term, v.term))
	return newStep(api.EventReset, header, next)
}

// finalAfter returns the first header beyond a seq that closes a final block, or nil if there is none yet.
func (fd *Feed) finalAfter(v *view, seq uint64) *chain.Header {
	for seq++; seq < v.final; seq++ {
		header, err := fd.chain.header(v, seq)
		if err != nil {
			break
		}
		if header.Closes {
			return header
		}
	}
	if seq > v.final {
		return nil
	}
	return &v.tip(chain.Final).Header
}
