package replica

import (
	"cmp"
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
	// Act is the restart's digest, Ballot the end of the log that it keeps, and During the epoch of that.
	Act chain.Hash
	chain.Ballot
	During, epoch chain.Epoch
	// certified and forced repeat the act's fields.
	certified chain.Ballot
	forced    bool
	// withdrawn says that the restart will never be completed. The consent then binds no longer, and is never given, or given again.
	withdrawn bool
}

// consents are those that a validator has given or must not give, the oldest first. If the latest restart is withdrawn, the one before binds it again.
type consents []consent

func (all consents) append(b []byte) []byte {
	b = chain.AppendCount(b, len(all))
	for _, c := range all {
		b = chain.AppendBool(append(be.AppendUint32(b, uint32(c.epoch)), c.Act[:]...), c.withdrawn)
		b = chain.AppendBool(c.certified.Append(c.Ballot.Append(be.AppendUint32(b, uint32(c.During)))), c.forced)
	}
	return b
}

func (all *consents) Read(d *chain.Decoder) {
	*all = make(consents, d.Count(int(chain.MaxEpoch), 138))
	for i := range *all {
		c := &(*all)[i]
		c.epoch = chain.Epoch(d.Uint32())
		d.Fill(c.Act[:])
		c.withdrawn, c.During = d.Bool(), chain.Epoch(d.Uint32())
		c.Ballot.Read(d)
		c.certified.Read(d)
		c.forced = d.Bool()
	}
}

// binds reports whether a consent still keeps the validator stopped.
//
// A lock or an epoch beyond its base frees the validator from the restart. One of those whose consent
// that needs has voted for it, and so the restart can never be completed. Nor would this node follow it.
func (ep *Epochs) binds(c consent) bool {
	latest := ep.network().Epoch
	return !c.withdrawn && c.epoch > latest && (c.forced || latest <= c.During && ep.chain.published.Load().locked <= c.Seq)
}

// stoppedFor returns the latest consent that binds the validator, or the zero value.
func (ep *Epochs) stoppedFor() consent {
	for _, c := range slices.Backward(*ep.consents.Load()) {
		if ep.binds(c) {
			return c
		}
	}
	return consent{}
}

// Consented returns the epoch of the restart for which the validator has stopped, or 0.
func (ep *Epochs) Consented() chain.Epoch { return ep.stoppedFor().epoch }

// saveConsent puts a consent in place of any other to its act, and forgets those that no longer matter. The caller holds epochs.mu.
func (ep *Epochs) saveConsent(added consent) error {
	all := slices.DeleteFunc(slices.Clone(*ep.consents.Load()), func(c consent) bool {
		return c.Act == added.Act || c.epoch <= ep.network().Epoch || !c.withdrawn && !ep.binds(c)
	})
	all = append(all, added)
	ep.consents.Store(&all)
	row := store.Change{Key: store.Key{Table: store.Consent}, Value: all.append(nil)}
	return errors.Join(ep.store.Write([]store.Change{row}), ep.store.Sync())
}

// consentTo returns what the validator has saved about an act, or the zero value.
func (ep *Epochs) consentTo(act chain.Hash) consent {
	for _, c := range *ep.consents.Load() {
		if c.Act == act {
			return c
		}
	}
	return consent{}
}

// Withdraw ends a restart for this validator, whether the request for its consent came earlier or is still on its way.
// One that had stopped for it then rejoins as after any start. appointments are as in chain.Appoint.
//
// The validators cannot always tell by themselves that a restart will never be completed: one that has lost
// its disk may have consented, or have voted for a block that became final. But only the submitter can complete it.
func (ep *Epochs) Withdraw(act *chain.Act, withdrawal chain.Signature, appointments ...*chain.Act) error {
	restart, ok := act.Change.(*chain.Restart)
	digest := act.Digest()
	if !ok || !restart.Submitter.Verify(chain.WithdrawalDigest(digest), withdrawal) {
		return fmt.Errorf("%w: the restart is not withdrawn with the key that it names", chain.ErrUnauthorized)
	}
	if ep.consentTo(digest).epoch == 0 {
		if ep.isPast(restart) {
			return nil
		}
		// Or any stranger could fill the disk.
		if err := ep.network().CheckApproval(act, &restart.NewEpoch, chain.Appoint(ep.Succession(), appointments)); err != nil {
			return fmt.Errorf("it is not stopped for this restart, but can refuse it later only if it is shown the signed act, and any appointments: %w", err)
		}
	}
	ep.mu.Lock()
	defer ep.mu.Unlock()
	if ep.binds(ep.consentTo(digest)) {
		defer ep.wakeWatchers()
		ep.sureOfConsent.Store(false) // an earlier consent may be on an old copy of the disk
	}
	return ep.saveConsent(consent{Act: digest, Ballot: ep.consentTo(digest).Ballot, epoch: restart.Epoch, withdrawn: true})
}

// checkKeptConsent refuses a restart if the validator was freed from it, and has voted since. The submitter may have cancelled it
// with an old copy of the key, after it was sent. Others may have locked those votes, and the restart cannot begin without this validator.
func (ep *Epochs) checkKeptConsent(restart *chain.Committee) error {
	given, head := ep.consentTo(restart.BegunBy()), &ep.chain.head.Load().Header
	if given.withdrawn && given.Ballot != (chain.Ballot{}) && head.Ballot().Compare(given.Ballot) > 0 {
		return fmt.Errorf("%w: the restart was cancelled here, and would undo partial block %d, for which this validator has voted since", chain.ErrEpochEnded, head.Seq)
	}
	return nil
}

// isPast reports whether no request for a restart can be granted any more, because its epoch has begun or its operators have been replaced.
func (ep *Epochs) isPast(restart *chain.Restart) bool {
	succession := ep.Succession()
	for n := range succession {
		if chain.SuccessionHash(succession[:n]) == restart.Succession {
			return true
		}
	}
	return restart.Epoch <= ep.network().Epoch
}

// wakeWatchers replaces the network with a copy that knows of any successor, so that all who watch it look again. The caller holds epochs.mu.
func (ep *Epochs) wakeWatchers() {
	known := ep.latest.Load()
	ep.latest.Store(&knownEpochs{ep.ending.addTo(known.network), make(chan struct{})})
	close(known.superseded)
}

// RestartEpoch returns the lowest epoch that a new restart may name. Two epochs must never get one number, so it is above any
// that this validator has consented to, and any that its votes may have begun without its knowing.
func (ep *Epochs) RestartEpoch() chain.Epoch {
	taken := max(ep.network().Epoch, ep.Consented())
	if ending := ep.chain.head.Load().Ending(); ending != nil {
		taken = max(taken, ending.Epoch)
	}
	return taken + 1
}

// AfterRestart is as in chain.Network, but refuses a forced restart.
func (ep *Epochs) AfterRestart(proof *chain.EpochProof) (*chain.Network, error) {
	next, err := ep.network().AfterRestart(proof)
	if err == nil && next.Forced() {
		return nil, chain.ErrForced
	}
	return next, err
}

// A ConsentRequest is an api.ConsentParams, decoded.
type ConsentRequest struct {
	*chain.EpochProof
	DryRun bool
	Round  chain.Round
}

// A Standing is what a validator knows of its own part in consensus.
type Standing struct {
	// Sure says that it holds its seat, and that its log lacks nothing that it has ever helped to lock.
	Sure bool
	// Empty says that it has not voted since its disk was lost, whatever it has fetched meanwhile.
	Empty bool
	// Waited says that it has had its seat, and seen the chain stand still, for as long as a marker on another host can last.
	Waited bool
	// OnceLocked is as in recovery.Report.
	OnceLocked uint64
	Round      chain.Round
	// LastTerm is that of the last entry in its log, which need not be a partial block.
	LastTerm chain.Term
}

// Consent signs the consent to a restart, with whichever of the keys its committee names. From then on
// Obstacle stops the node, so the caller must have committed its writes, and must lock nothing more. A dry run changes nothing.
func (r *Writer) Consent(request ConsentRequest, keys []chain.PrivateKey, own Standing) (api.Consent, error) {
	proof, dryRun := request.EpochProof, request.DryRun
	next, err := r.Epochs.AfterRestart(proof)
	if err == nil {
		err = r.Epochs.checkRestarters(proof.Succession)
	}
	if err == nil && !dryRun { // A dry run is not signed, so whoever sees one cannot turn it into a request.
		err = proof.CheckRequest(request.Round)
	}
	if err != nil {
		return api.Consent{}, err
	}
	i := slices.IndexFunc(keys, func(key chain.PrivateKey) bool { _, ok := next.SeatOf(key.Public()); return ok })
	if i < 0 {
		return api.Consent{}, fmt.Errorf("%w: it holds no key of the restart's validators", ErrNoConsent)
	}
	restart := proof.Act.Change.(*chain.Restart)
	promise := consent{Act: next.BegunBy(), Ballot: restart.Keeps(), During: next.Base.Term.Epoch(), epoch: next.Epoch, certified: cmp.Or(restart.Certified, restart.Keeps())}
	if _, kept := r.Network().SeatOf(keys[i].Public()); !kept { // a new key speaks for no earlier vote, and this may be the only copy of the chain
		own.Empty = false
	}
	err = cmp.Or(r.objection(next, promise, own), r.wouldDrop(proof, own), r.riskOfLoss(request, &next.Base, promise, own), checkAddresses(r.Network(), next))
	if err != nil {
		return api.Consent{}, fmt.Errorf("%w: %w", ErrNoConsent, err)
	}
	// The base need not be locked: whoever holds it locks it on entering the epoch. But somebody must bear out the term that the act claims for it.
	borneOut := max(r.lastVote(own.LastTerm).Term, proof.Certificate.Term) >= restart.Term
	answer := api.Consent{HasBase: r.held(&next.Base) != nil && borneOut, Round: own.Round}
	r.Epochs.mu.Lock() // so that no withdrawal comes between this check and the promise
	defer r.Epochs.mu.Unlock()
	if r.Epochs.consentTo(promise.Act).withdrawn {
		return api.Consent{}, fmt.Errorf("%w: the restart has been cancelled", ErrNoConsent)
	}
	if answer.Validator, _ = next.SeatOf(keys[i].Public()); dryRun {
		answer.RoundSignature = new(keys[i].Sign(proof.DryRunDigest(own.Round)))
		return answer, nil
	}
	r.Epochs.sureOfConsent.Store(true)
	answer.Signature, answer.RoundSignature = new(keys[i].Sign(proof.ConsentDigest())), new(keys[i].Sign(proof.RequestDigest(request.Round)))
	if err := r.Epochs.saveConsent(promise); err != nil {
		return api.Consent{}, err
	}
	return answer, nil
}

// objection says why the validator consents to no restart of this base and epoch, or returns nil.
func (r *Writer) objection(next *chain.Network, promise consent, own Standing) error {
	locked, base := &r.Locked().Header, &next.Base
	switch {
	case r.ending.End() != nil:
		return ErrEnded
	case next.Protocol > r.Epochs.Protocol():
		return ErrOutdated
	case locked.Seq > base.Seq && !r.forks.Contradicts(base.Seq, base.Hash):
		return fmt.Errorf("the chain has moved on: it has locked partial block %d, and the restart goes back to %d", locked.Seq, base.Seq)
	case promise.epoch < r.Epochs.RestartEpoch() && r.Epochs.stoppedFor() != promise:
		return fmt.Errorf("epoch %d may have begun in another way, so the restart must name epoch %d or later", promise.epoch, r.Epochs.RestartEpoch())
	case own.OnceLocked > base.Seq:
		return fmt.Errorf("it once locked partial block %d, or a read node has proven that lock to it, so a restart after %d would undo final blocks", own.OnceLocked, base.Seq)
	case own.Empty:
		return errors.New("its disk was empty or an old copy, and it has not voted since. Draft the restart again, and remove this validator or give it a new key")
	case r.forks.Contradicts(base.Seq, base.Hash):
		return errors.New("it is on another branch than the restart names")
	case locked.Seq < base.Seq && !next.Proof.Certificate.ByRestart() && r.Epochs.Consented() == 0:
		return fmt.Errorf("it has locked only partial block %d, and must first catch up with %d", locked.Seq, base.Seq)
	}
	return nil
}

// held returns the partial block with this header, if it is in the log and not before the final one, or else nil.
func (r *Writer) held(h *chain.Header) *Executed {
	if own := r.At(h.Seq); own != nil && own.Header.Hash == h.Hash {
		return own
	}
	return nil
}

// lastVote returns the greatest ballot that the validator may have signed, or knows to be locked.
func (r *Writer) lastVote(lastTerm chain.Term) chain.Ballot {
	last := r.Head().Header.Ballot()
	last.Term = max(last.Term, lastTerm)
	if lock := r.LatestLock(); lock != nil && r.Network().Rank(lock.Certificate).Compare(last) > 0 {
		return r.Network().Rank(lock.Certificate)
	}
	return last
}

// wouldDrop objects to a restart that leaves out something which the validator has voted for, and which others may therefore have called final.
//
// It is the rule of any election: a log that is at least as far as ours holds all of ours that can have been locked.
func (r *Writer) wouldDrop(proof *chain.EpochProof, own Standing) error {
	restart, head, base := proof.Act.Change.(*chain.Restart), r.Head(), r.held(&proof.Headers[0])
	switch {
	case base != nil && !chain.Succeeds(proof.Succession, base.Governance().Succession):
		return errors.New("the partial blocks that the restart keeps have replaced the operators who approved it. Draft it again")
	case base == head, r.lastVote(own.LastTerm).Compare(restart.Keeps()) <= 0:
		return nil
	case head == r.Locked() && !proof.Certificate.ByRestart():
		return nil // both are locks, which objection has compared
	}
	return fmt.Errorf("its log ends at partial block %d, and others may have locked what it has voted for, which a restart after %d would drop. "+
		"Draft the restart again, and name this validator with --node", head.Header.Seq, restart.After.Seq)
}

// riskOfLoss says why an ordinary restart might undo a lock, as far as this validator goes, or returns nil.
//
// Its consents are a Raft election, held at the base. Every lock needs the vote of one of the majority that it keeps. So there is
// none beyond the base if each of them remembers its votes and, by wouldDrop, has none there, and there never will be, since each then stops.
// One that loses its disk afterwards can rejoin only if another goes on to a later round, which the request's round rules out.
//
// Validators that cannot prove their disks can hold no election without the absent ones. They consent all the same once they
// have waited, which loses nothing while those that are removed and those with old disks are a minority together.
func (r *Writer) riskOfLoss(request ConsentRequest, base *chain.Header, promise consent, own Standing) error {
	const lastResort = "As a last resort, end the chain and begin a successor"
	later := fmt.Sprintf("Otherwise submit the restart again once this validator has waited for %v", r.Network().Protocol.Rules().MarkerLifetime)
	held, stopped := r.held(base), r.Epochs.Consented() != 0
	if stopped {
		own.Sure = r.Epochs.sureOfConsent.Load()
	}
	switch {
	case r.forks.Open() != nil:
		return errors.New("it has halted on a fork, and choosing a side undoes the other. That takes a successor: see docs/recovery.md")
	case stopped && r.Epochs.stoppedFor() != promise:
		return fmt.Errorf("it has consented to another restart, of epoch %d, which may have begun elsewhere. Submit that one again, or cancel it. %s", r.Epochs.Consented(), lastResort)
	case base.Term.Epoch() < r.Network().Epoch || held != nil && held.EndsEpoch():
		return fmt.Errorf("another epoch has begun, or may have, after partial block %d, whose validators may have locked more without this one. Bring those back. %s", base.Seq, lastResort)
	case held == nil && !own.Waited: // or one lost disk could take the only copy
		return fmt.Errorf("it does not hold partial block %d, which nobody has seen locked. Let a majority finish that, and then make an ordinary change. %s", base.Seq, later)
	case !own.Sure && !own.Waited:
		return errors.New("it cannot show that its disk is current, so it may have forgotten final blocks. Bring the others back. " + later)
	case !request.DryRun && own.Round > request.Round:
		return errors.New("it has gone on to a later round since the validators were first asked. Submit the restart again")
	}
	return nil
}

// checkAddresses refuses an ordinary restart that could not get going if its new addresses and keys, which nobody has tried, were wrong.
func checkAddresses(now, next *chain.Network) error {
	known := slices.DeleteFunc(next.Voters(), func(v chain.Validator) bool {
		return now.Key(v) != next.Key(v) || now.Seats[v].Address != next.Seats[v].Address
	})
	if len(known) < next.Quorum() {
		return errors.New("it leaves no majority with its present keys and addresses. Make the other changes once the chain runs")
	}
	return nil
}

// LogEnd returns the latest partial block that the node holds, whether or not it has locked or shown it, and the operators' succession after it.
func (ep *Epochs) LogEnd() (*Executed, []*chain.Act) {
	head := ep.chain.head.Load()
	return head, latestSuccession(ep.network(), head)
}

// LockedEnding returns the change of validators that has been locked, if its block has not.
func (ep *Epochs) LockedEnding() *chain.SetValidators {
	if locked := ep.chain.published.Load().tip(chain.Locked); !locked.Header.Closes {
		return locked.Ending()
	}
	return nil
}

// ForReaders returns the epochs that read nodes and clients are told of. They take a restart only
// once it has begun, so if the last of those is a restart's, it also returns a certificate of that epoch.
func (ep *Epochs) ForReaders() (*chain.Network, *chain.Certificate) {
	n := ep.network()
	for ; n.Restarted(); n = n.Until(n.Base.Term.Epoch()) {
		if lock := ep.votedLock(n.Base.Seq); lock != nil && lock.Term.Epoch() == n.Epoch {
			return n, lock
		}
	}
	return n, nil
}

// votedLock returns the latest certificate above a seq that has votes, or nil. A restart or a successor locks its base without any.
func (ep *Epochs) votedLock(above uint64) *chain.Certificate {
	v := ep.chain.published.Load()
	for seq, lock := v.locked, v.lockAnchor.Certificate; seq > above && seq+maxUnvoted > v.locked; seq, lock = seq-1, ep.chain.Certificate(seq-1) {
		if lock != nil && !lock.ByRestart() {
			return lock
		}
	}
	return nil
}

// maxUnvoted is more partial blocks than any node holds beyond its lock.
const maxUnvoted = 512

// AwaitsRestart reports whether the node has locked a partial block only for a restart that has not begun. No client could verify that lock.
func (ep *Epochs) AwaitsRestart(seq uint64) bool {
	lock := ep.chain.published.Load().lockAnchor.Certificate
	if lock == nil || !lock.ByRestart() || seq > lock.Seq || seq <= ep.network().Certified(lock).Seq {
		return false
	}
	told, _ := ep.ForReaders()
	return told.VerifyCertificate(lock) != nil
}
