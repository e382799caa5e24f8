// Package chaintime keeps the time that the validators agree on, whatever their wall clocks say.
//
// It is pure: its caller reads the host's clocks and carries the messages.
package chaintime

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"kestrel/chain"
)

// Time is one reading of a host's two clocks.
type Time struct {
	// Steady measures elapsed time. It never jumps, and runs on while the process is paused or its host suspended.
	Steady time.Duration
	// Wall counts from 1970, and may be wrong by any amount.
	Wall time.Duration
}

// latestWall is the start of the year 2100, which leaves a chain six years before expiries cease to fit in their 32 bits.
const latestWall = 4_102_444_800 * time.Second

// wall is how a Clock reads Wall. Outside 1970 to 2100 that is certainly wrong, and all that counts is in which direction.
func (t Time) wall() time.Duration { return clamp(t.Wall, 0, latestWall) }

// PPM is a rate in parts per million.
type PPM uint32

func (r PPM) of(d time.Duration) time.Duration { return time.Duration(float64(d) * float64(r) / 1e6) }

const (
	// DefaultDrift is how fast chain time moves towards the wall clocks: 43 seconds a day.
	// Together with peerDrift and a quartz crystal's error it stays under the promised 0.1%.
	DefaultDrift PPM = 500
	// MaxDrift is the fastest drift that operators can ask for, to mend a wrong chain time.
	MaxDrift PPM = 50_000
	// peerDrift is how fast a validator closes a small difference from the others.
	peerDrift PPM = 300

	// DefaultMaxJump is how far beyond its last block a chain may resume after a cold start.
	DefaultMaxJump = 24 * time.Hour
	// NoJumpLimit is the highest value of that limit.
	NoJumpLimit = 50 * 365 * 24 * time.Hour

	// stepThreshold is the least difference from the other validators that is corrected at once.
	stepThreshold = 20 * time.Millisecond
	// closeEnough is a difference that may be only an error of measurement, and is left alone.
	closeEnough = time.Millisecond
	// settleTime is how long a validator refines a time that it took from its peers.
	// The first measurements after a start are the worst.
	settleTime = time.Second
)

// Config is what a Clock is made from. Zero means the default for Drift and MaxJump.
type Config struct {
	// Quorum is how many validators are a majority, and Minority how many a majority can leave out.
	Quorum, Minority int
	// Drift is the fastest drift towards the wall clocks that this validator agrees to.
	// The chain uses the fastest that a majority agrees to.
	Drift   PPM
	MaxJump time.Duration
	// MinJump is how far beyond the floor of its last block a chain resumes at least, after a cold start.
	// The clock never skips to that time. It waits until the wall clocks show it, or until it has counted so far itself.
	MinJump time.Duration
}

// A Clock keeps chain time, in which slots and expiries are counted.
//
// Chain time is the steady clock plus an offset. Wall clocks cannot move it: they only
// make it drift towards them, slowly. The offset first comes from one of three places:
//
//   - the previous process on this host, if that ended a moment ago (see Resume);
//   - the other validators, if any of them has a chain time;
//   - the wall clocks, if none has. That is a cold start.
//
// From then on the clock is running, and its time is passed on to others. A running
// clock steps only to a time that another running clock has certainly had. So the
// validators' times can come together, but can never push each other along.
type Clock struct {
	Config
	offset  time.Duration
	running bool
	// untried says that the time is that of a cold start which has locked nothing, as far as we know. Another may have replaced it.
	untried bool
	// borrowedAt is when we first took the time from peers, or 0.
	borrowedAt time.Duration
	updatedAt  time.Duration
	// least is the lowest offset that fits the floor and the time since we first saw it. That counts up to
	// MinJump, where the leader of a cold start may resume although it started later than we did.
	least time.Duration
	// aloneAt is when we last had no majority in touch.
	aloneAt time.Duration
	// early is as Early returns it. backed says that every majority includes one of the running clocks that we hear.
	early, backed bool
}

// New returns a clock that shows the wall clock's time until it has heard better.
func New(config Config, now Time) *Clock {
	config.Drift = min(cmp.Or(config.Drift, DefaultDrift), MaxDrift)
	config.MaxJump = min(cmp.Or(config.MaxJump, DefaultMaxJump), NoJumpLimit)
	return &Clock{Config: config, offset: now.wall() - now.Steady, least: -now.Steady, updatedAt: now.Steady, aloneAt: now.Steady}
}

// Resume starts the clock at a time that the previous process on this host has handed on.
func (c *Clock) Resume(now Time, chainTime time.Time) {
	c.offset, c.running = time.Duration(chainTime.UnixNano())-now.Steady, true
}

// Start fixes the present estimate as the chain's time. If that is still a guess, this is a cold start,
// which only a leader may make: two validators' guesses can differ by as much as their wall clocks.
func (c *Clock) Start() { c.untried, c.running = c.untried || c.Guessing(), true }

// Guessing reports whether the time comes from the wall clocks alone, and not from a running clock.
func (c *Clock) Guessing() bool { return !c.running && c.borrowedAt == 0 }

// Early reports whether the chain must wait before it resumes, because MinJump may not have passed since the last block.
// It need not if every majority includes a clock that is running. Fewer may all have missed a cold start, and so be behind.
// The wait ends when the clocks that we go by say that MinJump has passed, or else when we have seen it pass ourselves.
func (c *Clock) Early() bool { return !c.running && c.early }

// MayStart reports whether a leader may turn its guess into the chain's time, given the floor of its log as it is now.
// The end of Early does not settle that, because a newer block can turn up afterwards.
func (c *Clock) MayStart(steady, floor time.Duration) bool {
	return floor == 0 || steady+c.offset >= floor+c.MinJump
}

// Running reports whether the clock has been started, and so no longer follows the wall clocks.
func (c *Clock) Running() bool { return c.running }

// Tried reports whether the clock is running, at a time that has led to a lock. Only such a time is worth handing on to the next process.
func (c *Clock) Tried() bool { return c.running && !c.untried }

// At returns the chain time at a steady time.
func (c *Clock) At(steady time.Duration) time.Time { return time.Unix(0, int64(steady+c.offset)) }

// SteadyAt returns the steady time at a chain time.
func (c *Clock) SteadyAt(t time.Time) time.Duration { return time.Duration(t.UnixNano()) - c.offset }

// A Report is what a validator tells its peers about time.
type Report struct {
	// Wall and Chain are the sender's wall clock and chain time when it sent the report.
	Wall, Chain time.Duration
	// Running says that Chain is the chain's time, and not a guess. Untried says that it has led to no lock yet.
	Running, Untried bool
	// Floor is the earliest chain time that fits the sender's newest partial block, or 0 if it has none.
	Floor time.Duration
	Drift PPM
}

// Report returns what to tell the peers now.
func (c *Clock) Report(now Time, floor time.Duration) Report {
	return Report{Wall: now.wall(), Chain: max(now.Steady+c.offset, 0), Running: c.running, Untried: c.running && c.untried && floor > 0, Floor: floor, Drift: c.Drift}
}

// Append appends the report. A floor is a whole number of slots, so its last bit is free for Untried, which earlier builds take for a nanosecond.
func (r *Report) Append(b []byte) []byte {
	floor := r.Floor
	if r.Untried {
		floor |= 1
	}
	for _, d := range []time.Duration{r.Wall, r.Chain, floor} {
		b = binary.BigEndian.AppendUint64(b, uint64(d))
	}
	return binary.BigEndian.AppendUint32(chain.AppendBool(b, r.Running), uint32(r.Drift))
}

// Read reads what Append wrote.
func (r *Report) Read(d *chain.Decoder) {
	r.Wall, r.Chain, r.Floor = ReadDuration(d), ReadDuration(d), ReadDuration(d)
	r.Running, r.Drift = d.Bool(), PPM(d.Uint32())
	r.Untried, r.Floor = r.Floor&1 != 0, r.Floor&^1
	d.Require(r.Drift <= MaxDrift, "drift out of range")
}

// ReadDuration reads a duration that is small enough to add to another.
func ReadDuration(d *chain.Decoder) time.Duration {
	n := d.Uint64()
	d.Require(n < 1<<62, "duration out of range")
	return time.Duration(n)
}

// A Reading is a live peer's latest report, placed on our own steady clock.
type Reading struct {
	Report
	// SentAt is when the report was made, give or take Error, which is half a round trip.
	SentAt, Error time.Duration
}

func (r *Reading) chainOffset() time.Duration { return r.Chain - r.SentAt }
func (r *Reading) wallOffset() time.Duration  { return r.Wall - r.SentAt }

// Update adjusts the clock to the live peers' readings. floor is as in Report:
// whatever anyone says, chain time never falls behind the blocks that we hold.
//
// resuming says that the chain has locked nothing since this process started. Whoever leads it next may hold
// a later block than we do, which we must be able to accept. So the peers' floors then count as well.
func (c *Clock) Update(now Time, floor time.Duration, peers []Reading, resuming bool) {
	// One dishonest validator must not be able to send the chain far into the future.
	horizon := max(now.wall(), floor) + c.MaxJump
	all := append(slices.Clip(peers), Reading{Report: c.Report(now, floor), SentAt: now.Steady})
	for _, r := range peers {
		if resuming && r.Floor <= horizon {
			floor = max(floor, r.Floor)
		}
	}
	if len(all) < c.Quorum {
		c.aloneAt = now.Steady
	} else {
		believed := c.majorityHorizon(floor, all)
		horizon = min(horizon, believed)
		if now.Steady+c.offset > believed { // no majority would vote at this time, so the chain needs a cold start
			c.running, c.borrowedAt = false, 0
		}
	}
	if c.least = clamp(c.least, floor-now.Steady, floor+c.MinJump-now.Steady); !resuming && (c.running || c.backed) {
		c.least = floor - now.Steady // or it would hold up a drift backwards, and keep a liar's floor
	}
	overruled := passOverUntried(all, c.Quorum)
	if !c.running {
		c.estimate(now, floor, horizon, all)
	} else if len(all) >= c.Quorum {
		c.follow(now.Steady-c.updatedAt, all)
		c.untried = c.untried && resuming && !overruled
	}
	c.offset, c.updatedAt = max(c.offset, c.least), now.Steady
}

// passOverUntried takes the untried times for guesses if any other has led to a lock, and reports that. Those of a majority are about to do so too.
func passOverUntried(all []Reading, quorum int) bool {
	untried := slices.DeleteFunc(slices.Clone(all), func(r Reading) bool { return !r.Untried })
	if len(untried) >= quorum || !slices.ContainsFunc(all, func(r Reading) bool { return r.Running && !r.Untried }) {
		return false
	}
	for i := range all {
		all[i].Running = all[i].Running && !all[i].Untried
	}
	return true
}

// majorityHorizon returns the latest time that a majority would believe.
func (c *Clock) majorityHorizon(floor time.Duration, all []Reading) time.Duration {
	known, _ := majorityRange(column(all, func(r *Reading) time.Duration {
		if r.Running {
			return max(r.Wall, r.Chain)
		}
		return r.Wall
	}), c.Quorum)
	return max(known, floor) + c.MaxJump
}

// estimate finds the chain's time after a start.
func (c *Clock) estimate(now Time, floor, horizon time.Duration, all []Reading) {
	var running []time.Duration
	untried := true
	for _, r := range all {
		if r.Running && r.Chain <= horizon {
			running, untried = append(running, r.chainOffset()), untried && r.Untried
		}
	}
	if len(running) == 0 && c.untried { // whoever chose that time has lost it, and may choose another
		c.borrowedAt, c.untried = 0, false
	}
	switch {
	case len(running) > 0:
		c.offset, c.borrowedAt, c.untried = median(running), cmp.Or(c.borrowedAt, now.Steady), untried
	case c.borrowedAt == 0 && len(all) >= c.Quorum:
		c.offset = c.coldStart(now, floor, all)
	}
	// The second condition keeps a liar from prolonging the wait, by reporting ever later floors.
	hasPassed := now.Steady+max(c.offset, c.least) >= floor+c.MinJump || now.Steady-c.aloneAt >= c.MinJump
	c.backed = len(running) > c.Minority
	c.early = floor > 0 && !c.backed && !hasPassed
	// A time that is passed on too soon would make one clock look like many.
	c.running = c.borrowedAt != 0 && now.Steady-c.borrowedAt >= settleTime && !c.early && (c.backed || len(all) >= c.Quorum)
}

// coldStart returns the offset that the wall clocks give. In doubt it errs on the early
// side, because chain time can be set forward at once, but can never be set back.
func (c *Clock) coldStart(now Time, floor time.Duration, all []Reading) time.Duration {
	offset, _ := majorityRange(column(all, (*Reading).wallOffset), c.Quorum)
	if floor > 0 {
		offset = min(offset, floor+c.MaxJump-now.Steady)
	}
	return offset
}

// follow keeps a running clock with the other running clocks, and lets it drift towards the wall clocks.
func (c *Clock) follow(elapsed time.Duration, all []Reading) {
	drift, _ := majorityRange(column(all, func(r *Reading) PPM { return r.Drift }), c.Quorum)
	reached, notPassed := majorityRange(column(all, (*Reading).wallOffset), c.Quorum)
	running := slices.DeleteFunc(all, func(r Reading) bool { return !r.Running })

	earliest := median(column(running, func(r *Reading) time.Duration { return r.chainOffset() - r.Error }))
	latest := median(column(running, func(r *Reading) time.Duration { return r.chainOffset() + r.Error }))
	if certain := clamp(c.offset, earliest, latest); (certain - c.offset).Abs() > stepThreshold {
		c.offset = certain
		return
	}
	toPeers := median(column(running, (*Reading).chainOffset)) - c.offset
	if toPeers.Abs() < closeEnough {
		toPeers = 0
	}
	toWalls := clamp(c.offset, reached, notPassed) - c.offset
	c.offset += clamp(toPeers, -peerDrift.of(elapsed), peerDrift.of(elapsed)) + clamp(toWalls, -drift.of(elapsed), drift.of(elapsed))
}

// majorityRange returns the highest value that a majority has reached, and the lowest that a
// majority has not passed. If only a minority is wrong, the true value lies between the two.
// A median would not do: wrong clocks can be few among all validators, and most among the live ones.
func majorityRange[T cmp.Ordered](values []T, quorum int) (reached, notPassed T) {
	slices.Sort(values)
	return values[len(values)-quorum], values[quorum-1]
}

// median returns the lower of two middle values, so that both halves of a tie choose the same.
func median(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func column[T any](readings []Reading, field func(*Reading) T) []T {
	values := make([]T, len(readings))
	for i := range readings {
		values[i] = field(&readings[i])
	}
	return values
}

func clamp(value, low, high time.Duration) time.Duration { return min(max(value, low), high) }
