package load

import (
	"sync"

	"kestrel/chain"
)

// A book holds the purchases that have not ended, so that memory follows the
// rate and not the length of a run.
type book [256]shard

type shard struct {
	sync.Mutex
	purchases map[chain.ID]*purchase
}

func newBook() *book {
	b := new(book)
	for i := range b {
		b[i].purchases = make(map[chain.ID]*purchase)
	}
	return b
}

// lock locks and returns the shard of a purchase.
func (b *book) lock(id chain.ID) *shard {
	s := &b[id[4]] // the first byte after the expiry
	s.Lock()
	return s
}

// visit calls the function for every purchase, with its shard locked.
func (b *book) visit(visit func(*shard, *purchase)) {
	for i := range b {
		s := &b[i]
		s.Lock()
		for _, p := range s.purchases {
			visit(s, p)
		}
		s.Unlock()
	}
}
