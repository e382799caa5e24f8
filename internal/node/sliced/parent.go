package sliced

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/internal/limit"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/protocol/tree"
)

const (
	// silentAfter is how long a parent's feed may say nothing, before the questions that wait there go to another.
	silentAfter = 3 * tree.Heartbeat
	// liarRest is how long a parent that has lied is neither followed nor asked, and failedRest how long one that has not answered is asked last.
	liarRest, failedRest = 10 * time.Second, 10 * time.Second
	// laggingAge is the age from which a parent counts as cut off from the chain.
	laggingAge = time.Second
	// detour is how much further from the chain than another parent a full one may be, and still be asked first.
	detour = 100 * time.Millisecond
)

// A parent outlasts its connections.
type parent struct {
	dialler
	// heard is when its feed last said anything. fed leaves out what may come before a refusal, and keptUp is when it last seemed current.
	heard, fed, keptUp limit.LastSeen
	// lied is when it was last caught.
	lied     limit.LastSeen
	distance distance
	// lacksAfter is the node's lock when it last offered to skip what follows. Only its feed uses gap.
	lacksAfter atomic.Uint64
	gap        gap
	// full says that its feed is known not to be a hub's.
	full atomic.Bool
	// trouble says why its feed last ended.
	trouble atomic.Pointer[string]
}

func (p *parent) isShunned() bool { return p.lied.Within(liarRest) }
func (p *parent) isSilent() bool  { return !p.heard.Within(silentAfter) }
func (p *parent) isUnfed() bool   { return !p.fed.Within(silentAfter) }
func (p *parent) keepsUp() bool   { return p.keptUp.Within(silentAfter) }

// mayAnswer reports whether a call can be left to it.
func (p *parent) mayAnswer() bool { return !p.isSilent() && p.unreached.Load() == nil }

func (p *parent) isCurrent() bool { return p.mayAnswer() && p.keepsUp() }

// rank is lowest for the parent to ask first. A full node comes before a hub, which may have this node as its own parent, unless it is far.
func (p *parent) rank(witness string, all []*parent) (rank int) {
	failing := p.failed.Within(failedRest) || p.unreached.Load() != nil
	far := slices.ContainsFunc(all, func(other *parent) bool { return other.keepsUp() && p.distance.exceeds(&other.distance, detour) })
	for _, drawback := range []bool{p.isSilent(), failing, !p.keepsUp(), !p.full.Load() || far, p.url != witness} {
		if rank *= 2; drawback {
			rank++
		}
	}
	return rank
}

// hopsFor returns the number to state to the parent for a call. A full node needs none.
func (p *parent) hopsFor(ctx context.Context) (int, *api.Error) {
	if p.full.Load() {
		return 0, nil
	}
	return slicefeed.NextHop(ctx)
}

// A distance is the round trip to a parent plus the age of its word. That includes a hub's own way to the chain,
// so a hub that is fed through this node never seems the nearer. Only the parent's feed calls hear.
type distance struct {
	// measured is zero, or the lesser of two measurements in a row, since an echo may have waited behind a partial block.
	measured atomic.Int64
	last     time.Duration
	// ages are those of the latest statuses. The least is that of one which came with news.
	ages [4]time.Duration
}

func (d *distance) hear(now time.Duration, s *slicefeed.Status) {
	copy(d.ages[1:], d.ages[:])
	if d.ages[0] = min(s.Age, tree.MaxAge); s.Echo > 0 && s.Echo <= now {
		latest := max(now-s.Echo+slices.Min(d.ages[:]), 1)
		d.measured.Store(int64(min(latest, d.last)))
		d.last = latest
	}
}

func (d *distance) exceeds(other *distance, by time.Duration) bool {
	theirs := other.measured.Load()
	return theirs > 0 && d.measured.Load() > theirs+int64(by)
}
