// Package netem emulates distance, partitions, thin links and packet loss between the nodes
// of a devnet, on their real sockets and without privileges. It also emulates wrong wall clocks,
// and the way from a client to a node at another site.
//
// The nodes share one small memory-mapped file, in which the devnet sets faults
// through a Control. Each node reads them through an Emulator, and notes there how full
// the thin links are. Nodes are named "v3" or "r17". The package may touch that
// file, the machine's clock, and the sockets that it is given to wrap.
package netem

import (
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel/internal/lab/geo"
	"kestrel/internal/transport"
)

// Regions is the number of sites on the built-in map.
const Regions = 5

var builtIn = geo.Regions()

// RoundTrip returns the round trip between two sites of the built-in map.
func RoundTrip(a, b int) time.Duration { return builtIn.RoundTrip(a, b) }

// Validator returns the name of validator i.
func Validator(i int) string { return transport.ValidatorName(i) }

// Reader returns the name of read node i.
func Reader(i int) string { return "r" + strconv.Itoa(i) }

const (
	magic = "netem/5\n"
	// lossScale is the value of row.loss that would lose every packet.
	lossScale = 1_000_000_000
)

// The file is a header, a row for each node with the validators first, the sites, and the round trips between those.
type header struct {
	magic                      [len(magic)]byte
	validators, readers, sites uint64
	jitter                     time.Duration
}

func (h *header) fileSize() uint64 {
	return uint64(unsafe.Sizeof(*h)) + (h.validators+h.readers)*uint64(unsafe.Sizeof(row{})) +
		h.sites*uint64(unsafe.Sizeof(site{})) + h.sites*h.sites*uint64(unsafe.Sizeof(h.jitter))
}

// A site has one link to all the others, which has no limit unless it is squeezed.
type site struct{ link }

type row struct {
	site int
	// side has a bit for each isolation that the node is part of. Nodes reach
	// each other when their sides are equal, so isolations may overlap.
	side atomic.Uint64
	// delay is added to what the node sends to other nodes, and slow to all that it sends.
	delay, slow atomic.Int64
	// clockOffset is how far the node's wall clock is ahead of the machine's, in nanoseconds.
	clockOffset atomic.Int64
	// mutes and vanishes count the faults of each kind that are in force.
	mutes, vanishes atomic.Int64
	// omits counts those that make a read node lie to its sliced children.
	omits atomic.Int64
	// loss is how many of every lossScale packets that the node sends are lost.
	loss atomic.Int64
	link
}

// A table is the mapped file. It stays mapped for the life of the process.
type table struct {
	validators []row
	readers    []row
	sites      []site
	roundTrips []time.Duration
	jitter     time.Duration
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
	if len(data) < int(unsafe.Sizeof(header{})) || string(data[:len(magic)]) != magic {
		return nil, fmt.Errorf("%s describes no emulated network", path)
	}
	size := uint64(len(data))
	h := &take[header](&data, 1)[0]
	if h.fileSize() != size {
		return nil, fmt.Errorf("%s is cut short", path)
	}
	t := &table{jitter: h.jitter}
	t.validators, t.readers = take[row](&data, h.validators), take[row](&data, h.readers)
	t.sites, t.roundTrips = take[site](&data, h.sites), take[time.Duration](&data, h.sites*h.sites)
	return t, nil
}

// take returns so many values from the front of the data, which they go on sharing.
func take[T any](data *[]byte, count uint64) []T {
	values := unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(*data))), count)
	*data = (*data)[count*uint64(unsafe.Sizeof(values[0])):]
	return values
}

// createTable writes the file of a healthy network, and maps it.
func createTable(path string, validators, readers int, m *geo.Map) (*table, error) {
	h := header{magic: [len(magic)]byte([]byte(magic)), validators: uint64(validators), readers: uint64(readers), sites: uint64(len(m.Sites)), jitter: m.Jitter()}
	data := make([]byte, h.fileSize())
	copy(data, unsafe.Slice((*byte)(unsafe.Pointer(&h)), unsafe.Sizeof(h)))
	if err := os.WriteFile(path, data, 0o600); err != nil {
		return nil, fmt.Errorf("creating the emulated network: %w", err)
	}
	t, err := mapTable(path)
	if err != nil {
		return nil, err
	}
	for i := range t.validators {
		t.validators[i].site = m.ValidatorSite(i)
	}
	for i := range t.readers {
		t.readers[i].site = m.ReaderSite(i)
	}
	for i := range t.roundTrips {
		t.roundTrips[i] = m.RoundTrip(i/len(t.sites), i%len(t.sites))
	}
	return t, nil
}

func (t *table) path(from, to int) path {
	return path{from: &t.sites[from], to: &t.sites[to], distance: t.roundTrips[from*len(t.sites)+to] / 2, jitter: t.jitter / 2}
}

func (t *table) route(from, to *row) route { return route{from, to, t.path(from.site, to.site)} }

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

func (r *row) slowness() time.Duration { return time.Duration(r.slow.Load()) }
