package history

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A Receipt is an api.Receipt in brief. Receipts are most of a history, and
// the purchase that one spells out is in the chain already.
type Receipt struct {
	ID      chain.ID        `json:"id"`
	Seq     uint64          `json:"seq"`
	Index   uint32          `json:"index"`
	Lane    chain.Validator `json:"lane"`
	Outcome chain.Outcome   `json:"outcome"`
	Reason  chain.Reason    `json:"reason,omitzero"`
	// Rest is the Checksum of the fields left out.
	Rest uint32 `json:"rest"`
}

// NewReceipt abridges a receipt.
func NewReceipt(r *api.Receipt) Receipt {
	return Receipt{ID: r.ID, Seq: r.Seq, Index: r.Index, Lane: r.Lane, Outcome: r.Outcome, Reason: r.Reason, Rest: Checksum(&r.Purchase, r.Block, r.Part, r.Time)}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum sums the fields of a receipt that a history leaves out. It catches mistakes, not forgeries.
func Checksum(p *chain.Purchase, block uint64, part uint8, at api.Timestamp) uint32 {
	b := make([]byte, 0, 20+20+8+8+4+8+1+8+32+chain.MaxReference)
	b = append(append(append(b, p.Payer[:]...), p.Payee[:]...), p.Salt[:]...)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(p.Amount)), uint32(p.Expiry))
	b = append(binary.BigEndian.AppendUint64(b, block), part)
	b = append(binary.BigEndian.AppendUint64(b, uint64(at)), p.Refunds[:]...)
	return crc32.Checksum(append(append(b, p.Details.Data()...), p.Reference...), castagnoli)
}

// A Reply is an api.Payment with its receipt in brief, and without its proof.
type Reply struct {
	ID         chain.ID        `json:"id"`
	State      api.State       `json:"state"`
	Scope      api.Scope       `json:"scope,omitempty"`
	Acceptance *api.Acceptance `json:"acceptance,omitempty"`
	Receipt    *Receipt        `json:"receipt,omitempty"`
	AsOf       api.AsOf        `json:"as_of"`
}

// NewReply abridges the result of kestrel_send or kestrel_payment.
func NewReply(p *api.Payment) *Reply {
	reply := &Reply{ID: p.ID, State: p.State, Scope: p.Scope, Acceptance: p.Acceptance, AsOf: p.AsOf}
	if p.Receipt != nil {
		reply.Receipt = new(NewReceipt(p.Receipt))
	}
	return reply
}

// An Event is an api.Event as one subscriber got it, without its cursor.
// It came from the node of the subscriber's latest Subscribed.
type Event struct {
	Subscriber  uint32             `json:"subscriber"`
	At          time.Time          `json:"at"`
	Type        api.EventType      `json:"type"`
	Position    chain.Position     `json:"position"`
	Stale       bool               `json:"stale,omitzero"`
	Incomplete  bool               `json:"incomplete,omitzero"`
	Receipts    []Receipt          `json:"receipts,omitempty"`
	Header      *chain.Header      `json:"header,omitempty"`
	Certificate *chain.Certificate `json:"certificate,omitempty"`
	// Amounts has each receipt's total, if the event is a partial block. A history of release 0.3.0 has none.
	Amounts []chain.Amount `json:"amounts,omitempty"`
}

// NewEvent abridges an event that arrived at the given time.
func NewEvent(subscriber uint32, at time.Time, e *api.Event) *Event {
	event := &Event{
		Subscriber: subscriber, At: at, Type: e.Type, Position: e.Position, Stale: e.Stale, Incomplete: e.Incomplete,
		Receipts: make([]Receipt, len(e.Receipts)), Header: e.Header, Certificate: e.Certificate,
	}
	for i := range e.Receipts {
		event.Receipts[i] = NewReceipt(&e.Receipts[i])
	}
	if e.Type == api.EventPartial && len(e.Receipts) > 0 {
		event.Amounts = make([]chain.Amount, len(e.Receipts))
		for i := range e.Receipts {
			event.Amounts[i] = e.Receipts[i].Total()
		}
	}
	return event
}
