// Package netem emulates distance, partitions, thin links and packet loss between the nodes
// of a devnet, on their real sockets and without privileges. It also emulates wrong wall clocks.
//
// The nodes share one small memory-mapped file, in which the devnet sets faults
// through a Control. Each node reads them through an Emulator, and notes there how full
// the throttled links are. Nodes are named "v3" or "r17". The package may touch that
// file, the machine's clock, and the sockets that it is given to wrap.
package netem

import (
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel/internal/transport"
)

// Regions is the number of regions. Validator i and read node i are in region i mod Regions.
const Regions = 5

var roundTripsMS = [Regions][Regions]int{
	{2, 20, 40, 60, 80},
	{20, 2, 25, 45, 65},
	{40, 25, 2, 25, 45},
	{60, 45, 25, 2, 25},
	{80, 65, 45, 25, 2},
}

// RoundTrip returns the round trip between two regions.
func RoundTrip(a, b int) time.Duration { return time.Duration(roundTripsMS[a][b]) * time.Millisecond }

// Validator returns the name of validator i.
func Validator(i int) string { return transport.ValidatorName(i) }

// Reader returns the name of read node i.
func Reader(i int) string { return "r" + strconv.Itoa(i) }

// The file is a header and then a row for each node, validators first.
const (
	magic      = "netem/3\n"
	headerSize = len(magic) + 8
	rowSize    = int(unsafe.Sizeof(row{}))
	noRegion   = -1
	// lossScale is the value of row.loss that would lose every packet.
	lossScale = 1_000_000_000
)

type row struct {
	region int64
	// side has a bit for each isolation that the node is part of. Nodes reach
	// each other when their sides are equal, so isolations may overlap.
	side  atomic.Uint64
	delay atomic.Int64
	// clockOffset is how far the node's wall clock is ahead of the machine's, in nanoseconds.
	clockOffset atomic.Int64
	// mutes and vanishes count the faults of each kind that are in force.
	mutes, vanishes atomic.Int64
	// loss is how many of every lossScale packets that the node sends are lost.
	loss    atomic.Int64
	out, in queue
}

// A table is the mapped file. It stays mapped for the life of the process.
type table struct {
	validators []row
	readers    []row
}

func mapTable(path string) (*table, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("opening the emulated network: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("opening the emulated network: %w", err)
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	if len(data) < headerSize+rowSize || string(data[:len(magic)]) != magic {
		return nil, fmt.Errorf("%s describes no emulated network", path)
	}
	rows := unsafe.Slice((*row)(unsafe.Pointer(&data[headerSize])), (len(data)-headerSize)/rowSize)
	validators := binary.NativeEndian.Uint64(data[len(magic):])
	if validators > uint64(len(rows)) {
		return nil, fmt.Errorf("%s is cut short", path)
	}
	return &table{validators: rows[:validators], readers: rows[validators:]}, nil
}

func (t *table) row(name string) (*row, error) {
	var rows []row
	switch {
	case len(name) < 2:
	case name[0] == 'v':
		rows = t.validators
	case name[0] == 'r':
		rows = t.readers
	}
	if len(rows) > 0 {
		if i, err := strconv.ParseUint(name[1:], 10, 31); err == nil && int(i) < len(rows) {
			return &rows[i], nil
		}
	}
	return nil, fmt.Errorf("the emulated network has no node %q", name)
}

func (r *row) vanished() bool { return r.vanishes.Load() > 0 }
