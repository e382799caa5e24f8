package load

import (
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/geo"
)

const (
	// sendsPerConn is the rate of sends for which a validator gets another connection,
	// since one goroutine at each end handles all of a connection's messages.
	sendsPerConn = 4000
	mostConns    = 16
)

// A market is where the wallets of one site have their shops.
type market struct {
	// homes is how many read nodes share the region's payees. Their shops start at l.shops[first].
	homes, first int
}

// layOut decides whom this host connects to, and where each of its shops waits.
func (l *Load) layOut() {
	config := l.config
	rate := float64(l.survey.rows/config.Parts) / config.Schedule.Duration.Seconds()
	l.validators = newNodes(config.Validators, min(1+int(rate)/len(config.Validators)/sendsPerConn, mostConns))
	sources := newNodes(config.Readers, 1)
	if len(sources) == 0 {
		sources = newNodes(config.Validators, 1)
	}
	if config.Region != nil {
		sources = within(l.byDistance(*config.Region, sources))
	}
	for _, source := range sources {
		l.witnesses = append(l.witnesses, l.newWitness(source))
	}
	l.nodes = slices.Concat(l.validators, sources)
	for _, n := range l.nodes {
		if config.Region != nil { // This host is at that site.
			n.elsewhere, n.fromSite = *config.Region != n.Region, *config.Region
		}
	}

	for _, validator := range l.validators {
		validator.clientSite = l.sites.Clients[validator.Region]
	}
	l.markets = make([]market, len(l.sites.Sites))
	for site := range l.markets {
		used := slices.ContainsFunc(l.validators, func(v *node) bool { return v.clientSite == site })
		if used && (config.Region == nil || *config.Region == site) {
			l.addFarNodes(site)
			l.markets[site] = l.openMarket(l.byDistance(site, sources), l.byDistance(site, l.validators)[0])
		}
	}
	for _, validator := range l.validators {
		l.lanesFrom = append(l.lanesFrom, l.byDistance(validator.clientSite, l.validators))
		if config.Clients == Shipped {
			nodes := NodeList(validator.from(validator.clientSite), uint64(validator.index), l.lanesFrom[validator.index])
			l.wallets = append(l.wallets, newShippedClient(nodes))
		}
	}
}

// addFarNodes gives the clients at a site their own connections to the nodes elsewhere, if the distance is to be emulated.
func (l *Load) addFarNodes(site int) {
	for _, n := range l.nodes {
		if n.Region != site && l.config.FarDialer != nil {
			l.farNodes = append(l.farNodes, n.addFar(site, l.config.FarDialer(site, n.Region)))
		}
	}
}

// byDistance returns nodes as the clients at a site reach them, in rings of equal distance, the nearest first.
func (l *Load) byDistance(site int, nodes []*node) [][]*node {
	reached := make([]*node, len(nodes))
	for i, n := range nodes {
		reached[i] = n.from(site)
	}
	return geo.Rings(l.sites, site, reached, func(n *node) int { return n.Region })
}

// siteOf returns where a purchase's wallet and shop are. They stay there, whichever nodes they turn to.
func (l *Load) siteOf(order *Order) int { return l.validators[order.Entry].clientSite }

// validatorFor returns a lane's validator as a purchase's wallet reaches it.
func (l *Load) validatorFor(p *purchase, lane chain.Validator) *node {
	return l.validators[lane].from(l.siteOf(&p.Order))
}

// within keeps the nearest ring of nodes, and one of each farther ring to fall back on.
func within(rings [][]*node) []*node {
	kept := rings[0]
	for _, ring := range rings[1:] {
		kept = append(kept, ring[0])
	}
	return kept
}

// openMarket gives each of the nearest nodes a shop. The payees are split first among
// those nodes and then among the hosts, so each receipt comes once for each site,
// however many read nodes and hosts there are.
func (l *Load) openMarket(sources [][]*node, nearValidators []*node) market {
	m := market{homes: len(sources[0]), first: len(l.shops)}
	for i, home := range sources[0] {
		share := api.Share{Index: uint32(l.config.Part*m.homes + i), Of: uint32(l.config.Parts * m.homes)}
		shop := l.newShop(home, sources, share)
		l.shops, l.verdictStreams = append(l.shops, shop), append(l.verdictStreams, &verdictStream{shop: shop, validators: nearValidators})
	}
	return m
}

// shopOf returns the index of a purchase's shop, if the purchase is this host's.
func (l *Load) shopOf(order *Order) (shop int, ours bool) {
	return l.shopAt(l.siteOf(order), order.Payee)
}

func (l *Load) shopAt(site int, payee uint32) (shop int, ours bool) {
	m := l.markets[site]
	if m.homes == 0 {
		return 0, false
	}
	share := int(api.ShareOf(l.address(payee), uint32(l.config.Parts*m.homes)))
	return m.first + share%m.homes, share/m.homes == l.config.Part
}
