package api

import "kestrel/chain"

// The methods about seals.
const (
	MethodSeal     = "kestrel_seal"     // SealParams → Seal
	MethodHandover = "kestrel_handover" // HandoverParams → Seal
)

// SealParams asks for the latest seal. With Seq or Slot, the answer is held until a seal covers that, or TimeoutMS has passed.
type SealParams struct {
	// Seq also asks for proof of what is sealed there.
	Seq  uint64     `json:"seq,omitzero"`
	Slot chain.Slot `json:"slot,omitzero"`
	// After is the latest epoch whose handover the caller has verified.
	After     chain.Epoch `json:"after,omitzero"`
	TimeoutMS int         `json:"timeout_ms,omitzero"`
	// Testimony asks for all else that validators have signed for the node's chain.
	Testimony bool `json:"testimony,omitzero"`
}

// CoveredBy reports whether a seal, which may be nil, is as late as was asked.
func (p *SealParams) CoveredBy(seal *chain.Attestation) bool {
	return seal != nil && seal.Header.Seq >= p.Seq && seal.Header.Slot >= p.Slot
}

// Seal has the latest seal of a node's own chain, if there is any. That may be earlier than was asked for.
type Seal struct {
	chain.SealProof
	// Paused is as in Status.
	Paused string `json:"paused,omitempty"`
	// Testimony has the latest pledges. A successor must keep any block that a supermajority has pledged.
	Testimony chain.Attestations `json:"testimony,omitempty"`
	// Incomplete, which comes with it, are the handovers that lack votes.
	Incomplete chain.Handovers `json:"incomplete,omitempty"`
	// Reports come with it from a validator that has seen the chain's end, and has forgotten nothing.
	Reports []Report `json:"reports,omitempty"`
	AsOf    AsOf     `json:"as_of"`
}

// A Report has one key's signature of [chain.ReportDigest].
type Report struct {
	Key       chain.PublicKey `json:"key"`
	Pledged   uint64          `json:"pledged"`
	Epoch     chain.Epoch     `json:"epoch"`
	Signature chain.Signature `json:"signature"`
}

// HandoverParams gives a node votes for a handover, or the operators' waiver. Anyone may send it.
type HandoverParams struct {
	// Handover is an encoded [chain.Handover].
	Handover chain.Bytes `json:"handover"`
}
