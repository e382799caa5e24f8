package check

import (
	"bytes"
	"errors"
	"sort"

	"github.com/go-json-experiment/json"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// A pastGovernance is the model's governance state from a partial block on.
type pastGovernance struct {
	seq   uint64
	state *chain.Governance
}

// noteGovernance follows the execution of each partial block. The model replaces its governance state, and never changes it.
func (c *checker) noteGovernance(seq uint64) {
	if n := len(c.governances); n == 0 || c.governances[n-1].state != c.model.Governance {
		c.governances = append(c.governances, pastGovernance{seq, c.model.Governance})
	}
}

func (h *host) governance(g *history.Governance) {
	r := &g.Result
	h.checkCaughtUp(g.Exchange, r.AsOf.Seq)
	if !h.checkAsOf(g.Exchange, r.AsOf, chain.Final) {
		return
	}
	want := h.governances[sort.Search(len(h.governances), func(i int) bool { return h.governances[i].seq > r.AsOf.Seq })-1].state
	// The hash leaves out fields that were never set, so this compares what a client reads.
	told, toldErr := json.Marshal(r.Governance)
	modelled, modelledErr := json.Marshal(want)
	if err := errors.Join(toldErr, modelledErr); err != nil || !bytes.Equal(told, modelled) {
		h.violate(SoundLedger, "the governance differs from the model's", "%s has %s as of partial block %d, and the model %s (%v)", g.Node, told, r.AsOf.Seq, modelled, err)
	}
}
