package limit

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// OffenceMemory is how long a source's offence counts against its other connections.
	OffenceMemory    = 10 * time.Second
	checksPerOffence = 256
	mostChecks       = 1 << 16
)

// LastSeen is when something last happened, by the monotonic clock.
type LastSeen struct{ at atomic.Pointer[time.Time] }

// Note records that it has happened now.
func (l *LastSeen) Note() { l.at.Store(new(time.Now())) }

// Within reports whether it has happened so lately.
func (l *LastSeen) Within(period time.Duration) bool {
	at := l.at.Load()
	return at != nil && time.Since(*at) < period
}

// Offences counts what one source has sent that spoils others' work, such as a bad signature in a batch.
type Offences struct {
	rate *rate.Limiter
	// flooded is when it was last over its rate of them.
	latest, flooded LastSeen
}

// NewOffences allows so many a second.
func NewOffences(perSecond int) *Offences {
	return &Offences{rate: rate.NewLimiter(rate.Limit(perSecond), perSecond)}
}

// A Probation says whether what one connection sends must be checked singly, at its own cost. Good messages work it off,
// so a gateway that passed on one user's mistake is soon back to full speed. It refuses nothing: the source's ordinary rate bounds the checks.
type Probation struct {
	source *Offences
	checks atomic.Int64 // single checks still to come
}

// NewProbation is for a new connection. An offender cannot clear its name by connecting again.
func (o *Offences) NewProbation() *Probation {
	p := &Probation{source: o}
	if o.latest.Within(OffenceMemory) {
		p.checks.Store(checksPerOffence)
	}
	return p
}

// Offend records an offence.
func (p *Probation) Offend() {
	if p.source.latest.Note(); !p.source.rate.Allow() {
		p.source.flooded.Note()
	}
	p.checks.Store(min(p.checks.Load()+checksPerOffence, mostChecks))
}

// Applies holds for all of a flooding source's connections, or each that it opened beforehand would get a burst through.
func (p *Probation) Applies() bool {
	return p.checks.Load() > 0 || p.source.flooded.Within(OffenceMemory)
}

// Pass records a check that found nothing wrong.
func (p *Probation) Pass() {
	if p.checks.Load() > 0 {
		p.checks.Add(-1)
	}
}
