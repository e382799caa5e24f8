package sim

import (
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/state/replica"
)

// readerPatience is how long a read node stays with an upstream that sends nothing.
const readerPatience = 200 * ms

// A reader is a read node. It follows any other node for a while, as a relay would feed it.
type reader struct {
	*node
	chooser  *branch.Chooser
	upstream *node
	// feed is the upstream's replica. If that has changed, the connection is gone.
	feed             *replica.Writer
	cursor           replica.Cursor
	fedAt, downUntil time.Duration
}

func (r *reader) act() {
	w := r.w
	if r.replica == nil && (w.now < r.downUntil || !r.start()) {
		return
	}
	if r.feed == nil || r.feed != r.upstream.replica || r.upstream.locked.outside || w.chance(0.05) || w.now-r.fedAt > readerPatience {
		r.upstream = w.anyServer()
		r.feed, r.cursor, r.fedAt = r.upstream.replica, r.chooser.Cursor(), w.now
	}
	for range pick(w.dice, 1, 4, 100) {
		if r.feed == nil || !r.pull() {
			break
		}
	}
	r.replica.LockBase()
	for r.replica.Work() {
	}
	r.store.Commit()
	if checkpoint := r.replica.Checkpoint(); checkpoint != nil {
		r.survives(checkpoint.Save())
	}
	r.checkChain()
}

func (r *reader) start() bool {
	if r.serving = r.open(true); r.serving {
		r.chooser, r.feed = branch.NewChooser(r.replica), nil
	}
	return r.serving
}

// pull takes one step of the upstream's feed, and reports whether there was one.
func (r *reader) pull() bool {
	step, ok := r.feed.Feed.Next(r.cursor)
	if !ok {
		return false
	}
	r.cursor, r.fedAt = step.Cursor, r.w.now
	if theirs, ours := r.feed.Network(), r.replica.Network(); theirs.Epoch > ours.Epoch {
		r.survives(r.replica.Epochs.Learn(theirs.ProofsAfter(ours.Epoch)...))
	}
	if end := r.feed.Ending().End(); end != nil {
		r.survives(r.replica.Ending().Take(end.Notice))
	}
	switch err := r.apply(&step); {
	case (errors.Is(err, replica.ErrFork) || errors.Is(err, replica.ErrFalseSnapshot)) && r.w.record.forked(): // The other side may have supplied the ancestor's proof.
		r.feed = nil
	case errors.Is(err, branch.ErrDetached) || errors.Is(err, replica.ErrOldSnapshot) || errors.Is(err, replica.ErrUnprovenSnapshot) || errors.Is(err, chain.ErrEpoch):
		r.feed = nil
	case err != nil:
		r.w.fail("%s takes honest %s for a liar: %v", r.name, r.upstream.name, err)
	}
	return true
}

// proveAncestor stands for a question that is passed up the tree until some node can answer it.
func (w *world) proveAncestor(seq, descendant uint64) *chain.Ancestor {
	for _, n := range w.servers() {
		if proof, ok := n.replica.Ancestry().Prove(seq, descendant); ok {
			return proof
		}
	}
	return nil
}

func (r *reader) apply(step *replica.Step) error {
	switch {
	case step.Type == api.EventPartial:
		frame, err := r.replica.DecodeFrame(r.feed.AppendFrame(nil, step.Frame))
		if err != nil {
			return err
		}
		return r.chooser.Frame(frame)
	case step.Type == api.EventLocked && step.Certificate != nil:
		return r.chooser.Certificate(step.Certificate)
	case step.Type == api.EventReset:
		return r.download()
	}
	return nil
}

// download takes the upstream's snapshot in chunks. The link often breaks, and the next upstream goes on from there if it can.
func (r *reader) download() error {
	source, download := r.feed, r.replica.Download()
	r.feed = nil
	offer, ok := source.Snapshots.OfferSnapshot(r.replica.Locked().Header.Seq, download.Resume())
	for at := offer.From; ok && (r.w.now >= r.w.healAt || !r.w.chance(0.1)); at = download.Cursor() {
		if err := download.Add(at, source.Snapshots.ReadSnapshot(at, 1+r.w.IntN(int(offer.Left)))); err != nil {
			return err
		}
		if download.Complete() {
			r.w.say("%s loads the snapshot at #%d from %s", r.name, offer.Seq, r.upstream.name)
			return r.replica.Restore(r.w.proveAncestor(r.replica.Locked().Header.Seq, offer.Seq))
		}
	}
	return nil
}
