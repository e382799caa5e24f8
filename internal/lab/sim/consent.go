package sim

import (
	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/replica"
)

// consent asks a validator for its consent to a restart, and judges what it does with the restart's base.
//
// It must offer a base that it holds in the term that the act names, because 'act submit' refuses a restart whose base nobody offers.
func (p *process) consent(request replica.ConsentRequest, base *partial) (api.Consent, error) {
	consent, err := p.core.Consent(request)
	inTerm := request.Act.Change.(*chain.Restart).Term <= max(chainlog.LastTerm(p.store), base.Term, request.Certificate.Term)
	if held := p.core.Replica.At(base.Seq); err == nil && !consent.HasBase && inTerm && held != nil && held.Header.Hash == base.Hash {
		p.w.fail("%s holds %v, and does not offer it to a restart", p.name, base)
	}
	return consent, err
}
