package chainlog

import (
	"encoding/binary"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// An Incarnation is a stretch of a validator's life in which it has forgotten nothing. A start on a proven disk
// carries it on, and any other start begins a new one. It ends for good when another takes its seat.
// The zero value is the one that a founder begins the chain with. None can have come before it, so nobody needs to be told of it.
type Incarnation struct {
	ID uint32
	// Since is the round in which it first rejoined, or 0 until then. Fences make that rise from one incarnation to the next.
	Since chain.Round
}

// Append appends the incarnation.
func (i Incarnation) Append(b []byte) []byte {
	if b = chain.AppendBool(b, i.ID != 0); i.ID == 0 {
		return b
	}
	return wire.AppendVarints(binary.BigEndian.AppendUint32(b, i.ID), uint64(i.Since))
}

// Read reads what Append wrote.
func (i *Incarnation) Read(d *chain.Decoder) {
	if *i = (Incarnation{}); d.Bool() {
		i.ID, i.Since = d.Uint32(), chain.Round(d.Uvarint())
		d.Require(i.ID != 0, "an incarnation without an id")
	}
}

// A sighting is the latest incarnation that we know of in a seat, and the commit that saves it.
type sighting struct {
	Incarnation
	ticket Ticket
}

// Sighted returns the latest incarnation that we know of in a peer's seat, and whether the disk has that yet.
func (l *Log) Sighted(v chain.Validator) (latest Incarnation, durable bool) {
	return l.sightings[v].Incarnation, l.sightings[v].ticket <= l.disk.synced
}

// NoteSighting replaces that incarnation, and has the next commit synced.
func (l *Log) NoteSighting(v chain.Validator, latest Incarnation) {
	l.sightings[v], l.disk.sighted = sighting{latest, l.disk.ticket + 1}, true
}
