package health

import (
	"math"
	"time"

	"kestrel/chain"
)

const (
	// idleRate is the speed that a Meter assumes for the payments that it has not seen: about what one processor executes.
	idleRate = 2 * ExecutionSample * float64(time.Second/chain.PartialInterval)
	// ExecutionSample is the Sample for a stage that executes payments.
	ExecutionSample = 1 << 14
	// A step beyond longestStep means that the process was paused, which says nothing of its speed.
	longestStep = time.Second
)

// A Meter measures how many payments a second one stage of a validator gets through while
// it is busy. Unlike its throughput, that does not fall when a fault starves it of work.
type Meter struct {
	// Memory is the time over which it averages.
	Memory time.Duration
	// Sample is how many payments it must see in that time before it believes only them.
	// A stage with little to do spends its time on overheads, and would seem slow.
	Sample float64

	busy, payments float64
	at             time.Duration
}

// Add records a step that has just ended.
func (m *Meter) Add(now, took time.Duration, payments int) {
	kept := math.Exp(-max(now-m.at, 0).Seconds() / m.Memory.Seconds())
	if m.busy, m.payments, m.at = m.busy*kept, m.payments*kept, now; took < longestStep {
		m.busy, m.payments = m.busy+took.Seconds(), m.payments+float64(payments)
	}
}

// Rate returns the payments a second.
func (m *Meter) Rate() float64 {
	unseen := max(m.Sample-m.payments, 0)
	return (m.payments + unseen) / (m.busy + unseen/idleRate)
}

// Slower returns whichever has the lower rate, of two stages that every payment passes.
func Slower(a, b *Meter) *Meter {
	if b.Rate() < a.Rate() {
		return b
	}
	return a
}

// Basis returns how many payments, seen or assumed, the rate rests on.
func (m *Meter) Basis() float64 { return max(m.payments, m.Sample) }

// Time returns how long so many payments will take.
func (m *Meter) Time(payments int) time.Duration {
	return time.Duration(float64(payments) / m.Rate() * float64(time.Second))
}
