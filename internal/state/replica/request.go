package replica

import (
	"fmt"

	"kestrel/chain"
)

// RequestPayment returns the purchase that has paid a lasting request in the shown chain, and its seq, or else zeros.
// It fails with ErrPruned once the ledger has forgotten the request.
func (r *Reader) RequestPayment(request *chain.Request) (chain.ID, uint64, error) {
	record, paid, _ := r.Record(request.RecordKey(), chain.Provisional)
	if !paid && r.Tip(chain.Provisional).Slot.Second() >= request.ForgottenAt() {
		return chain.ID{}, 0, fmt.Errorf("the request expired so long ago that its record is %w", ErrPruned)
	} else if !paid {
		return chain.ID{}, 0, nil
	}
	payment, receipt, err := request.PaymentIn(&record)
	return receipt.ID, payment.Seq, err
}

// Cancellation returns the purchase that has cancelled a request at a level, or zero. The ledger knows of it until the request expires.
func (r *Reader) Cancellation(request *chain.Request, level chain.Level) (id chain.ID) {
	record, _, _ := r.Record(request.CancelKey(), level)
	copy(id[:], record.Value)
	return id
}
