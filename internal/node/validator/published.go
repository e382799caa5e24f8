package validator

import (
	"sync"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
)

// published is what the core said after its last step. Any goroutine may read it.
type published struct {
	mu       sync.RWMutex
	view     consensus.View
	evidence []api.Evidence
}

func (p *published) update(core *consensus.Core) consensus.View {
	view := core.View()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.view, p.evidence = view, core.Evidence()
	return view
}

func (p *published) currentView() consensus.View {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.view
}

// Evidence implements rpc.Node.
func (p *published) Evidence() []api.Evidence {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.evidence
}

// Live implements backfill.Mesh.
func (p *published) Live(peer chain.Validator) bool { return p.currentView().Live[peer] }

// Queueing implements backfill.Mesh.
func (p *published) Queueing(peer chain.Validator) bool { return p.currentView().Queueing[peer] }

// Stranded implements epochsync.Chain.
func (p *published) Stranded() bool { return p.currentView().Stranded }

// votersLock returns the seq of the validator's lock, or 0 unless it votes.
func (p *published) votersLock() uint64 {
	if view := p.currentView(); view.Voting {
		return view.Locked
	}
	return 0
}
