package requests

import (
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// A lasting request's payment is in the ledger, so no search has to read its lifetime. The tables only tell of its latest declines.

// declinesRecalled is how far back those go, which covers a till's pause between two questions.
const declinesRecalled = chain.Slot(10 * time.Second / chain.SlotDuration)

// Records reads the ledger, as [replica.Reader] does.
type Records interface {
	Record(chain.RecordKey, chain.Level) (chain.Record, bool, chain.Position)
}

// withRecorded replaces any payment that a walk has found with the ledger's.
func (s *Search) withRecorded(found attempts) (attempts, error) {
	record, paid, _ := s.index.records.Record(s.request.RecordKey(), chain.Provisional)
	if !paid {
		if s.index.blocks.Tips().Shown.Slot.Second() >= s.request.ForgottenAt() {
			return nil, fmt.Errorf("the request expired so long ago that its record is %w", replica.ErrPruned)
		}
		return slices.DeleteFunc(found, func(a attempt) bool { return a.paid }), nil
	}
	payment, receipt, err := s.request.PaymentIn(&record)
	if err != nil {
		return nil, err
	}
	return attempts{{receipt.ID, payment.Seq, true}}, nil
}

func (s *Search) recordedUntil(base *chain.Header) (Result, error) {
	found, err := s.withRecorded(nil)
	result := slices.DeleteFunc(found, func(a attempt) bool { return a.seq > base.Seq }).result(base.Position())
	result.Expired = result.Paid == chain.ID{}
	return result, err
}
