package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
)

// A Parent reads an ended chain as far as its successor has kept it, at the nodes of [Config.ParentURLs].
// All that it returns is final. It is safe for concurrent use, and is closed with its client.
type Parent struct {
	// ChainID is the ended chain's, and Base is the last of its partial blocks that is kept.
	ChainID chain.Hash
	Base    chain.Header

	successor *chain.Network
	config    Config
	open      context.Context
	dialing   singleFlight

	mu    sync.Mutex
	nodes *pool // nil until one has answered
}

// Parents returns the ended chains that this one goes on from, the latest first. Most chains have none.
func (c *Client) Parents() []*Parent { return c.parents }

func parentsOf(nodes *pool) (parents []*Parent) {
	for _, network := range lineage(nodes.known.network()) {
		if ended := network.Parent; ended != nil {
			config := nodes.config
			config.URLs, config.ChainID, config.ofParent = config.ParentURLs, ended.Chain, true
			parents = append(parents, &Parent{ChainID: ended.Chain, Base: ended.Base, successor: network, config: config, open: nodes.open})
		}
	}
	return parents
}

type parents []*Parent

// of returns nil unless the id is a parent's.
func (all parents) of(id chain.Hash) *Parent {
	for _, parent := range all {
		if parent.ChainID == id {
			return parent
		}
	}
	return nil
}

// find returns the receipt that any of them has kept, or ErrLost. An id does not say which chain it is of.
func (all parents) find(ctx context.Context, id chain.ID) (Receipt, error) {
	for _, parent := range all {
		if receipt, err := parent.Receipt(ctx, id); !errors.Is(err, ErrLost) {
			return receipt, err
		}
	}
	return Receipt{}, ErrLost
}

// End says how the chain ended, and which goes on from it.
func (p *Parent) End() *EndedError { return succeededBy(p.successor) }

// Network returns what it takes to verify the proofs of the ended chain. The losing side of a fork has true proofs too: see [Parent.Keeps].
func (p *Parent) Network(ctx context.Context) (network *chain.Network, err error) {
	err = p.eachNode(ctx, func(nodes *pool, l *link) error {
		side, err := sideOf(ctx, nodes, l, p.Base.Term.Epoch())
		if err == nil && p.Base.Seq > 0 {
			err = side.VerifyHeader(&p.Base)
		}
		if err == nil {
			network = side
		}
		return err
	})
	return network, err
}

// sideOf returns one node's epochs, up to one. Each side of a fork may have begun its own, and a node may have heard of the other side's later ones.
func sideOf(ctx context.Context, nodes *pool, l *link, until chain.Epoch) (*chain.Network, error) {
	side := cmp.Or(l.side.Load(), nodes.known.network())
	if side.Epoch < until {
		var answer api.Epochs
		err := nodes.followUp(ctx, l, briefly, api.MethodEpochs, api.EpochsParams{After: side.Epoch, Protocol: chain.LatestProtocol}, &answer)
		if err == nil {
			side, err = side.Follow(answer.Proofs...)
		}
		if err != nil {
			return nil, err
		}
		l.side.Store(side)
	}
	return side.Until(until), nil
}

// Receipt returns the proven receipt of one of the ended chain's purchases. The error is [ErrLost], a *DeclinedError or an *UndecidedError.
// That a purchase is lost is proven, unless the chain ended before version 5 of the protocol: see [ErrUnproven].
func (p *Parent) Receipt(ctx context.Context, id chain.ID) (Receipt, error) {
	if !p.mayHave(id.Expiry()) {
		return Receipt{}, ErrLost
	}
	question := api.PaymentParams{ID: id, Proof: true, AfterEnd: true, IgnoreParents: true}
	receipt, err := p.lookUp(ctx, absentee{id: id}, api.MethodPayment, question, func(answer *api.Payment) bool { return answer.ID == id })
	switch {
	case receipt.Outcome == chain.Declined:
		return Receipt{}, &DeclinedError{Receipt: receipt}
	case err == nil || errors.Is(err, ErrLost):
		return receipt, err
	}
	return Receipt{}, &UndecidedError{ID: id, Cause: err}
}

// lookUp asks until a node proves a kept receipt, or the loss, which gives ErrLost. It ignores answers that do not fit the question.
func (p *Parent) lookUp(ctx context.Context, sought absentee, method string, question any, fits func(*api.Payment) bool) (receipt Receipt, err error) {
	var denials quorum
	doubtful := false
	err = p.eachNode(ctx, func(nodes *pool, l *link) (err error) {
		var answer api.Payment
		switch err := nodes.followUp(ctx, l, briefly, method, question, &answer); {
		case err != nil:
			return err
		case !fits(&answer):
			return fmt.Errorf("%w: it is for another payment", chain.ErrProof)
		case answer.State == api.StateExpired && p.canProve(sought):
			_, err := sought.prove(ctx, nodes, l)
			return err
		case answer.State == api.StateExpired && doubtful:
			return errUnconfirmed
		case answer.State == api.StateExpired:
			return denials.hear(nodes, l.node, errUnprovenExpiry)
		}
		receipt, err = p.checkKept(ctx, nodes, l, &answer)
		doubtful = doubtful || errors.Is(err, errNoPath)
		return err
	})
	if err == nil && receipt.Level == 0 {
		err = ErrLost
	} else if err != nil && len(denials.said) == 1 {
		err = errors.Join(errUnprovenExpiry, err)
	}
	return receipt, err
}

func (p *Parent) canProve(a absentee) bool {
	return a.isProvable(cmp.Or(p.successor.Parent.Closed.From, chain.Never), p.Base.Slot.Second()+chain.EndMargin)
}

var errNoPath = errors.New("no node shows whether its receipt is kept")

// checkKept returns an answer's receipt if it is proven, and so is that the successor keeps it.
func (p *Parent) checkKept(ctx context.Context, nodes *pool, l *link, answer *api.Payment) (Receipt, error) {
	epoch := p.Base.Term.Epoch()
	if answer.Proof != nil && answer.Proof.Certificate != nil {
		epoch = max(epoch, answer.Proof.Certificate.Term.Epoch())
	}
	side, err := sideOf(ctx, nodes, l, epoch)
	if err != nil {
		return Receipt{}, err
	}
	receipt, err := nodes.known.checkReceiptIn(side, answer.ID, answer)
	if err != nil {
		return Receipt{}, err
	}
	if kept, err := p.Keeps(ctx, receipt.Proof.Headers[0].Position()); err != nil {
		return Receipt{}, errors.Join(errNoPath, err)
	} else if !kept {
		return Receipt{}, errors.New("its receipt is not kept")
	}
	receipt.Level, receipt.ChainID = chain.Final, p.ChainID
	return receipt, nil
}

// act returns the kept receipt of the act that used a version. If the successor cannot tell whether
// there is one, the error may be ErrLost: nodes that know the base deny it, and none offers a receipt.
func (p *Parent) act(ctx context.Context, params api.ActParams) (receipt Receipt, err error) {
	denied, offered := false, false
	err = p.eachNode(ctx, func(nodes *pool, l *link) (err error) {
		var answer api.Payment
		if err = nodes.followUp(ctx, l, briefly, api.MethodAct, params, &answer); err == nil {
			offered = true
			receipt, err = p.checkKept(ctx, nodes, l, &answer)
		}
		denied = denied || errors.Is(err, ErrEnded) || hasCode(err, api.CodeEnded)
		return err
	})
	if denied && !offered && ctx.Err() == nil && !chain.IsInherited(params.Subject) {
		return p.actInOpenBlock(ctx, params)
	}
	return receipt, err
}

// actInOpenBlock searches the base's block, unless that is closed. A node of 0.2.0 overlooks an open one, and its denial looks like any other.
func (p *Parent) actInOpenBlock(ctx context.Context, params api.ActParams) (Receipt, error) {
	lost := fmt.Errorf("the act is %w", ErrLost)
	if p.Base.Closes {
		return Receipt{}, lost
	}
	for event, err := range p.Follow(ctx, api.SubscribeParams{FromSeq: p.Base.Seq + 1 - uint64(p.Base.Part)}) {
		if err != nil {
			return Receipt{}, err
		}
		for i := range event.Receipts {
			if r := &event.Receipts[i]; r.Act != nil && r.Outcome.Settles() && r.Act.Version == params.Version && r.Act.Change.Subject() == params.Subject {
				question := api.PaymentParams{ID: r.ID, Proof: true, AfterEnd: true, IgnoreParents: true}
				return p.lookUp(ctx, absentee{id: r.ID}, api.MethodPayment, question, func(answer *api.Payment) bool { return answer.ID == r.ID && answer.Receipt != nil })
			}
		}
	}
	return Receipt{}, lost
}

// mayHave reports whether a purchase could execute by the time of the base.
func (p *Parent) mayHave(expiry chain.Expiry) bool {
	return expiry == chain.Never || expiry.FirstSlot() <= p.Base.Slot
}

// receiptOf is Receipt for a payer, who knows the terms.
func (p *Parent) receiptOf(ctx context.Context, purchase Purchase) (Receipt, error) {
	receipt, err := p.Receipt(ctx, purchase.ID())
	if err == nil && receipt.Purchase != purchase.Purchase {
		return Receipt{}, &SupersededError{By: receipt}
	}
	return receipt, err
}

var errRequestLost = fmt.Errorf("%w, or its payment is %w", ErrRequestExpired, ErrLost)

// paymentOf returns the first payment of a request that is kept.
func (p *Parent) paymentOf(ctx context.Context, request chain.Request) (Receipt, error) {
	if request.FirstSlot() > p.Base.Slot {
		return Receipt{}, errRequestLost
	}
	question := api.RequestParams{Request: request, TimeoutMS: int(briefly.Milliseconds()), Proof: true, AfterEnd: true}
	receipt, err := p.lookUp(ctx, absentee{request: &request}, api.MethodRequest, question, func(answer *api.Payment) bool {
		return answer.Receipt == nil || request.PaidBy(&answer.Receipt.Receipt)
	})
	if errors.Is(err, ErrLost) {
		err = errRequestLost
	}
	return receipt, err
}

// Keeps reports whether a partial block of the ended chain is the base or leads to it. Either answer is proven.
func (p *Parent) Keeps(ctx context.Context, partial chain.Position) (kept bool, err error) {
	if partial.Seq >= p.Base.Seq {
		return partial.Hash == p.Base.Hash, nil
	}
	path, err := p.pathOf(ctx, partial.Seq)
	return err == nil && path.Hash == partial.Hash, err
}

// pathOf returns the verified path to the base from the kept partial block with an earlier seq.
func (p *Parent) pathOf(ctx context.Context, seq uint64) (kept *chain.Ancestor, err error) {
	question := api.EpochsParams{After: chain.MaxEpoch, Protocol: chain.LatestProtocol, Kept: seq, KeptIn: p.Base.Seq}
	err = p.eachNode(ctx, func(nodes *pool, l *link) error {
		var answer api.Epochs
		if err := nodes.followUp(ctx, l, briefly, api.MethodEpochs, question, &answer); err != nil {
			return err
		}
		if answer.Kept == nil || answer.Kept.Seq != seq || !p.successor.Parent.Keeps(answer.Kept) {
			return fmt.Errorf("%w: it has no path from partial block %d to the base", chain.ErrProof, seq)
		}
		kept = answer.Kept
		return nil
	})
	return kept, err
}

// Follow yields the events of the type partial from params.FromSeq up to the base, and ends there, or with an error if no node has them.
// With it a subscriber reads what it has missed, before it follows the successor from seq 1. Like all events, they are a node's word.
func (p *Parent) Follow(ctx context.Context, params api.SubscribeParams) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		rest := params
		rest.AfterEnd, rest.Quiet = true, false
		var err error
		if rest.FromSeq == 0 || rest.Cursor != "" {
			err = errors.New("following an ended chain takes a FromSeq, and no Cursor")
		} else if rest.FromSeq <= p.Base.Seq {
			err = p.eachNode(ctx, func(nodes *pool, l *link) error { return p.followAt(ctx, nodes, l.node, &rest, yield) })
		}
		if err != nil {
			yield(api.Event{}, err)
		}
	}
}

// followAt reads one node's events on a connection of its own, and advances rest.FromSeq.
func (p *Parent) followAt(ctx context.Context, nodes *pool, node int, rest *api.SubscribeParams, yield func(api.Event, error) bool) error {
	l, err := nodes.dial(ctx, node)
	if err != nil {
		return err
	}
	defer l.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := make(chan api.Event, 16)
	err = l.waitOutRate(ctx, func() error {
		_, err := nodes.subscribe(ctx, l, *rest, events)
		return err
	})
	for err == nil {
		select {
		case event := <-events:
			switch at := event.Position; {
			case event.Type == api.EventReset || event.Type == api.EventEnded || event.Type == api.EventRevoked:
				return fmt.Errorf("it does not give partial block %d", rest.FromSeq)
			case event.Type != api.EventPartial:
			case at.Seq != rest.FromSeq || at.Seq == p.Base.Seq && at.Hash != p.Base.Hash:
				return fmt.Errorf("it broke the sequence at partial block %d", rest.FromSeq)
			default:
				if rest.FromSeq++; !yield(event, nil) || at.Seq == p.Base.Seq {
					return nil
				}
			}
		case <-time.After(briefly + nodes.config.Patience):
			if time.Since(l.socket.Arriving()) > nodes.config.Patience {
				err = errSilent
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// After an end, every shop asks about its open orders at once. So a busy node is asked again, after the others.
const busyPause, busyPatience = 250 * time.Millisecond, 15 * time.Second

// eachNode runs a query at one node after another until it succeeds. Otherwise the error has [api.CodePruned]:
// as with any history that the nodes in reach lack, an index may know.
func (p *Parent) eachNode(ctx context.Context, query func(*pool, *link) error) error {
	failures := []error{api.Errorf(api.CodePruned, "that is a matter of the ended chain %v, and none of its nodes has answered", p.ChainID)}
	nodes, err := p.connect(ctx)
	if err != nil {
		return errors.Join(append(failures, err)...)
	}
	queue := make([]int, len(nodes.links))
	for node := range queue {
		queue[node] = node
	}
	for turn, began := 0, time.Now(); turn < len(queue) && ctx.Err() == nil; turn++ {
		if turn >= len(nodes.links) {
			select {
			case <-time.After(busyPause):
			case <-ctx.Done():
			}
		}
		node := queue[turn]
		l, err := nodes.link(ctx, node)
		if err == nil {
			err = p.introduce(ctx, nodes, l)
		}
		if err == nil {
			err = query(nodes, l)
		}
		if err == nil {
			return nil
		}
		if (isRateLimited(err) || hasCode(err, api.CodeOverloaded)) && time.Since(began) < busyPatience {
			queue = append(queue, node)
			continue
		}
		failures = append(failures, fmt.Errorf("%s: %s", nodes.name(node), err.Error()))
	}
	return errors.Join(append(failures, ctx.Err())...)
}

func (p *Parent) connect(ctx context.Context) (*pool, error) {
	if len(p.config.URLs) == 0 {
		return nil, errors.New("no parent's node is named")
	}
	err := p.dialing.join(p.open, func(ctx context.Context) error {
		if p.connected() != nil {
			return nil
		}
		nodes, err := newPool(ctx, p.config, newChainClock(readDeviceClocks))
		if err != nil {
			return errors.New(err.Error()) // It must not look as if the successor had ended.
		}
		context.AfterFunc(ctx, nodes.shut)
		if err := nodes.known.takeSuccessor(p.successor); err != nil {
			nodes.shut()
			return err
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.nodes = nodes
		return nil
	}).wait(ctx)
	return p.connected(), err
}

func (p *Parent) connected() *pool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.nodes
}

// introduce gives the successor's genesis to a node that did not know it, and so could not tell what is kept.
func (p *Parent) introduce(ctx context.Context, nodes *pool, l *link) error {
	if l.status.Successor == p.successor.ID || l.announced.Load() {
		return nil
	}
	return l.announcing.join(p.open, func(ctx context.Context) error {
		genesis, err := json.Marshal(&p.successor.Genesis)
		if err == nil {
			err = nodes.followUp(ctx, l, briefly, api.MethodEnd, api.EndParams{Genesis: genesis}, new(api.Epochs))
		}
		l.announced.Store(err == nil)
		return err
	}).wait(ctx)
}
