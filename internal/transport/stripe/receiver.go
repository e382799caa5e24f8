package stripe

import (
	"context"
	"errors"
	"net"
	"sync"

	"kestrel/internal/transport/link"
)

// maxAssembling bounds the memory of the messages that wait for pieces, in largest messages.
const maxAssembling = 2

// A Receiver is the end of a link that gets what a Sender sends. Its own messages go on the main link as they are.
type Receiver struct {
	main       *link.Link
	maxMessage int
	receive    func(message []byte) error

	// The mutex is held during receive, so a slow receiver slows every subflow.
	mutex      sync.Mutex
	delivered  uint64
	onMain     uint64 // how many messages have arrived on the main link
	assemblies map[uint64]*assembly
	assembling int // the sum of their costs
	failure    error
}

// NewReceiver returns a Receiver that will call receive with one message at a time, in order.
func NewReceiver(main *link.Link, maxMessage int, receive func(message []byte) error) *Receiver {
	return &Receiver{main: main, maxMessage: maxMessage, receive: receive, assemblies: map[uint64]*assembly{}}
}

// Run runs the main link until it or any subflow ends, and says why. Nothing is delivered after it has returned.
func (r *Receiver) Run(ctx context.Context) error {
	return r.fail(r.main.Run(ctx, r.takeWhole))
}

// Join runs a subflow until it or the context ends.
func (r *Receiver) Join(ctx context.Context, subflow *link.Link) {
	_ = r.fail(subflow.Run(ctx, func(record []byte) error { return r.takePiece(subflow, record) })) // Run reports it
}

// fail ends the link, and returns the first failure.
func (r *Receiver) fail(err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failure == nil {
		r.failure = err
	}
	r.main.Close()
	return r.failure
}

func (r *Receiver) takeWhole(message []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if message[0] == control {
		return r.acknowledge(r.main)
	}
	if r.onMain++; r.onMain <= r.delivered {
		return nil // it was sent again in pieces, which came first
	}
	if err := r.deliver(message); err != nil {
		return err
	}
	return r.deliverComplete()
}

func (r *Receiver) takePiece(from *link.Link, record []byte) error {
	p, err := decodePiece(record, r.maxMessage)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if p.number >= r.delivered {
		if err := r.keep(p); err != nil {
			return err
		}
		if err := r.deliverComplete(); err != nil {
			return err
		}
	}
	return r.acknowledge(from)
}

func (r *Receiver) keep(p piece) error {
	a := r.assemblies[p.number]
	if a == nil {
		a = &assembly{shape: p.shape}
		if r.assembling+a.cost() > maxAssembling*r.maxMessage {
			return errors.New("too many messages are incomplete")
		}
		r.assemblies[p.number] = a
		r.assembling += a.cost()
	}
	return a.add(p)
}

func (r *Receiver) deliverComplete() error {
	for a := r.assemblies[r.delivered]; a != nil && a.complete(); a = r.assemblies[r.delivered] {
		message, err := a.message()
		if err == nil {
			err = r.deliver(message)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Receiver) deliver(message []byte) error {
	if r.failure != nil {
		return r.failure
	}
	if a := r.assemblies[r.delivered]; a != nil {
		r.assembling -= a.cost()
		delete(r.assemblies, r.delivered)
	}
	r.delivered++
	r.failure = r.receive(message)
	return r.failure
}

func (r *Receiver) acknowledge(on *link.Link) error {
	if !on.Send(encodeAck(r.delivered)) {
		return net.ErrClosed
	}
	return nil
}
