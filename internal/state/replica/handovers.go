package replica

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// handoversOffered bounds the handovers in one message between validators.
const handoversOffered = 8

// Handovers gathers the votes by which each committee hands the sealing over to the next. Any goroutine may use it.
type Handovers struct {
	chain *Chain
	// mu is held to replace byEpoch.
	mu      sync.Mutex
	byEpoch atomic.Pointer[map[chain.Epoch]*chain.Handover]
	descent atomic.Pointer[descent]
	sought  atomic.Pointer[chain.Ballot]
	awaited atomic.Bool
}

// Await says whether other validators may yet give handovers of earlier epochs.
func (hs *Handovers) Await(awaited bool) { hs.awaited.Store(awaited) }

// Awaited returns what Await was last given.
func (hs *Handovers) Awaited() bool { return hs.awaited.Load() }

// A descent says that the base of an epoch descends from one of the node's locks.
type descent struct {
	lock  chain.Hash
	epoch *chain.Committee
}

// SeekPathFrom names a lock that a validator without a seat once had. While the disk is behind that, it stands for the latest lock.
func (hs *Handovers) SeekPathFrom(seq uint64, hash chain.Hash) {
	hs.sought.Store(&chain.Ballot{Seq: seq, Hash: hash})
}

// lastLock returns where a path must begin, and whether the disk lacks that.
func (hs *Handovers) lastLock() (lock chain.Ballot, lost bool) {
	lock = hs.chain.Tip(chain.Locked).Ballot()
	if sought := hs.sought.Load(); sought != nil && sought.Seq > lock.Seq {
		return *sought, true
	}
	return lock, false
}

// FoundPath reports whether the disk lacks the lock of SeekPathFrom, and the latest epoch is known to descend from that.
func (hs *Handovers) FoundPath() bool {
	lock, lost := hs.lastLock()
	return lost && hs.descends(&hs.chain.Network().Base, lock)
}

// Seeking returns the seq of that lock while neither the disk nor a path has it, or else 0.
func (hs *Handovers) Seeking() uint64 {
	if lock, lost := hs.lastLock(); lost && !hs.FoundPath() {
		return lock.Seq
	}
	return 0
}

// TakePath keeps a path, from anyone, if it leads from the node's latest lock to the base of an epoch.
func (hs *Handovers) TakePath(path *chain.Ancestor) {
	if lock, _ := hs.lastLock(); path.Hash != lock.Hash {
		return
	}
	all := hs.chain.Network().Committees()
	if next := slices.IndexFunc(all, func(c *chain.Committee) bool { return c.Base.Seq > path.Seq }); next >= 0 && path.Of(&all[next].Base) {
		hs.descent.Store(&descent{path.Hash, all[next]})
	}
}

// LeadsTo reports whether the node's chain has the base of an epoch, or is known to be the beginning of one that does.
// A validator that has lost its seat is given no more blocks, so it may have missed the last of its epoch.
func (hs *Handovers) LeadsTo(base *chain.Header) bool {
	if head := hs.chain.Epochs.LogEnd(); hs.chain.seals.HasLocked(base) || head.Header.Hash == base.Hash {
		return true
	}
	lock, _ := hs.lastLock()
	return hs.descends(base, lock)
}

func (hs *Handovers) descends(base *chain.Header, lock chain.Ballot) bool {
	if slices.ContainsFunc(hs.chain.Network().Committees()[1:], func(c *chain.Committee) bool { return c.Base.Hash == lock.Hash }) {
		return base.Seq >= lock.Seq
	}
	d := hs.descent.Load()
	if d == nil || d.lock != lock.Hash || base.Seq < d.epoch.Base.Seq {
		return false
	}
	same := hs.chain.Network().CommitteeOf(d.epoch.Epoch)
	return same != nil && same.Base.Hash == d.epoch.Base.Hash
}

func (hs *Handovers) load(r *Chain) error {
	all := map[chain.Epoch]*chain.Handover{}
	hs.chain = r
	hs.byEpoch.Store(&all)
	for _, c := range r.Network().NeedingHandovers() {
		h, err := load[chain.Handover](r.folder, store.Handovers, uint64(c.Epoch))
		if err != nil {
			return err
		}
		all[c.Epoch] = h
	}
	return nil
}

// To returns what the node has of the handover to an epoch.
func (hs *Handovers) To(epoch chain.Epoch) *chain.Handover {
	if h := (*hs.byEpoch.Load())[epoch]; h != nil {
		return h
	}
	return &chain.Handover{Epoch: epoch, Votes: []chain.Vote{}}
}

// Incomplete returns the first few handovers that lack votes.
func (hs *Handovers) Incomplete() chain.Handovers { return hs.incomplete(handoversOffered) }

// AllIncomplete returns all of those.
func (hs *Handovers) AllIncomplete() chain.Handovers { return hs.incomplete(math.MaxInt) }

func (hs *Handovers) incomplete(most int) (list chain.Handovers) {
	network := hs.chain.Network()
	for _, c := range network.NeedingHandovers() {
		if h := hs.To(c.Epoch); len(list) < most && network.VotesLacking(h) > 0 {
			list = append(list, h)
		}
	}
	return list
}

// Lacking returns the first of those, or nil. Nothing is sealed from its epoch on.
func (hs *Handovers) Lacking() *chain.Handover {
	if list := hs.Incomplete(); len(list) > 0 {
		return list[0]
	}
	return nil
}

// After returns the handovers after an epoch, as far as all are complete.
func (hs *Handovers) After(epoch chain.Epoch) (list chain.Handovers) {
	network := hs.chain.Network()
	for _, c := range network.NeedingHandovers() {
		if h := hs.To(c.Epoch); network.VotesLacking(h) > 0 {
			break
		} else if c.Epoch > epoch {
			list = append(list, h)
		}
	}
	return list
}

// Latest returns the last few handovers, complete or not.
func (hs *Handovers) Latest() (list chain.Handovers) {
	all := hs.chain.Network().NeedingHandovers()
	for _, c := range all[max(len(all)-handoversOffered, 0):] {
		list = append(list, hs.To(c.Epoch))
	}
	return list
}

// Take verifies handovers or parts of them, from anyone, and keeps what is new. It passes over those to epochs that the node does not know.
func (hs *Handovers) Take(offered ...*chain.Handover) error {
	for _, h := range offered {
		if err := hs.take(h); err != nil {
			return err
		}
	}
	return nil
}

func (hs *Handovers) take(offered *chain.Handover) error {
	network, known := hs.chain.Network(), hs.To(offered.Epoch)
	news := offered.Without(known)
	if network.CommitteeOf(offered.Epoch) == nil || len(news.Votes) == 0 && news.Waiver == nil {
		return nil
	}
	_, signers, err := network.HandoverTo(offered.Epoch)
	if err != nil || len(known.Votes) >= signers.Supermajority() {
		return err
	}
	if err := network.VerifyHandover(news); err != nil {
		return err
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	merged := hs.To(offered.Epoch).With(news)
	if len(merged.Votes) >= signers.Supermajority() {
		merged.Waiver = nil
	}
	if err := hs.chain.store.Write([]store.Change{{Key: store.Key{Table: store.Handovers, N: uint64(merged.Epoch)}, Value: merged.Append(nil)}}); err != nil {
		return err
	}
	all := maps.Clone(*hs.byEpoch.Load())
	all[merged.Epoch] = merged
	hs.byEpoch.Store(&all)
	return nil
}
