package client

import (
	"errors"
	"fmt"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
)

// An openSend is a compact send that the node has not answered yet.
type openSend struct {
	id    chain.ID
	reply func(*api.Payment, error)
}

// Send is Go for kestrel_send without options, given an encoded payment and its purchase's id. It uses the compact
// binary encoding if the node has it, and JSON otherwise. Sends that are made close together travel in one message.
func (c *Conn) Send(id chain.ID, payment []byte, reply func(*api.Payment, error)) {
	if !c.socket.Binary() {
		c.sendJSON(payment, reply)
	} else if err := c.sendCompact(payment, openSend{id, reply}); err != nil {
		reply(nil, err)
	}
}

func (c *Conn) sendJSON(payment []byte, reply func(*api.Payment, error)) {
	c.Go(api.MethodSend, api.SendParams{Payment: payment}, func(result []byte, err error) {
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
	c.sends[c.nextSend] = send
	c.nextSend++
	c.socket.SendRecord(func(b []byte) []byte { return c.sendWriter.Append(b, payment) })
	return nil
}

func (c *Conn) dispatchCompact(answer compact.Answer) error {
	var in incoming
	if answer.Response != nil {
		if err := Decode(answer.Response, &in); err != nil {
			return fmt.Errorf("send %d: %w", answer.Number, err)
		}
	}
	c.mu.Lock()
	send, open := c.sends[answer.Number]
	delete(c.sends, answer.Number)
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
