// Package env holds what every part of a validator's core is given: who it is, the time, and a way to reach its peers.
package env

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/protocol/wire"
)

const (
	// MaxUnlocked is how many partial blocks a proposer streams beyond the last certificate.
	MaxUnlocked = 8
	// FreshFor is how long after a partial block was due it still counts as current. A lock does for longer:
	// after an outage new partial blocks come before any lock, and we may have missed the last one before it.
	FreshFor = 450 * time.Millisecond
	// Never is a time to wake at that does not come.
	Never = time.Duration(math.MaxInt64)
)

// An Env is shared by the parts of one core. They write only Counts and News, and package consensus keeps the rest up to date.
type Env struct {
	wire.Sender
	Self chain.Validator
	Key  chain.PrivateKey
	// Boot is a random number that tells this run of the validator from all others.
	Boot uint64
	// Network is the replica's, and Now the steady time, both as of the start of the step.
	Network *chain.Network
	Now     time.Duration
	Clock   *chaintime.Clock
	Logger  *slog.Logger
	// Ban ignores a peer for a while, because it sent what no honest validator does. Banned reports whether that lasts.
	Ban    func(peer chain.Validator, err error)
	Banned func(peer chain.Validator) bool

	Counts Counts
	// News asks for a status to be sent at the end of this step, even if none is due.
	News bool
}

// Counts are totals since the core was made.
type Counts struct {
	Proposed, Failovers, Revoked, Rejected uint64
	// Adopted counts partial blocks that we kept as a successor, and some live validator lacked.
	Adopted uint64
	// Fetched counts partial blocks taken on a certificate while catching up, and Restored snapshots.
	Fetched, Restored uint64
	// Executed counts the payments of all partial blocks that have joined our chain.
	Executed uint64
	// Work counts the payments that the loop has executed, whether or not they joined the chain.
	// Ahead counts those that it did not have to, because they had been executed beside it.
	Work, Ahead uint64
	// Repairs counts the requests for a sub-block that had not arrived.
	Repairs uint64
	// Epochs counts those that we have entered.
	Epochs uint64
}

// ChainTime returns the time that the validators agree on.
func (e *Env) ChainTime() time.Time { return e.Clock.At(e.Now) }

// Slot returns the present slot, by chain time.
func (e *Env) Slot() chain.Slot { return chain.SlotAt(e.ChainTime()) }

// Resized cuts a list to a length, or copies it with zeros added. It is for lists with an entry for each seat.
func Resized[S ~[]T, T any](list S, length int) S {
	if length <= len(list) {
		return list[:length]
	}
	return slices.Concat(list, make(S, length-len(list)))
}
