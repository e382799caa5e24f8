package load

import (
	"encoding/binary"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/waittrace"
)

// mostTrails is about how many purchases of a run are sampled, on all hosts together. It leaves 200 in the slowest 1%.
const mostTrails = 20_000

// A trail is what the load notes of a sampled purchase. It is nil for the others.
type trail struct {
	// accepted has each send that was. shown has the rest of the sample, once the shop has been shown the purchase.
	accepted []waittrace.Sample
	shown    waittrace.Sample
}

// newTrail draws by the id, which is a hash, so that the sample favours no kind of purchase.
func (l *Load) newTrail(id chain.ID) *trail {
	if !l.config.SampleWaits || binary.BigEndian.Uint32(id[8:])%uint32(l.survey.rows/mostTrails+1) != 0 {
		return nil
	}
	return new(trail)
}

func (t *trail) accept(a *api.Acceptance, sent, arrived time.Duration) {
	t.accepted = append(t.accepted, waittrace.Sample{Sent: sent, Accepted: arrived, Lane: a.Lane, Mark: a.Mark.Number})
}

func (t *trail) show(receipt *api.Receipt, by *arrival, now time.Duration) {
	if t != nil {
		t.shown = waittrace.Sample{Lane: receipt.Lane, Node: by.node, Seq: receipt.Seq, Paid: now, Spread: by.spread}
		if by.left != "" {
			t.shown.Left, t.shown.Turned = by.left, now-by.at.Sub(by.since)
		}
	}
}

// sample returns the trail of a purchase that has ended, if it has one and its shop was shown it. The Go client's sends leave none.
func (p *purchase) sample(site int) (waittrace.Sample, bool) {
	if p.trail == nil || p.byGoClient || p.trail.shown.Seq != p.seq || !p.outcome.Settles() {
		return waittrace.Sample{}, false
	}
	s := p.trail.shown
	s.Scheduled, s.Site, s.SentLate, s.ReadLate = p.First, site, p.own.sending, p.own.reading
	for _, send := range p.trail.accepted {
		if send.Lane == s.Lane {
			s.Sent, s.Accepted, s.Mark = send.Sent, send.Accepted, send.Mark
			break
		}
	}
	return s, true
}
