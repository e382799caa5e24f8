package election

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/raftlog"
)

// A word is what an operator has said about the disk, or predatesEpoch has made needless. It is never saved, so it ends with the process.
type word uint8

const (
	noWord word = iota
	// writtenOff gives up what an empty disk once held, unless another validator has that too.
	writtenOff
	// vouchedFor says that the disk lacks nothing that matters.
	vouchedFor
)

// raise returns how far a disk is trusted with this word, given what it has earned.
func (w word) raise(earned chainlog.Trust) chainlog.Trust {
	if w == vouchedFor {
		return max(earned, chainlog.DiskProven)
	}
	return earned
}

// Sure reports whether the validator relies on its disk, by its own proof or by its operator's word.
func (e *Election) Sure() bool { return e.word.raise(e.log.Trust) >= chainlog.DiskProven }

// predatesEpoch reports whether a peer's Receipt shows that this process, with an empty disk, has held its key since before the epoch began.
// So no earlier one has voted in it, and the disk can be written off at no risk. That is how a newcomer differs from a lost disk.
func (e *Election) predatesEpoch(witness chain.Validator, epochAge time.Duration) bool {
	p := &e.detector.Peers[witness]
	if epochAge == 0 || !p.Live || e.peers.states[witness].Term.Epoch() != e.Network.Epoch || e.log.Trust != chainlog.DiskEmpty {
		return false
	}
	const clockError = 1000 // one part in so many
	return e.Key.Public() == e.FirstKey && e.FirstKeySince < p.SentAfter()-epochAge-epochAge/clockError
}

// ErrNoChain and ErrDiskNotInDoubt are among TrustDisk's refusals.
var (
	ErrNoChain        = errors.New("nobody in touch knows of any block, so this could begin a second chain")
	ErrDiskNotInDoubt = errors.New("the validator waits for no absent one, and its own disk is not empty")
)

// TrustDisk takes an operator's order to go on with the disk as it is. Final blocks may then be undone.
//
// For a disk that has data, the order says that it has forgotten nothing. An empty disk certainly has, so it is only
// written off, and every other validator must be heard, unless the operator names it as one to go on without.
// Either way it gives up only what those hold that are absent now, or that it names after an earlier order has found them cut off.
func (e *Election) TrustDisk(without ...chain.Validator) error {
	wait, empty := e.WaitingFor(), e.log.Trust < chainlog.DiskUnproven
	absent := wait.Absent
	unnamed := slices.DeleteFunc(slices.Clone(absent), func(v chain.Validator) bool { return slices.Contains(without, v) })
	switch {
	case !e.knowsOfChain():
		return ErrNoChain
	case slices.ContainsFunc(wait.CutOff, func(v chain.Validator) bool { return slices.Contains(unnamed, v) }):
		return fmt.Errorf("validators %d are in touch, and may hold final blocks that this one lacks. Mend their links, or give those up with --without", wait.CutOff)
	case empty && len(unnamed) > 0:
		return &AbsentError{unnamed}
	case len(absent) > 0:
		if e.word != vouchedFor {
			clear(e.givenUp[:])
		}
		e.word = vouchedFor
		for _, v := range absent {
			e.givenUp[v] = true
		}
	case empty:
		e.word = max(e.word, writtenOff)
	default:
		return ErrDiskNotInDoubt
	}
	return nil
}

// ordered reports whether an operator has had us go on with a disk that may lack what others hold.
func (r *rejoin) ordered() bool { return r.word == vouchedFor || r.CopyAccepted }

// mustKeep reports whether no order has given up what a validator holds.
func (r *rejoin) mustKeep(v chain.Validator) bool { return r.word != vouchedFor || !r.givenUp[v] }

// WordPassesOver reports whether we rely on an order, and a validator that it did not give up has reported more than a log that ends here.
func (e *Election) WordPassesOver(end raftlog.Place) bool {
	return e.ordered() && e.log.Trust < chainlog.DiskProven && slices.ContainsFunc(e.Network.Voters(), func(v chain.Validator) bool {
		return v != e.Self && e.mustKeep(v) && e.peers.states[v].Last.Compare(end) > 0
	})
}

// needsAnotherWord reports whether no witness has all that the order must keep, because its holder has gone since, or hears too few to be elected.
func (e *Election) needsAnotherWord() bool {
	end := e.log.Raft.Last()
	for v, p := range e.witnesses() {
		if !p.DiskStuck && e.detector.Peers[v].HearsMajority() && p.Last.Compare(end) > 0 {
			end = p.Last
		}
	}
	return e.WordPassesOver(end)
}

// An AbsentError is TrustDisk's refusal to go on from an empty disk while validators that may hold more are absent.
type AbsentError struct{ Absent []chain.Validator }

func (e *AbsentError) Error() string {
	return fmt.Sprintf("this disk is empty, and validators %d are not in touch: they may hold final blocks that the others lack", e.Absent)
}
