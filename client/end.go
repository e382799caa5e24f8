package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"kestrel/api"
	"kestrel/chain"
)

// ErrEnded means that the operators have ended the chain for good, after a fork or the loss of most validators.
// Even a final payment may be lost. From a [Client] it is an [*EndedError]. Go on with [Client.Adopt].
var ErrEnded = errors.New("the chain has ended")

// ErrLost means that the successor of an ended chain has not kept a purchase, whatever receipt it had there.
// It is an [ErrExpired]: the money has not moved, and it is safe to pay afresh.
var ErrLost error = lostError{}

type lostError struct{}

func (lostError) Error() string {
	return "lost: its chain has ended, and the successor has not kept it"
}
func (lostError) Unwrap() error { return ErrExpired }

// ErrOutdated means that the oldest client which the chain serves is later than this library.
var ErrOutdated = chain.ErrOutdated

// An EndedError has been verified against the operators' keys. It matches [ErrEnded] and [ErrInDoubt].
type EndedError struct {
	ChainID chain.Hash
	Proof   *chain.EndProof
	// Successor is zero until a node in reach knows which chain goes on. Base is then the last partial block that it keeps.
	Successor chain.Hash
	Base      chain.Position
}

func (e *EndedError) Error() string {
	if e.Successor == (chain.Hash{}) {
		return fmt.Sprintf("the operators have ended the chain %v, and no successor is known yet", e.ChainID)
	}
	return fmt.Sprintf("the operators have ended the chain %v. Its successor, %v, keeps it up to partial block %d (block %d), and all else is lost",
		e.ChainID, e.Successor, e.Base.Seq, e.Base.Block)
}

func (*EndedError) Unwrap() []error { return []error{ErrEnded, ErrInDoubt} }

func succeededBy(successor *chain.Network) *EndedError {
	parent := successor.Parent
	return &EndedError{ChainID: parent.Chain, Proof: parent.End, Successor: successor.ID, Base: parent.Base.Position()}
}

// Adopt returns a client of the chain that goes on from this one, which has ended. Calling it accepts the loss of whatever that
// has not kept, so take the successor's id from the operators, and not only from an [EndedError]. Without URLs it uses this client's.
// Save the id as [Config.ChainID] for the next start, and this client's URLs as [Config.ParentURLs]. This client stays open.
//
// Then pay or await every open or recent purchase again, with the new client. That sends nothing: it gives the old receipt, or [ErrLost].
func (c *Client) Adopt(ctx context.Context, successor chain.Hash, urls ...string) (*Client, error) {
	if successor == (chain.Hash{}) {
		return nil, errors.New("adopting a successor takes its id")
	}
	config := c.nodes.config
	config.ChainID, config.ParentURLs = successor, slices.Concat(config.URLs, config.ParentURLs)
	if len(urls) > 0 {
		config.URLs = urls
	}
	next, err := Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := c.known.takeSuccessor(next.Network()); err != nil {
		next.Close()
		return nil, err
	}
	return next, nil
}

// lineage returns a chain and all that it goes on from, the latest first.
func lineage(network *chain.Network) (all []*chain.Network) {
	for all = append(all, network); network.Parent != nil; all = append(all, network) {
		network, _ = chain.NewNetwork(network.Parent.Genesis) // Making its child has checked it.
	}
	return all
}

// childOf returns the successor of a chain in a descendant's lineage, or nil.
func childOf(id chain.Hash, descendant *chain.Network) *chain.Network {
	for _, network := range lineage(descendant) {
		if network.Parent != nil && network.Parent.Chain == id {
			return network
		}
	}
	return nil
}

// checkChain refuses a node that does not serve the client's chain. If none is pinned, that cannot be a successor.
func (p *pool) checkChain(served *chain.Network) error {
	want := p.chainID
	if served.ID == want || want == (chain.Hash{}) && served.Parent == nil {
		return served.VerifyParent()
	}
	if want == (chain.Hash{}) {
		want = served.Parent.Chain
	}
	child := childOf(want, served)
	if child == nil {
		return fmt.Errorf("%w: it serves %s, not %s", ErrWrongChain, served.ID, want)
	}
	if err := child.VerifyParent(); err != nil {
		return err
	}
	if err := p.known.offerSuccessor(child); err != nil {
		return err
	}
	return succeededBy(child)
}

// hearEnd verifies a node's claim that the chain has ended, unless the client knows all that the status says.
func (p *pool) hearEnd(ctx context.Context, l *link, status *api.Status) error {
	if end := p.known.ended(); !status.Ended || end != nil && (end.Successor != chain.Hash{} || status.Successor == chain.Hash{}) {
		return nil
	}
	var answer api.Epochs
	if err := p.followUp(ctx, l, 0, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Protocol: chain.LatestProtocol}, &answer); err != nil {
		return err
	}
	if answer.Successor == nil {
		return p.known.takeEnd(answer.End)
	}
	successor, err := chain.NewNetwork(*answer.Successor)
	if err != nil {
		return err
	}
	return p.known.takeSuccessor(successor)
}

var errUnprovenEnd = errors.New("the node says that the chain has ended, but has not proven it")

// doubtEnd asks a node that has answered [api.CodeEnded] for the proof. Without that, its answer is a failure like any other.
func (p *pool) doubtEnd(ctx context.Context, node int, err error) error {
	if !hasCode(err, api.CodeEnded) {
		return err
	}
	if l, err := p.link(ctx, node); err == nil {
		_ = p.hearEnd(ctx, l, &api.Status{Ended: true})
	}
	return errUnprovenEnd
}

func hasCode(err error, code api.Code) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == code
}

// stopped returns why the client cannot go on with its chain, if it cannot. While an end has no successor, it first asks all nodes for one.
func (p *pool) stopped(ctx context.Context) error {
	if end := p.known.ended(); end != nil && end.Successor == (chain.Hash{}) {
		_ = p.askingSuccessor.join(p.open, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, p.config.Patience/3)
			defer cancel()
			var all sync.WaitGroup
			for node := range p.links {
				all.Go(func() { _, _ = p.status(ctx, node) })
			}
			all.Wait()
			return nil
		}).wait(ctx)
	}
	return p.known.stopped()
}
