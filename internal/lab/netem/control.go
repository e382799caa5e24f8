package netem

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/scenario"
)

// A Control changes an emulated network while its nodes run. It is safe for concurrent use.
type Control struct {
	table *table

	mutex      sync.Mutex
	isolations [64][]*row // by bit of row.side
	// The limits that are in force on each link, and the losses on each node.
	megabits     map[*link][]float64
	lossPercents map[*row][]float64
}

// Create writes the file of a healthy network. Without a map it has no delays.
func Create(path string, validators, readers int, m *geo.Map) (*Control, error) {
	table, err := createTable(path, validators, readers, cmp.Or(m, geo.OneSite()))
	if err != nil {
		return nil, err
	}
	return &Control{table: table, megabits: map[*link][]float64{}, lossPercents: map[*row][]float64{}}, nil
}

// Isolate lets the named nodes reach each other, but no other node.
func (c *Control) Isolate(names []string) error {
	return c.change(names, func(rows []*row) error {
		bit := slices.IndexFunc(c.isolations[:], func(taken []*row) bool { return taken == nil })
		if bit < 0 {
			return errors.New("too many isolations at once")
		}
		c.isolations[bit] = rows
		for _, row := range rows {
			row.side.Or(1 << bit)
		}
		return nil
	})
}

// Heal undoes one Isolate of the same names. Other isolations stay.
func (c *Control) Heal(names []string) error {
	return c.change(names, func(rows []*row) error {
		bit := slices.IndexFunc(c.isolations[:], func(taken []*row) bool { return slices.Equal(taken, rows) })
		if bit < 0 {
			return fmt.Errorf("%v were not isolated together", names)
		}
		c.isolations[bit] = nil
		for _, row := range rows {
			row.side.And(^uint64(1 << bit))
		}
		return nil
	})
}

// Delay adds to the time that all the named nodes' messages take. Delays add up,
// so Delay(names, -by) undoes Delay(names, by) and leaves any other in place.
func (c *Control) Delay(names []string, by time.Duration) error {
	return c.each(names, func(r *row) { r.delay.Add(int64(by)) })
}

// Slow is like Delay, and also holds back what the named nodes send to their clients.
func (c *Control) Slow(names []string, by time.Duration) error {
	return c.each(names, func(r *row) { r.slow.Add(int64(by)) })
}

// ShiftClock moves the named nodes' wall clocks forward, or back if by is negative. Shifts
// add up as delays do. The offset is kept in the file, so it outlives a node's process.
func (c *Control) ShiftClock(names []string, by time.Duration) error {
	return c.each(names, func(r *row) { r.clockOffset.Add(int64(by)) })
}

// Mute loses what the named nodes send to other nodes, until each Mute has had its Unmute.
func (c *Control) Mute(names []string) error {
	return c.each(names, func(r *row) { r.mutes.Add(1) })
}

// Unmute undoes a Mute.
func (c *Control) Unmute(names []string) error {
	return c.each(names, func(r *row) { r.mutes.Store(max(r.mutes.Load()-1, 0)) })
}

// Omit adds to the number of faults that make the named nodes lie to their sliced children.
func (c *Control) Omit(names []string, faults int64) error {
	return c.each(names, func(r *row) { r.omits.Add(faults) })
}

// Vanish loses all traffic to and from the named nodes, that of clients too, until each Vanish has had its Reappear.
func (c *Control) Vanish(names []string) error {
	return c.each(names, func(r *row) { r.vanishes.Add(1) })
}

// Reappear undoes a Vanish.
func (c *Control) Reappear(names []string) error {
	return c.each(names, func(r *row) { r.vanishes.Store(max(r.vanishes.Load()-1, 0)) })
}

// Throttle limits what each named node sends to other nodes, and what it
// receives from them, to so many megabits a second. Of several limits the lowest holds.
func (c *Control) Throttle(names []string, megabits float64) error {
	if err := scenario.CheckMegabits(megabits); err != nil {
		return err
	}
	return c.each(names, func(r *row) { c.limit(&r.link, megabits) })
}

// Unthrottle undoes a Throttle to the same rate.
func (c *Control) Unthrottle(names []string, megabits float64) error {
	return c.each(names, func(r *row) { c.unlimit(&r.link, megabits) })
}

// Squeeze makes all traffic between a site and the others, that of clients too, share
// one link of so many megabits a second in each direction. Of several limits the lowest holds.
func (c *Control) Squeeze(site int, megabits float64) error {
	if err := scenario.CheckMegabits(megabits); err != nil {
		return err
	}
	return c.changeSite(site, func(l *link) { c.limit(l, megabits) })
}

// Unsqueeze undoes a Squeeze to the same rate.
func (c *Control) Unsqueeze(site int, megabits float64) error {
	return c.changeSite(site, func(l *link) { c.unlimit(l, megabits) })
}

func (c *Control) changeSite(site int, apply func(*link)) error {
	if site < 0 || site >= len(c.table.sites) {
		return fmt.Errorf("the emulated network has no site %d", site)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	apply(&c.table.sites[site].link)
	return nil
}

func (c *Control) limit(l *link, megabits float64) { c.setLimits(l, append(c.megabits[l], megabits)) }
func (c *Control) unlimit(l *link, megabits float64) {
	c.setLimits(l, withoutOne(c.megabits[l], megabits))
}

func (c *Control) setLimits(l *link, megabits []float64) {
	var bits int64
	if c.megabits[l] = megabits; len(megabits) > 0 {
		bits = int64(slices.Min(megabits) * 1e6)
	}
	l.out.setRate(time.Now(), bits)
	l.in.setRate(time.Now(), bits)
}

// AddLoss loses a share of the packets that the named nodes send to other nodes. Shares add up.
func (c *Control) AddLoss(names []string, percent float64) error {
	if err := scenario.CheckLoss(percent); err != nil {
		return err
	}
	return c.each(names, func(r *row) { c.setLosses(r, append(c.lossPercents[r], percent)) })
}

// RemoveLoss undoes an AddLoss of the same share.
func (c *Control) RemoveLoss(names []string, percent float64) error {
	return c.each(names, func(r *row) { c.setLosses(r, withoutOne(c.lossPercents[r], percent)) })
}

func (c *Control) setLosses(r *row, percents []float64) {
	c.lossPercents[r] = percents
	var sum float64
	for _, percent := range percents {
		sum += percent
	}
	r.loss.Store(int64(min(sum, scenario.MaxLossPercent) / 100 * lossScale))
}

func withoutOne(values []float64, value float64) []float64 {
	if i := slices.Index(values, value); i >= 0 {
		return slices.Delete(values, i, i+1)
	}
	return values
}

func (c *Control) each(names []string, apply func(*row)) error {
	return c.change(names, func(rows []*row) error {
		for _, row := range rows {
			apply(row)
		}
		return nil
	})
}

func (c *Control) change(names []string, apply func([]*row) error) error {
	if len(names) == 0 {
		return errors.New("a fault needs at least one node")
	}
	rows := make([]*row, len(names))
	for i, name := range names {
		var err error
		if rows[i], err = c.table.row(name); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return apply(rows)
}
