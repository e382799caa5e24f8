package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/wait"
)

const (
	// homeSize is the most shops that a sliced node gets.
	homeSize = 750
	// A shop with more than one in busiestHomed of all purchases stays with the full nodes, as the manual advises.
	busiestHomed = 200
	// probedSliced is how many of the sliced nodes are asked questions, as every full node is.
	probedSliced = 2
	// settlers is how many payments that set up the homes are in flight at once, from all hosts together.
	settlers      = 4096
	startPatience = 2 * time.Minute
)

// slicedShops wait at the sliced nodes. Node i follows the home that account i keeps, and its shop the receipts of that home's members.
// They never leave it, so their waits are the node's own. A host has only the members whose purchases at the node's site it sends.
type slicedShops struct {
	shops []*shop
	// byPayee has the shop of each account that has a home.
	byPayee map[uint32]*shop
	// rows counts the schedule's purchases from the members of all homes, at all sites.
	rows int
}

// shopFor returns the shop at which a purchase is timed, given the index of its shop at a full node.
func (l *Load) shopFor(order *Order, full int) *shop {
	if s := l.sliced.byPayee[order.Payee]; s != nil && s.home.Region == l.siteOf(order) {
		return s
	}
	return l.shops[full]
}

// homeMembers shares the mix's shops out among so many homes, and counts their sales.
func (l *Load) homeMembers(homes int) (members [][]uint32, rows int) {
	sales := make([]int, min(shopCount, l.config.FundedAccounts()))
	for row := range l.config.Schedule.Rows {
		if int(row.Payee) < len(sales) {
			sales[row.Payee]++
		}
	}
	members, next := make([][]uint32, homes), 0
	for account, count := range sales {
		if count*busiestHomed <= max(l.survey.rows, busiestHomed*busiestHomed) && len(members[next]) < homeSize {
			members[next], next = append(members[next], uint32(account)), (next+1)%homes
			rows += count
		}
	}
	return members, rows
}

// openSlicedShops moves the shops into their homes, and then has them follow the sliced nodes.
func (l *Load) openSlicedShops(ctx context.Context) error {
	nodes := newNodes(l.config.Sliced, 1)
	if len(nodes) == 0 {
		return nil
	}
	members, rows := l.homeMembers(len(nodes))
	all, own := 0, 0
	for i, n := range nodes {
		all += len(members[i])
		members[i] = slices.DeleteFunc(members[i], func(account uint32) bool { _, ours := l.shopAt(n.Region, account); return !ours })
		own += len(members[i])
	}
	nodes = slices.DeleteFunc(nodes, func(n *node) bool { return len(members[n.index]) == 0 })
	if err := awaitStarted(ctx, nodes); err != nil {
		return err
	}
	began := time.Now()
	settled, err := l.settleHomes(ctx, members, 1+settlers*own/max(all, 1))
	if err != nil {
		return fmt.Errorf("moving the shops into their homes: %w", err)
	}
	l.sliced.byPayee, l.sliced.rows = map[uint32]*shop{}, rows
	for i, n := range nodes {
		market := l.shops[l.markets[n.Region].first]
		s := &shop{load: l, home: n, sliced: true, sources: market.sources, arrivals: make(chan arrival, mostArrivals/16)}
		params := api.SubscribeParams{FromSeq: settled + 1, Accounts: []chain.Address{}}
		for _, account := range members[n.index] {
			l.sliced.byPayee[account], params.Accounts = s, append(params.Accounts, l.address(account))
		}
		s.subscriber = l.newSubscriber(params, s.receive)
		l.sliced.shops = append(l.sliced.shops, s)
		l.talkers.run(s.handleArrivals)
		l.talkers.run(func(ctx context.Context) {
			// Thousands that came back every few milliseconds would keep the nodes from catching up.
			for again := true; again; again = wait.For(ctx, retryInterval+rand.N(time.Duration(len(nodes))*time.Millisecond/2)) {
				s.subscriber.visit(ctx, n)
			}
		})
		if i < probedSliced {
			l.connections.run(func(ctx context.Context) { n.connect(ctx, &n.conns[0], false) })
			l.talkers.run(func(ctx context.Context) { l.examine(ctx, n) })
		}
	}
	fmt.Fprintf(l.config.Progress, "%d shops moved into %d homes in %.1f s\n", len(l.sliced.byPayee), len(nodes), time.Since(began).Seconds())
	waiting := func(s *shop) bool { return s.passed.Load() <= settled }
	if await(ctx, 3*attachPatience, func() bool { return !slices.ContainsFunc(l.sliced.shops, waiting) }); slices.ContainsFunc(l.sliced.shops, waiting) {
		late := slices.DeleteFunc(slices.Clone(l.sliced.shops), func(s *shop) bool { return !waiting(s) })
		return fmt.Errorf("%d of %d sliced nodes, such as %s, do not serve their shops after %v: is the machine full?", len(late), len(nodes), late[0].home.Name, 3*attachPatience)
	}
	return nil
}

// awaitStarted waits for nodes that other hosts may still be starting. One that began long after the moves would lack the history that its shop asks for.
func awaitStarted(ctx context.Context, nodes []*node) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for _, n := range nodes {
		for _, err := describe(ctx, n.Endpoint); err != nil; _, err = describe(ctx, n.Endpoint) {
			if !wait.For(ctx, retryInterval) {
				return fmt.Errorf("the sliced node %s does not answer: %w", n.Name, err)
			}
		}
	}
	return nil
}

// settleHomes has each keeper admit its members, and those join. It returns a final seq after which all have.
func (l *Load) settleHomes(ctx context.Context, members [][]uint32, atOnce int) (uint64, error) {
	group, settling := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for keeper, accounts := range members {
		for _, account := range accounts {
			group.Go(func() error {
				if err := l.payForHome(settling, uint32(keeper), account, chain.Purchase.AdmittingToHome); err != nil {
					return err
				}
				return l.payForHome(settling, account, uint32(keeper), chain.Purchase.SettingHome)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	var status api.Status
	var latest uint64
	for _, validator := range l.validators {
		if _, err := validator.call(ctx, api.MethodStatus, nil, &status); err != nil {
			return 0, err
		}
		latest = max(latest, status.Final.Seq)
	}
	return latest, nil
}

// payForHome returns once such a payment is final. It is recorded, but not among those offered.
func (l *Load) payForHome(ctx context.Context, payer, payee uint32, kind func(chain.Purchase) (chain.Purchase, error)) error {
	terms, err := kind(chain.Purchase{Payee: l.address(payee), Expiry: chain.ExpiryAt(time.Now().Add(l.chainAhead + chain.MaxLifetime/2))})
	if err != nil {
		return err
	}
	sign := l.quick.sign
	if l.usesP256(payer) {
		sign = l.cards.sign
	}
	for again := true; again; again = wait.For(ctx, 4*retryInterval) {
		validator := l.validators[rand.IntN(len(l.validators))]
		conn := validator.conn(rand.Uint64())
		if conn == nil {
			continue
		}
		payment := sign(terms, l.network.ID, chain.Validator(validator.index), rand.Uint64(), payer)
		answers := make(chan *api.Payment, 1)
		reply := func(answer *api.Payment, _ error) { answers <- answer }
		l.sendAndRecord(validator, conn, &history.Send{ID: payment.ID, Lane: payment.Lane, Nonce: payment.Nonce}, payment.Append(nil), reply)
		answer := <-answers
		for accepted := answer; answer != nil && accepted.Acceptance != nil && answer.State.Level() < chain.Final && answer.Scope == "" && answer.State != api.StateDropped; {
			l.askPayment(validator, api.PaymentParams{ID: payment.ID, LastSlot: accepted.Acceptance.LastSlot, Wait: chain.Final, WhileStale: true}, reply)
			answer = <-answers
		}
		switch {
		case answer != nil && answer.State == api.StateFinal && answer.Receipt.Outcome == chain.Paid:
			return nil
		case answer != nil && answer.Scope != "", time.Until(terms.Expiry.Time()) < l.chainAhead:
			return fmt.Errorf("the payment %v of account %d has failed", payment.ID, payer)
		}
	}
	return ctx.Err()
}
