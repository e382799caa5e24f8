package load

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/scenario"
)

// The built-in mix, as shares of all purchases.
const (
	overdraftShare = 0.04 // for more than the payer has
	raceShare      = 0.01 // pairs, through two validators at once, of which the payer can afford one
	repeatShare    = 0.02 // sent again, half at once and half within repeatWindow
	personShare    = 0.10 // to any account, not to a shop
	newcomerShare  = 0.01 // to an account that does not exist yet

	busyValidators, busyValidatorShare = 3, 0.3
	busyPayers, busyPayerShare         = 20, 0.1
	busyShops, busyShopShare           = 10, 0.3

	shopCount = 50_000
	// Before a storm, so few accounts are in use that they all stay in the processors' caches.
	warmAccounts = 100_000
	largestPrice = 100 * chain.Unit
	// repeatWindow reaches beyond a purchase's expiry.
	repeatWindow = 2 * chain.DefaultLifetime
)

// Mix returns the built-in schedule for a seed: rate × duration purchases at random times, and more or fewer in any surges.
func Mix(seed uint64, rate float64, duration time.Duration, shape Shape, surges ...scenario.Surge) Schedule {
	pace := pace{rate, surges}
	count := int(math.Round(rate * pace.evenLength(duration).Seconds()))
	return Schedule{Duration: duration, Rows: func(yield func(Row) bool) {
		m := newMixer(seed, count, duration, pace, shape)
		for m.drawn < count || len(m.queue) > 0 {
			if m.drawn < count && (len(m.queue) == 0 || m.queue[0].At > m.next) {
				m.draw()
			} else {
				m.due = append(m.due, *heap.Pop(&m.queue).(*Row))
			}
			for _, row := range m.due {
				if !yield(row) {
					return
				}
			}
			m.due = m.due[:0]
		}
	}}
}

type mixer struct {
	random   *rand.Rand
	shape    Shape
	count    int
	duration time.Duration
	pace     pace

	// Only the accounts from solvent on overdraw, and nobody pays them, so they
	// take nobody else's purchases out of the measured waits.
	solvent, raced int
	// opened counts the newcomers, if their rate is set.
	opened                          int
	validators, payers, shops, warm crowd

	drawn int
	next  time.Duration // the time of the next purchase to draw
	even  time.Duration // the same, before surges compress it
	// due holds the rows of the latest draw.
	due   []Row
	queue repeatQueue
}

// A crowd is the numbers below size, a few of which get a large share of all picks.
type crowd struct {
	size  int
	busy  []int
	share float64
}

func newMixer(seed uint64, count int, duration time.Duration, pace pace, shape Shape) *mixer {
	m := &mixer{random: rand.New(rand.NewPCG(seed, 0)), shape: shape, count: count, duration: duration, pace: pace}
	m.solvent = shape.Accounts - max(shape.Accounts/20, 1)
	m.validators = m.newCrowd(shape.Validators, busyValidators, busyValidatorShare)
	m.payers = m.newCrowd(m.solvent, busyPayers, busyPayerShare)
	if shape.Usage.HasStorm() {
		m.warm = m.newCrowd(min(m.solvent, warmAccounts), busyPayers, busyPayerShare)
	}
	m.shops = m.newCrowd(min(m.solvent, shopCount), busyShops, busyShopShare)
	m.advance()
	return m
}

func (m *mixer) newCrowd(size, busy int, share float64) crowd {
	c := crowd{size: size, busy: make([]int, busy), share: share}
	for i := range c.busy {
		c.busy[i] = m.random.IntN(size)
	}
	return c
}

// pick also returns a bound on the share of all picks that the member gets in this way.
func (m *mixer) pick(c crowd) (member int, share float64) {
	if m.random.Float64() >= c.share {
		return m.random.IntN(c.size), 1 / float64(c.size)
	}
	skew := m.random.Float64()
	return c.busy[int(skew*skew*float64(len(c.busy)))], c.share
}

// advance moves to the earliest of the remaining purchases' times, which are
// uniform: arrivals are as bursty as Poisson's, and yet their number is exact.
func (m *mixer) advance() {
	earliest := 1 - math.Pow(1-m.random.Float64(), 1/float64(max(m.count-m.drawn, 1)))
	m.even += time.Duration(earliest * float64(m.pace.evenLength(m.duration)-1-m.even))
	m.next = min(m.pace.realTime(m.even), m.duration-1)
}

func (m *mixer) draw() {
	lane, _ := m.pick(m.validators)
	balance, overdrawers := m.shape.Balance, m.shape.Accounts-m.solvent
	switch kind := m.random.Float64(); {
	case kind < raceShare && m.drawn+1 < m.count:
		payer := m.solvent + m.raced%overdrawers
		m.raced++
		m.add(payer, balance/2+1, lane)
		m.add(payer, balance/2+1, (lane+1+m.random.IntN(max(m.shape.Validators-1, 1)))%m.shape.Validators)
	case kind < raceShare+overdraftShare:
		m.add(m.solvent+m.random.IntN(overdrawers), balance+m.price(balance), lane)
	default:
		// The busier a payer, the smaller its purchases, so that its money lasts.
		payer, share := m.pick(m.unlessStorm(m.payers))
		m.add(payer, m.price(balance/chain.Amount(2*share*float64(m.count)+20)), lane)
	}
	m.advance()
}

func (m *mixer) price(limit chain.Amount) chain.Amount {
	return 1 + chain.Amount(m.random.Uint64N(uint64(max(min(limit, largestPrice), 1))))
}

func (m *mixer) payee(payer int) int {
	kind, openings := m.random.Float64(), m.shape.Usage.Openings
	switch {
	case openings == 0 && kind < newcomerShare:
		return m.shape.Accounts + m.random.IntN(m.shape.Accounts)
	case payer < m.solvent && float64(m.opened) < openings*m.next.Seconds():
		m.opened++
		return m.shape.Accounts + m.opened - 1
	case kind < newcomerShare+personShare:
		return m.random.IntN(m.unlessStorm(m.payers).size)
	}
	shop, _ := m.pick(m.unlessStorm(m.shops))
	return shop
}

// unlessStorm returns the usual crowd. Before a storm that is at most the warm one, and during it all accounts, of which none is busy.
func (m *mixer) unlessStorm(usual crowd) crowd {
	switch storm := m.shape.Usage.ColdStorm; {
	case m.next < storm.From && usual.size > m.warm.size:
		return m.warm
	case m.next >= storm.From && m.next < storm.Until:
		return crowd{size: m.solvent}
	}
	return usual
}

func (m *mixer) add(payer int, amount chain.Amount, lane int) {
	row := Row{At: m.next, Validator: chain.Validator(lane), Order: Order{
		Number: uint64(m.drawn), Payer: uint32(payer), Payee: uint32(m.payee(payer)), Amount: amount,
		First: m.next, Entry: chain.Validator(lane), Rows: 1,
	}}
	m.drawn++
	if m.random.Float64() < repeatShare {
		window := min(repeatWindow, m.duration-m.next)
		if m.random.IntN(2) == 0 {
			window = min(window, chain.PartialInterval)
		}
		row.Rows = 2
		other, _ := m.pick(m.validators)
		again := row.At + time.Duration(m.random.Int64N(int64(window)))
		heap.Push(&m.queue, &Row{At: again, Validator: chain.Validator(other), Again: true, Order: row.Order})
	}
	m.due = append(m.due, row)
}

// A repeatQueue is a heap of the rows that repeat a purchase, the earliest first.
type repeatQueue []*Row

func (q repeatQueue) Len() int      { return len(q) }
func (q repeatQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *repeatQueue) Push(row any) { *q = append(*q, row.(*Row)) }

func (q repeatQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].At, q[j].At), cmp.Compare(q[i].Number, q[j].Number)) < 0
}

func (q *repeatQueue) Pop() (last any) {
	last, *q = (*q)[len(*q)-1], (*q)[:len(*q)-1]
	return last
}

// busyShop is the account to which [Schedule.WithBusyShop] turns purchases.
const busyShop = 1

// WithBusyShop makes one shop the payee of a share of the purchases.
func (s Schedule) WithBusyShop(share float64) Schedule {
	rows := s.Rows
	s.Rows = func(yield func(Row) bool) {
		for row := range rows {
			if _, draw := math.Modf(float64(row.Number) * math.Phi); draw < share { // A repeat has the same number.
				row.Payee, row.AtBusyShop = busyShop, true
			}
			if !yield(row) {
				return
			}
		}
	}
	return s
}
