package chainlog

import (
	"errors"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A Fetched partial block comes either with its sub-blocks, or in brief with its Frame, and then perhaps without Refs and Marks.
type Fetched struct {
	*chain.Whole
	Frame replica.Decoded
}

// ApplyHistory makes a run of partial blocks, the last of them certified, our locked chain. It reports whether any of them was new to us.
func (l *Log) ApplyHistory(run []Fetched, certificate *chain.Certificate) (extended bool, err error) {
	if _, err := l.Network.CommitteeFor(certificate.Term, certificate.Seq, certificate.Hash); err != nil {
		return false, err // a restart has left it out since it was checked
	}
	anchor := chain.Anchor{Certificate: certificate}
	for _, whole := range run {
		anchor.Headers = append(anchor.Headers, whole.Header)
	}
	if err := l.Replica.Forks().CheckAnchor(anchor); err != nil {
		return false, err
	}
	for len(run) > 0 && (run[0].Seq <= l.Locked().Seq || l.Holds(run[0].Seq, run[0].Hash)) {
		run = run[1:]
	}
	if len(run) == 0 {
		l.Lock(certificate)
		return false, nil
	}
	if !l.Holds(run[0].Seq-1, run[0].Parent) {
		return false, errors.New("the history does not join our chain")
	}
	parent := &l.at(run[0].Seq - 1).Header
	for _, fetched := range run {
		if err := fetched.Follows(parent); err != nil {
			return false, err
		}
		parent = &fetched.Header
	}
	executed, err := l.executeCertified(run)
	if err != nil {
		return false, err
	}
	l.compareHeaders(&run[0].Partial)
	l.revoke(run[0].Seq-1, certificate.Term)
	for i, fetched := range run {
		if fetched.Frame.Frame == nil {
			l.extend(built{fetched.Whole, executed[i]})
		} else {
			l.adopt(&fetched.Partial, executed[i])
			row := fetched.Header.Append(nil)
			if fetched.Marks != nil {
				row = fetched.Partial.Append(nil)
			}
			l.Store.Put(store.Bodiless, fetched.Seq, row)
		}
	}
	l.Counts.Fetched += uint64(len(run))
	l.News = true // others may be waiting to fetch the same from us
	l.reset()
	l.lock(certificate, false)
	l.Replica.MergeOld()
	return true, nil
}

// executeCertified executes a run that joins our chain, and changes nothing. It fails if receipts that
// came in brief, and could not be checked any sooner, are not those of their header.
func (l *Log) executeCertified(run []Fetched) (_ []*replica.Executed, err error) {
	executed, parent := make([]*replica.Executed, len(run)), l.Replica.At(run[0].Seq-1)
	for i, fetched := range run {
		l.Observer.Executing(int(fetched.Count))
		l.Counts.Work += uint64(fetched.Count)
		var agrees bool
		if fetched.Frame.Frame != nil {
			if fetched.Frame, err = l.Replica.Complete(parent, fetched.Frame); err != nil {
				return nil, err
			}
			parent, err = l.Replica.VerifyDecoded(parent, fetched.Frame)
			agrees = err == nil
		} else {
			parent = l.Replica.Execute(parent, fetched.Term.Epoch(), fetched.Slot, fetched.Unexecuted())
			agrees = parent.Header.Receipts == fetched.Receipts && parent.Header.Ancestors == fetched.Ancestors
			parent.Header = fetched.Header
		}
		if executed[i] = parent; !agrees {
			panic(fmt.Sprintf("chainlog: our chain disagrees with certified partial block %d", fetched.Seq))
		}
	}
	return executed, nil
}

// reset replaces the log with one that ends at the head, which is certified.
// Nothing that it drops was committed, or ever can be.
func (l *Log) reset() {
	l.startRaft(l.Raft.Term(), l.Head(), nil)
	l.Observer.Reset()
}

// Restore jumps to a snapshot whose partial block we do not hold. So each
// entry of our tail is either covered by the snapshot, or can never be committed.
func (l *Log) Restore(proof *chain.Ancestor) error {
	locked, head := l.Locked().Seq, l.Head().Seq
	if err := l.Replica.Restore(proof); err != nil {
		return err
	}
	for seq := locked + 1; seq <= head; seq++ {
		l.Store.Delete(store.Wholes, seq)
	}
	l.partials = []*chain.Partial{{Header: l.Replica.Locked().Header}}
	l.reset()
	l.Counts.Restored++
	l.Logger.Info("loaded a snapshot", "block", l.Locked().Block)
	return nil
}
