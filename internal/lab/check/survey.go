package check

import (
	"context"
	"fmt"
	"slices"

	"kestrel/internal/lab/history"
)

// A survey is the first pass over one history. It has what the execution of the chain must note on its way.
type survey struct {
	// has says which kinds of record there are, so that later passes can skip the history.
	has [256]bool
	// records are its runs, faults and balances, and stateBlocks those whose roots its headers give.
	records     []history.Record
	stateBlocks []uint64
}

func (s *survey) hasAny(kinds []history.Kind) bool {
	return slices.ContainsFunc(kinds, func(kind history.Kind) bool { return s.has[kind] })
}

func surveyOf(ctx context.Context, path string) (*survey, error) {
	s := new(survey)
	wanted := func(kind history.Kind) bool {
		s.has[kind] = true
		return kind == history.KindRun || kind == history.KindFault || kind == history.KindBalance || slices.Contains(chainKinds, kind)
	}
	return s, read(ctx, path, wanted, func(record history.Record) error {
		if len(s.records) == 0 && record.Kind() != history.KindRun {
			return fmt.Errorf("%w: it does not start by describing its run", ErrIncomplete)
		}
		switch r := record.(type) {
		case *history.Run, *history.Fault, *history.Balance:
			s.records = append(s.records, r)
		case *history.Partial:
			s.stateBlocks = append(s.stateBlocks, r.Header.StateBlock)
		}
		return nil
	})
}

func (c *checker) expect(s *survey) error {
	for _, record := range s.records {
		switch r := record.(type) {
		case *history.Run:
			if err := c.describe(r); err != nil {
				return err
			}
		case *history.Fault:
			c.faults = append(c.faults, r)
		case *history.Balance:
			c.balances.expect(&r.Result)
		}
	}
	for _, block := range s.stateBlocks {
		c.rooted[block], c.lastStateBlock = true, max(c.lastStateBlock, block)
	}
	return nil
}
