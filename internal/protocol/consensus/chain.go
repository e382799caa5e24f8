package consensus

import (
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// keptSlots is how long after their last slot sub-blocks stay pooled, for peers that ask.
const keptSlots = 4

// A built partial block has been executed, but is not yet part of the chain.
type built struct {
	whole    *chain.Whole
	executed *replica.Executed
}

// tip returns the partial block at a seq from the locked one to the head, to build on.
func (c *Core) tip(seq uint64) built {
	return built{&chain.Whole{Partial: *c.partials[seq-c.locked().Seq]}, c.Replica.At(seq)}
}

// build executes sub-blocks on a parent, and fills in all of the header that follows from them.
// The proposer signs the result, and everyone else compares it with what was
// signed. Being one function, building and checking cannot disagree.
func (c *Core) build(parent built, header chain.Header, subs []*chain.SubBlock) (built, error) {
	whole := &chain.Whole{Partial: chain.Partial{Header: header, Marks: slices.Clone(parent.whole.Marks)}, SubBlocks: subs}
	count, actBytes, prepared := 0, [chain.MaxValidators]int{}, make([]replica.Prepared, 0, len(subs))
	for _, sub := range subs {
		if !c.Network.Admits(sub, header.Term.Epoch()) {
			return built{}, fmt.Errorf("a sub-block of lane %d is signed with a retired key", sub.Lane)
		}
		if sub.Mark.Compare(whole.Marks[sub.Lane]) <= 0 {
			return built{}, fmt.Errorf("a sub-block of lane %d is repeated or out of order", sub.Lane)
		}
		if sub.LastSlot < header.Slot {
			return built{}, fmt.Errorf("a sub-block of lane %d is past its last slot", sub.Lane)
		}
		if actBytes[sub.Lane] += sub.ActBytes(); actBytes[sub.Lane] > chain.MaxLaneActBytes {
			return built{}, fmt.Errorf("lane %d has too many acts", sub.Lane)
		}
		whole.Marks[sub.Lane] = sub.Mark
		whole.Refs = append(whole.Refs, sub.Ref())
		count, prepared = count+len(sub.Payments), append(prepared, c.pool.Prepared(sub, c.Replica.Reader))
	}
	if count > chain.MaxPartialPayments {
		return built{}, errors.New("too many payments")
	}
	executed := c.previews.take(parent.executed, &header, subs)
	if executed == nil {
		executed = c.Replica.Execute(parent.executed, header.Term.Epoch(), header.Slot, whole.Unexecuted(), prepared...)
		c.counts.Work += uint64(count)
	}
	whole.Contents, whole.Count, whole.Receipts = whole.ContentsHash(), executed.Header.Count, executed.Header.Receipts
	whole.Ancestors = executed.Header.Ancestors
	executed.Header = whole.Header
	return built{whole, executed}, nil
}

// rebuild checks another proposer's partial block by building it again.
func (c *Core) rebuild(parent built, signed *chain.Partial, subs []*chain.SubBlock) (built, error) {
	if err := signed.Follows(&parent.whole.Header); err != nil {
		return built{}, err
	}
	if parent.executed.EndsEpoch() && signed.Term.Epoch() == parent.whole.Term.Epoch() {
		return built{}, fmt.Errorf("partial block %d is after the end of its epoch", signed.Seq)
	}
	b, err := c.build(parent, signed.Header, subs)
	if err == nil && (b.whole.Header != signed.Header || !c.Network.Has(signed.Next)) {
		err = fmt.Errorf("partial block %d is not what its sub-blocks give", signed.Seq)
	}
	return b, err
}

// extend makes a built partial block the head.
func (c *Core) extend(b built) {
	c.adopt(&b.whole.Partial, b.executed)
	c.shareChecks(b.whole)
	c.Store.Put(store.Wholes, b.whole.Seq, b.whole.Append(make([]byte, 0, 1024+200*len(b.whole.Refs)+160*int(b.whole.Count))))
}

func (c *Core) adopt(partial *chain.Partial, executed *replica.Executed) {
	c.partials = append(c.partials, c.withEveryLane(partial))
	c.Replica.Adopt(executed)
	c.counts.Executed += uint64(partial.Count)
	c.disk.dirty = true
}

// revoke drops the partial blocks after a seq, which a proposer of the term has overruled.
func (c *Core) revoke(to uint64, term chain.Term) {
	head := c.head().Seq
	if to == head {
		return
	}
	c.Log.Warn("revoking provisional partial blocks", "from", to+1, "to", head)
	c.counts.Revoked += head - to
	for seq := to + 1; seq <= head; seq++ {
		c.Store.Delete(store.Wholes, seq)
	}
	c.partials = c.partials[:to-c.locked().Seq+1]
	c.Replica.Revoke(to, term)
	c.checks.Keep(c.locked().Seq, to)
	for v := range c.sharing.unchecked { // their sub-blocks wait for a partial block again
		c.sharing.unchecked[v] = true
	}
	c.disk.dirty = true
}

// holds reports whether the partial block with this seq and hash is locked or in the tail.
func (c *Core) holds(seq uint64, hash chain.Hash) bool {
	return seq >= c.locked().Seq && seq <= c.head().Seq && c.partials[seq-c.locked().Seq].Hash == hash
}

// lock applies a verified certificate for a partial block in the tail.
func (c *Core) lock(certificate *chain.Certificate) {
	if c.lockIsStale() {
		c.turn.resumedAt = c.now.Steady
	}
	c.partials = c.partials[certificate.Seq-c.locked().Seq:]
	c.Replica.Lock(certificate)
	c.lockedAt, c.turn.failures = c.now.Steady, 0
	c.log.Lock(c.locked().Index)
	c.pool.Forget(c.lapsed())
	c.checks.Keep(certificate.Seq, c.head().Seq)
	c.checks.Forget(c.lapsed())
	c.disk.dirty = true
}

func (c *Core) lapsed() chain.Slot { return max(c.locked().Slot, keptSlots) - keptSlots }
