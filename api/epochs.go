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
	// HeldBack lead from the genesis to a restart that has not begun, which Proofs then leave out. They serve to verify Lock.
	HeldBack []*chain.EpochProof `json:"held_back,omitempty"`
	// Kept leads to the Ancestors of that restart's base. It is left out if the node lacks the hashes, and no upstream supplies it.
	Kept *chain.Ancestor `json:"kept,omitempty"`
	// KeptLater says that Kept is left out only because the node has had no answer from its upstream.
	KeptLater bool `json:"kept_later,omitzero"`
	// Lock is the node's latest locked header with its certificate, if it has one. Succession are the acts that have replaced operators.
	Lock       *chain.Anchor `json:"lock,omitempty"`
	Succession []*chain.Act  `json:"succession"`
	// Log is a validator's. It may go beyond Lock, and others may have locked all of it.
	Log *LogEnd `json:"log,omitempty"`
	// History is there if it was asked for.
	History *History `json:"history,omitempty"`
	AsOf    AsOf     `json:"as_of"`
}

// A LogEnd says how far a validator has voted.
type LogEnd struct {
	// Header is its latest partial block, and Term that of its latest entry, which is later if a proposer has taken over since.
	Header chain.Header `json:"header"`
	Term   chain.Term   `json:"term"`
	// Keys are all that the validator holds.
	Keys []chain.PublicKey `json:"keys"`
	// Forgetful says that it may have signed more than it can show, because its disk was lost or is an old copy.
	Forgetful bool `json:"forgetful,omitzero"`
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
