package consensus

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/wire"
)

// This file has the tests' short names for what they ask of a core's parts.

const (
	kindStatus        = wire.KindStatus
	kindRaft          = wire.KindRaft
	kindSubBlock      = wire.KindSubBlock
	kindWantBodies    = wire.KindWantBodies
	kindWantHistory   = wire.KindWantHistory
	kindHistory       = wire.KindHistory
	kindSnapshotChunk = wire.KindSnapshotChunk
	kindFork          = wire.KindFork
	kindTiles         = wire.KindTiles
	kindRelayed       = wire.KindRelayed
	kindEpochs        = wire.KindEpochs
)

// The parts keep these to themselves. The stories are told for these values, and hold the parts to them.
const (
	maxPending = 16 // chainlog

	maxRoundLead    = 8 // election
	progressTimeout = chain.PartialInterval + 130*time.Millisecond

	recoverySlack = time.Second // health

	maxDeferred      = 512 // mempool
	leastRisk        = 64
	longestWait      = chain.SlotDuration / 2
	distanceInterval = time.Second
)

// patientByte is where an encoded mempool.WantBodies says that its sender will wait for sub-blocks that have yet to come.
const patientByte = 1

func (n *node) head() *chain.Partial   { return n.log.Head() }
func (n *node) locked() *chain.Partial { return n.log.Locked() }
func (n *node) hasBase() bool          { return n.log.HasBase() }
func (n *node) epochIsOver() bool      { return n.log.EpochIsOver() }
func (n *node) stalled() bool          { return n.election.State().Stalled }
func (n *node) fence() chain.Round     { return n.election.State().Fence }

// partials returns the locked partial block and the tail. Those of the tail that belong to an earlier epoch have only their headers.
func (n *node) partials() []*chain.Partial {
	partials := []*chain.Partial{n.locked()}
	for seq := n.locked().Seq + 1; seq <= n.head().Seq; seq++ {
		if lists := n.log.Lists(seq); lists != nil {
			partials = append(partials, &lists.Partial)
		} else {
			partials = append(partials, &chain.Partial{Header: n.Replica.At(seq).Header})
		}
	}
	return partials
}

// ownVotes returns the votes that its next status would carry. It asks a copy of the log, which takes them for told.
func (n *node) ownVotes() []chainlog.SignedBallot { return n.log.VotesToTell() }

// hearsCandidate reports whether it would consider a request for votes in the round. If not, asking changes nothing.
func (n *node) hearsCandidate(round chain.Round, candidate *node) bool {
	request := raftlog.Message{Kind: raftlog.KindVoteRequest, Term: round.Term(candidate.Self), Place: candidate.log.Raft.Last()}
	n.cluster.expect(n.hasBase() && n.election.Rejoined() && request.Term > n.log.Raft.Term(), "it would ignore the request, however near the round")
	return n.election.HearRaft(candidate.Self, &chainlog.RaftMessage{Message: request})
}

// encodeStamped returns a sub-block as its owner sends it, at a steady time.
func encodeStamped(sub *chain.SubBlock, sentAt time.Duration) []byte {
	return sub.Append(wire.AppendVarints([]byte{kindSubBlock}, wire.Micros(sentAt)))
}
