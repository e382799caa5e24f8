package api

import "kestrel/chain"

// RequestParams asks any node whether somebody has paid a shop's request. The answer is a [Payment]: that of the first
// purchase which paid it. While there is none, the state is pending, unknown or expired, and speaks for all payers.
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
