package client

// This file is all that the client takes on the word of nodes in place of a proof: an expiry or an act's fate before version 5 of
// the protocol, the expiry of a request that the ledger does not remember, and that an account has never been frozen.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
)

// ErrUnproven leaves a purchase, a request or an act undecided. One node has answered, but the chain has no proof of
// that answer, and no other of the client's nodes can confirm it. Name a second node, or ask an index.
var ErrUnproven = errors.New("that has no proof, and no second node can confirm it")

var (
	errUnprovenExpiry = fmt.Errorf("one node says that it expired, but %w", ErrUnproven)
	errUnconfirmed    = errors.New("only one node says so")
)

// A quorum collects the nodes that give one answer. They are known by their names, so one that is listed twice does not confirm itself.
type quorum struct {
	// unable are those that lack the history or the method to tell.
	said, unable []string
}

// hear takes a node's word, and returns nil once that is another's too. Until then it fails with errUnconfirmed, or
// with alone if no other can tell. One that is out of reach may be able to.
func (q *quorum) hear(nodes *pool, node int, alone error) error {
	if q.said = with(q.said, nodes.name(node)); len(q.said) > 1 {
		return nil
	}
	for other := range nodes.config.URLs {
		if name := nodes.name(other); name != q.said[0] && !slices.Contains(q.unable, name) {
			return errUnconfirmed
		}
	}
	return alone
}

// witnessExpiry is confirmExpiry without a proof of absence, once a final block is past the expiry.
func (t *tour) witnessExpiry(ctx context.Context, l *link, expiry chain.Expiry, wanted chain.Level) error {
	if wanted == chain.Sealed {
		if err := t.nodes.proveSealedPast(ctx, l, expiry); err != nil {
			return err
		}
	}
	return t.absence.hear(t.nodes, l.node, errUnprovenExpiry)
}

func with(set []string, name string) []string {
	if slices.Contains(set, name) {
		return set
	}
	return append(set, name)
}
