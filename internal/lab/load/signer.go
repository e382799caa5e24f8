package load

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/node/parallel"
	"kestrel/internal/wait"
)

const (
	batchSize = 128
	// signedAhead is the most rows that wait, signed, for their time. A shorter run is signed
	// before it starts, which keeps that work off the cores that the nodes are measured on.
	signedAhead = 1 << 22
	longestLead = 20 * time.Second
	// steadyLead is how long before its time a row is signed, if it was not before the start.
	steadyLead = 5 * time.Second
	// pacers is how many goroutines send. One manages well under 200,000 rows a second.
	pacers = 8
	// keptKeys is few enough that the garbage collector does not notice them.
	keptKeys = 1 << 17
)

// A signedRow holds no pointer, so a million of them cost the garbage collector nothing.
type signedRow struct {
	Row
	id      chain.ID
	nonce   uint64
	shop    int
	size    int
	payment [chain.MaxP256PaymentSize + 64]byte // with room for the details of the retail mix
}

// A batch is consecutive rows. When signed is closed, rows holds those that are this host's to send.
type batch struct {
	unsigned []Row
	rows     []signedRow
	signed   chan struct{}
}

// A keyring keeps the keys of the first accounts, which include the mix's shops.
// Deriving a key costs as much as a signature.
type keyring []atomic.Pointer[chain.PrivateKey]

func (k keyring) key(account uint32) chain.PrivateKey {
	if int(account) >= len(k) {
		return devnet.AccountKey(int(account))
	}
	key := k[account].Load()
	if key == nil {
		key = new(devnet.AccountKey(int(account)))
		k[account].Store(key)
	}
	return *key
}

// makeSigners has room for the public keys of so many accounts.
func (l *Load) makeSigners(accounts int) {
	l.quick = newQuickSigner(accounts)
	if l.added = l.quick.withKeys("added key ", accounts); l.config.KeyMix > 0 {
		l.cards = newQuickCard(accounts, l.quick)
	}
}

// deriveKeys finds the public keys that the schedule needs. Each costs more than all else that the load does
// for a payment, so a load of millions of different payers would fall behind if it derived them on its way.
func (l *Load) deriveKeys(ctx context.Context) {
	parallel.For(len(l.survey.keys), func(account int) {
		needs := l.survey.keys[account]
		if needs&firstKey != 0 && ctx.Err() == nil {
			l.address(uint32(account))
		}
		if needs&addedKey != 0 && ctx.Err() == nil {
			l.added.publicKey(uint32(account))
		}
	})
}

func (l *Load) terms(order *Order) chain.Purchase {
	// Every send of an order needs the same salt, and like a wallet's it should not compress.
	number := strconv.FormatUint(order.Number, 10)
	salt := sha256.Sum256([]byte(number))
	plain := chain.Purchase{
		Payee: l.address(order.Payee), Amount: order.Amount,
		Reference: "order-" + number, Salt: chain.Salt(salt[:]),
		Expiry: chain.ExpiryAt(l.chainTime(order.First + chain.DefaultLifetime)),
	}
	if order.Kind != SaleOrder || order.Fee {
		plain = l.retailTerms(order, plain)
	}
	if order.Refunded {
		return l.steerToRefunder(order, plain)
	}
	return plain
}

func (l *Load) sign(order *Order, lane chain.Validator) chain.Payment {
	refund, payment := l.desks.find(order), l.signTerms(order, lane)
	if refund != nil {
		payment.Attach(&refund.evidence)
	}
	return payment
}

func (l *Load) signTerms(order *Order, lane chain.Validator) chain.Payment {
	if order.Transfer {
		return l.signTransfer(order, lane)
	}
	if order.ByAddedKey {
		return l.signByAddedKey(order, lane)
	}
	if l.usesP256(order.Payer) {
		return l.cards.sign(l.terms(order), l.network.ID, lane, rand.Uint64(), order.Payer)
	}
	return l.quick.sign(l.terms(order), l.network.ID, lane, rand.Uint64(), order.Payer)
}

// lead estimates how long it takes to sign ahead.
func (l *Load) lead() time.Duration {
	const trials = 100
	began := time.Now()
	for i := range trials {
		devnet.AccountKey(i).Sign(chain.Hash{})
	}
	rows := min(l.survey.rows/l.config.Parts, signedAhead)
	work := time.Since(began) / trials * time.Duration(rows)
	return min(work/time.Duration(runtime.GOMAXPROCS(0)), longestLead) + chain.SlotDuration
}

// senders returns how many loads divide the schedule. Each keeps only its own rows of a batch.
func (c *Config) senders() int {
	if c.Region == nil {
		return c.Parts
	}
	return c.Parts * len(c.sites().ClientSites())
}

// pace sends every row at its time, whatever has become of the earlier ones.
func (l *Load) pace(ctx context.Context) {
	unsigned, ordered := make(chan *batch), make(chan *batch, l.config.senders()*signedAhead/batchSize)
	var all sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		all.Go(func() {
			for b := range unsigned {
				l.signBatch(b)
			}
		})
	}
	for range pacers {
		all.Go(func() {
			for b := range ordered {
				<-b.signed
				l.sendBatch(ctx, b)
			}
		})
	}
	b := newBatch()
	for row := range l.config.Schedule.Rows {
		if b.unsigned = append(b.unsigned, row); len(b.unsigned) == batchSize {
			unsigned <- b
			ordered <- b
			if b = newBatch(); !l.awaitSigning(ctx, row.At) {
				break
			}
		}
	}
	unsigned <- b
	ordered <- b
	close(unsigned)
	close(ordered)
	all.Wait()
}

// awaitSigning keeps the signers from racing ahead on all cores once the load has begun. It reports whether the context is live.
func (l *Load) awaitSigning(ctx context.Context, at time.Duration) bool {
	if now := l.now(); now > 0 && at-now > steadyLead {
		wait.For(ctx, at-now-steadyLead)
	}
	return ctx.Err() == nil
}

func newBatch() *batch {
	return &batch{unsigned: make([]Row, 0, batchSize), signed: make(chan struct{})}
}

func (l *Load) signBatch(b *batch) {
	defer close(b.signed)
	ours, shops := b.unsigned[:0], make([]int, 0, batchSize)
	for i := range b.unsigned {
		if shop, here := l.shopOf(&b.unsigned[i].Order); here {
			ours, shops = append(ours, b.unsigned[i]), append(shops, shop)
		}
	}
	b.unsigned, b.rows = nil, make([]signedRow, len(ours))
	for i := range b.rows {
		row := &b.rows[i]
		row.Row, row.shop = ours[i], shops[i]
		payment := l.sign(&row.Order, row.Validator)
		row.id, row.nonce, row.size = payment.ID, payment.Nonce, len(payment.Append(row.payment[:0]))
	}
}

func (l *Load) sendBatch(ctx context.Context, b *batch) {
	for i := range b.rows {
		row := &b.rows[i]
		if early := row.At - l.now(); early > 0 && !wait.For(ctx, early) {
			return
		}
		l.offer(row)
	}
	if len(b.rows) > 0 {
		last := &b.rows[len(b.rows)-1]
		l.samples.add(sample{id: last.id, payer: last.Payer, payee: last.Payee})
	}
}

// inParallel spreads work that may involve signing over the cores.
func inParallel(work []func()) {
	var all sync.WaitGroup
	for share := range slices.Chunk(work, max(len(work)/runtime.GOMAXPROCS(0), batchSize)) {
		all.Go(func() {
			for _, act := range share {
				act()
			}
		})
	}
	all.Wait()
}
