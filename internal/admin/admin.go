// Package admin is the operators' side of a restart: it asks the nodes for a base, gathers the validators' consents, and delivers the proof.
package admin

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

// briefly is how long a node may hold a call.
const briefly = 1500 * time.Millisecond

// An Operator speaks to each of a client's nodes. Unlike the client, it follows a restart that has not begun. It is safe for concurrent use.
type Operator struct {
	client *client.Client
	names  []string

	mu    sync.Mutex
	known *chain.Network
}

// Of returns an Operator that works for as long as the client is open.
func Of(c *client.Client) *Operator {
	return &Operator{client: c, names: c.NodeNames(), known: c.Network()}
}

// Network returns the epochs that the operator has verified.
func (o *Operator) Network() *chain.Network {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.known
}

func (o *Operator) learn(proofs []*chain.EpochProof) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	next, err := o.known.Follow(proofs...)
	if err != nil {
		return fmt.Errorf("%w: %w", chain.ErrProof, err)
	}
	o.known = next
	return nil
}

// askAll puts a question to all nodes at once. It returns the answers that it got, and the other nodes' errors.
func askAll[T any](o *Operator, ask func(node int) (T, error)) (answers []T, err error) {
	results, failures := make([]T, len(o.names)), make([]error, len(o.names))
	var all sync.WaitGroup
	for node, name := range o.names {
		all.Go(func() {
			if results[node], failures[node] = ask(node); failures[node] != nil {
				failures[node] = fmt.Errorf("%s: %w", name, failures[node])
			}
		})
	}
	all.Wait()
	for node, result := range results {
		if failures[node] == nil {
			answers = append(answers, result)
		}
	}
	return answers, errors.Join(failures...)
}
