package api

import (
	"bytes"
	"math"

	"kestrel/chain"
)

// EpochsParams asks for the epochs that have followed one.
type EpochsParams struct {
	After chain.Epoch `json:"after,omitzero"`
	// Kept, if it is not 0, asks for proof that the next forced restart has kept the partial block with this seq.
	Kept uint64 `json:"kept,omitzero"`
	// KeptIn, if it is not 0, is the seq of a locked partial block that takes the place of that restart's base.
	KeptIn uint64 `json:"kept_in,omitzero"`
	// History asks which old blocks the node holds.
	History bool `json:"history,omitzero"`
	// Protocol is the latest version of the protocol that the caller implements, or 0 for the first. A node refuses it the proofs of a later one.
	Protocol chain.Protocol `json:"protocol,omitzero"`
}

// History says which final blocks a node holds, and of which it holds the sub-blocks too, but for the few that every validator has lost.
type History struct {
	Blocks    Reach `json:"blocks"`
	SubBlocks Reach `json:"sub_blocks"`
	// Unread says that the node has yet to read its history back, and so vouches for none of it.
	Unread bool `json:"unread,omitzero"`
}

// A Reach is two block numbers. Nothing is kept from before Any, and everything is held from All on.
type Reach struct {
	Any uint64 `json:"any"`
	All uint64 `json:"all"`
}

// Epochs describes the latest epoch that a node knows of. Only Proofs can be verified: see [chain.Network.Follow].
type Epochs struct {
	Epoch    chain.Epoch    `json:"epoch"`
	Protocol chain.Protocol `json:"protocol"`
	// OldestClient is the lowest version that a client must implement to be served. A node that implements only version 4 leaves it out.
	OldestClient chain.Protocol `json:"oldest_client,omitzero"`
	Validators   []chain.Seat   `json:"validators"`
	// Proofs lead there from the epoch that was asked about. After a restart they start from the genesis.
	Proofs []*chain.EpochProof `json:"proofs"`
	// End is set if the operators have ended the chain, and Successor once the node knows which goes on from it.
	// See [chain.Network.VerifyEnd] and [chain.Network.VerifySuccessor].
	End       *chain.EndProof `json:"end,omitempty"`
	Successor *chain.Genesis  `json:"successor,omitempty"`
	// Beginning is a certificate of the last of those epochs, if a restart began it. Anyone can copy a restart that is held back, so take none without.
	Beginning *chain.Certificate `json:"beginning,omitempty"`
	// HeldBack lead from the genesis to a restart that has not begun, which Proofs then leave out. Only those who restart the chain need them.
	HeldBack []*chain.EpochProof `json:"held_back,omitempty"`
	// Kept leads to the Ancestors of that restart's base. It is left out if the node lacks the hashes, and no upstream supplies it.
	Kept *chain.Ancestor `json:"kept,omitempty"`
	// KeptLater says that Kept is left out only because the node has had no answer from its upstream.
	KeptLater bool `json:"kept_later,omitzero"`
	// Lock and Succession are what the proof of a restart needs beside its act: the node's latest
	// locked header with its certificate, if it has one, and the acts that have replaced operators.
	Lock       *chain.Anchor `json:"lock,omitempty"`
	Succession []*chain.Act  `json:"succession"`
	// Ending is an encoded [chain.NewEpoch], if Lock is within a block that changes the validators. A restart there must repeat its edits.
	Ending chain.Bytes `json:"ending,omitempty"`
	// Log is a validator's. It may go beyond Lock, and others may have locked all of it.
	Log *LogEnd `json:"log,omitempty"`
	// History is there if it was asked for. A restart should not leave its only holder behind.
	History *History `json:"history,omitempty"`
	// RestartEpoch is the lowest epoch that a new restart may name, as far as this node knows.
	RestartEpoch chain.Epoch `json:"restart_epoch"`
	AsOf         AsOf        `json:"as_of"`
}

// A LogEnd says how far a validator has voted. A restart that keeps the validator must go on from there, or from a log that is further.
type LogEnd struct {
	// Header is its latest partial block, and Term that of its latest entry, which is later if a proposer has taken over since.
	Header chain.Header `json:"header"`
	Term   chain.Term   `json:"term"`
	// Keys are all that the validator holds.
	Keys []chain.PublicKey `json:"keys"`
	// Forgetful says that it may have signed more than it can show, because its disk was lost or is an old copy.
	Forgetful bool `json:"forgetful,omitzero"`
	// Sure says that it has proven its disk current, or has rejoined.
	Sure bool `json:"sure,omitzero"`
	// Succession and Ending are as in Epochs, but as of Header.
	Succession []*chain.Act `json:"succession"`
	Ending     chain.Bytes  `json:"ending,omitempty"`
}

// ConsentParams asks a validator to consent to a restart. It then stops until the restart's epoch, or a later one, begins.
type ConsentParams struct {
	// Proof is an encoded [chain.EpochProof], which needs no consents yet.
	Proof chain.Bytes `json:"proof"`
	// DryRun only asks whether it would.
	DryRun bool `json:"dry_run,omitzero"`
	// Round is the highest in the answers to a dry run, and is signed with [chain.EpochProof.Request]. For an ordinary restart all must
	// have answered that before any is asked to sign, and a proof must hold only consents that were given after it.
	Round chain.Round `json:"round,omitzero"`
}

// Consent is a validator's consent to a restart.
type Consent struct {
	// Validator is its number in the restart's committee. Signature is left out in a dry run.
	Validator chain.Validator  `json:"validator"`
	Signature *chain.Signature `json:"signature,omitempty"`
	// HasBase says that it holds the partial block which the restart names, locked or not, and has reached the term that the restart names.
	HasBase bool `json:"has_base"`
	// Round is the one that it has reached.
	Round chain.Round `json:"round"`
	// RoundSignature is of [chain.EpochProof.DryRunDigest] in a dry run, and otherwise of [chain.EpochProof.RequestDigest].
	// Without it any node could name a round, or repeat an old consent.
	RoundSignature *chain.Signature `json:"round_signature,omitempty"`
	AsOf           AsOf             `json:"as_of"`
}

// WithdrawParams tells a validator that a restart will never be completed, so that it need not stop for it, or stay stopped.
type WithdrawParams struct {
	// Act is the restart's encoded [chain.Act], with its approvals. Signature is its submitter's, of [chain.WithdrawalDigest].
	Act       chain.Bytes     `json:"act"`
	Signature chain.Signature `json:"signature"`
	// Appointments are encoded acts, as in [chain.Appoint]. They are needed only if the node has not seen the act's operators appointed.
	Appointments []chain.Bytes `json:"appointments,omitempty"`
}

// Withdrawn is the answer to a withdrawal.
type Withdrawn struct {
	// StoppedFor is the epoch of another restart for which the validator is still stopped, or 0.
	StoppedFor chain.Epoch `json:"stopped_for"`
	AsOf       AsOf        `json:"as_of"`
}

// RestartParams gives a node the proof of a restart, after those of any earlier epochs that it may lack.
type RestartParams struct {
	// Proofs is an encoded [chain.PackedProofs]. Anyone may send it, and as JSON a short request could stand for a huge value.
	Proofs chain.Bytes `json:"proofs"`
}

// A Restart says that the operators began an epoch without the chain's help, after the partial block After.
// Only a forced one, before version 3, can have undone what was final.
type Restart struct {
	Epoch chain.Epoch    `json:"epoch"`
	After chain.Position `json:"after"`
	// Act is the digest of its act.
	Act chain.Hash `json:"act"`
}

// EndParams tells a node that the operators have ended the chain. It has one of the two. Anyone may send it.
type EndParams struct {
	// End is an encoded [chain.EndProof].
	End chain.Bytes `json:"end,omitempty"`
	// Genesis is the JSON text of the successor's signed [chain.Genesis], which holds the end too.
	Genesis chain.Bytes `json:"genesis,omitempty"`
}

// Append appends the form in which nodes store it, and pass it on.
func (p *EndParams) Append(b []byte) []byte {
	b = append(chain.AppendCount(b, len(p.End)), p.End...)
	return append(chain.AppendCount(b, len(p.Genesis)), p.Genesis...)
}

// Read reads what Append wrote.
func (p *EndParams) Read(d *chain.Decoder) {
	p.End = bytes.Clone(d.Take(d.Count(math.MaxInt32, 1)))
	p.Genesis = bytes.Clone(d.Take(d.Count(math.MaxInt32, 1)))
}
