package validator

import (
	"cmp"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
)

// published is what the core said after its last step. Any goroutine may read it.
type published struct{ latest atomic.Pointer[publication] }

type publication struct {
	view     consensus.View
	evidence []api.Evidence
}

// nothingPublished stands in until there is a core.
var nothingPublished publication

func (p *published) current() *publication { return cmp.Or(p.latest.Load(), &nothingPublished) }

func (p *published) update(core *consensus.Core) *consensus.View {
	p.latest.Store(&publication{core.View(), core.Evidence()})
	return p.currentView()
}

// currentView returns a view that never changes.
func (p *published) currentView() *consensus.View { return &p.current().view }

// Evidence implements rpc.Node.
func (p *published) Evidence() []api.Evidence { return p.current().evidence }

// Live implements backfill.Mesh.
func (p *published) Live(peer chain.Validator) bool { return p.currentView().Live[peer] }

// Queueing implements backfill.Mesh.
func (p *published) Queueing(peer chain.Validator) bool { return p.currentView().Queueing[peer] }

// Stranded implements epochsync.Chain.
func (p *published) Stranded() bool { return p.currentView().Stranded }
