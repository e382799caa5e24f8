package replica

import (
	"cmp"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/store"
)

// HeadersOnly is the half of a Writer that has no ledger, by itself.
type HeadersOnly struct{ chainWriter }

func StartHeadersOnly(g *genesis.Genesis, s *store.Store) (*HeadersOnly, error) {
	w := &HeadersOnly{chainWriter{Chain: newChain(&folder{genesis: g, store: s}), draft: view{history: history{{}}}}}
	var err error
	if w.ancestry, err = ancestry.Open(s, 0); cmp.Or(err, w.Epochs.loadEpochs(), w.loadGuards()) != nil {
		return nil, cmp.Or(err, s.Err())
	}
	w.start(&Executed{Frame: chain.Frame{Header: g.Network.Origin().Header}, governance: g.Network.OpeningGovernance()}, ancestry.Edge{}, chain.Anchor{})
	w.publish()
	return w, nil
}

func (w *HeadersOnly) Extend(header chain.Header) error {
	head := w.Head()
	if err := cmp.Or(w.Network().VerifyHeader(&header), w.CheckLink(head, &header)); err != nil {
		return err
	}
	w.link(&Executed{Frame: chain.Frame{Header: header}, governance: head.governance, ancestors: head.lineage()})
	return nil
}

func (w *HeadersOnly) Lock(c *chain.Certificate) { w.lockThrough(c) }
