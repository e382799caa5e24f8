package consensus

import (
	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
)

// Inspect returns what a message commits its sender to: the ballots that it
// signs, and its word in Raft, if any. It is for whoever audits the traffic.
func Inspect(message Message) (ballots []chain.Ballot, raft *raftlog.Message) {
	switch m := message.(type) {
	case *status:
		for _, vote := range m.votes {
			ballots = append(ballots, vote.Ballot)
		}
	case *raftMessage:
		raft = &m.Message
	}
	return ballots, raft
}
