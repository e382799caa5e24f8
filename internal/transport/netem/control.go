package netem

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A Control changes an emulated network while its nodes run. It is safe for concurrent use.
type Control struct {
	table *table

	mutex      sync.Mutex
	isolations [64][]*row // by bit of row.side
}

// Create writes the file of a healthy network. Without regions it has no delays.
func Create(path string, validators, readers int, regions bool) (*Control, error) {
	data := binary.NativeEndian.AppendUint64([]byte(magic), uint64(validators))
	data = append(data, make([]byte, (validators+readers)*rowSize)...)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		return nil, fmt.Errorf("creating the emulated network: %w", err)
	}
	table, err := mapTable(path, unix.PROT_READ|unix.PROT_WRITE)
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
	return &Control{table: table}, nil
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
	return c.change(names, func(rows []*row) error {
		for _, row := range rows {
			row.delay.Add(int64(by))
		}
		return nil
	})
}

// ShiftClock moves the named nodes' wall clocks forward, or back if by is negative. Shifts
// add up as delays do. The offset is kept in the file, so it outlives a node's process.
func (c *Control) ShiftClock(names []string, by time.Duration) error {
	return c.change(names, func(rows []*row) error {
		for _, row := range rows {
			row.clockOffset.Add(int64(by))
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
