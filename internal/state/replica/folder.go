package replica

import (
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/store"
)

// A folder is what every part of a replica is given. It never changes.
type folder struct {
	genesis *genesis.Genesis
	store   *store.Store
	options Options
}

// load decodes a row, or returns nil if there is none.
func load[T any, P interface {
	*T
	Read(*chain.Decoder)
}](f *folder, table store.Table, n uint64) (*T, error) {
	row, err := f.store.Get(table, n)
	if row == nil {
		return nil, err
	}
	value, err := chain.Decode[T, P](row)
	return value, f.damaged(err)
}

// damaged turns an error about stored bytes into a failure of the store, which stops the node.
func (f *folder) damaged(err error) error {
	if err == nil {
		return nil
	}
	return f.store.Fail(fmt.Errorf("%w: %w", store.ErrCorrupt, err))
}

// sideBySide makes the calls for 0 to n-1, at once if the options allow.
func (f *folder) sideBySide(n int, call func(i int)) {
	if f.options.SideBySide != nil {
		f.options.SideBySide(n, call)
		return
	}
	for i := range n {
		call(i)
	}
}
