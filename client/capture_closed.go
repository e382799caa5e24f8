package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// errIndexFailed is wrapped by the verdict on a closed hold, if its index gave no answer.
var errIndexFailed = errors.New("the index could not tell")

// afterClosure answers a call whose hold a node calls closed. Unless the index agrees, it asks the ledger.
func (c *capturer) afterClosure(ctx context.Context) (Receipt, error) {
	receipt, verdict := c.recall(ctx)
	closed, isClosed := errors.AsType[*HoldClosedError](verdict)
	if isClosed && closed.Status != nil && closed.Status.State == api.HoldOpen { // That says nothing of what has closed it.
		closed.Status, closed.Unknown = nil, errors.New("it calls the hold open")
	}
	if inDoubt := isClosed && closed.Status == nil || errors.Is(verdict, errIndexFailed); c.closed || !inDoubt {
		return receipt, verdict
	}
	if c.fence == 0 {
		return Receipt{}, c.doubtNode()
	}
	_, err := c.send(ctx, func(expiry chain.Expiry) (chain.Purchase, error) {
		own := c.key.Account() // A withdrawal takes nothing, and need not know the hold's payer.
		return chain.Purchase{Payer: own, Payee: own, Expiry: expiry, Salt: newSalt()}.WithFencedRelease(c.Hold, own, chain.Withdrawal)
	})
	switch {
	case c.closed: // An earlier call like this one may have closed it since the index answered.
		return c.afterClosure(ctx)
	case SafeToPayAfresh(err):
		return Receipt{}, c.doubtNode()
	}
	return Receipt{}, err
}

// doubtRefusal answers a call that a node's word about the hold rules out. The ledger never sees such a call, so the index must agree.
func (c *capturer) doubtRefusal(ctx context.Context, said *chain.Hold, refusal error) (Receipt, error) {
	receipt, err := c.recall(ctx)
	if err == nil || errors.Is(err, ErrNotPayee) {
		return receipt, err
	}
	if unlike, ok := errors.AsType[*HoldClosedError](err); ok && unlike.Status != nil && unlike.Status.State == api.HoldOpen &&
		unlike.Status.Held == said.Held && said.Payee == c.key.Account() {
		return Receipt{}, refusal
	}
	return Receipt{}, c.doubtNode()
}

// doubtNode has the hold read again at another node, until each has had its turn.
func (c *capturer) doubtNode() error {
	nodes := c.client.nodes
	if c.doubts++; c.doubts > len(nodes.links) {
		return errHoldInDoubt
	}
	nodes.advisor.Suspect(nodes.tour().Node, uptime())
	return errHoldChanged
}

// recall asks the index for the receipt of an earlier call like this one.
func (c *capturer) recall(ctx context.Context) (Receipt, error) {
	if c.index == nil {
		return Receipt{}, &HoldClosedError{Unknown: errors.New("none was named")}
	}
	known, err := c.askIndex(ctx)
	if failure, ok := errors.AsType[*api.IndexError](err); ok && (failure.Reason == api.IndexNotFound || failure.Reason == api.IndexNotHeld) {
		return Receipt{}, &HoldClosedError{Unknown: err}
	} else if err != nil {
		return Receipt{}, fmt.Errorf("the hold has closed, perhaps by an earlier call like this one; try again, because %w: %w", errIndexFailed, err)
	} else if known.Payment.Payee != c.key.Account() {
		return Receipt{}, notThePayee(known.Payment.Payee)
	}
	i := slices.IndexFunc(known.Steps, func(step api.IndexedPayment) bool { return c.madeBy(&step.Purchase, known.Payment.Hold) })
	if i < 0 {
		return Receipt{}, &HoldClosedError{Status: known.Payment.Hold}
	}
	step := &known.Steps[i]
	return c.client.confirmIndexed(ReadAs(ctx, c.key), c.index, Receipt{Receipt: step.Receipt, Level: step.Level, ChainID: step.ChainID}, c.level)
}

// askIndex waits until the index has all that the client knows to be final.
func (c *capturer) askIndex(ctx context.Context) (api.HoldAnswer, error) {
	index := *c.index
	index.ChainID = c.client.Network().ID
	for query := (Query{Level: chain.Final, NotBefore: c.client.known.saw(chain.Final, 0)}); ; {
		known, err := index.hold(ReadAs(ctx, c.key), c.Hold, query)
		if failure, ok := errors.AsType[*api.IndexError](err); !ok || failure.Reason != api.IndexBehind || !wait.For(ctx, indexPoll) {
			return known, err
		}
	}
}

// madeBy reports whether a step of the hold did what this call asks for. Only a capture of All needs the status.
func (c *capturer) madeBy(step *chain.Purchase, status *api.HoldStatus) bool {
	terms := step.Capture()
	sameAmount := step.Total() == c.Amount
	if c.All {
		sameAmount = status.Released == 0
	}
	return terms.Hold == c.Hold && sameAmount && terms.KeepOpen == c.KeepOpen && (c.Reference == "" || c.Reference == step.Reference) && c.namesPartsOf(step)
}

// namesPartsOf reports whether the call that made a step named the same parts as this one, in any order.
func (c *capturer) namesPartsOf(step *chain.Purchase) bool {
	terms := step.Capture()
	named := terms.Parts[len(terms.Parts)-terms.Raised:]
	return len(named) == len(c.Parts) && !slices.ContainsFunc(named, func(part chain.Part) bool { return !slices.Contains(c.Parts, part) })
}
