package load

import (
	"cmp"
	"slices"
	"time"
)

// Finals lists when any client first heard that each block was final, in order of block and of time.
// A block is left out if a later one was heard of first.
type Finals []Final

// A Final is the first news that a block is final.
type Final struct {
	Block uint64        `json:"block"`
	At    time.Duration `json:"at"`
}

// add notes news of a block. The news must come in order of time.
func (f *Finals) add(news Final) {
	if len(*f) == 0 || news.Block > (*f)[len(*f)-1].Block {
		*f = append(*f, news)
	}
}

// merge adds what another host's clients heard, and keeps the earlier news of each block.
func (f *Finals) merge(other Finals) {
	all := slices.Concat(*f, other)
	slices.SortStableFunc(all, func(a, b Final) int { return cmp.Compare(a.At, b.At) })
	*f = nil
	for _, news := range all {
		f.add(news)
	}
}

// FirstAfter returns when the first new final block was heard of, at or after a time.
func (f Finals) FirstAfter(at time.Duration) (time.Duration, bool) {
	if i := slices.IndexFunc(f, func(news Final) bool { return news.At >= at }); i >= 0 {
		return f[i].At, true
	}
	return 0, false
}

// longestGap returns the longest time between two final blocks since the load began.
// If the chain stopped for good, the time from its last block to the load's end counts as a gap.
func (f Finals) longestGap(end time.Duration) time.Duration {
	var longest, previous time.Duration
	for _, news := range f {
		longest, previous = max(longest, news.At-previous), max(previous, news.At)
	}
	return max(longest, end-previous)
}

// longestGapIn returns the longest time between two final blocks that overlaps a span of time.
// If the chain stopped for good, the last gap ends with the span.
func (f Finals) longestGapIn(from, until time.Duration) (longest Gap) {
	var previous time.Duration
	for _, news := range append(slices.Clip(f), Final{At: until}) {
		if gap := (Gap{previous, news.At}); gap.Until > from && gap.From < until && gap.length() > longest.length() {
			longest = gap
		}
		previous = news.At
	}
	return longest
}
