package load

import (
	"fmt"
	"io"
	"testing"
	"time"

	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/history"
	"kestrel/internal/transport"
)

// laidOut has validator i and read node i in region i, but the clients of region 4 in region 3.
func laidOut(config Config) *Load {
	config.Map, config.Parts, config.Schedule.Duration, config.Clients = geo.Regions(), 1, time.Second, Shipped
	config.Map.Clients[4] = 3
	for i := range 5 {
		config.Validators = append(config.Validators, Endpoint{Name: fmt.Sprint("v", i), Region: i})
		config.Readers = append(config.Readers, Endpoint{Name: fmt.Sprint("r", i), Region: i})
	}
	l := &Load{config: config, sites: config.Map, history: history.NewWriter(io.Discard, history.Run{})}
	l.layOut()
	return l
}

// ways lists nodes, with a star for each that the history will say was at another site.
func ways(nodes []*node) (list string) {
	for _, n := range nodes {
		if list += " " + n.Name; n.exchange(time.Time{}, time.Time{}).Far {
			list += "*"
		}
	}
	return list
}

func TestClientsReachEveryNodeFromTheirOwnSite(t *testing.T) {
	emulated := func(int, int) transport.DialFunc { return transport.OS{}.Dialer(nil) }
	for name, c := range map[string]struct {
		config Config
		want   string
	}{
		"on one machine":        {Config{FarDialer: emulated}, " v4* v2* v1* v0* v3"},
		"on a host at the site": {Config{Region: new(3)}, " v4* v2* v1* v0* v3"},
		"on a host anywhere":    {Config{}, " v4 v2 v1 v0 v3"},
	} {
		l := laidOut(c.config)
		if got := ways(l.wallets[4].nodes); got != c.want {
			t.Errorf("%s, the wallets of v4 list%s, want%s", name, got, c.want)
		}
		if market := l.markets[l.siteOf(&Order{Entry: 4})]; market.homes != 1 || ways([]*node{l.shops[market.first].home}) != " r3" {
			t.Errorf("%s, the shops of v4 are not at r3", name)
		}
	}
}
