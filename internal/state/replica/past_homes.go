package replica

import (
	"slices"
	"sync"

	"kestrel/internal/state/slicing"
)

// mostPastHomes is small, since a directory that was turned far back shares little memory with today's.
const mostPastHomes = 4

// pastHomes keeps the directories that children which are catching up have come to. Without them,
// each of their steps would take back every move from there to the present.
type pastHomes struct {
	mu sync.Mutex
	// kept has the least recently used first.
	kept []homesAfter
}

type homesAfter struct {
	seq   uint64
	homes *slicing.Directory
}

// keep takes the directory after a final partial block, in place of the one before that.
func (p *pastHomes) keep(seq uint64, homes *slicing.Directory) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept = append(slices.DeleteFunc(p.kept, func(old homesAfter) bool { return old.seq == seq || old.seq+1 == seq }), homesAfter{seq, homes})
	p.kept = slices.Delete(p.kept, 0, max(len(p.kept)-mostPastHomes, 0))
}

// nearest returns the first directory at or after a seq, or nil.
func (p *pastHomes) nearest(seq uint64) *slicing.Directory {
	p.mu.Lock()
	defer p.mu.Unlock()
	var best homesAfter
	for _, each := range p.kept {
		if each.seq >= seq && (best.homes == nil || each.seq < best.seq) {
			best = each
		}
	}
	return best.homes
}

func (p *pastHomes) forgetBefore(seq uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept = slices.DeleteFunc(p.kept, func(old homesAfter) bool { return old.seq < seq })
}
