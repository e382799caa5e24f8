package load

import (
	"context"
	"fmt"
	"math"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/clienttrace"
	"kestrel/internal/transport"
	"kestrel/internal/wait"
)

const (
	// saleInterval is how often a till sells, if ten million share 100,000 payments a second.
	saleInterval = 100 * time.Second
	// scanTime is how long a till shows its request before the customer taps.
	scanTime = 2 * time.Second
	// tillsPerAddress are those of one shop.
	tillsPerAddress = 4
)

// A tillGroup is the connected tills whose nearest node is one shop's home.
type tillGroup struct {
	nodes []*node
	// idle has the longest unused first.
	idle chan *client.Client
}

// connectTills puts the tills at the sliced nodes, or without any at the full ones.
func (l *Load) connectTills(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4 * runtime.GOMAXPROCS(0)) // Each mostly waits for its node.
	shops := l.shops
	if len(l.config.Sliced) > 0 {
		shops = l.sliced.shops
	}
	l.tills = map[*shop]tillGroup{}
	for _, s := range shops {
		tills := tillGroup{nodes: s.tillNodes(), idle: make(chan *client.Client, l.config.Tills)}
		l.tills[s] = tills
		for number := l.config.Part; number < l.config.Tills; number += l.config.Parts {
			group.Go(func() error {
				till, err := client.Connect(ctx, l.tillConfig(tills.nodes, number))
				if err != nil {
					return fmt.Errorf("connecting till %d to %s: %w", number, s.home.Name, err)
				}
				tills.idle <- till
				return nil
			})
		}
	}
	return group.Wait()
}

func (s *shop) tillNodes() []*node {
	nodes := s.nodeList()
	return nodes[:min(len(nodes), mostTapNodes)]
}

// tillConfig has no token, since a till that waits for its own requests needs none.
func (l *Load) tillConfig(nodes []*node, number int) client.Config {
	config := l.clientConfig(nodes)
	config.Token, config.DialContext = "", dialerFor(nodes, tillDialer(number))
	return config
}

// tillDialer gives each shop's tills an address of their own where it can, so that a node does not take them all for one crowd.
func tillDialer(number int) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		var dialer net.Dialer
		if host, _, _ := net.SplitHostPort(address); host == "127.0.0.1" && runtime.GOOS == "linux" {
			shop := 1<<16 + number/tillsPerAddress
			dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, byte(shop>>16), byte(shop>>8), byte(shop))}
		}
		return dialer.DialContext(ctx, network, address)
	}
}

// closeTills needs all sales to have ended.
func (l *Load) closeTills() {
	for _, tills := range l.tills {
		for len(tills.idle) > 0 {
			(<-tills.idle).Close()
		}
	}
}

// runTills has the tills wait for their share of the schedule's purchases, which the load's own wallets pay.
func (l *Load) runTills(ctx context.Context) {
	if l.config.Tills == 0 {
		return
	}
	nodes, rows := max(len(l.config.Readers), len(l.tills)), l.survey.rows
	if len(l.config.Sliced) > 0 {
		nodes, rows = len(l.config.Sliced), l.sliced.rows/len(l.sites.ClientSites())
	}
	sales := float64(l.config.Tills*nodes) * l.config.Schedule.Duration.Seconds() / saleInterval.Seconds()
	every := uint64(max(math.Round(float64(rows)/sales), 1))
	var selling sync.WaitGroup
	defer selling.Wait()
	for row := range l.config.Schedule.Rows {
		if row.Number%every != 0 || row.Again || row.Transfer || row.Kind != SaleOrder {
			continue
		}
		if !wait.For(ctx, row.At-scanTime-l.now()) {
			return
		}
		shop, ours := l.shopOf(&row.Order)
		if !ours {
			continue
		}
		if tills := l.tills[l.shopFor(&row.Order, shop)]; len(tills.idle) > 0 {
			till, order := <-tills.idle, row.Order
			l.sending.Add(1)
			selling.Go(func() {
				defer l.sending.Add(-1)
				waited := Forever
				if l.sell(ctx, till, tills.nodes, &order) == nil {
					waited = InMillis(l.now() - order.First)
				}
				l.tally.update(func(r *Results) { r.Tills.Add(waited) })
				tills.idle <- till
			})
		}
	}
}

func (l *Load) requestOf(order *Order) chain.Request {
	request, _, _ := new(l.terms(order)).Request()
	request.ChainID = l.network.ID
	return request
}

// sell returns once the till, which lists these nodes, has heard of the payment or of its decline.
func (l *Load) sell(ctx context.Context, till *client.Client, nodes []*node, order *Order) error {
	request := l.requestOf(order)
	// The schedule has fixed the purchase's id, so its request takes the place of this one.
	if _, err := till.NewRequest(ctx, client.Sale{Payee: request.Payee, Amount: request.Amount}); err != nil {
		return err
	}
	ctx = clienttrace.With(ctx, &clienttrace.Hooks{AskRequest: func(node int) func(*api.Payment, error) {
		asked := time.Now()
		return func(answer *api.Payment, err error) {
			// The history's answers are about purchases. A final decline ends one of those, but not its request.
			if err == nil && answer.Receipt != nil && (answer.Receipt.Outcome == chain.Paid || answer.State != api.StateFinal) {
				l.recordAnswer(nodes[node].exchange(asked, time.Now()), api.PaymentParams{ID: answer.ID}, answer)
			}
		}
	}})
	for _, err := range till.TrackRequest(ctx, request, chain.Provisional) {
		return err
	}
	return nil
}
