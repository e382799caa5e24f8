package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// statusPatience keeps one silent node from holding up the news of the others.
const statusPatience = 700 * time.Millisecond

// state is all that the page polls for.
type state struct {
	Name    string      `json:"name"`
	ChainID chain.Hash  `json:"chain_id"`
	Nodes   []nodeState `json:"nodes"`
	// Index is the URL of the explorer, if the devnet has one.
	Index string `json:"index,omitempty"`
	trafficState
	// Fault is the one in force, if any.
	Fault     *fault `json:"fault"`
	CanRevoke bool   `json:"can_revoke"`
}

type nodeState struct {
	Name    string   `json:"name"`
	Role    api.Role `json:"role"`
	URL     string   `json:"url"`
	Running bool     `json:"running"`
	// Status is nil if the node did not answer.
	Status *api.Status `json:"status"`
}

func (s *Server) state(ctx context.Context) state {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	network, nodes := s.network.Genesis.Network, s.network.Nodes()
	now := state{
		Name: network.Name, ChainID: network.ID, Nodes: make([]nodeState, len(nodes)),
		trafficState: s.traffic.state(), Fault: s.faults.current.Load(), CanRevoke: network.Size() >= FewestToRevoke,
	}
	if s.network.Index != nil {
		now.Index = s.network.Index.URL
	}
	var all sync.WaitGroup
	for i, node := range nodes {
		now.Nodes[i] = nodeState{Name: node.Name, Role: node.Role, URL: node.URL, Running: node.Running()}
		if paused := now.Fault != nil && now.Fault.Do == pause && slices.Contains(now.Fault.Nodes, node.Name); !paused {
			all.Go(func() { now.Nodes[i].Status, _ = node.Status(ctx) })
		}
	}
	all.Wait()
	return now
}
