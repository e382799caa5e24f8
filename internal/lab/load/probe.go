package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/wait"
)

const (
	probeInterval = time.Second
	// A node that answers nothing for this long gets new connections: a host that lost power closes none.
	probePatience   = 5 * time.Second
	hostileInterval = 500 * time.Millisecond
	mostSamples     = 1024
	// One probe in so many also asks for proofs, the governance and evidence.
	rareQuestions = 4
)

// A sample is a purchase to ask about.
type sample struct {
	id           chain.ID
	payer, payee uint32
}

// samples holds the latest sample and some earlier ones.
type samples struct {
	mu      sync.Mutex
	latest  sample
	earlier []sample
	seen    int
}

func (s *samples) add(latest sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = latest
	if s.seen++; s.seen <= mostSamples {
		s.earlier = append(s.earlier, latest)
	} else if i := rand.IntN(s.seen); i < mostSamples {
		s.earlier[i] = latest
	}
}

func (s *samples) pick() (sample, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seen == 0 || rand.IntN(2) == 0 {
		return s.latest, s.seen > 0
	}
	return s.earlier[rand.IntN(len(s.earlier))], true
}

// examine asks a node questions whose answers the checker can judge. It asks most
// often while the node is in trouble, which is when a wrong answer is likeliest.
func (l *Load) examine(ctx context.Context, n *node) {
	next := time.Now().Add(rand.N(probeInterval))
	for wait.For(ctx, 2*retryInterval) {
		if n.troubled.Load() || time.Now().After(next) {
			l.probe(ctx, n)
			next = time.Now().Add(probeInterval)
		}
	}
}

func (l *Load) probe(ctx context.Context, n *node) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	var status api.Status
	exchange, err := n.call(ctx, api.MethodStatus, nil, &status)
	if err != nil {
		if errors.Is(err, context.DeadlineExceeded) && n.silentFor(probePatience) {
			n.hangUp()
		}
		return
	}
	l.history.Write(&history.Tip{Exchange: exchange, Result: status})
	l.tally.final(status.Final.Block, l.since(exchange.Answered))
	n.stale.Store(status.AsOf.Stale)
	l.awaitCap(ctx, n)
	n.troubled.Store(status.AsOf.Stale || status.Role == api.RoleValidator && !status.Voting)

	about, ok := l.samples.pick()
	if !ok {
		return
	}
	l.askPayment(n, api.PaymentParams{ID: about.id}, func(*api.Payment, error) {}) // An error is no answer, and so no wrong one.
	question := api.BalanceParams{
		Account: l.address([]uint32{about.payer, about.payee}[rand.IntN(2)]),
		Level:   chain.Provisional + rand.N(chain.Final),
	}
	turn := n.probes.Add(1) - 1
	if turn%(2*rareQuestions) == 0 {
		question.Level, question.Proof = chain.Final, true
	}
	if turn%rareQuestions == 0 {
		question.NotBefore = status.AsOf.Seq + 1
		defer l.askRarely(ctx, n, about.id) // Before the balance, it would give the node time to get there.
	}
	var balance api.Balance
	if exchange, err := n.call(ctx, api.MethodBalance, question, &balance); err == nil {
		l.history.Write(&history.Balance{Exchange: exchange, NotBefore: question.NotBefore, Result: balance})
	}
}

// askRarely asks the questions whose answers are large. The last can take seconds.
func (l *Load) askRarely(ctx context.Context, n *node, id chain.ID) {
	var payment api.Payment
	if exchange, err := n.call(ctx, api.MethodPayment, api.PaymentParams{ID: id, Proof: true}, &payment); err == nil {
		l.history.Write(&history.Proven{Exchange: exchange, Result: payment})
	}
	var governance api.Governance
	if exchange, err := n.call(ctx, api.MethodGovernance, nil, &governance); err == nil {
		l.history.Write(&history.Governance{Exchange: exchange, Result: governance})
	}
	var evidence api.EvidenceList
	if exchange, err := n.call(ctx, api.MethodEvidence, nil, &evidence); err == nil {
		l.history.Write(&history.Evidence{Exchange: exchange, Result: evidence})
	}
	unsent := id // Nobody sent its neighbour, which lies on the same page.
	unsent[11] ^= 1
	var absence api.Absence
	about := []chain.ID{id, unsent}[rand.IntN(2)]
	if exchange, err := n.call(ctx, api.MethodAbsence, api.AbsenceParams{ID: about}, &absence); err == nil {
		l.history.Write(&history.Absence{Exchange: exchange, ID: about, Result: absence})
	}
}

// attack sends a trickle of payments that must be refused. They are not among those offered.
func (l *Load) attack(ctx context.Context) {
	if !wait.For(ctx, -l.now()) {
		return
	}
	for turn := 0; wait.For(ctx, hostileInterval); turn++ {
		validator := l.validators[rand.IntN(len(l.validators))]
		if conn := validator.conn(0); conn != nil {
			payment, encoded := l.hostile(turn, chain.Validator(validator.index))
			record := &history.Send{ID: payment.ID, Lane: payment.Lane, Nonce: payment.Nonce, Invalid: true}
			l.sendAndRecord(validator, conn, record, encoded, func(*api.Payment, error) {})
		}
	}
}

func (l *Load) hostile(turn int, lane chain.Validator) (chain.Payment, []byte) {
	victim, thief := l.keys.key(0), l.keys.key(1)
	terms := chain.Purchase{
		Payee: thief.Public().Address(), Amount: 1, Reference: "hostile-" + chain.Amount(rand.Uint32()).String(),
		Expiry: chain.ExpiryAt(l.chainTime(l.now() + chain.DefaultLifetime)),
	}
	signed := func(chainID chain.Hash) chain.Payment { return terms.Sign(chainID, lane, rand.Uint64(), victim) }
	payment := signed(l.network.ID)
	switch turn % 6 {
	case 0:
		payment.Signature = thief.Sign(payment.Digest())
	case 1:
		payment.Amount++
		payment.ID = payment.Purchase.ID(payment.Chain)
	case 2:
		payment = signed(chain.Hash{1})
	case 3:
		terms.Amount = 0
		payment = signed(l.network.ID)
	case 4:
		terms.Expiry = chain.ExpiryAt(l.chainTime(l.now() + time.Hour))
		payment = signed(l.network.ID)
	case 5:
		encoded := payment.Append(nil)
		return payment, encoded[:len(encoded)-1]
	}
	return payment, payment.Append(nil)
}
