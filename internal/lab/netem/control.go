package netem

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// A Control changes an emulated network while its nodes run. It is safe for concurrent use.
type Control struct {
	table *table

	mutex      sync.Mutex
	isolations [64][]*row // by bit of row.side
	// The throttles and losses that are in force on each node.
	megabits, lossPercents map[*row][]float64
}

// Create writes the file of a healthy network. Without regions it has no delays.
func Create(path string, validators, readers int, regions bool) (*Control, error) {
	data := binary.NativeEndian.AppendUint64([]byte(magic), uint64(validators))
	data = append(data, make([]byte, (validators+readers)*rowSize)...)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		return nil, fmt.Errorf("creating the emulated network: %w", err)
	}
	table, err := mapTable(path)
	if err != nil {
		return nil, err
	}
	for _, rows := range [][]row{table.validators, table.readers} {
		for i := range rows {
			rows[i].region = noRegion
			if regions {
				rows[i].region = int64(i % Regions)
			}
		}
	}
	return &Control{table: table, megabits: map[*row][]float64{}, lossPercents: map[*row][]float64{}}, nil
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

// Vanish loses all traffic to and from the named nodes, that of clients too, until each Vanish has had its Reappear.
func (c *Control) Vanish(names []string) error {
	return c.each(names, func(r *row) { r.vanishes.Add(1) })
}

// Reappear undoes a Vanish.
func (c *Control) Reappear(names []string) error {
	return c.each(names, func(r *row) { r.vanishes.Store(max(r.vanishes.Load()-1, 0)) })
}

// CheckThrottle reports whether a link can be limited to so many megabits a second.
func CheckThrottle(megabits float64) error {
	if !(megabits >= 0.001 && megabits <= 100_000) {
		return fmt.Errorf("a link carries from 0.001 to 100000 Mbit/s, not %v", megabits)
	}
	return nil
}

// Throttle limits what each named node sends to other nodes, and what it
// receives from them, to so many megabits a second. Of several limits the lowest holds.
func (c *Control) Throttle(names []string, megabits float64) error {
	if err := CheckThrottle(megabits); err != nil {
		return err
	}
	return c.each(names, func(r *row) { c.setThrottles(r, append(c.megabits[r], megabits)) })
}

// Unthrottle undoes a Throttle to the same rate.
func (c *Control) Unthrottle(names []string, megabits float64) error {
	return c.each(names, func(r *row) { c.setThrottles(r, withoutOne(c.megabits[r], megabits)) })
}

func (c *Control) setThrottles(r *row, megabits []float64) {
	var bits int64
	if c.megabits[r] = megabits; len(megabits) > 0 {
		bits = int64(slices.Min(megabits) * 1e6)
	}
	r.out.bitsPerSecond.Store(bits)
	r.in.bitsPerSecond.Store(bits)
}

// maxLossPercent keeps a stream from repeating one packet for ever.
const maxLossPercent = 99

// CheckLoss reports whether a link can lose so many percent of its packets.
func CheckLoss(percent float64) error {
	if !(percent > 0 && percent <= maxLossPercent) {
		return fmt.Errorf("a link loses more than 0 and at most %d percent, not %v", maxLossPercent, percent)
	}
	return nil
}

// AddLoss loses a share of the packets that the named nodes send to other nodes. Shares add up.
func (c *Control) AddLoss(names []string, percent float64) error {
	if err := CheckLoss(percent); err != nil {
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
	r.loss.Store(int64(min(sum, maxLossPercent) / 100 * lossScale))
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
