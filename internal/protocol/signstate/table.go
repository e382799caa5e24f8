package signstate

import (
	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/seal"
)

// A Keeper is whatever remembers for a validator that starts. It is a row of the Table.
type Keeper uint8

// The keepers.
const (
	// OwnHost has a marker in memory, and files in record-dir.
	OwnHost Keeper = iota
	// RetiredHost is one whose operator has said that another may have had the key since.
	RetiredHost
	// FoundersAnchor is Fresh, and its key is in the genesis. Only the operators may begin a chain, so it proves nothing before their order.
	FoundersAnchor
	// NewcomersAnchor is Fresh, and its key has been given a seat by an act.
	NewcomersAnchor
	// UsedAnchor is Anchored.
	UsedAnchor
	keepers
)

// A Finding is how a disk compares with what its Keeper remembers. It is a column of the Table.
type Finding uint8

// The findings.
const (
	// Behind means that the disk is empty, lacks a noted lock, or was so when it was last used.
	Behind Finding = iota
	// Unmatched means that there is no marker, or that the disk is not as new as that.
	Unmatched
	// Doubted means that it is, but that its last process was not sure of it, or that a lost disk has been tried in its place since.
	Doubted
	// Matched means that it is as new as the marker, and that its last process was sure of it.
	Matched
	findings
)

// Rights are what a validator may do when it starts. It gains the rest by rejoining, and by seeing the others pledge its chain.
type Rights struct {
	// Vote is how far it counts as a witness, for itself and for others. Package recovery says how many witnesses each vote needs.
	Vote chainlog.Trust
	// Seal says that it may seal on the strength of its note.
	Seal bool
	// Report says that it may report for a successor, if it still has all the pledges that its note names.
	Report bool
}

var (
	proven   = Rights{Vote: chainlog.DiskProven, Seal: true, Report: true}
	unproven = Rights{Vote: chainlog.DiskUnproven, Seal: true, Report: true}
	lost     = Rights{Vote: chainlog.DiskEmpty, Seal: true}
	left     = Rights{Vote: chainlog.DiskUnproven, Report: true}
	leftLost = Rights{Vote: chainlog.DiskEmpty}
)

// Table decides what a validator may do. model/table.h is made from it.
var Table = [keepers][findings]Rights{
	OwnHost:         {Behind: lost, Unmatched: unproven, Doubted: unproven, Matched: proven},
	RetiredHost:     {Behind: leftLost, Unmatched: left, Doubted: left, Matched: left},
	FoundersAnchor:  {Behind: lost, Unmatched: unproven, Doubted: unproven, Matched: unproven},
	NewcomersAnchor: {Behind: proven, Unmatched: proven, Doubted: proven, Matched: proven},
	UsedAnchor:      {Behind: lost, Unmatched: lost, Doubted: unproven, Matched: proven},
}

// Memory is all that a process finds outside its disk when it starts.
type Memory struct {
	State
	// Marker is what the previous process left in the host's memory, or zero if that is lost or has expired.
	Marker chainlog.SyncMarker
	// Retired says that the operator has marked the disk as old.
	Retired bool
}

// Judge looks up the Rights of a validator whose seat has this key. It also returns what its log must know of them.
func (m Memory) Judge(disk chainlog.Disk, network *chain.Network, key chain.PublicKey) (Rights, chainlog.Verdict) {
	keeper, marker, kept := m.keeper(network, key), m.Marker, m.Marker
	if keeper == UsedAnchor {
		marker, kept = m.Synced, m.Kept
	}
	finding, verdict := Unmatched, chainlog.Verdict{Anchored: keeper >= FoundersAnchor, Unused: keeper == NewcomersAnchor}
	switch {
	case disk.Trust.Lost() || disk.Head < m.OnceLocked():
		finding = Behind
	case disk.Covers(marker) && disk.Trust >= chainlog.DiskProven:
		finding, verdict.Inherits = Matched, marker
	case disk.Covers(kept):
		finding, verdict.Inherits = Doubted, kept
	}
	rights := Table[keeper][finding]
	verdict.Trust = rights.Vote
	return rights, verdict
}

func (m Memory) keeper(network *chain.Network, key chain.PublicKey) Keeper {
	_, founder := network.CommitteeOf(0).SeatOf(key)
	switch fresh := m.Stage == Fresh && m.Born == key; {
	case m.Stage == Anchored:
		return UsedAnchor
	case fresh && founder:
		return FoundersAnchor
	case fresh:
		return NewcomersAnchor
	case m.Retired:
		return RetiredHost
	}
	return OwnHost
}

// Limit returns a note that claims no more than the rights allow. The driver saves that, since a disk stays retired for only one start.
func (r Rights) Limit(note seal.Note) seal.Note {
	note.Partial = note.Partial || !r.Seal
	return note
}
