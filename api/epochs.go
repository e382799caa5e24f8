package api

import "kestrel/chain"

// EpochsParams asks for the epochs that have followed one.
type EpochsParams struct {
	After chain.Epoch `json:"after,omitzero"`
}

// Epochs describes the latest epoch that a node knows of. Only Proofs can be verified: see [chain.Network.Follow].
type Epochs struct {
	Epoch      chain.Epoch    `json:"epoch"`
	Protocol   chain.Protocol `json:"protocol"`
	Validators []chain.Seat   `json:"validators"`
	// Proofs lead there from the epoch that was asked about. After a restart they start from the genesis.
	Proofs []*chain.EpochProof `json:"proofs"`
	// Lock and Succession are what the proof of a restart needs beside its act: the node's latest
	// locked header with its certificate, if it has one, and the acts that have replaced operators.
	Lock       *chain.Anchor `json:"lock,omitempty"`
	Succession []*chain.Act  `json:"succession"`
	// Ending is an encoded [chain.NewEpoch], if Lock is within a block that changes the validators. A restart there must repeat its edits.
	Ending chain.Bytes `json:"ending,omitempty"`
	// RestartEpoch is the lowest epoch that a new restart may name, as far as this node knows.
	RestartEpoch chain.Epoch `json:"restart_epoch"`
	AsOf         AsOf        `json:"as_of"`
}

// ConsentParams asks a validator to consent to a restart. It then stops until the restart's epoch, or a later one, begins.
type ConsentParams struct {
	// Proof is an encoded [chain.EpochProof], which needs no consents yet.
	Proof chain.Bytes `json:"proof"`
	// DryRun only asks whether it would.
	DryRun bool `json:"dry_run,omitzero"`
}

// Consent is a validator's consent to a restart.
type Consent struct {
	// Validator is its number in the restart's committee. Signature is left out in a dry run.
	Validator chain.Validator  `json:"validator"`
	Signature *chain.Signature `json:"signature,omitempty"`
	// HasBase says that it has locked the partial block which the restart names, and is not merely behind it.
	HasBase bool `json:"has_base"`
	AsOf    AsOf `json:"as_of"`
}

// RestartParams gives a node the proof of a restart, after those of any earlier epochs that it may lack.
type RestartParams struct {
	// Proofs is an encoded [chain.EpochProofs]. Anyone may send it, and as JSON a short request could stand for a huge value.
	Proofs chain.Bytes `json:"proofs"`
}

// A Restart says that the operators began an epoch without the chain's help. Whatever
// had followed the partial block After was undone, even if it was final.
type Restart struct {
	Epoch chain.Epoch    `json:"epoch"`
	After chain.Position `json:"after"`
	// Act is the digest of its act.
	Act chain.Hash `json:"act"`
}
