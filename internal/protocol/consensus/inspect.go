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

// Relayed returns the sub-block's message inside one that Relay would pass on, or nil if it is not of that kind.
func Relayed(data []byte) []byte {
	if len(data) < 2 || data[0] != kindRelayed || len(data) < 2+int(data[1]) {
		return nil
	}
	return data[2+int(data[1]):]
}
