package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A RestartBase is what the act of a restart must name.
type RestartBase struct {
	chain.Header
	// Epoch is the lowest that the node would accept.
	Epoch      chain.Epoch
	succession []*chain.Act
	// Rank orders the bases that nodes offer. The act names the greatest, with its term.
	Rank chain.Ballot
	// Certified is the node's latest lock that has votes, for [chain.Restart].
	Certified chain.Ballot
	// Log is the end of a validator's log, which it may not have seen locked. Keys, in that, are the validator's.
	Log  *RestartBase
	Keys []chain.PublicKey
	// Sure, in that too, says that the validator remembers its votes.
	Sure bool
	// Ending is set if a change of the validators has executed in the header's block, and its epoch has not begun.
	// The restart must repeat its edits, or they are lost although the act has taken effect.
	Ending *chain.NewEpoch
}

// Appoint returns the hash of the succession, for [chain.NewEpoch]. The appointments are the signed acts that have replaced the operators,
// in order. Only those are needed that the node never saw, because it was away and those who had them are lost.
func (b *RestartBase) Appoint(appointments ...*chain.Act) chain.Hash {
	return chain.SuccessionHash(chain.Appoint(b.succession, appointments))
}

// RestartBase returns the latest lock of the first node, which need not be current.
func (o *Operator) RestartBase(ctx context.Context) (*RestartBase, error) {
	var status api.Status
	if err := o.client.CallNode(ctx, 0, 0, api.MethodStatus, nil, &status); err != nil {
		return nil, err
	}
	var epochs api.Epochs
	err := o.client.CallNode(ctx, 0, 0, api.MethodEpochs, api.EpochsParams{Protocol: chain.LatestProtocol}, &epochs)
	if err != nil {
		return nil, err
	}
	if epochs.Lock == nil || epochs.Lock.Certificate == nil {
		return nil, errors.New("it holds no certificate for its latest lock")
	}
	if err = cmp.Or(o.learn(epochs.Proofs), o.learn(epochs.HeldBack)); err != nil {
		return nil, err
	}
	network := o.Network()
	base, err := checkBase(network, *epochs.Lock, epochs.Succession, epochs.Ending)
	if err != nil {
		return nil, err
	}
	base.Epoch, base.Certified = epochs.RestartEpoch, network.Certified(epochs.Lock.Certificate)
	if log := epochs.Log; log != nil {
		if base.Log, err = checkBase(network, chain.UnlockedBase(log.Header), log.Succession, log.Ending); err != nil {
			return nil, err
		}
		base.Log.Epoch, base.Log.Rank.Term, base.Log.Keys = base.Epoch, max(base.Log.Rank.Term, log.Term), log.Keys
		base.Log.Sure = log.Sure || status.Voting // 0.2.0 says only the latter
	}
	return base, nil
}

func checkBase(network *chain.Network, anchor chain.Anchor, succession []*chain.Act, ending chain.Bytes) (base *RestartBase, err error) {
	if err := network.Until(anchor.Certificate.Term.Epoch()).VerifyBase(&anchor); err != nil {
		return nil, err
	}
	if _, err := network.OperatorsAfter(succession); err != nil {
		return nil, err
	}
	base = &RestartBase{Header: anchor.Headers[0], Rank: network.Rank(anchor.Certificate), succession: succession}
	if len(ending) > 0 {
		base.Ending, err = chain.Decode[chain.NewEpoch](ending)
	}
	return base, err
}

// ProveRestart has validators stop for a signed act of the kind "restart", and returns the proofs for DeliverRestart. It is safe to repeat.
//
// Every validator that the restart keeps must be among the client's nodes, and consent. It is refused if any of those nodes has gone
// beyond the partial block that the act names. ProveRestart asks first, so that a refusal changes nothing.
//
// submitter is the key that the act names. appointments are as in [RestartBase.Appoint].
func (o *Operator) ProveRestart(ctx context.Context, act *chain.Act, submitter chain.PrivateKey, appointments ...*chain.Act) (chain.EpochProofs, error) {
	restart, ok := act.Change.(*chain.Restart)
	if !ok {
		return nil, fmt.Errorf("the act is of the kind %q, and not a restart", act.Kind())
	}
	if submitter.Public() != restart.Submitter {
		return nil, errors.New("the restart names another submitter's key")
	}
	return o.proveRestart(ctx, &restartOrder{act, restart, &submitter, appointments})
}

// FindRestart returns the proofs for DeliverRestart if one of the nodes has them already, which takes no key.
func (o *Operator) FindRestart(ctx context.Context, act *chain.Act) (chain.EpochProofs, error) {
	restart, ok := act.Change.(*chain.Restart)
	if !ok {
		return nil, fmt.Errorf("the act is of the kind %q, and not a restart", act.Kind())
	}
	return o.proveRestart(ctx, &restartOrder{act: act, Restart: restart})
}

// DeliverRestart gives the proofs to the nodes. It returns the URLs of those that took them and will pass them on, and why the others did not.
// From this call on the restart cannot be taken back, even if every node fails: one may have saved it first. So note that down beforehand.
//
// A read node passes nothing on to validators. So it is not counted, and is left to hear from its upstream.
func (o *Operator) DeliverRestart(ctx context.Context, proofs chain.EpochProofs) (took []string, err error) {
	took, err = askAll(o, func(node int) (string, error) {
		var status api.Status
		switch err := o.client.CallNode(ctx, node, briefly, api.MethodStatus, nil, &status); {
		case err != nil:
			return "", err
		case !o.onlyReads(ctx, node, &status):
			return o.names[node], o.giveRestart(ctx, node, proofs)
		}
		return "", nil
	})
	if took = slices.DeleteFunc(took, func(name string) bool { return name == "" }); len(took) == 0 && err == nil {
		err = errors.New("only read nodes were named, and they cannot begin a restart")
	}
	return took, err
}

// RestartIsSafe reports whether a majority of a restart's validators hold its proof, which is the last of these.
// Until then a minority of lost disks could take every copy, and only the submitter's key can make another.
func (o *Operator) RestartIsSafe(ctx context.Context, proofs chain.EpochProofs) bool {
	next, err := o.Network().Until(0).Follow(proofs...)
	if err != nil {
		return false
	}
	answers, _ := askAll(o, func(node int) (api.Epochs, error) { return o.allEpochs(ctx, node) })
	holders := map[chain.Validator]bool{}
	for _, answer := range answers {
		if known, err := next.Until(0).Follow(answer.Proofs...); err != nil || known.Until(next.Epoch).BegunBy() != next.BegunBy() {
			continue
		} else if known.Epoch > next.Epoch || answer.Lock != nil && next.HasBegun(answer.Lock.Certificate) {
			return true
		}
		for _, key := range cmp.Or(answer.Log, new(api.LogEnd)).Keys {
			if seat, ok := next.SeatOf(key); ok {
				holders[seat] = true
				break
			}
		}
	}
	return len(holders) >= next.Quorum()
}

// onlyReads reports whether a node has no part in the vote.
func (o *Operator) onlyReads(ctx context.Context, node int, status *api.Status) bool {
	var epochs api.Epochs
	return status.Role == api.RoleReader && (o.client.CallNode(ctx, node, briefly, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch}, &epochs) != nil || epochs.Log == nil)
}

// RestartHasBegun reports whether any node in reach knows of the epoch that a restart has begun.
func (o *Operator) RestartHasBegun(ctx context.Context, act *chain.Act) bool {
	begun, _ := askAll(o, func(node int) (bool, error) {
		epochs, err := o.allEpochs(ctx, node)
		if err != nil {
			return false, err
		}
		network, err := o.Network().Until(0).Follow(epochs.Proofs...)
		return err == nil && slices.ContainsFunc(network.ProofsAfter(0), func(p *chain.EpochProof) bool { return p.Act.Digest() == act.Digest() }), err
	})
	return slices.Contains(begun, true)
}

// allEpochs asks a node for the proofs of all the epochs that it knows of, with any restart that it holds back.
func (o *Operator) allEpochs(ctx context.Context, node int) (epochs api.Epochs, err error) {
	if err = o.client.CallNode(ctx, node, 0, api.MethodEpochs, api.EpochsParams{Protocol: chain.LatestProtocol}, &epochs); len(epochs.HeldBack) > 0 {
		epochs.Proofs = epochs.HeldBack
	}
	return epochs, err
}

// Withdrawn is one node's answer to a withdrawal.
type Withdrawn struct {
	URL string
	api.Withdrawn
}

// WithdrawRestart frees the validators that have stopped for a restart, and keeps the others from doing so. It returns the nodes' answers, and why the others gave none.
//
// withdrawal is the submitter's signature of [chain.WithdrawalDigest]. Never sign that for a restart that [Operator.DeliverRestart]
// has been given, nor deliver one afterwards: the freed validators could finalize blocks that the restart then undoes.
// The act and the appointments are those that [Operator.ProveRestart] was given.
func (o *Operator) WithdrawRestart(ctx context.Context, act *chain.Act, withdrawal chain.Signature, appointments ...*chain.Act) ([]Withdrawn, error) {
	params := api.WithdrawParams{Act: act.Append(nil), Signature: withdrawal}
	for _, appointment := range appointments {
		params.Appointments = append(params.Appointments, appointment.Append(nil))
	}
	return askAll(o, func(node int) (Withdrawn, error) {
		answer := Withdrawn{URL: o.names[node]}
		err := o.client.CallNode(ctx, node, briefly, api.MethodWithdraw, params, &answer.Withdrawn)
		return answer, err
	})
}

// A restartOrder is all that the operators bring to a restart.
type restartOrder struct {
	act *chain.Act
	*chain.Restart
	// key is nil if the restart is only to be found.
	key          *chain.PrivateKey
	appointments []*chain.Act
}

// proveRestart returns the verified proofs from the genesis to the restart.
func (o *Operator) proveRestart(ctx context.Context, restart *restartOrder) (chain.EpochProofs, error) {
	drafts, failures := askAll(o, func(node int) (*chain.Network, error) { return o.draftProof(ctx, node, restart) })
	if i := slices.IndexFunc(drafts, func(n *chain.Network) bool { return len(n.Proof.Consents) > 0 }); i >= 0 {
		return drafts[i].ProofsAfter(0), nil
	}
	if restart.key == nil {
		return nil, errors.Join(errors.New("none of the nodes has the restart"), failures)
	}
	if known := o.Network(); known.Epoch >= restart.Epoch {
		return nil, fmt.Errorf("the restart is refused, and nothing was changed: it would begin epoch %d, but the chain has reached epoch %d", restart.Epoch, known.Epoch)
	}
	if len(drafts) == 0 || errors.Is(failures, errMovedOn) {
		return nil, fmt.Errorf("the restart is refused, and nothing was changed:\n%w", failures)
	}
	// If any node has seen the base locked, the proof carries those votes.
	next := slices.MaxFunc(drafts, func(a, b *chain.Network) int {
		return cmp.Compare(len(a.Proof.Certificate.Votes), len(b.Proof.Certificate.Votes))
	})
	_, round, err := o.gatherConsents(ctx, next, api.ConsentParams{DryRun: true})
	if err != nil {
		return nil, fmt.Errorf("the restart is refused, and nothing was changed: %w", err)
	}
	proof := next.Proof
	proof.Request(*restart.key, round)
	if proof.Consents, _, failures = o.gatherConsents(ctx, next, api.ConsentParams{Round: round}); failures != nil {
		return nil, fmt.Errorf("some validators may have stopped for the restart, so submit it again, or else cancel it: %w", failures)
	}
	proof.Submit(*restart.key)
	return next.ProofsAfter(0), nil
}

var errMovedOn = errors.New("the chain has moved on")

// draftProof returns the network that the restart has led to at this node, or would lead to if the node's latest lock, or the end of its log, is what it names.
func (o *Operator) draftProof(ctx context.Context, node int, restart *restartOrder) (*chain.Network, error) {
	epochs, err := o.allEpochs(ctx, node)
	if err != nil {
		return nil, err
	}
	network, err := o.Network().Until(0).Follow(epochs.Proofs...)
	if err != nil {
		return nil, err
	}
	_ = o.learn(epochs.Proofs) // It fails for a node on another side of a fork.
	if begun := network.CommitteeOf(restart.Epoch); begun != nil && begun.Proof != nil && begun.Proof.Act.Digest() == restart.act.Digest() {
		return network.Until(restart.Epoch), nil
	}
	if epochs.Lock == nil || len(epochs.Lock.Headers) != 1 {
		return nil, errors.New("it holds no certificate for its latest lock")
	}
	lock, after := &epochs.Lock.Headers[0], restart.After
	if _, err := epochs.Lock.Verify(network); lock.Seq > after.Seq && err == nil {
		return nil, fmt.Errorf("%w: it has locked partial block %d, and the restart goes back to %d", errMovedOn, lock.Seq, after.Seq)
	}
	if log := epochs.Log; lock.Position() != after && log != nil && log.Header.Position() == after {
		return network.AfterRestart(chain.RestartProof(restart.act, chain.Appoint(log.Succession, restart.appointments), chain.UnlockedBase(log.Header)))
	}
	if lock.Position() != after {
		return nil, fmt.Errorf("its latest lock is partial block %d, %v, and the restart names %d", lock.Seq, lock.Hash, after.Seq)
	}
	return network.AfterRestart(chain.RestartProof(restart.act, chain.Appoint(epochs.Succession, restart.appointments), *epochs.Lock))
}

// gatherConsents fails unless enough validators consent, and one of them has the base to give to the others. It also returns the highest of their rounds.
func (o *Operator) gatherConsents(ctx context.Context, next *chain.Network, params api.ConsentParams) (votes []chain.Vote, round chain.Round, err error) {
	params.Proof = next.Proof.Append(nil)
	consents, refusals := askAll(o, func(node int) (consent api.Consent, err error) {
		err = o.client.CallNode(ctx, node, 2*briefly, api.MethodConsent, params, &consent)
		signed := func(digest chain.Hash, signature *chain.Signature) bool {
			return signature != nil && next.Has(consent.Validator) && next.Key(consent.Validator).Verify(digest, *signature)
		}
		genuine := signed(next.Proof.DryRunDigest(consent.Round), consent.RoundSignature)
		if !params.DryRun { // It must answer this very request: one who consented to an earlier one may have forgotten that since.
			genuine = signed(next.Proof.ConsentDigest(), consent.Signature) && signed(next.Proof.RequestDigest(params.Round), consent.RoundSignature)
		}
		if err == nil && !genuine {
			err = chain.ErrSignature
		}
		return consent, err
	})
	hasBase := slices.ContainsFunc(consents, func(c api.Consent) bool { return c.HasBase })
	slices.SortFunc(consents, func(a, b api.Consent) int { return cmp.Compare(a.Validator, b.Validator) })
	for _, consent := range slices.CompactFunc(consents, func(a, b api.Consent) bool { return a.Validator == b.Validator }) {
		votes = append(votes, chain.Vote{Voter: consent.Validator, Signature: *cmp.Or(consent.Signature, new(chain.Signature))})
		round = max(round, consent.Round)
	}
	if err = next.MissingConsents(votes); err == nil && !hasBase {
		err = errors.New("none of its validators in reach holds the partial block that it names")
	}
	if err != nil {
		return nil, 0, errors.Join(err, refusals)
	}
	return votes, round, nil
}

// giveRestart sends a node the last of the proofs, and twice as many each time that
// it cannot follow them. Most nodes need one, and all of a long history would not fit a request.
func (o *Operator) giveRestart(ctx context.Context, node int, proofs chain.EpochProofs) error {
	var answer api.Epochs
	isOurs := func(p *chain.EpochProof) bool {
		return p != nil && p.Act != nil && p.Act.Digest() == proofs[len(proofs)-1].Act.Digest()
	}
	for count := 1; ; count = min(2*count, len(proofs)) {
		err := o.client.CallNode(ctx, node, briefly, api.MethodRestart, api.RestartParams{Proofs: proofs[len(proofs)-count:].Pack(nil)}, &answer)
		if err == nil {
			if answer, err = o.allEpochs(ctx, node); err != nil || slices.ContainsFunc(answer.Proofs, isOurs) {
				return err
			}
			err = fmt.Errorf("it has reached epoch %d on another branch; see 'A fork' in docs/recovery.md", answer.Epoch)
		} else if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeFalseEpoch {
			return err
		}
		if count == len(proofs) {
			return err
		}
	}
}
