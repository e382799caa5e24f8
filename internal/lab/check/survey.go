package check

import (
	"context"
	"fmt"
	"slices"

	"kestrel/internal/lab/history"
)

// contents says which kinds of record a history has, so that later passes can skip it.
type contents [256]bool

func (c *contents) hasAny(kinds []history.Kind) bool {
	return slices.ContainsFunc(kinds, func(kind history.Kind) bool { return c[kind] })
}

// survey is the first pass. It learns what the execution of the chain must note on its way.
func (c *checker) survey(ctx context.Context, path string) (*contents, error) {
	has, described := new(contents), false
	wanted := func(kind history.Kind) bool {
		has[kind] = true
		return kind == history.KindRun || kind == history.KindFault || kind == history.KindBalance || slices.Contains(chainKinds, kind)
	}
	return has, read(ctx, path, wanted, func(record history.Record) error {
		if run, ok := record.(*history.Run); ok {
			described = true
			return c.describe(run)
		}
		if !described {
			return fmt.Errorf("%w: it does not start by describing its run", ErrIncomplete)
		}
		switch r := record.(type) {
		case *history.Fault:
			c.faults = append(c.faults, r)
		case *history.Balance:
			c.balances.expect(&r.Result)
		case *history.Partial:
			c.rooted[r.Header.StateBlock] = true
			c.lastStateBlock = max(c.lastStateBlock, r.Header.StateBlock)
		}
		return nil
	})
}
