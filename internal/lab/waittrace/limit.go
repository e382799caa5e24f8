package waittrace

import (
	"math"
	"strconv"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/geo"
)

// places says how long a message takes one way, by the map.
type places struct{ *geo.Map }

func (p places) siteOf(node string) int {
	index, _ := strconv.Atoi(node[1:]) // A name is a letter and a number.
	if node[0] == 'v' {
		return p.ValidatorSite(index)
	}
	return p.ReaderSite(index)
}

func (p places) toSite(node string, site int) time.Duration {
	return p.RoundTrip(p.siteOf(node), site) / 2
}

func (p places) between(node, other string) time.Duration {
	if node == other {
		return 0
	}
	return p.toSite(node, p.siteOf(other))
}

// limitOf adds to the routes' distances a wait for the beat, spread evenly over its interval.
func limitOf(routes []route) Spread {
	if len(routes) == 0 {
		return Spread{}
	}
	waits := make([]time.Duration, len(routes))
	for i := range routes {
		_, share := math.Modf(float64(i) * math.Phi)
		waits[i] = routes[i].distance + time.Duration(share*float64(chain.PartialInterval))
	}
	return spreadOf(waits)
}
