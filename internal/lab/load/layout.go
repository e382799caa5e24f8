package load

import (
	"slices"

	"kestrel/api"
	"kestrel/internal/lab/netem"
)

const (
	// sendsPerConn is the rate of sends for which a validator gets another connection,
	// since one goroutine at each end handles all of a connection's messages.
	sendsPerConn = 4000
	mostConns    = 16
)

// A market is where the wallets of one region have their shops.
type market struct {
	// homes is how many read nodes share the region's payees. Their shops start at l.shops[first].
	homes, first int
}

// layOut decides whom this host connects to, and where each of its shops waits.
func (l *Load) layOut() {
	config := l.config
	rate := float64(l.survey.rows/config.Parts) / config.Schedule.Duration.Seconds()
	l.validators = newNodes(config.Validators, min(1+int(rate)/len(config.Validators)/sendsPerConn, mostConns))
	for _, validator := range l.validators {
		l.lanesFrom = append(l.lanesFrom, byDistance(validator.Region, l.validators))
		if config.Clients == Shipped {
			l.wallets = append(l.wallets, newShippedClient(validator, l.lanesFrom[validator.index]))
		}
	}
	sources := newNodes(config.Readers, 1)
	if len(sources) == 0 {
		sources = newNodes(config.Validators, 1)
	}
	if config.Region != nil {
		sources = within(*config.Region, sources)
	}
	for _, source := range sources {
		l.witnesses = append(l.witnesses, l.newWitness(source))
	}
	for region := range netem.Regions {
		used := slices.ContainsFunc(config.Validators, func(v Endpoint) bool { return v.Region == region })
		if used && (config.Region == nil || *config.Region == region) {
			l.markets[region] = l.openMarket(byDistance(region, sources))
		}
	}
	l.nodes = slices.Concat(l.validators, sources)
}

// within keeps the nodes nearest to a region, and one of each farther ring to fall back on.
func within(region int, nodes []*node) []*node {
	rings := byDistance(region, nodes)
	kept := rings[0]
	for _, ring := range rings[1:] {
		kept = append(kept, ring[0])
	}
	return kept
}

// openMarket gives each of the nearest nodes a shop. The payees are split first among
// those nodes and then among the hosts, so each receipt comes once for each region,
// however many read nodes and hosts there are.
func (l *Load) openMarket(sources [][]*node) market {
	m := market{homes: len(sources[0]), first: len(l.shops)}
	for i, home := range sources[0] {
		share := api.Share{Index: uint32(l.config.Part*m.homes + i), Of: uint32(l.config.Parts * m.homes)}
		l.shops = append(l.shops, l.newShop(home, sources, share))
	}
	return m
}

// shopOf returns the index of a purchase's shop, if the purchase is this host's.
func (l *Load) shopOf(order *Order) (shop int, ours bool) {
	m := l.markets[l.validators[order.Entry].Region]
	if m.homes == 0 {
		return 0, false
	}
	share := int(api.ShareOf(l.keys.key(order.Payee).Public().Address(), uint32(l.config.Parts*m.homes)))
	return m.first + share%m.homes, share/m.homes == l.config.Part
}
