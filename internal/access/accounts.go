package access

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/bits"
	"sync/atomic"

	"kestrel/chain"
)

// Accounts is a list in one file, in the form of a group's, that is asked about far more strangers than members.
// It is safe for concurrent use. A nil one is empty.
type Accounts struct {
	path string
	// file is Watch's alone.
	file    groupFile
	current atomic.Pointer[sieve]
}

// OpenAccounts reads a list. It returns nil if the path is empty.
func OpenAccounts(path string) (*Accounts, error) {
	if path == "" {
		return nil, nil
	}
	a := &Accounts{path: path}
	_, err := a.reload()
	return a, err
}

func (a *Accounts) reload() (changed bool, _ error) {
	before := a.file.group
	if a.file = a.file.rereadIfTouched("accounts", a.path); a.file.group == before {
		return false, a.file.err
	}
	a.current.Store(newSieve(a.file.group))
	return true, nil
}

// Watch reloads the file until the context ends. While that is missing or has a mistake, the earlier list stays.
func (a *Accounts) Watch(ctx context.Context, log *slog.Logger) {
	if a == nil {
		return
	}
	watch(ctx, a.reload,
		func() { log.Info("read a list again", "file", a.path, "accounts", a.Len()) },
		func(err error) {
			log.Error("cannot read a list, so its earlier accounts stay", "file", a.path, "error", err)
		})
}

// Len counts the accounts.
func (a *Accounts) Len() int {
	if a == nil {
		return 0
	}
	return len(a.current.Load().Members)
}

// Has reports whether an account is listed.
func (a *Accounts) Has(account chain.Address) bool {
	if a == nil {
		return false
	}
	s := a.current.Load()
	word, mask := s.place(account)
	return *word&mask == mask && s.Has(account)
}

// A sieve is a Bloom filter of a group, with all of an account's bits in one word. So 99% of strangers cost one read, of memory that fits a cache.
type sieve struct {
	*Group
	words []uint64
}

func newSieve(g *Group) *sieve {
	s := &sieve{g, make([]uint64, 1<<bits.Len(uint(len(g.Members)/4)))}
	for _, member := range g.Members {
		word, mask := s.place(member)
		*word |= mask
	}
	return s
}

func (s *sieve) place(account chain.Address) (word *uint64, mask uint64) {
	hash := binary.BigEndian.Uint64(account[len(account)-8:])
	return &s.words[hash>>24&uint64(len(s.words)-1)], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}
