package api

import "kestrel/chain"

// MethodSlice takes SliceParams, and returns a Slice.
const MethodSlice = "kestrel_slice"

// SliceParams ask for a home's receipts in the partial block with a seq and a hash.
type SliceParams struct {
	Home chain.Address `json:"home"`
	Seq  uint64        `json:"seq"`
	Hash chain.Hash    `json:"hash"`
	// Roster also asks for the home's members after it.
	Roster bool `json:"roster,omitzero"`
}

// A Slice proves against the partial block's header that nothing is left out. docs/protocol.md has both encodings.
type Slice struct {
	Cut    chain.Bytes `json:"cut"`
	Roster chain.Bytes `json:"roster,omitzero"`
	AsOf   AsOf        `json:"as_of"`
}
