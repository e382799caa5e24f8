package client

import (
	"errors"
	"fmt"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
	"kestrel/internal/retry"
)

// An openSend is a compact send that the node has not answered yet.
type openSend struct {
	id    chain.ID
	reply func(*api.Payment, error)
}

// Send is Go for kestrel_send without options, given an encoded payment and its purchase's id. It uses the compact
// binary encoding if the node has it, and JSON otherwise. Sends that are made close together travel in one message.
//
// It queues the payment however long the queue is. A gateway asks BackedUp first.
func (c *Conn) Send(id chain.ID, payment []byte, reply func(*api.Payment, error)) {
	if !c.socket.Binary() {
		c.sendJSON(payment, reply)
	} else if err := c.sendCompact(payment, openSend{id, reply}); err != nil {
		reply(nil, err)
	}
}

// BackedUp reports whether the node or the way to it is not keeping up with this connection's sends, so that
// a further one would wait more than 300 ms longer than usual. A new purchase is then better sent through another validator.
func (c *Conn) BackedUp() bool { return c.backedUp(false) }

// BackedUpForRepeats is BackedUp for a purchase that has been refused before. It says so sooner, which leaves room for new ones.
func (c *Conn) BackedUpForRepeats() bool { return c.backedUp(true) }

func (c *Conn) backedUp(repeat bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.backlog.Room(0, repeat, uptime()) == retry.BackedUp
}

// room returns what reserve would. Nothing is to be waited for on a connection that has ended.
func (c *Conn) room(repeat bool) retry.Room {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return retry.Free
	}
	return c.backlog.Room(c.reserved, repeat, uptime())
}

// reserve keeps a place for a send that is still to be signed, if there is room. The caller must then release it.
func (c *Conn) reserve(repeat bool) retry.Room {
	c.mu.Lock()
	defer c.mu.Unlock()
	room := c.backlog.Room(c.reserved, repeat, uptime())
	if room == retry.Free {
		c.reserved++
	}
	return room
}

func (c *Conn) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reserved--
}

// sendJSON is Send for a node without the compact encoding.
func (c *Conn) sendJSON(payment []byte, reply func(*api.Payment, error)) {
	c.mu.Lock()
	number := c.backlog.Sent(uptime())
	c.mu.Unlock()
	c.Go(api.MethodSend, api.SendParams{Payment: payment}, func(result []byte, err error) {
		c.mu.Lock()
		if !errors.Is(err, ErrBacklog) { // That is no answer, and says nothing about the sends before it.
			c.backlog.Answered(number, uptime())
		}
		c.mu.Unlock()
		reply(decodePayment(result, err))
	})
}

func decodePayment(result []byte, err error) (*api.Payment, error) {
	if err != nil {
		return nil, err
	}
	answer := new(api.Payment)
	if err := Decode(result, answer); err != nil {
		return nil, err
	}
	return answer, nil
}

// sendCompact holds the lock while it queues the send, because a send's number is its place on the wire.
func (c *Conn) sendCompact(payment []byte, send openSend) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.checkRoom(); err != nil {
		return err
	}
	c.counts.made++
	c.sends[c.backlog.Sent(uptime())] = send
	c.socket.SendRecord(func(b []byte) []byte { return c.sendWriter.Append(b, payment) })
	return nil
}

func (c *Conn) dispatchCompact(answer compact.Answer) error {
	if answer.Payment != nil || answer.Absence != nil {
		return c.dispatchRecord(answer)
	}
	var in incoming
	if answer.Response != nil {
		if err := Decode(answer.Response, &in); err != nil {
			return fmt.Errorf("send %d: %w", answer.Number, err)
		}
	}
	c.mu.Lock()
	send, open := c.sends[answer.Number]
	if open {
		delete(c.sends, answer.Number)
		c.counts.noteAnswer()
		c.backlog.Answered(answer.Number, c.counts.answeredAt)
	}
	c.mu.Unlock()
	switch {
	case !open:
		return errors.New("the node answered a send that was not made")
	case answer.Acceptance != nil:
		send.reply(&api.Payment{ID: send.id, State: api.StateAccepted, Acceptance: answer.Acceptance, AsOf: answer.AsOf}, nil)
	case answer.Error != nil:
		send.reply(nil, answer.Error)
	case in.Error != nil:
		send.reply(nil, in.Error)
	default:
		send.reply(decodePayment(in.Result, nil))
	}
	return nil
}
