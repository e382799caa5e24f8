// Package requests finds the attempts to pay a shop's request. The shop does not know the payer, so it has no id to ask for.
//
// It keeps a small hash table for each partial block of the last minutes, in memory only. A search walks back from the
// chain's head by the parents' hashes, so a table of a revoked or abandoned branch is never used, and a missing one
// is noticed and made from the history. It only reads the replica. Most of its tests are in package rpc.
package requests

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// keptTables covers a request's lifetime, and a till that returns a minute and a half after that.
const keptTables = uint64((chain.MaxLifetime + 90*time.Second) / chain.PartialInterval)

// Blocks is a node's chain, as in [replica.Blocks].
type Blocks interface {
	Changed() <-chan struct{}
	Tips() replica.Tips
	Header(seq uint64) (*chain.Header, error)
	Frame(seq uint64) (*chain.Frame, error)
	StartBefore(chain.Slot) uint64
}

// Payments returns the receipt that has this index in what Blocks.Frame gives.
type Payments interface {
	ReceiptAt(in chain.Position, index int) (*api.Receipt, error)
}

// An Index holds the tables. It is safe for concurrent use.
type Index struct {
	blocks   Blocks
	payments Payments
	records  Records
	seed     maphash.Seed
	// Questions about old requests have a cache of their own, so that they neither displace nor delay the tills'.
	recent, old cache
}

type cache struct {
	tables [keptTables]atomic.Pointer[table]
	// loading is held to read a partial block from the history, which so takes one core at most.
	loading chan struct{}
}

func (c *cache) get(seq uint64, hash chain.Hash) *table {
	if t := c.tables[seq%keptTables].Load(); t != nil && t.at.Hash == hash {
		return t
	}
	return nil
}

func (c *cache) put(t *table) { c.tables[t.at.Seq%keptTables].Store(t) }

// NewIndex returns an empty index. A [Watcher] keeps it up to date.
func NewIndex(blocks Blocks, payments Payments, records Records) *Index {
	x := &Index{blocks: blocks, payments: payments, records: records, seed: maphash.MakeSeed()}
	x.recent.loading, x.old.loading = make(chan struct{}, 1), make(chan struct{}, 1)
	return x
}

func (x *Index) cacheFor(seq uint64, tips *replica.Tips) *cache {
	if seq+keptTables > tips.Shown.Seq {
		return &x.recent
	}
	return &x.old
}

// load makes a table that the cache lacks. It fails with replica.ErrNotFound if that partial block has left the chain.
func (x *Index) load(ctx context.Context, c *cache, seq uint64, hash chain.Hash) (*table, error) {
	select {
	case c.loading <- struct{}{}:
		defer func() { <-c.loading }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return x.ensure(c, seq, hash)
}

// ensure is load without the wait for a turn.
func (x *Index) ensure(c *cache, seq uint64, hash chain.Hash) (*table, error) {
	if t := c.get(seq, hash); t != nil {
		return t, nil
	}
	frame, err := x.blocks.Frame(seq)
	if err != nil {
		return nil, err
	}
	if frame.Header.Hash != hash {
		return nil, replica.ErrNotFound
	}
	t := newTable(x.seed, frame)
	c.put(t)
	return t, nil
}

// latest returns the tables of so many partial blocks, from the head back. It stops short at one that cannot be read.
func (x *Index) latest(head *chain.Header, count uint64) (tables []*table) {
	for seq, hash := head.Seq, head.Hash; seq > 0 && seq+count > head.Seq; seq-- {
		t, err := x.ensure(&x.recent, seq, hash)
		if err != nil {
			break // A search that needs it will meet the error itself.
		}
		tables, hash = append(tables, t), t.parent
	}
	return tables
}
