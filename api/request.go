package api

import "kestrel/chain"

// RequestParams asks any node whether somebody has paid a shop's request. The answer is a [Payment]: that of the first
// purchase which paid it. While there is none, the state is pending, unknown, cancelled or expired, and speaks for all payers.
type RequestParams struct {
	Request chain.Request `json:"request"`
	// Wait holds the answer until a payment reaches this level, the request expires, the node goes stale, or TimeoutMS has passed.
	Wait      chain.Level `json:"wait,omitzero"`
	TimeoutMS int         `json:"timeout_ms,omitzero"`
	Proof     bool        `json:"proof,omitzero"`
	// Declines also asks for declined attempts, one in each answer and at any level, while nobody
	// has paid. They leave the request open. AfterDecline is the id of the last one that the caller was told.
	Declines     bool     `json:"declines,omitzero"`
	AfterDecline chain.ID `json:"after_decline,omitzero"`
	// AfterEnd asks a node of an ended chain, which otherwise answers CodeEnded, whether the successor has kept a payment.
	AfterEnd bool `json:"after_end,omitzero"`
}

// A RequestWatch asks an index to tell the payee's webhook endpoints how a request ends.
type RequestWatch struct {
	URI string `json:"uri"`
}

// The types of webhook about a watched request. Both are final, whatever the endpoint's level.
const (
	WebhookRequestPaid    = "request.paid"
	WebhookRequestExpired = "request.expired"
)

// A RequestEnd is what those webhooks carry.
type RequestEnd struct {
	ID      chain.Hash    `json:"id"`
	URI     string        `json:"uri"`
	Request chain.Request `json:"request"`
	// Payment is set if the request was paid. If it asked for a hold, that has been placed.
	Payment *IndexedPayment `json:"payment,omitempty"`
	// Cancelled says that it has expired early, because its payee has cancelled it.
	Cancelled bool `json:"cancelled,omitzero"`
}
