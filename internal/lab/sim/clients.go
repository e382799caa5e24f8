package sim

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/load"
	"kestrel/internal/retry"
)

const (
	// clientTick is how often wallets and shops look at what they are waiting for.
	clientTick = 10 * ms
	// sendBytes is the size of a send, and answerBytes that of its answer.
	sendBytes, answerBytes = 165, 30
	// reference makes a payment as long as one of a benchmark.
	orderReference = "order 123456"
	// A transcript tells the story of a purchase that waits longer than slowPurchase, but of only one in each storyGap.
	slowPurchase, storyGap = 400 * ms, 20 * ms
	promptRefusal          = 100 * ms
)

// clients are the wallets and shops of a scenario, laid out as a benchmark's are. They send its schedule over the wires, and follow
// the rules of package retry. Like the crowd they sign nothing and own nothing, so 'paid' here is the shop's seeing the receipt.
type clients struct {
	w   *world
	run *scenarioRun
	// wallets has one long-lived client for each validator.
	wallets []*wallet
	shops   []*shop

	purchases []*purchase
	// byNumber holds the purchases that the schedule will send again.
	byNumber map[uint64]*purchase
	// waiting are those that are not paid and have not expired.
	waiting []*purchase
	// inPartial lists, for each partial block, the purchases that each shop is shown.
	inPartial map[*partial][][]*purchase

	nonce    uint64
	refusals map[api.Code]int
	// slowRefusals counts those for overload that a validator gave after more than promptRefusal.
	slowRefusals int
	toldAt       time.Duration
}

// A gateway is a wallet's way to one validator. The recorded cases of the clients' rules put a script in its place.
type gateway interface {
	// submit reports false if there is no connection. Otherwise reply gets the answer, if one comes.
	submit(p *purchase, reply func(lastSlot chain.Slot, refusal *api.Error)) bool
	backedUp(repeat bool) bool
	// health fills in what the wallet knows of the node, for a send that left at a time.
	health(send *retry.Send, sentAt time.Duration)
}

type wallet struct {
	*clients
	site     int
	advisor  *retry.Advisor
	gateways []gateway
	// market holds the shops of its site, which share the payees.
	market []*shop
}

type purchase struct {
	retry.Course
	wallet *wallet
	shop   *shop
	// index is its place among the purchases, and also its salt.
	index  int
	payer  uint32
	expiry chain.Expiry

	beganAt, sentAt time.Duration
	sends           int
	// awaited numbers the send that the wallet is waiting on. While it is 0, the wallet sends again at sendAt.
	awaited int
	sendAt  time.Duration
	// lastSlot is that of the awaited send's acceptance, or 0.
	lastSlot chain.Slot

	// askingNearby says that its wallet asks its shop's read node, and not the far validator that has taken the send.
	askingNearby bool
	nearby       retry.Nearby

	// executedIn is the latest partial block that is known to hold it, if any.
	executedIn *partial
	// paidIn is the partial block in which the shop saw it at paidAt, or nil.
	paidIn *partial
	paidAt time.Duration
	// listed says that it is among the waiting.
	listed, refused, revoked bool
	// story tells of its sends, for a transcript.
	story []string
}

func newClients(w *world, run *scenarioRun) *clients {
	c := &clients{w: w, run: run, byNumber: map[uint64]*purchase{}, inPartial: map[*partial][][]*purchase{}, refusals: map[api.Code]int{}}
	w.every(clientTick, clientTick, func() {
		c.waiting = slices.DeleteFunc(c.waiting, func(p *purchase) bool {
			p.listed = p.review()
			return !p.listed
		})
		for _, s := range c.shops {
			s.look()
		}
	})
	return c
}

// layOut gives each site that has clients one host for them, with a shop for each of the nearest read nodes.
func (c *clients) layOut() {
	r, origin := c.run, c.w.record.origin()
	validators, sources := r.servers[:c.w.size], r.servers[c.w.size:]
	if len(sources) == 0 {
		sources = validators
	}
	c.wallets = make([]*wallet, len(validators))
	for _, site := range r.wires.places.ClientSites() {
		h := r.wires.addHost(site)
		h.isClient = true
		h.boot()
		var lines []*line
		for _, s := range r.servers {
			lines = append(lines, r.newLine(h, s))
		}
		first, rings := len(c.shops), r.byDistance(site, sources)
		for _, home := range rings[0] {
			s := &shop{clients: c, index: len(c.shops), sharers: len(rings[0]), head: origin, locked: origin}
			for _, node := range load.ShopList(home, uint64(home.id), rings) {
				s.lines = append(s.lines, lines[node.id])
			}
			s.lookout = retry.NewLookout(len(s.lines), false)
			s.course, c.shops = retry.NewAdvisor(len(s.lines), 0).Begin(), append(c.shops, s)
		}
		for i, home := range validators {
			if r.wires.places.ClientSite(i) == site {
				c.wallets[i] = &wallet{clients: c, site: site, advisor: retry.NewAdvisor(len(validators), 0), market: slices.Clone(c.shops[first:])}
				for _, node := range load.NodeList(home, uint64(i), r.byDistance(site, validators)) {
					c.wallets[i].gateways = append(c.wallets[i].gateways, lines[node.id])
				}
			}
		}
	}
}

// byDistance groups servers into rings of equal distance from a site, the nearest first.
func (r *scenarioRun) byDistance(site int, servers []*server) [][]*server {
	return geo.Rings(r.wires.places, site, servers, func(s *server) int { return s.site })
}

// play sends a schedule from now on, and returns at its end.
func (c *clients) play(rows iter.Seq[load.Row]) {
	w, start := c.w, c.w.now
	for row := range rows {
		w.runUntil(start + row.At)
		wallet := c.wallets[row.Validator]
		if row.Again { // it goes where the schedule says, and nobody waits for the answer
			wallet.gateways[0].submit(c.byNumber[row.Number], func(chain.Slot, *api.Error) {})
			continue
		}
		p := wallet.newPurchase(row.Payer, wallet.market[int(row.Payee)%len(wallet.market)])
		if p.send(); row.Rows > 1 {
			c.byNumber[row.Number] = p
		}
	}
}

func (wa *wallet) newPurchase(payer uint32, at *shop) *purchase {
	w := wa.w
	p := &purchase{
		Course: wa.advisor.BeginPayment(w.now), wallet: wa, shop: at, index: len(wa.purchases), payer: payer,
		expiry: chain.ExpiryAt(w.chainClock.now().Add(chain.DefaultLifetime)), beganAt: w.now,
	}
	p.Expires, wa.purchases = w.now+p.expiry.Time().Sub(w.chainClock.now()), append(wa.purchases, p)
	p.list()
	return p
}

func (p *purchase) list() {
	if !p.listed {
		p.listed, p.wallet.waiting = true, append(p.wallet.waiting, p)
	}
}

// payment returns a new send of the purchase through a lane.
func (p *purchase) payment(lane chain.Validator) *chain.Payment {
	c := p.wallet.clients
	c.nonce++
	payment := &chain.Payment{Chain: c.w.genesis.Network.ID, Lane: lane, Nonce: c.nonce}
	binary.BigEndian.PutUint32(payment.Key[:], p.payer)
	payment.Purchase = chain.Purchase{Payer: payment.Key.Address(), Payee: c.w.addresses[0], Amount: 1, Expiry: p.expiry, Reference: orderReference}
	binary.BigEndian.PutUint64(payment.Salt[:], uint64(p.index))
	payment.ID = payment.Purchase.ID(payment.Chain)
	return payment
}

// send sends the purchase through its present node, or the next that is not backed up.
func (p *purchase) send() {
	w := p.wallet.w
	if p.awaited != 0 || p.paidIn != nil || w.now < p.sendAt || w.now >= p.Expires {
		return
	}
	for p.wallet.gateways[p.Node].backedUp(p.Failures > 0) {
		if pause := p.NoRoom(retry.BackedUp, w.now, w.Float64()); pause > 0 {
			p.sendAfter(pause)
			return
		}
	}
	p.sends++
	number, node, sentAt := p.sends, p.Node, w.now
	p.awaited, p.sentAt, p.lastSlot, p.askingNearby = number, w.now, 0, false
	connected := p.wallet.gateways[p.Node].submit(p, func(lastSlot chain.Slot, refusal *api.Error) {
		switch {
		case p.awaited != number:
			if refusal == nil {
				p.wallet.advisor.AcceptedLate(node, w.now-sentAt, w.now)
			}
		case refusal == nil:
			p.note("accepted")
			p.lastSlot = lastSlot
			p.Accepted(w.now-p.sentAt, w.now)
		default:
			p.note(refusal.Data.Reason)
			p.refused = true
			p.recover(refusal)
		}
	})
	if !connected {
		p.sends--
		p.recover(nil)
	}
}

func (p *purchase) sendAfter(pause time.Duration) {
	w := p.wallet.w
	p.awaited, p.sendAt = 0, w.now+pause
	w.after(pause, p.send)
}

// recover moves on after a failure. The refusal is nil unless a node answered with one.
func (p *purchase) recover(refusal *api.Error) {
	w := p.wallet.w
	pause, goOn := p.Recover(refusal, w.now, w.Float64())
	if !goOn {
		pause = chain.MaxLifetime
	}
	p.sendAfter(pause)
}

// review sends the purchase again if that is due, and reports whether it is still waiting.
func (p *purchase) review() bool {
	w := p.wallet.w
	if p.paidIn != nil || w.now >= p.Expires {
		return false
	}
	if p.awaited != 0 && !(p.askingNearby && p.nearby.CatchesUp()) {
		send := retry.Send{Waited: w.now - p.sentAt, Accepted: p.lastSlot != 0, Lost: p.lastSlot != 0 && p.shop.finalSlot >= p.lastSlot}
		p.wallet.gateways[p.Node].health(&send, p.sentAt)
		if failed, hedge := p.Review(send, w.now); failed {
			p.note("given up")
			p.recover(nil)
		} else if hedge {
			p.sendAfter(0)
		}
	}
	return true
}

// pay has the shop see the purchase in a partial block.
func (p *purchase) pay(in *partial) {
	c, w := p.wallet.clients, p.wallet.w
	if p.paidIn != nil {
		return
	}
	p.paidIn, p.paidAt = in, w.now
	p.Executed(w.now-p.sentAt, w.now)
	if wait := w.now - p.beganAt; w.transcript != nil && wait > slowPurchase && w.now > c.toldAt+storyGap {
		c.toldAt = w.now
		w.say("a purchase is paid after %v. %s", wait.Round(ms), strings.Join(p.story, "; "))
	}
}

// revoke takes the 'paid' back. The wallet waits on its latest send again, or makes one that had become due meanwhile.
func (p *purchase) revoke() {
	p.note("revoked")
	p.paidIn, p.revoked = nil, true
	p.list()
	p.send()
}

func (p *purchase) note(what string) {
	if w := p.wallet.w; w.transcript != nil {
		p.story = append(p.story, fmt.Sprintf("%d ms: %s", (w.now-p.beganAt).Milliseconds(), what))
	}
}

// purchasesIn returns, for each shop, its purchases that a partial block holds and that had not expired by then.
func (c *clients) purchasesIn(in *partial) [][]*purchase {
	byShop := c.inPartial[in]
	if byShop != nil {
		return byShop
	}
	byShop = make([][]*purchase, len(c.shops))
	for _, b := range in.subBlocks {
		for _, s := range b.sends {
			if fromCrowd(s.Payment) && in.Slot <= s.Expiry.LastSlot() {
				p := c.purchases[binary.BigEndian.Uint64(s.Salt[:])]
				p.executedIn, byShop[p.shop.index] = in, append(byShop[p.shop.index], p)
			}
		}
	}
	c.inPartial[in] = byShop
	return byShop
}

func (l *line) submit(p *purchase, reply func(chain.Slot, *api.Error)) bool {
	c, w, conn, v := p.wallet.clients, l.from.w, l.conn, l.to.validator
	if !conn.isOpen() {
		return false
	}
	p.note("sent to " + v.name)
	number, awaited := l.backlog.Sent(w.now), p.awaited
	conn.send(l.from, sendBytes, func() {
		owner, payment, arrived := v.process, p.payment(v.index), w.now
		owner.submit(payment, func(acceptance api.Acceptance, refusal *api.Error) {
			if refusal == nil {
				b := w.wallets.subBlockOf(owner, acceptance)
				b.sends = append(b.sends, &send{*payment, b})
			} else if refusal.Code == api.CodeOverloaded && w.now-arrived > promptRefusal {
				c.slowRefusals++
			}
			if refusal == nil || refusal.Code != api.CodeExpired {
				w.service.answered(owner, shopper, refusal)
			}
			slow := refusal == nil && owner.view.Slow
			conn.send(l.to.host, p.sizeOfAnswer(l.to), func() {
				if refusal == nil && awaited == p.awaited && l.from.site == p.wallet.site {
					p.awaitReceipt(l)
				}
				if node := slices.Index(p.wallet.gateways, gateway(l)); slow && node >= 0 { // The schedule's repeats go from another site.
					p.wallet.advisor.Slow(node, w.now)
				}
				if l.backlog.Answered(number, w.now); refusal != nil {
					c.refusals[refusal.Code]++
				}
				reply(acceptance.LastSlot, refusal)
			})
		})
	})
	return true
}

func (l *line) backedUp(repeat bool) bool {
	return l.conn.isOpen() && l.backlog.Room(0, repeat, l.from.w.now) == retry.BackedUp
}

// health has the wallet know at once that its node is stale, as the Go client does from the question that it keeps open.
func (l *line) health(send *retry.Send, sentAt time.Duration) {
	send.Lost = send.Lost || !l.conn.isOpen() || l.conn.openedAt > sentAt
	send.Silent, send.Stale = l.silent(), l.conn.passable() && !l.to.current()
}
