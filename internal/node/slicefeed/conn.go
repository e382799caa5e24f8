package slicefeed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"kestrel/api"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/state/slicing"
	"kestrel/internal/transport/socket"
)

// A Conn is a child's end of a feed. One goroutine calls Next, and any the rest.
type Conn struct {
	socket   *socket.Socket
	received int
}

// Dial asks the node at an API's URL for a feed. The context bounds only the handshake. A refusal comes as an *api.Error, from Dial or from Next.
func Dial(ctx context.Context, dial socket.DialFunc, node string, credentials socket.Credentials, request Request) (*Conn, error) {
	address, err := url.JoinPath(node, Path)
	if err != nil {
		return nil, err
	} else if len(request.Slices) == 0 || len(request.Slices) > MaxSlices {
		return nil, fmt.Errorf("a node follows from 1 to %d slices", MaxSlices)
	}
	limits := socket.Limits{Message: maxDownward, Backlog: socket.Allowance, ReadPatience: time.Minute, WritePatience: time.Minute}
	opened, err := socket.Dial(ctx, dial, address, credentials, limits, subprotocol)
	if refused, ok := errors.AsType[*socket.RefusedError](err); ok {
		return nil, explain(refused)
	} else if err != nil {
		return nil, err
	}
	request.Slices = slicing.NewSet(request.Slices...)
	opened.SendBinary(nil, request.encode())
	return &Conn{socket: opened}, nil
}

func explain(refused *socket.RefusedError) error {
	var answer struct{ Error *api.Error }
	if refused.Code == http.StatusNotFound {
		return fmt.Errorf("the node serves no slices, perhaps because it is of an earlier release: %w", refused)
	} else if json.Unmarshal(refused.Body, &answer) != nil || answer.Error == nil {
		return refused
	}
	answer.Error.Hearsay()
	return answer.Error
}

// Next waits for a Hub, a *Start, a Partial, a *chain.Certificate, a *Status, *Epochs, a *Seal, a Succession, the *api.EndParams of the
// chain's end, or the *fork.Message of a parent that has halted. After an error, Close the connection.
func (c *Conn) Next() (message any, err error) {
	for message == nil {
		var data []byte
		if err = c.socket.Read(func(read []byte, _ bool) { data = bytes.Clone(read) }); err == nil {
			c.received += len(data)
			message, err = decodeDownward(data)
		}
		if err != nil {
			return nil, err
		}
	}
	if refusal, ok := message.(*api.Error); ok {
		return nil, refusal
	}
	return message, nil
}

// Received returns how many bytes Next has read. It belongs to the same goroutine.
func (c *Conn) Received() int { return c.received }

// Arriving reports whether part of a large message has come so lately.
func (c *Conn) Arriving(within time.Duration) bool {
	at := c.socket.Arriving()
	return !at.IsZero() && time.Since(at) < within
}

// Ping asks for a Status whose Echo is this reading of the child's clock, which is not zero. It never waits.
func (c *Conn) Ping(clock time.Duration) {
	if !c.socket.Full() {
		c.socket.SendBinary(nil, appendTime([]byte{kindPing}, clock))
	}
}

// TellFork shows the parent the evidence that has halted the child, once on a connection. It never waits.
func (c *Conn) TellFork(evidence *fork.Message) {
	c.socket.SendBinary(nil, evidence.Append([]byte{kindFork}))
}

// Close ends the feed, and any call of Next.
func (c *Conn) Close() { c.socket.Close() }
