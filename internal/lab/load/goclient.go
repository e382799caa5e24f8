package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/clienttrace"
	"kestrel/internal/lab/history"
	"kestrel/internal/transport"
)

// goClients are the real Go clients that pay a share of the purchases, in place of the shipped wallets' copy of their rules.
// The load only watches such a purchase: it records the client's sends and answers, and times it at its shop like any other.
type goClients struct {
	// byHome has one for each validator whose shipped wallets are on this host. It also fetches their proofs.
	byHome []*goClient
	// unrecorded counts their sends that are not yet in the history.
	unrecorded sync.WaitGroup
}

// A goClient is the Go client of one validator's wallets.
type goClient struct {
	lazy   lazyClient
	nodes  []*node
	config client.Config
}

func (g *goClient) get(ctx context.Context) (*client.Client, error) { return g.lazy.get(ctx, g.config) }

func (l *Load) layOutGoClients() {
	for i := range l.wallets {
		if l.markets[l.validators[i].clientSite].homes > 0 {
			nodes := l.walletNodes(chain.Validator(i))
			*element(&l.goClients.byHome, i) = &goClient{nodes: nodes, config: l.clientConfig(nodes)}
		}
	}
}

// connectGoClients leaves those that only fetch proofs to connect when they first need to.
func (l *Load) connectGoClients(ctx context.Context) error {
	if l.config.GoClientPercent == 0 {
		return nil
	}
	errs := make([]error, len(l.validators))
	var all sync.WaitGroup
	for i, wallet := range l.goClients.byHome {
		if wallet != nil {
			all.Go(func() { _, errs[i] = wallet.get(ctx) })
		}
	}
	all.Wait()
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("connecting the Go clients: %w", err)
	}
	return nil
}

// walletNodes returns the nodes of a validator's shipped wallets, and as the second a read node of their site,
// if that has both the validator and a read node that is open to them, and there are other sites.
func (l *Load) walletNodes(home chain.Validator) []*node {
	nodes, m := l.wallets[home].nodes, l.markets[l.validators[home].clientSite]
	reader := l.shops[m.first+int(home)%m.homes].home
	firstFar := slices.IndexFunc(nodes, func(n *node) bool { return n.elsewhere })
	if len(l.config.Readers) == 0 || l.config.PublicReaders || firstFar <= 0 || reader.elsewhere {
		return nodes
	}
	return slices.Insert(slices.Clone(nodes), 1, reader)
}

func (l *Load) clientConfig(nodes []*node) client.Config {
	config := client.Config{ChainID: l.network.ID, TLS: nodes[0].TLS, Token: nodes[0].Token, DialContext: dialerFor(nodes, transport.OS{}.Dialer(nil))}
	for _, n := range nodes {
		config.URLs = append(config.URLs, n.URL)
	}
	return config
}

// dialerFor returns a way to connect to each of the nodes as the load itself does. It uses near where no distance is emulated.
func dialerFor(nodes []*node, near transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		for _, n := range nodes {
			if place, err := url.Parse(n.URL); n.DialContext != nil && err == nil && place.Host == address {
				return n.DialContext(ctx, network, address)
			}
		}
		return near(ctx, network, address)
	}
}

// close returns once every send is in the history. No client may be paying any more.
func (g *goClients) close() {
	for _, c := range g.byHome {
		if c != nil {
			c.lazy.close()
		}
	}
	g.unrecorded.Wait()
}

// forGoClient reports whether a Go client pays the row.
func (l *Load) forGoClient(row *signedRow) bool {
	draw := binary.BigEndian.Uint32(row.id[8:]) % 100 // That part of the id is a hash.
	return int(draw) < l.config.GoClientPercent && row.suitsGoClient()
}

// suitsGoClient is false for Ethereum transfers and the schedule's refunds, which it does not send, and for the schedule's repeats, which go where that says.
func (row *signedRow) suitsGoClient() bool {
	return !row.Transfer && row.Kind != RefundOrder && row.Rows == 1 && !row.ByAddedKey
}

// payBy returns when the client has an answer, or the load gives up.
func (l *Load) payBy(ctx context.Context, wallet *client.Client, p *purchase, home chain.Validator) {
	l.tally.update(func(r *Results) { r.ByGoClient++ })
	ctx, cancel := context.WithTimeout(ctx, l.expiry(p)+abandonAfter-l.now())
	defer cancel()
	nodes := l.walletNodes(home)
	ctx = clienttrace.With(ctx, &clienttrace.Hooks{
		Send: func(node int, payment *chain.Payment) func(*api.Payment, error) {
			return l.watchSend(p, nodes[node], payment)
		},
		Ask: func(node int, question api.PaymentParams) func(*api.Payment, error) {
			hear := l.watchQuestion(p, nodes[node], question)
			return func(answer *api.Payment, err error) {
				if hear(answer, err); err == nil && answer.State == api.StateFinal && answer.Proof != nil && answer.Receipt.Outcome == chain.Declined {
					cancel() // The client would go on with a withdrawal, which is in no schedule.
				}
			}
		},
	})
	key, terms := l.signer(p.Payer), l.terms(&p.Order)
	terms.Payer = key.Account()
	// Its result comes from the answers that the hooks have seen.
	_, _ = wallet.Pay(ctx, key, client.Purchase{ChainID: l.network.ID, Purchase: terms}, chain.Final)
	l.stopPaying(p)
}

func (l *Load) stopPaying(p *purchase) {
	l.change(p, func(time.Duration) { p.paying, p.moving = false, false })
}

func (l *Load) watchSend(p *purchase, n *node, payment *chain.Payment) func(*api.Payment, error) {
	s := &send{lane: payment.Lane}
	l.change(p, func(now time.Duration) {
		if len(p.sends) == 0 && s.lane != p.Entry {
			l.tally.update(func(r *Results) { r.SentElsewhere++ })
		}
		s.since = now
		p.addSend(s)
	})
	l.goClients.unrecorded.Add(1)
	record := &history.Send{ID: payment.ID, Lane: payment.Lane, Nonce: payment.Nonce, Invalid: l.invalid(p)}
	return l.recordSend(n, record, &p.Order, func(answer *api.Payment, err error) {
		defer l.goClients.unrecorded.Done()
		l.hearOfSend(p, s, answer, err)
	})
}

func (l *Load) watchQuestion(p *purchase, n *node, question api.PaymentParams) func(*api.Payment, error) {
	asked := time.Now()
	return func(answer *api.Payment, err error) {
		if err == nil {
			l.recordAnswer(n.exchange(asked, time.Now()), question, answer)
			l.change(p, func(now time.Duration) { p.learn(answer, question.LastSlot, now, &l.tally) })
		}
	}
}
