package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// Governance returns the operators, the supply, the issuers and the subjects' versions at the latest
// final block. It is the word of one current node.
func (c *Client) Governance(ctx context.Context) (answer api.Governance, err error) {
	err = c.nodes.read(ctx, func(l *link) error {
		answer, err = c.governanceAt(ctx, l)
		return err
	})
	return answer, err
}

func (c *Client) governanceAt(ctx context.Context, l *link) (answer api.Governance, err error) {
	if err := c.nodes.followUp(ctx, l, 0, api.MethodGovernance, nil, &answer); err != nil {
		return api.Governance{}, err
	}
	if answer.AsOf.Stale { // The reason may be an end that is news to us.
		_ = c.nodes.followUp(ctx, l, 0, api.MethodStatus, nil, new(api.Status))
	}
	if answer.Governance == nil || answer.AsOf.Stale || answer.AsOf.Seq < c.known.saw(chain.Final, 0) {
		c.known.doubtSeen(answer.AsOf)
		return api.Governance{}, ErrStale
	}
	return answer, nil
}

// Draft returns an unsigned act that names the current version of what it changes, and can execute for so long.
// An issue or a redemption gets a random salt, so two drafts are two acts, even of one change at one moment.
// A change of the validators also gets the hash of the operators' present succession.
//
// Save the act before submitting it, and after any failure submit that same act again.
// Draft another in its place only if [SafeToDraftAfresh] says so: otherwise both may issue the money.
func (c *Client) Draft(ctx context.Context, change chain.Change, lifetime time.Duration) (*chain.Act, error) {
	var state *chain.Governance
	err := c.nodes.read(ctx, func(l *link) (err error) {
		state, err = c.stateFor(ctx, l, change)
		return err
	})
	if err != nil {
		return nil, err
	}
	now, err := c.Time(ctx)
	if err != nil {
		return nil, err
	}
	if validators, ok := change.(*chain.SetValidators); ok {
		if _, err := c.Network().OperatorsAfter(state.Succession); err != nil {
			return nil, err
		}
		bound := *validators
		bound.Succession, change = chain.SuccessionHash(state.Succession), &bound
	}
	return NewAct(c.Network().ID, state.Version(change.Subject()), now.Add(lifetime), change), nil
}

// NewAct is [Client.Draft] for a machine without a network, whose user knows the version.
func NewAct(chainID chain.Hash, version uint64, deadline time.Time, change chain.Change) *chain.Act {
	var salt chain.Salt
	_, _ = rand.Read(salt[:]) // It never fails.
	return &chain.Act{Chain: chainID, Version: version, Deadline: chain.ExpiryAt(deadline), Change: chain.Salted(change, salt)}
}

// Submit sends a signed act until it is final, and returns its proven receipt. It is safe to call again at any later time.
// The error says what to do:
//
//   - [chain.ErrActRepeated]: the act has taken effect, but not through a send that this call saw accepted. It is done.
//   - One for which [SafeToDraftAfresh] holds: the act never took effect, and never will. That is a [*DeclinedError],
//     an [*ActSupersededError] if another act used its version, or [chain.ErrActLate] if its deadline came first.
//   - An [*ActSupersededError] whose other act is Alike: this act never will take effect, but what it was for may be done.
//   - Any other: the act may have taken effect, or may yet, so submit the same one again. An *api.Error says
//     why a lane refuses it for now, or with [api.CodePruned] that no node in reach remembers so far back.
//     Beside [chain.ErrActVersionUsed] it is no refusal of the act, and only says why its fate could not be read.
//
// If the context ends while the validators work towards accepting the act, the *api.Error has their Progress.
// An act of an ended chain is not sent to its successor. The error says what became of it, and may also be [ErrLost].
func (c *Client) Submit(ctx context.Context, act *chain.Act) (Receipt, error) {
	return c.submit(ctx, act, chain.Final)
}

// SubmitSealed is [Client.Submit], but whatever it says of the act rests on a sealed block. An issuer uses it before it pays a redemption out.
func (c *Client) SubmitSealed(ctx context.Context, act *chain.Act) (Receipt, error) {
	if err := c.nodes.checkSeals(ctx, chain.Sealed); err != nil {
		return Receipt{}, err
	}
	return c.submit(ctx, act, chain.Sealed)
}

func (c *Client) submit(ctx context.Context, act *chain.Act, level chain.Level) (Receipt, error) {
	parent := c.parents.of(act.Chain)
	if act.Chain != c.Network().ID && parent == nil {
		return Receipt{}, fmt.Errorf("%w: the act is for %s", ErrWrongChain, act.Chain)
	}
	s := &submission{tour: c.nodes.tour(), client: c, act: act, parent: parent}
	for {
		receipt, err := s.attempt(ctx)
		if decided := err == nil || s.decided(err); decided && level == chain.Sealed {
			return s.seal(ctx, receipt, err)
		} else if decided || errors.Is(err, ErrUnproven) {
			return receipt, err
		}
		s.sendsAct = !s.used
		if err := s.recover(ctx, err); err != nil && s.used {
			return Receipt{}, fmt.Errorf("%w, and this client cannot learn by which act: %w", chain.ErrActVersionUsed, err)
		} else if err != nil {
			return Receipt{}, s.withProgress(ctx, err)
		}
	}
}

// SafeToDraftAfresh reports whether an error from [Client.Submit] means that the act
// never took effect and never will, and that no act like it did instead, so that another may take its place.
func SafeToDraftAfresh(err error) bool {
	if superseded, ok := errors.AsType[*ActSupersededError](err); ok {
		return !superseded.Alike
	}
	return errors.Is(err, ErrDeclined) || errors.Is(err, chain.ErrActLate) || errors.Is(err, ErrLost)
}

// An ActSupersededError means that another act used this one's version. It wraps [chain.ErrActSuperseded].
type ActSupersededError struct {
	// By is the other act's proven receipt.
	By Receipt
	// Alike says that the other took effect, and made the same change, or was of the same kind and had the same reference.
	// It may then have been this act's replacement, or the one that this replaced, and a third would move the money twice.
	Alike bool
}

func (e *ActSupersededError) Error() string {
	return fmt.Sprintf("%v: the other was %v, in block %d", chain.ErrActSuperseded, e.By.Act.Digest(), e.By.Block)
}

func (e *ActSupersededError) Unwrap() error { return chain.ErrActSuperseded }

// alike reports whether two acts on one subject may have been drafted for one purpose.
func alike(a, b *chain.Act) bool {
	unsalted := func(act *chain.Act) []byte { return chain.Salted(act.Change, chain.Salt{}).Append(nil) }
	reference := func(act *chain.Act) string { return act.Payment(0, 0).Reference }
	return a.Kind() == b.Kind() && (bytes.Equal(unsalted(a), unsalted(b)) || reference(a) != "" && reference(a) == reference(b))
}

const (
	// holdActFor is how long a node is asked to wait for an act to become final.
	holdActFor = 3 * time.Second
	// earlyTries gives an act a moment in case the one before it is still on its way.
	earlyTries = 3
)

// A submission follows one act to its end.
type submission struct {
	tour
	client *Client
	act    *chain.Act
	// parent is set if the act is of an ended chain.
	parent *Parent
	// expiry is that of the act's wrapping. It is renewed only when it runs out, so that the id stays the same.
	expiry chain.Expiry
	// accepted are the sends that lanes have accepted from this call. Another call may have had the same wrapping, but not in the same lane.
	accepted        []acceptedSend
	attempts, early int
	// tookEffect has the nodes that say so without a receipt.
	tookEffect quorum
	// furthest is the refusal that has told of the most progress, or nil.
	furthest *api.Error
	// used says that some node has reported it used.
	used bool
	// grounds is the final receipt of whichever act has used the version, once that is proven.
	grounds *Receipt
	// provenAt signs the root of the latest state that is proven.
	provenAt chain.Position
	// pastDeadline is a final partial block after which the act cannot execute, once one is known.
	pastDeadline chain.Position
}

type acceptedSend struct {
	id   chain.ID
	lane chain.Validator
}

func (s *submission) decided(err error) bool {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeActTooEarly {
		s.early++
		return s.early == earlyTries
	}
	return errors.Is(err, chain.ErrActRepeated) || errors.Is(err, chain.ErrActSuperseded) || SafeToDraftAfresh(err)
}

// withProgress keeps the latest failure, which may be that of a node that is down, from hiding that the others get on.
func (s *submission) withProgress(ctx context.Context, err error) error {
	if ctx.Err() == nil || s.furthest == nil {
		return err
	}
	if latest, ok := errors.AsType[*api.Error](err); ok && latest.Data.Progress > 0 {
		err = ctx.Err()
	}
	return errors.Join(s.furthest, err)
}

func (s *submission) attempt(ctx context.Context) (Receipt, error) {
	l, err := s.nodes.link(ctx, s.Node)
	if err != nil {
		return Receipt{}, err
	}
	if s.parent != nil {
		return s.recall(ctx, l)
	}
	payment, err := s.wrap(ctx, l)
	if err != nil {
		return Receipt{}, err
	}
	var answer api.Payment
	send := api.SendParams{Payment: payment.Append(nil), Wait: chain.Final, TimeoutMS: int(holdActFor.Milliseconds()), Proof: true}
	err = s.nodes.call(ctx, l, holdActFor, api.MethodSend, send, &answer)
	if answer.Acceptance != nil {
		s.accepted = append(s.accepted, acceptedSend{payment.ID, payment.Lane})
	}
	refusal, refused := errors.AsType[*api.Error](err)
	if refused && refusal.Data.Progress > 0 && (s.furthest == nil || refusal.Data.Progress > s.furthest.Data.Progress) {
		s.furthest = refusal
	}
	switch {
	case refused && refusal.Code == api.CodeActVersionUsed:
		return s.fate(ctx, l)
	case refused && refusal.Code == api.CodeActTooLate:
		return s.doubtLateness(ctx, l)
	case refused && refusal.Code == api.CodeExpired:
		s.expiry = 0
		return Receipt{}, errLaneClock
	case err != nil:
		s.nodes.doubtLane(l)
		return Receipt{}, err
	case answer.State != api.StateFinal:
		return Receipt{}, fmt.Errorf("the act is %s", answer.State)
	case answer.Acceptance == nil: // the receipt of an earlier send, which may be void
		return s.fate(ctx, l)
	}
	return s.conclude(&answer)
}

func (s *submission) wrap(ctx context.Context, l *link) (*chain.Payment, error) {
	now, err := s.client.Time(ctx)
	if err != nil {
		return nil, err
	}
	if s.expiry.Time().Sub(now) < time.Second {
		s.expiry = chain.ExpiryAt(now.Add(chain.MaxLifetime / 2))
	}
	// Any node forwards to any lane, so even a client with one URL can leave a bad lane.
	lane := s.nodes.laneOf(l, s.attempts/len(s.nodes.links))
	s.attempts++
	return s.act.Payment(lane, s.expiry), nil
}

// fate finds out what used up the act's version. A lane goes by provisional blocks, so the node may have no final answer yet.
func (s *submission) fate(ctx context.Context, l *link) (Receipt, error) {
	s.used = true
	var answer api.Payment
	question, err := s.nodes.actQuestion(ctx, l, s.act)
	if err == nil {
		err = s.nodes.followUp(ctx, l, 0, api.MethodAct, question, &answer)
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodePruned {
		// The state still knows each subject's latest act.
		state, proven, err := s.stateAfter(ctx, l, 0)
		if err == nil && errors.Is(state.CheckVersion(s.act), chain.ErrActRepeated) && (proven || s.tookEffect.hear(s.nodes, l.node, ErrUnproven) == nil) {
			return Receipt{}, chain.ErrActRepeated
		}
	}
	if err != nil {
		return Receipt{}, err
	}
	return s.conclude(&answer)
}

// recall finds the fate of an ended chain's act. Where the successor has inherited the versions, one that is unused here was not used up to the base.
func (s *submission) recall(ctx context.Context, l *link) (Receipt, error) {
	if !chain.IsInherited(s.act.Change.Subject()) {
		return s.askParent(ctx)
	}
	switch state, proven, err := s.stateAfter(ctx, l, 0); {
	case err != nil:
		return Receipt{}, err
	case state.Version(s.act.Change.Subject()) > s.act.Version:
	default:
		return Receipt{}, cmp.Or(s.confirmUnused(l, proven), fmt.Errorf("the act is %w", ErrLost))
	}
	if _, err := s.fate(ctx, l); !hasCode(err, api.CodePruned) {
		return Receipt{}, err
	}
	return s.askParent(ctx)
}

func (s *submission) askParent(ctx context.Context) (Receipt, error) {
	used, err := s.parent.act(ctx, api.ActParams{Subject: s.act.Change.Subject(), Version: s.act.Version})
	if err != nil {
		return Receipt{}, err
	}
	return s.judge(used)
}

// doubtLateness checks a lane's claim that the deadline has passed, because an earlier send may still be on its way into a block.
func (s *submission) doubtLateness(ctx context.Context, l *link) (Receipt, error) {
	var latest api.Block
	if err := s.nodes.followUp(ctx, l, 0, api.MethodBlock, api.BlockParams{}, &latest); err != nil {
		return Receipt{}, err
	}
	if err := s.nodes.known.checkTimeIsUp(s.act.Deadline, latest.Anchor); err != nil {
		return Receipt{}, err
	}
	s.pastDeadline = latest.Anchor.Headers[0].Position()
	s.nodes.known.sawProven(chain.Final, s.pastDeadline.Seq)
	state, proven, err := s.stateAfter(ctx, l, s.act.Deadline)
	switch {
	case err != nil:
		return Receipt{}, err
	case errors.Is(state.CheckVersion(s.act), chain.ErrActVersionUsed):
		return s.fate(ctx, l)
	}
	return Receipt{}, cmp.Or(s.confirmUnused(l, proven), fmt.Errorf("%w, so it never took effect and never will", chain.ErrActLate))
}

// confirmUnused notes a node's report that the version is unused, and returns nil if that is to be believed.
// Without a proof, no node may have said otherwise.
func (s *submission) confirmUnused(l *link, proven bool) error {
	if proven {
		return nil
	}
	err := s.absence.hear(s.nodes, l.node, ErrUnproven)
	if _, onCase := chain.CaseOf(s.act.Change); onCase && s.act.Version > 0 { // The account has a record, so no number of nodes replaces its proof.
		if err = errors.New("it does not prove that"); s.Laps() > 0 {
			err = fmt.Errorf("no node proves the account's cases: %w", ErrUnproven)
		}
	} else if err == nil && s.used {
		err = errors.New("another says that it has")
	}
	if err != nil {
		return fmt.Errorf("a node says that the act has not executed and never will: %w", err)
	}
	return nil
}

// conclude reads the act's fate from the receipt of whichever act used its version.
func (s *submission) conclude(answer *api.Payment) (Receipt, error) {
	receipt, err := s.nodes.known.checkReceipt(answer.ID, answer)
	if err != nil {
		return Receipt{}, err
	}
	s.nodes.known.sawProven(receipt.Level, receipt.Seq)
	return s.judge(receipt)
}

func (s *submission) judge(receipt Receipt) (Receipt, error) {
	used := receipt.Act
	if receipt.Level != chain.Final || used == nil || used.Version != s.act.Version || used.Change.Subject() != s.act.Change.Subject() {
		return Receipt{}, fmt.Errorf("%w: it is not the final receipt for the act's version", chain.ErrProof)
	}
	switch s.grounds = &receipt; {
	case used.Digest() != s.act.Digest():
		return Receipt{}, &ActSupersededError{By: receipt, Alike: receipt.Outcome == chain.Paid && alike(used, s.act)}
	case receipt.Outcome != chain.Paid:
		return Receipt{}, &DeclinedError{Receipt: receipt}
	case !slices.Contains(s.accepted, acceptedSend{receipt.ID, receipt.Lane}):
		return Receipt{}, chain.ErrActRepeated
	}
	return receipt, nil
}
