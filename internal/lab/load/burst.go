package load

import (
	"math/rand/v2"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/scenario"
)

// In a bursty schedule one lane gets hotShare of the purchases, for hotTime.
const hotShare, hotTime = 0.5, 5 * time.Second

// WithBursts returns the same purchases, unevenly spread over time and the lanes.
//
// A burst is like a gateway's batch. Its purchases are held back over a period, and are
// then all sent to one lane: the hot one and a random one in turn. Their waits count from then.
func (s Schedule) WithBursts(bursts scenario.Bursts, seed uint64, validators int) Schedule {
	if bursts.Size == 0 {
		return s
	}
	rows := 0
	for range s.Rows {
		rows++
	}
	heldShare := float64(bursts.Size) * float64(s.Duration) / float64(bursts.Every) / float64(rows) / (1 - repeatShare) * (1 + repeatShare)
	return Schedule{Duration: s.Duration, Rows: func(yield func(Row) bool) {
		g := gateway{random: rand.New(rand.NewPCG(seed, 1)), validators: validators, every: bursts.Every, end: s.Duration - 1}
		if bursts.Pinned {
			g.hot, g.hotUntil = chain.Validator(bursts.Lane%validators), s.Duration
		}
		g.plan()
		for row := range s.Rows {
			if !g.flush(row.At, yield) {
				return
			}
			if row.Rows == 1 { // a repeat names its first row's time and lane
				if g.random.Float64() < heldShare {
					g.held = append(g.held, row)
					continue
				}
				if g.random.Float64() < hotShare {
					row = row.moved(row.At, g.hotLane(row.At))
				}
			}
			if !yield(row) {
				return
			}
		}
		g.flush(g.end, yield)
	}}
}

func (r Row) moved(at time.Duration, lane chain.Validator) Row {
	r.At, r.First, r.Validator, r.Entry = at, at, lane, lane
	return r
}

// A gateway holds purchases back, and sends them in bursts.
type gateway struct {
	random     *rand.Rand
	validators int
	every, end time.Duration

	held []Row
	// The next burst has this number, from 1, and is due at dueAt.
	number int
	dueAt  time.Duration

	hot      chain.Validator
	hotUntil time.Duration
}

func (g *gateway) anyLane() chain.Validator { return chain.Validator(g.random.IntN(g.validators)) }

func (g *gateway) hotLane(now time.Duration) chain.Validator {
	if now >= g.hotUntil {
		g.hot, g.hotUntil = g.anyLane(), now+hotTime
	}
	return g.hot
}

// plan puts the next burst somewhere in the last quarter of its period, so that bursts keep no step with the chain's beat.
func (g *gateway) plan() {
	g.number++
	g.dueAt = min(time.Duration((float64(g.number)-g.random.Float64()/4)*float64(g.every)), g.end)
}

// flush sends the burst if it is due, and reports false if yield did.
func (g *gateway) flush(now time.Duration, yield func(Row) bool) bool {
	if now < g.dueAt {
		return true
	}
	lane := g.hotLane(g.dueAt)
	if g.number%2 == 0 {
		lane = g.anyLane()
	}
	for _, row := range g.held {
		if !yield(row.moved(g.dueAt, lane)) {
			return false
		}
	}
	for g.held = nil; g.dueAt <= now && g.dueAt < g.end; {
		g.plan()
	}
	return true
}
