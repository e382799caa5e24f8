package epochsync

import (
	"errors"
	"net"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// warnings are what keeps a node from running a second chain. Any may be nil.
type warnings struct {
	fork *chain.Fork
	lock *replica.Rival
	end  *api.EndParams
	// beginning is as in checkBegun.
	beginning *chain.Certificate
}

// lockFor returns nil unless the other may be on another side of a fork, and have no link on which to find that out.
func (d *Desk) lockFor(key chain.PublicKey, theirs *greeting) *replica.Rival {
	network, forks := d.replica.Network(), d.replica.Forks()
	if !theirs.within(network) {
		if earlier := d.earlierLockInTurn(network, key); earlier != nil {
			return earlier
		}
		return forks.AsRival(theirs.Holds)
	}
	if halt := forks.Halt(); halt != nil {
		return &halt.Rival
	}
	if theirs.Epoch < network.Epoch {
		return d.lockBeforeRestart(network, theirs.Epoch, network.ProofsAfter(theirs.Epoch)[0])
	}
	if theirs.Holds == 0 || theirs.Holds >= network.Base.Seq {
		return nil
	}
	own := forks.AsRival(theirs.Holds) // It took our epoch without being able to compare the base.
	if own != nil {
		own.Epochs = nil
	}
	return own
}

// earlierLockInTurn returns nil in every other call with a key, and otherwise the lock before one of our restarts, each in turn.
// If the other has restarted too, it may be able to verify only that, and a call has room for one lock.
func (d *Desk) earlierLockInTurn(network *chain.Network, key chain.PublicKey) *replica.Rival {
	restarts := slices.DeleteFunc(slices.Clone(network.Committees()), func(c *chain.Committee) bool { return !c.Restarted() })
	if len(restarts) == 0 {
		return nil
	}
	d.mu.Lock()
	turn := d.parted[key]
	d.parted[key]++
	d.mu.Unlock()
	if turn%2 == 0 {
		return nil
	}
	next := restarts[turn/2%len(restarts)]
	return d.lockBeforeRestart(network, next.Epoch-1, next.Proof)
}

// lockBeforeRestart returns our last lock of an epoch that a restart has ended, or nil. A node that has locked another
// side of a fork refuses the restart, and so can verify nothing later.
func (d *Desk) lockBeforeRestart(network *chain.Network, epoch chain.Epoch, next *chain.EpochProof) *replica.Rival {
	restart, ok := next.Act.Change.(*chain.Restart)
	if !ok || network.ForcedSince(epoch) {
		return nil
	}
	c := next.Certificate
	if c.ByRestart() {
		c = d.replica.Certificate(restart.Certified.Seq)
	}
	if c == nil || c.ByRestart() {
		return nil
	}
	return &replica.Rival{Lock: chain.LockProof{Ancestor: chain.Ancestor{Seq: c.Seq, Hash: c.Hash}, Anchor: chain.Anchor{Certificate: c}}}
}

type part[T any] interface {
	*T
	Append([]byte) []byte
	Read(*chain.Decoder)
}

func appendOptional[T any, P part[T]](b []byte, p P) []byte {
	if b = chain.AppendBool(b, p != nil); p == nil {
		return b
	}
	return p.Append(b)
}

func readOptional[T any, P part[T]](d *chain.Decoder) (p P) {
	if d.Bool() {
		p = new(T)
		p.Read(d)
	}
	return p
}

func (w *warnings) append(b []byte) []byte {
	if b = w.appendRetired(appendOptional(appendOptional(b, w.fork), w.lock)); w.end != nil {
		b = w.end.Append(b)
	}
	return b
}

func (w *warnings) decode(data []byte) error {
	d := chain.NewDecoder(data)
	w.fork, w.lock = readOptional[chain.Fork](d), readOptional[replica.Rival](d)
	if w.readRetired(d); d.More() {
		w.end = new(api.EndParams)
		w.end.Read(d)
	}
	return d.Finish()
}

func (d *Desk) warn(conn net.Conn, key chain.PublicKey, theirs *greeting, known bool) error {
	own, network, forks := warnings{beginning: d.forcedBeginning()}, d.replica.Network(), d.replica.Forks()
	if end := d.replica.Ending().End(); end != nil { // The other side of a fork may have only keys that we do not know.
		own.end = &end.Notice
	}
	if !known {
		return writeMessage(conn, own.append(nil))
	}
	// A node that is behind must first learn of our epochs, or evidence that they have retired would halt it.
	if theirs.Epoch >= network.Epoch {
		own.fork = forks.Stopping()
	}
	own.lock = d.lockFor(key, theirs)
	return writeMessage(conn, own.append(nil))
}

// heed decodes the other's warnings, and takes them. Of a stranger's it takes no evidence, since that takes time to check.
func (d *Desk) heed(data []byte, known bool, theirs *warnings) error {
	err := theirs.decode(data)
	if err == nil && theirs.end != nil {
		_ = d.replica.Ending().Take(*theirs.end) // One whose signers have been replaced must still be told of our epochs.
	}
	if err == nil && theirs.lock != nil {
		_ = d.replica.Forks().CheckRival(theirs.lock) // It records a fork.
		d.replica.Seals().Handovers.TakePath(&theirs.lock.ToBase)
	}
	if err == nil && known && theirs.fork != nil {
		err = d.replica.Forks().Record(theirs.fork)
	}
	return unlessEarly(err)
}

// unlessEarly drops an error that the proofs, which come later in the call, may explain.
func unlessEarly(err error) error {
	if errors.Is(err, chain.ErrEpoch) {
		return nil
	}
	return err
}
