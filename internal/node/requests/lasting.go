package requests

import (
	"slices"
	"time"

	"kestrel/chain"
)

// A lasting request's payment is in the ledger, so no search has to read its lifetime. The tables only tell of its latest declines.

// declinesRecalled is how far back those go, which covers a till's pause between two questions.
const declinesRecalled = chain.Slot(10 * time.Second / chain.SlotDuration)

// Records tells how requests have ended, as [replica.Reader] does.
type Records interface {
	RequestPayment(*chain.Request) (_ chain.ID, seq uint64, _ error)
	Cancellation(*chain.Request, chain.Level) chain.ID
}

// withRecorded replaces any payment that a walk has found with the recorded one.
func (s *Search) withRecorded(found attempts) (attempts, error) {
	switch id, seq, err := s.index.records.RequestPayment(&s.request); {
	case err != nil:
		return nil, err
	case id == chain.ID{}:
		return slices.DeleteFunc(found, func(a attempt) bool { return a.paid }), nil
	default:
		return attempts{{id, seq, true}}, nil
	}
}

func (s *Search) recordedUntil(base *chain.Header) (Result, error) {
	found, err := s.withRecorded(nil)
	result := slices.DeleteFunc(found, func(a attempt) bool { return a.seq > base.Seq }).result(base.Position())
	result.Expired = result.Paid == chain.ID{}
	return result, err
}
