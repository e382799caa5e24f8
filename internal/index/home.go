package index

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index/database"
	"kestrel/internal/redact"
	"kestrel/internal/state/slicing"
)

// An index of a home subscribes to no receipts, and asks for each partial block's slice, which it checks against the header.
// A full node is sure to cut only the last ten minutes. For older ones that no sliced node has kept, the index takes all receipts, and checks those.
const (
	// slicesAtOnce hides the round trips.
	slicesAtOnce = 16
	// wholePartials is how many partial blocks come whole, before slices are tried again.
	wholePartials = 600
	// rosterPause follows a failure to get the roster.
	rosterPause = time.Second
)

// errOtherFeed ends a subscription so that the next has the receipts, or leaves them out.
var errOtherFeed = errors.New("the home's receipts must come another way")

// A homeFeed gives a home's receipts to the events of one subscription after another.
type homeFeed struct {
	keeper chain.Address
	// whole says that the next subscription is to all receipts, because of this refusal.
	whole error
	// node is the last that gave a slice.
	node atomic.Int32
	// rosterAsked belongs to the goroutine that writes.
	rosterAsked time.Time
}

// A cutSource returns the home's proven slice of a partial block.
type cutSource func(context.Context, chain.Position) (*slicing.Cut, error)

func (h *homeFeed) cutsOf(nodes *client.Client) cutSource {
	return func(ctx context.Context, at chain.Position) (*slicing.Cut, error) {
		cut, _, err := h.ask(ctx, nodes, at, false)
		return cut, err
	}
}

// fill passes events on in their order, until something fails.
func (h *homeFeed) fill(ctx context.Context, cuts cutSource, in <-chan api.Event, out chan<- api.Event) error {
	type pending struct {
		event api.Event
		done  chan error
	}
	whole, queue := h.whole != nil, make(chan *pending, slicesAtOnce)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for {
			event, err := receive(ctx, in)
			if err != nil {
				return err
			}
			p := &pending{event, make(chan error, 1)}
			group.Go(func() error { p.done <- h.complete(ctx, cuts, &p.event, whole); return nil })
			if err := send(ctx, queue, p); err != nil {
				return err
			}
		}
	})
	group.Go(func() error {
		for partials := 0; !whole || partials < wholePartials; {
			p, err := receive(ctx, queue)
			if err == nil {
				err = <-p.done
			}
			if isPruned(err) {
				h.whole, err = err, errOtherFeed
			}
			if err == nil {
				err = send(ctx, out, p.event)
			}
			if err != nil {
				return err
			}
			if p.event.Type == api.EventPartial {
				partials++
			}
		}
		h.whole = nil
		return errOtherFeed
	})
	return group.Wait()
}

// explain takes the end of a subscription. If all receipts could not be had, the next one tries slices again.
func (h *homeFeed) explain(err error) error {
	if h.whole == nil || errors.Is(err, errOtherFeed) {
		return err
	}
	refusal := h.whole
	h.whole = nil
	return fmt.Errorf("no node has the home's next slice (%s), and all receipts cannot be had either: %w", describe(refusal), err)
}

func isPruned(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodePruned
}

// complete makes sure that an event has all of the home's receipts.
func (h *homeFeed) complete(ctx context.Context, cuts cutSource, event *api.Event, whole bool) error {
	header := event.Header
	switch {
	case event.Type != api.EventPartial || header == nil:
		return nil
	case header.Count == 0 || !hasHomes(header):
		event.Receipts = nil
		return nil
	case whole:
		return checkWhole(event)
	}
	cut, err := cuts(ctx, event.Position)
	if err != nil {
		return err
	}
	event.Receipts = make([]api.Receipt, len(cut.Receipts))
	for i, r := range cut.Receipts {
		event.Receipts[i] = api.Receipt{Receipt: r, Seq: header.Seq, Block: header.Block, Part: header.Part, Index: cut.Places[i], Time: api.TimeOf(header.Slot)}
	}
	return nil
}

func hasHomes(h *chain.Header) bool { return chain.Protocol(h.Version).Rules().Slices }

func checkWhole(event *api.Event) error {
	receipts := make([]chain.Receipt, len(event.Receipts))
	for i := range receipts {
		receipts[i] = event.Receipts[i].Receipt
	}
	if len(receipts) != int(event.Header.Count) || chain.ReceiptsRoot(receipts) != event.Header.Receipts {
		return fmt.Errorf("%w: a node has left out or altered receipts of partial block %d", chain.ErrProof, event.Position.Seq)
	}
	return nil
}

// ask tries each node until one has proven a slice. If none does, the error is pruned if any has said so.
func (h *homeFeed) ask(ctx context.Context, nodes *client.Client, at chain.Position, withRoster bool) (*slicing.Cut, *slicing.Roster, error) {
	var failure error
	names, first := nodes.NodeNames(), int(h.node.Load())
	for i := range names {
		node := (first + i) % len(names)
		cut, roster, err := h.askNode(ctx, nodes, node, api.SliceParams{Home: h.keeper, Seq: at.Seq, Hash: at.Hash, Roster: withRoster})
		if err == nil {
			h.node.Store(int32(node))
			return cut, roster, nil
		}
		if !isPruned(failure) {
			failure = fmt.Errorf("the slice of partial block %d from %s: %w", at.Seq, redact.URL(names[node]), err)
		}
	}
	return nil, nil, failure
}

func (h *homeFeed) askNode(ctx context.Context, nodes *client.Client, node int, params api.SliceParams) (*slicing.Cut, *slicing.Roster, error) {
	var answer api.Slice
	if err := nodes.CallNode(ctx, node, staleAfter, api.MethodSlice, params, &answer); err != nil {
		return nil, nil, err
	}
	return verifySlice(nodes.Network().ID, params, &answer)
}

func verifySlice(chainID chain.Hash, params api.SliceParams, answer *api.Slice) (cut *slicing.Cut, roster *slicing.Roster, err error) {
	set := slicing.Set{slicing.Home(params.Home)}
	if cut, err = slicing.Verify(answer.Cut, chainID, set); err != nil {
		return nil, nil, err
	} else if cut.Header.Hash != params.Hash {
		return nil, nil, fmt.Errorf("%w: it is of another partial block", chain.ErrProof)
	} else if params.Roster {
		roster, err = slicing.VerifyRoster(answer.Roster, &cut.Header, set)
	}
	return cut, roster, err
}

// learnMembers gives the Writer the roster at its head, if it lacks one. Until a node has that, the index holds only those whom it has seen join.
func (f *follower) learnMembers(ctx context.Context, writer *database.Writer) error {
	nodes, p := f.nodes.Load(), writer.Progress()
	head := chain.Position{Seq: p.OwnSeq(p.Head.Seq), Hash: p.Head.Hash}
	if !writer.LacksRoster() || head.Seq == 0 || !nodes.Network().Protocol.Rules().Slices || time.Since(f.home.rosterAsked) < rosterPause {
		return nil
	}
	_, roster, err := f.home.ask(ctx, nodes, head, true)
	if f.failures.report("learn the home's members", err, f.config.Log); err != nil {
		f.home.rosterAsked = time.Now()
		return nil
	}
	writing, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	return writer.TakeRoster(writing, maps.Keys(maps.Collect(roster.Members())))
}

func receive[T any](ctx context.Context, from <-chan T) (value T, _ error) {
	select {
	case value = <-from:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
