package store

import (
	"io"

	"kestrel/chain"
)

// A Table is a set of rows, each named by a number. The values are part of the disk's format.
type Table byte

// The tables.
const (
	// identity has one row: the format's version and the chain id.
	identity Table = iota + 1
	// Raft has one row: what a validator must not forget about the vote.
	Raft
	// Evidence holds conflicting signatures.
	Evidence
	// Progress has one row: how far the chain is locked, and which history is held.
	Progress
	// Blocks holds the seq of each block's first partial block, by block number.
	Blocks
	// Headers, Certificates and Wholes hold parts of partial blocks by seq, and Receipts by seq and run.
	Headers
	Certificates
	Receipts
	Wholes
	// Purchases says where expired purchases were settled, by their expiry.
	Purchases
	// Transfers says where each final transfer was settled, by name. TransferLists lists those names block by block.
	Transfers
	TransferLists
	// Ancestry holds the Merkle tree over the hashes of the locked partial blocks, in tiles.
	Ancestry
	// Forks holds conflicting certificates.
	Forks
	// Bodiless holds, by seq, the locked partial blocks whose sub-blocks a node has yet to fetch, or only their headers.
	Bodiless
	// Epochs holds the proofs of the epochs after the first, in order.
	Epochs
	// Addresses holds, for each full section of the ledger, the addresses of the accounts that were opened after the genesis.
	Addresses
	// volumeContents says, for each volume by number, how long it is and which rows may lie in it.
	volumeContents
	// Ledgers holds copies of some old checkpoints, by seq and piece.
	Ledgers
	// Acts says where an act used up a version, by a hash of the subject and the version.
	Acts
	// Consent has one row: the restarts of the chain that a validator consented to under an earlier release, or knew to be withdrawn.
	Consent
	// Only 0.1.0 wrote the next four: see replica/given_up_locks.go.
	Rival
	Outruns
	Branch
	Settlement
	// NotedForks holds, by its index, the evidence of forks that does not halt the node.
	NotedForks
	// Its rows in Beginning mean nothing now.
	Beginning
	// OtherSides holds, by the index of its evidence in Forks, the proof of a side that has halted the node.
	OtherSides
	// End has one row: the end of the chain, or the genesis of its successor.
	End
)

// The tables of seals.
const (
	// Seals has a row each for the latest seal, the latest pledges, and the signatures and the evidence that a fork has left.
	Seals Table = 64 + iota
	// Handovers holds, by epoch, the votes that let its validators seal.
	Handovers
)

// Seconds holds the nodes of the tree that proofs of absence climb.
const Seconds Table = 80

// The tables of a sliced node.
const (
	// Cuts holds, by seq, the node's receipts of a partial block, with the proof that they are all.
	Cuts Table = 90 + iota
	// SlicedBase has a row for the start of the history, and one for the succession of the operators.
	SlicedBase
)

// The tables about the folder itself.
const (
	// uploads has the hash and the size of each volume that a bucket holds, by its number.
	uploads Table = 252 + iota
	// Purpose says what the node keeps.
	Purpose
	// damage has a row with the keys of the rows that were found damaged and have not been written again, and that of doubtsKey.
	damage
	// batches has one row, whose number counts the batches.
	batches
)

// A Key names a row: by its number, or in a few tables by a name alone.
type Key struct {
	Table Table
	N     uint64
	Name  string
}

// A Change sets one row, or deletes it if Value is nil.
// With Below, it deletes all of the table's rows below N instead.
type Change struct {
	Key
	Value []byte
	Below bool
}

// A Checkpoint names a saved copy of the ledger at the end of partial block Seq.
type Checkpoint struct {
	Seq  uint64
	Size int
}

// An Engine is a disk. It is safe for concurrent use, and never changes a slice that it was given or returned.
type Engine interface {
	// Get returns a row, or nil if there is none.
	Get(key Key) ([]byte, error)
	// Browse is as in Store.
	Browse(key Key, read func(*io.SectionReader)) error
	// Bounds returns the numbers of a table's first and last rows up to atMost, if it has any.
	Bounds(table Table, atMost uint64) (first, last uint64, ok bool, err error)
	// Apply makes the changes, in order, as one batch. A crash may lose the
	// latest batches, but never part of one, and never one without all after it.
	Apply(batch []Change) error
	// Sync returns when every batch applied before the call is durable.
	Sync() error

	// Its own Files are the checkpoints.
	Files
	Increments() Files

	// WriteSegment does not keep the data. A crash leaves all of the segment or nothing, and all once WriteCheckpoint has returned.
	WriteSegment(name chain.Hash, data []byte) error
	// ReadSegment is like ReadCheckpoint.
	ReadSegment(name chain.Hash, offset, limit int) ([]byte, error)
	// KeepSegments deletes all others.
	KeepSegments(names map[chain.Hash]bool) error

	Close() error
}

// Files are named by seq.
type Files interface {
	// WriteCheckpoint returns when the checkpoint is durable. A crash leaves all of it or nothing.
	WriteCheckpoint(seq uint64, content Content) error
	// ReadCheckpoint returns at most limit bytes from offset on, or nil if there are none.
	ReadCheckpoint(seq uint64, offset, limit int) ([]byte, error)
	// Checkpoints lists the checkpoints by rising seq.
	Checkpoints() ([]Checkpoint, error)
	RemoveCheckpoint(seq uint64) error
}
