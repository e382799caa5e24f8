package chain

import (
	"fmt"
	"slices"
)

// A Level says how far a partial block, and so a receipt in it, can be trusted.
// Higher levels include the lower ones.
type Level uint8

// The levels.
const (
	// Provisional means that a proposer signed it. A failure can still revoke it.
	Provisional Level = iota + 1
	// Locked means that a majority has it on disk. It can never be revoked.
	Locked
	// Final means that its whole block is locked.
	Final
	// Sealed means that more than two thirds of the validators have vouched for its block or a later one, twice.
	// Fewer than a third cannot undo it, whatever they sign. Nodes answer at the other levels, and prove this one apart: see [SealProof].
	Sealed
)

var levelNames = []string{Provisional: "provisional", Locked: "locked", Final: "final", Sealed: "sealed"}

func (l Level) String() string {
	if l < Provisional || l > Sealed {
		return fmt.Sprintf("level %d", l)
	}
	return levelNames[l]
}

// MarshalText implements encoding.TextMarshaler.
func (l Level) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Level) UnmarshalText(text []byte) error {
	i := slices.Index(levelNames, string(text))
	if i < int(Provisional) {
		return fmt.Errorf("%w: a level must be provisional, locked, final or sealed, not %q", ErrMalformed, text)
	}
	*l = Level(i)
	return nil
}
