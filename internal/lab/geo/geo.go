// Package geo says where a network's nodes and clients are, and how far apart.
//
// It holds only data, so the devnet, the load and the simulator can share it. It opens no socket and reads no clock.
package geo

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/textfile"
)

const (
	// MaxSites is the most sites that a map may have.
	MaxSites = 256
	// maxMillis bounds a round trip, and the jitter.
	maxMillis = 10_000
)

// A Map is some sites, such as cities, and who is at each. Sites are numbered from 0.
type Map struct {
	// Sites are their names.
	Sites []string `json:"sites"`
	// RoundTripsMS holds the round trips between the sites, and on its diagonal those within each.
	RoundTripsMS [][]float64 `json:"round_trips_ms"`
	// JitterMS is the most that a random extra adds to a round trip.
	JitterMS float64 `json:"jitter_ms,omitempty"`
	// Validators gives each validator's site, and so their number.
	// Without it, any number of validators take the sites in turn.
	Validators []int `json:"validators,omitempty"`
	// Clients gives, for each site, the site where the wallets and shops of its validators are.
	Clients []int `json:"clients"`
}

// Regions returns the built-in map. Validator i, its clients and read node i are in region i mod 5.
func Regions() *Map {
	return &Map{
		Sites: []string{"region 0", "region 1", "region 2", "region 3", "region 4"},
		RoundTripsMS: [][]float64{
			{2, 20, 40, 60, 80},
			{20, 2, 25, 45, 65},
			{40, 25, 2, 25, 45},
			{60, 45, 25, 2, 25},
			{80, 65, 45, 25, 2},
		},
		Clients: []int{0, 1, 2, 3, 4},
	}
}

// OneSite returns the map of a network without distances.
func OneSite() *Map {
	return &Map{Sites: []string{"here"}, RoundTripsMS: [][]float64{{0}}, Clients: []int{0}}
}

// Read reads a map's file, and checks it.
func Read(path string) (*Map, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	m, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Parse reads a map in JSON, and checks it.
func Parse(text []byte) (*Map, error) {
	m, decoder := new(Map), json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields() // A misspelt "jitter_ms" would otherwise mean no jitter.
	if err := decoder.Decode(m); err != nil {
		return nil, err
	}
	if err := m.Check(); err != nil {
		return nil, err
	}
	return m, nil
}

// Check finds what is wrong with a map. The other methods need one that has passed.
func (m *Map) Check() error {
	sites := len(m.Sites)
	unknown := func(site int) bool { return site < 0 || site >= sites }
	switch {
	case sites < 1 || sites > MaxSites:
		return fmt.Errorf(`a map has 1 to %d "sites", not %d`, MaxSites, sites)
	case len(m.RoundTripsMS) != sites || slices.ContainsFunc(m.RoundTripsMS, func(row []float64) bool { return len(row) != sites }):
		return fmt.Errorf(`"round_trips_ms" needs %d rows of %d numbers, one for each site`, sites, sites)
	case !(m.JitterMS >= 0 && m.JitterMS <= maxMillis):
		return fmt.Errorf(`"jitter_ms" is from 0 to %d, not %v`, maxMillis, m.JitterMS)
	case len(m.Clients) != sites:
		return fmt.Errorf(`"clients" needs %d entries, one for each site`, sites)
	case slices.ContainsFunc(m.Validators, unknown), slices.ContainsFunc(m.Clients, unknown):
		return fmt.Errorf(`"validators" and "clients" name sites from 0 to %d`, sites-1)
	case m.Validators != nil && len(m.Validators) == 0:
		return errors.New(`"validators" is empty`)
	}
	for a, row := range m.RoundTripsMS {
		for b, trip := range row {
			if !(trip >= 0 && trip <= maxMillis) {
				return fmt.Errorf("a round trip takes from 0 to %d ms, but that from %s to %s takes %v", maxMillis, m.Sites[a], m.Sites[b], trip)
			}
			if back := m.RoundTripsMS[b][a]; trip != back {
				return fmt.Errorf("the round trip between %s and %s is both %v and %v ms", m.Sites[a], m.Sites[b], trip, back)
			}
		}
	}
	return nil
}

// CheckValidators reports whether the map has places for exactly so many validators.
func (m *Map) CheckValidators(validators int) error {
	if m.Validators != nil && len(m.Validators) != validators {
		return fmt.Errorf("the map places %d validators, but the network has %d", len(m.Validators), validators)
	}
	return nil
}

// RoundTrip returns the round trip between two sites, or within one, without jitter.
func (m *Map) RoundTrip(a, b int) time.Duration { return inMillis(m.RoundTripsMS[a][b]) }

// Jitter returns the most that a random extra adds to a round trip. Each direction draws up to half of it.
func (m *Map) Jitter() time.Duration { return inMillis(m.JitterMS) }

func inMillis(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

// ValidatorSite returns where validator i is.
func (m *Map) ValidatorSite(i int) int {
	if m.Validators == nil {
		return i % len(m.Sites)
	}
	return m.Validators[i]
}

// ClientSite returns where the wallets and shops of validator i are.
func (m *Map) ClientSite(i int) int { return m.Clients[m.ValidatorSite(i)] }

// ClientSites returns the sites that have clients, in order.
func (m *Map) ClientSites() []int { return slices.Compact(slices.Sorted(slices.Values(m.Clients))) }

// ReaderSite returns where read node i is. Read nodes take the sites that have clients in turn.
func (m *Map) ReaderSite(i int) int {
	sites := m.ClientSites()
	return sites[i%len(sites)]
}

// WithoutDistances returns a copy of the map in which every round trip takes no time.
func (m *Map) WithoutDistances() *Map {
	flat := *m
	flat.JitterMS, flat.RoundTripsMS = 0, slices.Repeat([][]float64{make([]float64, len(m.Sites))}, len(m.Sites))
	return &flat
}

// Rings groups things by their distance from a site: first those at the site itself, and then the nearest. Each ring keeps their order.
func Rings[T any](m *Map, from int, things []T, siteOf func(T) int) (rings [][]T) {
	distance := func(thing T) time.Duration {
		if site := siteOf(thing); site != from {
			return m.RoundTrip(from, site)
		}
		return -1
	}
	sorted := slices.SortedStableFunc(slices.Values(things), func(a, b T) int { return cmp.Compare(distance(a), distance(b)) })
	for i, thing := range sorted {
		if i == 0 || distance(thing) != distance(sorted[i-1]) {
			rings = append(rings, nil)
		}
		rings[len(rings)-1] = append(rings[len(rings)-1], thing)
	}
	return rings
}
