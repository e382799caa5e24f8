package index

import (
	"context"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
)

// sealPatience ends the wait for one seal, which no node in reach may be able to prove. The seal of any later block covers it.
const sealPatience = 5 * time.Second

// A sealSource is the part of a client that proves seals.
type sealSource interface {
	Network() *chain.Network
	AwaitSeal(context.Context, chain.Position) (*chain.SealProof, error)
	Status(context.Context) (api.Status, error)
}

// A lookBack is database.DB.UnsealedUpTo.
type lookBack func(ctx context.Context, seq uint64) (_ chain.Position, found bool)

// A sealWatch verifies the seals of the stream's final blocks, beside the stream. It holds the latest that it has yet to ask about.
type sealWatch chan chain.Position

// pass hands an event of the stream to the writer, and notes it if it is final. Only one goroutine may call it.
func (w sealWatch) pass(ctx context.Context, event api.Event, events chan<- api.Event) error {
	if event.Type == database.EventSealed {
		return errors.New("a node has called a block sealed, without a proof")
	}
	select {
	case events <- event:
	case <-ctx.Done():
		return ctx.Err()
	}
	if event.Type == api.EventFinal {
		select {
		case <-w:
		default:
		}
		w <- event.Position
	}
	return nil
}

// run adds an event for each seal. If the stream is of a fork's other side, it adds none. It reports why each block has no seal, or nil.
func (w sealWatch) run(ctx context.Context, nodes sealSource, stored lookBack, events chan<- api.Event, report func(error)) error {
	for {
		select {
		case final := <-w:
			if !nodes.Network().Protocol.Rules().Seals {
				continue
			}
			failure := awaitSeal(ctx, nodes, final)
			if ctx.Err() == nil {
				report(failure)
			}
			sealed, ok := final, failure == nil
			if !ok {
				sealed, ok = sealedBefore(ctx, nodes, stored, final)
			}
			if !ok {
				continue
			}
			select {
			case events <- api.Event{Type: database.EventSealed, Position: sealed}:
			case <-ctx.Done():
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func awaitSeal(ctx context.Context, nodes sealSource, at chain.Position) error {
	ctx, cancel := context.WithTimeout(ctx, sealPatience)
	defer cancel()
	_, err := nodes.AwaitSeal(ctx, at)
	return err
}

// sealedBefore finds the last seal before a pause, which the stream may have passed unasked. A node's status only says where to look.
func sealedBefore(ctx context.Context, nodes sealSource, stored lookBack, final chain.Position) (chain.Position, bool) {
	ctx, cancel := context.WithTimeout(ctx, sealPatience)
	defer cancel()
	status, err := nodes.Status(ctx)
	if err != nil {
		return chain.Position{}, false
	}
	at, found := stored(ctx, min(status.Sealed.Seq, final.Seq))
	return at, found && at != final && awaitSeal(ctx, nodes, at) == nil
}
