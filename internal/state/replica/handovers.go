package replica

import (
	"maps"
	"sync"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// handoversOffered bounds the handovers in one message between validators.
const handoversOffered = 8

// Handovers gathers the votes by which each committee hands the sealing over to the next. Any goroutine may use it.
type Handovers struct {
	replica *Reader
	// mu is held to replace byEpoch.
	mu      sync.Mutex
	byEpoch atomic.Pointer[map[chain.Epoch]*chain.Handover]
}

func (hs *Handovers) load(r *Reader) error {
	all := map[chain.Epoch]*chain.Handover{}
	hs.replica = r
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
func (hs *Handovers) Incomplete() (list chain.Handovers) {
	network := hs.replica.Network()
	for _, c := range network.NeedingHandovers() {
		if h := hs.To(c.Epoch); len(list) < handoversOffered && network.VotesLacking(h) > 0 {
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
	network := hs.replica.Network()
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
	all := hs.replica.Network().NeedingHandovers()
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
	network, known := hs.replica.Network(), hs.To(offered.Epoch)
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
	if err := hs.replica.store.Write([]store.Change{{Key: store.Key{Table: store.Handovers, N: uint64(merged.Epoch)}, Value: merged.Append(nil)}}); err != nil {
		return err
	}
	all := maps.Clone(*hs.byEpoch.Load())
	all[merged.Epoch] = merged
	hs.byEpoch.Store(&all)
	return nil
}
