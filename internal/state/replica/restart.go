package replica

import (
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/store"
)

// ErrNoConsent is wrapped by the reasons why a validator refuses a restart that is genuine.
var ErrNoConsent = errors.New("this validator does not consent")

// A consent is a validator's promise to lock nothing more until an epoch has begun. Without
// that promise, whoever had gathered the consents could keep them until the chain had moved on.
type consent struct {
	epoch chain.Epoch
	act   chain.Hash
}

func (c *consent) append(b []byte) []byte {
	return append(be.AppendUint32(b, uint32(c.epoch)), c.act[:]...)
}

func (c *consent) Read(d *chain.Decoder) {
	c.epoch = chain.Epoch(d.Uint32())
	d.Fill(c.act[:])
}

// Consented returns the epoch of the restart for which the validator has stopped, or 0.
func (r *Reader) Consented() chain.Epoch {
	if c := r.epochs.consent.Load(); c != nil && c.epoch > r.Network().Epoch {
		return c.epoch
	}
	return 0
}

// RestartEpoch returns the lowest epoch that a new restart may name. Two epochs must never get one number, so it is above any
// that this validator has consented to, and any that its votes may have begun without its knowing.
func (r *Reader) RestartEpoch() chain.Epoch {
	taken, entries := max(r.Network().Epoch, r.Consented()), r.published.Load().entries
	if ending := entries[len(entries)-1].Ending(); ending != nil {
		taken = max(taken, ending.Epoch)
	}
	return taken + 1
}

// Consent signs the consent to a restart, with whichever of the keys its committee names. From then on
// Obstacle stops the node, so the caller must have committed its writes, and must lock nothing more. A dry run changes nothing.
func (r *Writer) Consent(proof *chain.EpochProof, keys []chain.PrivateKey, dryRun bool) (api.Consent, error) {
	next, err := r.Network().AfterRestart(proof)
	if err == nil {
		err = r.checkRestarters(proof.Succession)
	}
	if err == nil && !dryRun { // A dry run is not signed, so whoever sees one cannot turn it into a request.
		err = proof.CheckSubmission()
	}
	if err != nil {
		return api.Consent{}, err
	}
	i := slices.IndexFunc(keys, func(key chain.PrivateKey) bool { _, ok := next.SeatOf(key.Public()); return ok })
	if i < 0 {
		return api.Consent{}, fmt.Errorf("%w: it holds no key of the restart's validators", ErrNoConsent)
	}
	promise := &consent{next.Epoch, proof.Act.Digest()}
	if err := r.objection(next, promise); err != nil {
		return api.Consent{}, fmt.Errorf("%w: %w", ErrNoConsent, err)
	}
	answer := api.Consent{HasBase: r.Locked().Header.Hash == next.Base.Hash}
	if answer.Validator, _ = next.SeatOf(keys[i].Public()); dryRun {
		return answer, nil
	}
	r.epochs.consent.Store(promise)
	answer.Signature = new(keys[i].Sign(proof.ConsentDigest()))
	row := store.Change{Key: store.Key{Table: store.Consent}, Value: promise.append(nil)}
	if err := errors.Join(r.store.Write([]store.Change{row}), r.store.Sync()); err != nil {
		return api.Consent{}, err
	}
	return answer, nil
}

// objection says why the validator does not consent, or returns nil.
//
// One that has not locked the base may be behind a chain that has long moved on. So it consents
// only if it has stopped anyway, and cannot find that out by catching up.
func (r *Writer) objection(next *chain.Network, promise *consent) error {
	locked, base, given := &r.Locked().Header, &next.Base, r.epochs.consent.Load()
	switch {
	case next.Protocol > r.Protocol():
		return ErrOutdated
	case locked.Seq > base.Seq && !r.forks.Contradicts(base.Seq, base.Hash):
		return fmt.Errorf("the chain has moved on: it has locked partial block %d, and the restart goes back to %d", locked.Seq, base.Seq)
	case promise.epoch < r.RestartEpoch() && (given == nil || *given != *promise):
		return fmt.Errorf("epoch %d may have begun in another way, so the restart must name epoch %d or later", promise.epoch, r.RestartEpoch())
	case locked.Hash == base.Hash, r.forks.Open() != nil, r.Obstacle() != nil:
		return nil
	case locked.Seq >= base.Seq:
		return errors.New("it is on another branch than the restart names")
	}
	return fmt.Errorf("it has locked only partial block %d, and must first catch up with %d", locked.Seq, base.Seq)
}

// LockedEnding returns the change of validators that has been locked, if its block has not.
func (r *Reader) LockedEnding() *chain.SetValidators {
	if locked := r.published.Load().tip(chain.Locked); !locked.Header.Closes {
		return locked.Ending()
	}
	return nil
}

// stopForRival makes Obstacle stop the node. The caller holds epochs.mu.
func (r *Reader) stopForRival(known *knownEpochs, rival chain.Epoch) error {
	r.epochs.rival.Store(uint32(rival))
	r.epochs.latest.Store(&knownEpochs{new(*known.network), make(chan struct{})}) // a copy, so that all who watch it look again
	close(known.superseded)
	row := store.Change{Key: store.Key{Table: store.Rival}, Value: be.AppendUint32(nil, uint32(rival))}
	return errors.Join(r.store.Write([]store.Change{row}), r.store.Sync())
}

// keepRecord turns damage into an ErrAbandoned if a restart of the chain may be all that is wrong. What the node had executed may
// no longer fit the epochs that it knows. A node sets damaged data aside by itself, but this may be the only record of what was undone.
func (r *Reader) keepRecord(err error, locked chain.Term) error {
	restart := r.Network().LastRestart()
	if !errors.Is(err, store.ErrCorrupt) || restart == nil || locked.Epoch() >= restart.Epoch {
		return err
	}
	return fmt.Errorf("%w, or its data is damaged: it cannot be loaded since the restart in epoch %d (%s). "+
		"Nothing in the folder was changed. Keep it, and start the node with an empty one", ErrAbandoned, restart.Epoch, err.Error())
}
