package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// Release 0.1.0 could give up locks under one chain id, by a forced restart or by a setting.
// This file reads the rows which that has left in its folders.

// An abandonment is what a folder says about the forced restarts that have left its chain aside.
type abandonment struct {
	// branch has the epochs of the node's own chain, if a restart has undone those.
	branch *chain.Network
	// rival is the epoch of a restart on another branch, which the node could not follow.
	rival chain.Epoch
	// late are the restarts that the chain had gone on without.
	late []*lateRestart
}

// A lateRestart is the digest of its act.
type lateRestart chain.Hash

func (l *lateRestart) Read(d *chain.Decoder) {
	d.Fill(l[:])
	d.Rest()
}

func (ep *Epochs) loadAbandonment() (a abandonment, err error) {
	rival, unread := ep.store.Get(store.Rival, 0)
	a.rival = chain.Epoch(chain.NewDecoder(rival).Uint32())
	if a.late, err = loadAll[lateRestart](ep.folder, store.Outruns); err != nil || unread != nil {
		return a, cmp.Or(err, unread)
	}
	proofs, err := load[chain.EpochProofs](ep.folder, store.Branch, 0)
	if proofs == nil || err != nil {
		return a, err
	}
	a.branch, err = ep.genesis.Network.Follow(*proofs...)
	return a, ep.damaged(err)
}

// obstacle keeps a node stopped that 0.1.0 had stopped.
func (a *abandonment) obstacle(network *chain.Network, locked *chain.Header) error {
	isOurs := func(l *lateRestart) bool {
		return locked.Seq <= network.Base.Seq && chain.Hash(*l) == network.BegunBy()
	}
	if a.rival != 0 && a.rival != endedRival && !network.Overrules(a.rival) || slices.ContainsFunc(a.late, isOurs) {
		return fmt.Errorf("%w: the chain has gone on without its epoch %d. Keep its data folder, and start it with an empty one", ErrAbandoned, network.Epoch)
	}
	return nil
}

// keepRecord turns damage into an ErrAbandoned if a restart of the chain may be all that is wrong. What the node had executed may
// no longer fit the epochs that it knows. A node sets damaged data aside by itself, but this may be the only record of what was undone.
func (ep *Epochs) keepRecord(err error, locked chain.Term) error {
	restart := ep.network().LastRestart()
	if !errors.Is(err, store.ErrCorrupt) || restart == nil || locked.Epoch() >= restart.Epoch {
		return err
	}
	return fmt.Errorf("%w, or its data is damaged: it cannot be loaded since the restart in epoch %d (%s). "+
		"Nothing in the folder was changed. Keep it, and start the node with an empty one", ErrAbandoned, restart.Epoch, err.Error())
}

// endedRival is an epoch that no restart can have had. Earlier builds wrote it when their chain ended.
const endedRival = chain.MaxEpoch + 1

// A settlement says which forks the operator had declared resolved, with the setting forks-settled-through.
type settlement struct {
	// through is that seq. at is when the node first started with it, and onRecord how many forks it then knew of.
	through  uint64
	at       chain.Slot
	onRecord uint32
	// lost says that the folder was filled from the losing side afterwards, and holds nothing of its own.
	lost bool
}

func (s *settlement) Read(d *chain.Decoder) {
	s.through, s.at, s.onRecord, _ = d.Uint64(), chain.Slot(d.Uint64()), d.Uint32(), d.Uint64()
	if d.More() {
		_, s.lost = d.Bool(), d.Bool()
	}
}

func (ep *Epochs) loadSettlement() (settlement, error) {
	saved, err := load[settlement](ep.folder, store.Settlement, 0)
	if saved != nil && saved.lost {
		err = ep.damaged(errors.New("it was filled from the losing side of a fork"))
	}
	return *cmp.Or(saved, new(settlement)), err
}

// coversRecorded reports whether the evidence with this index is settled.
func (s *settlement) coversRecorded(index int, fork *chain.Fork) bool {
	return index < int(s.onRecord) && fork.Seq() <= s.through
}

// covers reports whether a conflict is settled, given its seq and the date of the side that ended first.
func (s *settlement) covers(seq uint64, date chain.Slot) bool {
	return seq <= s.through && date <= s.at
}

// dateOf returns the last slot at which the evidence shows both sides alive. That is 0 if it has a bare certificate.
func dateOf(fork *chain.Fork) chain.Slot {
	if len(fork.First.Headers) == 0 || len(fork.Second.Headers) == 0 {
		return 0
	}
	return min(fork.First.Headers[0].Slot, fork.Second.Headers[0].Slot)
}
