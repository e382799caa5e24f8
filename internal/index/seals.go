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
}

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

// run adds an event for each seal. While sealing is paused, or if the stream is of a fork's other side, it adds none.
func (w sealWatch) run(ctx context.Context, nodes sealSource, events chan<- api.Event) error {
	for {
		select {
		case final := <-w:
			if !nodes.Network().Protocol.Rules().Seals {
				continue
			}
			waiting, cancel := context.WithTimeout(ctx, sealPatience)
			_, err := nodes.AwaitSeal(waiting, final)
			if cancel(); err != nil {
				continue
			}
			select {
			case events <- api.Event{Type: database.EventSealed, Position: final}:
			case <-ctx.Done():
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
