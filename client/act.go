package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// Governance returns the operators, the supply, the issuers and the subjects' versions at the latest
// final block. It is the word of one current node.
func (c *Client) Governance(ctx context.Context) (answer api.Governance, err error) {
	err = c.read(ctx, func(l *link) error {
		answer, err = c.governanceAt(ctx, l)
		return err
	})
	return answer, err
}

func (c *Client) governanceAt(ctx context.Context, l *link) (answer api.Governance, err error) {
	if err := c.call(ctx, l, 0, api.MethodGovernance, nil, &answer); err != nil {
		return api.Governance{}, err
	}
	if answer.Governance == nil || answer.AsOf.Stale || answer.AsOf.Seq < c.saw(chain.Final, 0) {
		return api.Governance{}, ErrStale
	}
	return answer, nil
}

// Draft returns an unsigned act that names the current version of what it changes, and can execute for so long.
// An issue or a redemption gets a random salt, so two drafts are two acts, even of one change at one moment.
// A change of the validators also gets the hash of the operators' present succession.
//
// Save the act before submitting it, and after any failure submit that same act again.
// A second draft names the next version if the first took effect, and would issue the money twice.
func (c *Client) Draft(ctx context.Context, change chain.Change, lifetime time.Duration) (*chain.Act, error) {
	state, err := c.Governance(ctx)
	if err != nil {
		return nil, err
	}
	now, err := c.Time(ctx)
	if err != nil {
		return nil, err
	}
	if validators, ok := change.(*chain.SetValidators); ok {
		if _, err := c.Network().OperatorsAfter(state.Governance.Succession); err != nil {
			return nil, err
		}
		bound := *validators
		bound.Succession, change = chain.SuccessionHash(state.Governance.Succession), &bound
	}
	return NewAct(c.Network().ID, state.Governance.Version(change.Subject()), now.Add(lifetime), change), nil
}

// NewAct is [Client.Draft] for a machine without a network, whose user knows the version.
func NewAct(chainID chain.Hash, version uint64, deadline time.Time, change chain.Change) *chain.Act {
	var salt chain.Salt
	_, _ = rand.Read(salt[:]) // It never fails.
	return &chain.Act{Chain: chainID, Version: version, Deadline: chain.ExpiryAt(deadline), Change: chain.Salted(change, salt)}
}

// Submit sends a signed act until it is final, and returns its proven receipt. It is safe to call
// again at any later time: the error is then [chain.ErrActRepeated] if this is the latest act on
// its subject and took effect, and [chain.ErrActSuperseded] if others have followed or taken its place.
//
// [chain.ErrActDeclined] means that the act used up its version without effect. An *api.Error is a lane's
// refusal, and says what is wrong. Such an act stays valid until its deadline, or until its version is used.
func (c *Client) Submit(ctx context.Context, act *chain.Act) (Receipt, error) {
	if act.Chain != c.Network().ID {
		return Receipt{}, fmt.Errorf("%w: the act is for %s", ErrWrongChain, act.Chain)
	}
	s := &submission{tour: c.tour(), act: act}
	for {
		receipt, err := s.attempt(ctx)
		if err == nil || s.decided(err) {
			return receipt, err
		}
		if err := s.recover(ctx, err); err != nil {
			return Receipt{}, err
		}
	}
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
	act *chain.Act
	// expiry is that of the act's wrapping. It is renewed only when it runs out, so that the id stays the same.
	expiry chain.Expiry
	// ids are those of all the wrappings that have been sent.
	ids             []chain.ID
	attempts, early int
}

func (s *submission) decided(err error) bool {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeActTooEarly {
		s.early++
		return s.early == earlyTries
	}
	return errors.Is(err, chain.ErrActRepeated) || errors.Is(err, chain.ErrActSuperseded) || errors.Is(err, chain.ErrActDeclined)
}

func (s *submission) attempt(ctx context.Context) (Receipt, error) {
	l, err := s.client.link(ctx, s.Node)
	if err != nil {
		return Receipt{}, err
	}
	payment, err := s.wrap(ctx, l)
	if err != nil {
		return Receipt{}, err
	}
	var answer api.Payment
	send := api.SendParams{Payment: payment.Append(nil), Wait: chain.Final, TimeoutMS: int(holdActFor.Milliseconds()), Proof: true}
	err = s.client.call(ctx, l, holdActFor, api.MethodSend, send, &answer)
	refusal, refused := errors.AsType[*api.Error](err)
	switch {
	case refused && refusal.Code == api.CodeActVersionUsed:
		return s.fate(ctx, l)
	case refused && refusal.Code == api.CodeExpired:
		s.expiry = 0
		return Receipt{}, errLaneClock
	case err != nil:
		return Receipt{}, err
	case answer.State != api.StateFinal:
		return Receipt{}, fmt.Errorf("the act is %s", answer.State)
	case answer.Acceptance == nil && s.attempts == 1:
		// Another call wrapped the act in the same second, and the receipt is that one's.
		s.ids = nil
		return s.fate(ctx, l)
	}
	return s.conclude(payment.ID, &answer)
}

func (s *submission) wrap(ctx context.Context, l *link) (*chain.Payment, error) {
	now, err := s.client.Time(ctx)
	if err != nil {
		return nil, err
	}
	if s.expiry.Time().Sub(now) < time.Second {
		s.expiry = chain.ExpiryAt(now.Add(chain.MaxLifetime / 2))
		s.ids = append(s.ids, s.act.Payment(0, s.expiry).ID)
	}
	// Any node forwards to any lane, so even a client with one URL can leave a bad lane.
	lane := s.client.laneFrom(l.status.Lane, s.attempts/len(s.client.links))
	s.attempts++
	return s.act.Payment(lane, s.expiry), nil
}

// fate finds out what used up the act's version. A lane goes by provisional blocks, so only a final one settles it.
func (s *submission) fate(ctx context.Context, l *link) (Receipt, error) {
	state, err := s.client.governanceAt(ctx, l)
	if err != nil {
		return Receipt{}, err
	}
	fate := state.Governance.CheckVersion(s.act)
	if fate == nil || errors.Is(fate, chain.ErrActEarly) {
		return Receipt{}, api.Errorf(api.CodeOverloaded, "the act's version is used in a block that is not final yet").After(chain.SlotDuration / 2)
	}
	for _, id := range s.ids {
		var answer api.Payment
		if err := s.client.call(ctx, l, 0, api.MethodPayment, api.PaymentParams{ID: id, Proof: true}, &answer); err != nil {
			return Receipt{}, err
		}
		if answer.State == api.StateFinal {
			return s.conclude(id, &answer)
		}
	}
	return Receipt{}, fate
}

func (s *submission) conclude(id chain.ID, answer *api.Payment) (Receipt, error) {
	receipt, err := s.client.checkReceipt(id, answer)
	if err != nil {
		return Receipt{}, err
	}
	s.client.saw(chain.Final, receipt.Seq)
	if receipt.Outcome != chain.Paid {
		return Receipt{}, fmt.Errorf("%w in block %d, and its version is used up: %s", chain.ErrActDeclined, receipt.Block, receipt.Reason.Explain())
	}
	return receipt, nil
}
