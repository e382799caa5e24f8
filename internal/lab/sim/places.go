package sim

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/geo"
)

const (
	// paymentBytes is what one payment adds to the traffic, with its share of the headers.
	paymentBytes = 155
	// pairBytes is about what one validator sends another each second, beside the payments:
	// statuses, appends, and the headers of sub-blocks.
	pairBytes = 12_000
)

// drawMap scatters sites over a rectangle that is twice as wide as it is high, and whose width has the round trip across.
// Every site gets a validator. Unless they are even, low sites then get more than high ones.
func drawMap(d dice, validators, sites int, even bool, within, across time.Duration) *geo.Map {
	m := new(geo.Map)
	for v := range validators {
		if v < sites || even {
			m.Validators = append(m.Validators, v%sites)
		} else {
			m.Validators = append(m.Validators, min(d.IntN(sites), d.IntN(sites)))
		}
	}
	d.Shuffle(validators, func(a, b int) { m.Validators[a], m.Validators[b] = m.Validators[b], m.Validators[a] })
	x, y := make([]float64, sites), make([]float64, sites)
	for site := range sites {
		x[site], y[site] = d.Float64(), d.Float64()/2
		m.Sites, m.Clients = append(m.Sites, fmt.Sprint("site ", site)), append(m.Clients, site)
	}
	for a := range sites {
		var row []float64
		for b := range sites {
			trip := within + time.Duration(math.Hypot(x[a]-x[b], y[a]-y[b])*float64(across))
			row = append(row, float64(trip.Round(ms/10))/float64(ms))
		}
		m.RoundTripsMS = append(m.RoundTripsMS, row)
	}
	return m
}

// drawContinent draws an uneven map for a scenario. It has at least five sites, so that "region:0" to "region:4"
// exist. Some of the smaller sites have no clients of their own, and their validators serve those of the nearest larger one.
func drawContinent(d dice, validators int) *geo.Map {
	m := drawMap(d, validators, 5+d.IntN(6), false, d.between(ms, 12*ms), d.between(60*ms, 110*ms))
	m.JitterMS = pick(d, 0.0, 1, 2, 5)
	withClients := 3 + d.IntN(len(m.Sites)-2)
	for site := withClients; site < len(m.Sites); site++ {
		m.Clients[site] = 0
		for other := range withClients {
			if m.RoundTrip(site, other) < m.RoundTrip(site, m.Clients[site]) {
				m.Clients[site] = other
			}
		}
	}
	return m
}

// pairTraffic returns the bytes a second that one validator sends another, when all lanes share so many payments a second.
func (n *wires) pairTraffic(payments float64) float64 {
	return pairBytes + payments/float64(n.w.size)*paymentBytes
}

// sizeLinks gives a loaded weather's links their bandwidth. Those of the thin validators carry so many payments a second, unless that is 0.
// A link is full when every lane sends to everyone directly, and all share the payments that it is sized for.
func (n *wires) sizeLinks(shrunk float64) {
	s, validators := n.w.scenario, n.hosts[:n.w.size]
	bandwidth := func(payments float64) float64 { return float64(n.w.size-1) * n.pairTraffic(payments) }
	for _, row := range n.between {
		for i := range row {
			row[i].bytesPerSecond = 0
		}
	}
	for _, from := range validators {
		from.up.bytesPerSecond, from.down.bytesPerSecond = bandwidth(s.limits.links), bandwidth(s.limits.links)
		for _, to := range validators {
			n.between[from.site][to.site].bytesPerSecond += n.pairTraffic(s.limits.siteLinks)
		}
	}
	for _, v := range s.thin {
		n.shrinkLink(v, bandwidth(cmp.Or(shrunk, s.limits.links)))
	}
}

func (n *wires) shrinkLink(v chain.Validator, bytesPerSecond float64) {
	if n.hosts[v].up.bytesPerSecond = bytesPerSecond; !n.w.scenario.uplinksOnly {
		n.hosts[v].down.bytesPerSecond = bytesPerSecond
	}
}
