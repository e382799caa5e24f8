package api

import "kestrel/chain"

// MethodAbsence takes [AbsenceParams], and returns [Absence].
const MethodAbsence = "kestrel_absence"

// AbsenceParams asks for the proof that a purchase has expired without being paid or declined, or that nobody has paid a request.
// It has either an ID or a Request. No error says that either is absent.
type AbsenceParams struct {
	ID      chain.ID       `json:"id,omitzero"`
	Request *chain.Request `json:"request,omitempty"`
	// AfterEnd asks a node of an ended chain, which otherwise answers CodeEnded, about what its successor has kept.
	AfterEnd bool `json:"after_end,omitzero"`
}

// Absence counts only once its proof is verified.
type Absence struct {
	Proof chain.AbsenceProof `json:"proof"`
	AsOf  AsOf               `json:"as_of"`
}
