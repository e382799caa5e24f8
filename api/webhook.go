package api

import (
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"kestrel/chain"
)

// The types of webhook.
const (
	WebhookReceived = "payment.received" // the account was paid
	WebhookSent     = "payment.sent"     // the account paid another, for example a refund
	WebhookRevoked  = "payment.revoked"  // a provisional or lost payment that may have been announced is taken back
	WebhookFrozen   = "account.frozen"   // a case against the account was opened or changed
	WebhookUnfrozen = "account.unfrozen" // one of its cases was closed
	// WebhookPartReceived says that the account got a part of a payment to another payee, such as a fee.
	WebhookPartReceived = "payment.part_received"
	// WebhookRecheck tells an endpoint for provisional payments that the index has started or been restored, and so may have forgotten what it has announced.
	WebhookRecheck = "provisional.recheck"
)

// A Webhook is the body of a request to an endpoint.
type Webhook struct {
	Type string
	// Timestamp is the time of the payment's block.
	Timestamp time.Time
	// Sequence rises with each message. Of two messages about one payment and Account, the higher one holds.
	Sequence uint64
	// Account is the member that the message is for, if the endpoint is a group's.
	Account chain.Address
	// Revocation is set if the type is WebhookRevoked, Recheck if it is WebhookRecheck, Request if it is about a request, and otherwise Payment is. JSON has each as the member "data".
	Payment    *IndexedPayment
	Revocation *Revocation
	Recheck    *Recheck
	Request    *RequestEnd
}

// A Recheck says that no revocation may come for a provisional payment that was announced earlier, and has a time of Since or later.
// Ask the index about each such payment.
type Recheck struct {
	// ID is its own, as all data has one.
	ID    chain.Hash `json:"id"`
	Since Timestamp  `json:"since"`
}

// A Revocation takes a payment back. It has none of the payment's terms, and an id of its
// own, so that a handler can take it neither for a payment nor for a repeat of the announcement.
type Revocation struct {
	ID        string   `json:"id"`
	PaymentID chain.ID `json:"payment_id"`
	// Lost says that the payment was locked or final in an ended chain, and that the successor has not kept it. Endpoints of every level are told.
	Lost bool `json:"lost,omitzero"`
}

// PaymentID returns the id of the payment that the webhook announces or takes back. A request that has expired has only its own, and a Recheck has none.
func (w *Webhook) PaymentID() chain.ID {
	switch {
	case w.Revocation != nil:
		return w.Revocation.PaymentID
	case w.Recheck != nil:
		return chain.ID{}
	case w.Request != nil && w.Request.Payment != nil:
		return w.Request.Payment.ID
	case w.Request != nil:
		return chain.ID(w.Request.ID)
	}
	return w.Payment.ID
}

// webhookBody is the form that Standard Webhooks specifies.
type webhookBody[Data any] struct {
	Type      string        `json:"type"`
	Timestamp time.Time     `json:"timestamp"`
	Sequence  uint64        `json:"sequence"`
	Account   chain.Address `json:"account,omitzero"`
	Data      Data          `json:"data"`
}

// MarshalJSON implements json.Marshaler.
func (w Webhook) MarshalJSON() ([]byte, error) {
	body := webhookBody[any]{w.Type, w.Timestamp, w.Sequence, w.Account, w.Payment}
	if w.Revocation != nil {
		body.Data = w.Revocation
	} else if w.Recheck != nil {
		body.Data = w.Recheck
	} else if w.Request != nil {
		body.Data = w.Request
	}
	return json.Marshal(&body)
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Webhook) UnmarshalJSON(text []byte) error {
	var body webhookBody[jsontext.Value]
	if err := json.Unmarshal(text, &body); err != nil {
		return err
	}
	*w = Webhook{Type: body.Type, Timestamp: body.Timestamp, Sequence: body.Sequence, Account: body.Account}
	switch w.Type {
	case WebhookRequestPaid, WebhookRequestExpired:
		w.Request = new(RequestEnd)
		return json.Unmarshal(body.Data, w.Request)
	case WebhookRecheck:
		w.Recheck = new(Recheck)
		return json.Unmarshal(body.Data, w.Recheck)
	case WebhookRevoked:
		w.Revocation = new(Revocation)
		return json.Unmarshal(body.Data, w.Revocation)
	}
	w.Payment = new(IndexedPayment)
	return json.Unmarshal(body.Data, w.Payment)
}
