package api

import "kestrel/chain"

// TraceParams asks a node what it remembers of a purchase's sends.
type TraceParams struct {
	ID chain.ID `json:"id"`
	// Seq, from the purchase's receipt, also asks when the node had that partial block at each level.
	Seq uint64 `json:"seq,omitzero"`
}

// A Trace is one node's word, by its own clock. It proves nothing, and is lost when the node restarts.
type Trace struct {
	// Sends are the latest [MaxTracedSends], oldest first. One that has had no answer yet is not among them.
	Sends []TracedSend `json:"sends"`
	// The node remembers every send that it answered after Since, and every refused or slow one after TroubleSince.
	Since        Timestamp `json:"since"`
	TroubleSince Timestamp `json:"trouble_since"`
	// These are zero unless the node remembers when it reached the level.
	Provisional Timestamp `json:"provisional,omitzero"`
	Locked      Timestamp `json:"locked,omitzero"`
	Final       Timestamp `json:"final,omitzero"`
	AsOf        AsOf      `json:"as_of"`
}

// MaxTracedSends bounds a [Trace].
const MaxTracedSends = 64

// A TracedSend is one send and its answer.
type TracedSend struct {
	Arrived  Timestamp       `json:"arrived"`
	Answered Timestamp       `json:"answered"`
	Lane     chain.Validator `json:"lane"`
	// Forwarded says that it came from another node, and not from a client.
	Forwarded bool `json:"forwarded,omitzero"`
	// Error is the answer's reason, unless that was an acceptance or a receipt.
	Error string `json:"error,omitempty"`
}
