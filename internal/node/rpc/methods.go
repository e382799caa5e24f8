package rpc

import (
	"context"
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/openrpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/version"
)

// A method serves calls on the goroutine of their connection, so a client that
// asks for much only slows itself. It returns an error to answer with, or nil
// once it has answered or arranged for the answer.
type method struct {
	serve func(*call) *api.Error
	// cost is how many calls it counts as against a source's rate, if more than one.
	cost int
	// early says that it is answered before the node has caught up.
	early bool
	// forensic says that it is also answered while a fork halts the node, or its branch is abandoned: the operators need to see what is undone.
	forensic bool
	// afterEnd says that it decides for itself what to answer once the chain has ended.
	afterEnd bool
	// ethereum says that package eth serves it, in place of serve. Its callers make several calls in a row.
	ethereum bool
}

// costAt returns what a call costs at first, at a source's rate.
func (m method) costAt(rate int) int {
	const inARow = 4
	if m.ethereum {
		return max(min(m.cost, rate/inARow), 1)
	}
	return max(m.cost, 1)
}

var methods = map[string]method{
	api.MethodNetwork:     {serve: named((*call).network), cost: 5, early: true},
	api.MethodStatus:      {serve: named((*call).status), early: true},
	api.MethodSend:        {serve: named((*call).send)},
	api.MethodPayment:     {serve: named((*call).payment), afterEnd: true},
	api.MethodRequest:     {serve: named((*call).paymentRequest), cost: 5, afterEnd: true},
	api.MethodAbsence:     {serve: named((*call).absence), cost: sharedProofCost, afterEnd: true},
	api.MethodTrace:       {serve: named((*call).trace), cost: historyCost, early: true},
	api.MethodRecords:     {serve: named((*call).records)},
	api.MethodBalance:     {serve: named((*call).balance)},
	api.MethodBalances:    {serve: named((*call).balances)},
	api.MethodBlock:       {serve: named((*call).block), cost: 20, forensic: true},
	api.MethodEvidence:    {serve: named((*call).evidence), cost: 20, forensic: true},
	api.MethodGovernance:  {serve: named((*call).governance), cost: 20, forensic: true},
	api.MethodAct:         {serve: named((*call).act), cost: historyCost + proofCost, afterEnd: true},
	api.MethodEpochs:      {serve: named((*call).epochs), cost: 50, early: true},
	api.MethodEnd:         {serve: named((*call).end), cost: 500, early: true},
	api.MethodSeal:        {serve: named((*call).seal), cost: 10, early: true},
	api.MethodHandover:    {serve: named((*call).handover), cost: 500, early: true},
	api.MethodSubscribe:   {serve: named((*call).subscribe), cost: 20, afterEnd: true},
	api.MethodUnsubscribe: {serve: named((*call).unsubscribe), afterEnd: true},
	api.MethodSpare:       {serve: named((*call).spare), early: true},
	api.MethodDiscover:    {serve: named((*call).discover), cost: 50, early: true},
}

// What the costly options add to a call's cost.
const (
	historyCost = 20
	detachCost  = 20 // so that a modest rate cannot hold all of mostDetached
	proofCost   = 50
	actCost     = 100 // it may have as many signatures
	bodiesCost  = 2000
	// sharedProofCost replaces proofCost for a proof of absence that joins another about the same second.
	sharedProofCost = 5
	// freshProofCost replaces proofCost for an awaited receipt of the last freshPartials. All its payers ask at once, and share its tree.
	freshProofCost = 1
	// freshPartials outlasts a client's pauses after rate_limited. Otherwise being put off would make each proof dearer, and a busy client could never catch up.
	freshPartials = uint64(chain.DefaultLifetime / chain.PartialInterval)
)

// discover bypasses the encoder, which would parse the whole document again for each call.
func (c *call) discover(*struct{}) *api.Error {
	c.finish(append(append(c.opening("result"), openrpc.Document()...), '}'))
	return nil
}

func (c *call) network(p *api.NetworkParams) *api.Error {
	if ended := c.server.ended(); ended != nil && !p.Successor { // It would only wait for a current node.
		return api.Errorf(api.CodeSuccessor, "%s. Update this client, and then tell it to adopt the successor", ended.Message)
	}
	if parent := c.server.network.Parent; parent != nil && !p.Successor {
		return api.Errorf(api.CodeSuccessor, "the operators have ended chain %v, and this node serves its successor, %v. Update this client, and then tell it to adopt that", parent.Chain, c.server.network.ID)
	}
	return c.reply(api.Network{ChainID: c.server.network.ID, Genesis: c.server.network.Genesis, AsOf: c.asOfHead()})
}

func (c *call) status(*struct{}) *api.Error {
	tips, health, network := c.server.Replica.Tips(), &c.health, c.server.Replica.Network()
	var successor chain.Hash
	if health.ended && network.Successor != nil {
		successor = network.Successor.ID
	}
	var build string
	if c.viewer.seesAll {
		build = version.Brief()
	}
	return c.reply(c.server.withSeals(api.Status{
		Ended: health.ended, Successor: successor, Limited: !c.viewer.seesAll,
		Role: c.server.Role, Build: build, Lane: offeredLane(network, health.Lane), Voting: health.Voting, Upstream: health.Upstream, Reason: health.Reason,
		Proposer: tips.Shown.Proposer(), NextProposer: tips.Shown.Next, Slot: tips.Shown.Slot,
		Locked: tips.Locked.Position(), Final: tips.Final.Position(), Oldest: tips.Oldest, Fork: health.Fork, WaitingFor: health.WaitingFor,
		Epoch: network.Epoch, Restart: lastRestart(network), Key: health.Key, NextKey: health.NextKey, AwaitsNote: health.AwaitsNote,
		AsOf: c.asOf(tips.Shown.Position()),
	}))
}

// offeredLane returns the node's nearest lane, or another if that one's validator has been removed.
func offeredLane(network *chain.Network, nearest chain.Validator) chain.Validator {
	if network.Has(nearest) {
		return nearest
	}
	return network.Voters()[0]
}

func (c *call) governance(*struct{}) *api.Error {
	state, at := c.server.full.Governance(chain.Final)
	return c.reply(api.Governance{Governance: state, RecordsSize: c.server.full.RecordsSize(chain.Final), AsOf: c.asOf(at)})
}

func (c *call) act(p *api.ActParams) *api.Error {
	subject, err := chain.ParseSubject(p.Subject)
	if err != nil { // The chain has no such subject, so it would seem that the version is still unused.
		return api.Errorf(api.CodeInvalidParams, "params: %v", err)
	}
	tips := c.server.Replica.Tips()
	kept, refusal := c.server.kept(true)
	if refusal != nil {
		return refusal
	}
	find := c.server.full.Payments.Act
	if kept != nil {
		find = kept.Act
	}
	answer, err := find(subject, p.Version)
	if kept != nil && errors.Is(err, replica.ErrNotFound) {
		return c.server.ended()
	}
	if errors.Is(err, replica.ErrNotFound) { // That covers only the final blocks, and its as_of must not claim more.
		c.failAt(c.unreadable(err), c.asOf(tips.Final.Position()))
		return nil
	} else if err != nil {
		return c.unreadable(err)
	}
	answer.AsOf = c.asOf(answer.AsOf.Position)
	return c.reply(&answer)
}

func (c *call) evidence(*struct{}) *api.Error {
	// A read node may have to ask its upstream.
	return c.detach(defaultWait, func(context.Context) *api.Error {
		return c.reply(api.EvidenceList{
			Evidence: c.server.Node.Evidence(), Forks: c.server.Replica.Forks().Evidence(), AsOf: c.asOfHead(),
			Equivocations: c.server.Replica.Seals().Equivocations(),
		})
	})
}

// notBefore carries on once the node has the partial block at the level.
func (c *call) notBefore(seq uint64, level chain.Level, then func() *api.Error) *api.Error {
	reached := func() bool {
		tips := c.server.Replica.Tips()
		return seq <= tips.At(level).Seq
	}
	if seq == 0 || reached() {
		return then()
	}
	c.charge(detachCost)
	return c.detach(briefWait, func(ctx context.Context) *api.Error {
		arrived := c.await(ctx, reached)
		if c.look(); !arrived || c.lockInDoubt() {
			return api.Errorf(api.CodeBehind, "partial block %d is not %v at this node", seq, level).After(retryHint)
		}
		if refusal := c.authorizeAgain(); refusal != nil {
			return refusal
		}
		return then()
	})
}

// lockInDoubt reports whether the node's latest lock is that of a restart which has not begun.
func (c *call) lockInDoubt() bool {
	return c.server.Replica.Epochs.AwaitsRestart(c.server.Replica.Tip(chain.Locked).Seq)
}

// await tries the condition after each change to the replica, and reports whether it came to hold.
func (c *call) await(ctx context.Context, condition func() bool) bool {
	for {
		changed := c.server.Replica.Changed()
		if condition() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// unreadable explains why the replica had no answer.
func (c *call) unreadable(err error) *api.Error {
	switch {
	case errors.Is(err, replica.ErrPruned), errors.Is(err, replica.ErrNoBodies):
		return api.Errorf(api.CodePruned, "%v", err)
	case errors.Is(err, replica.ErrNotFound) && !c.health.current():
		return api.Errorf(api.CodeBehind, "%v, but this node is not current", err)
	case errors.Is(err, replica.ErrNotFound):
		return api.Errorf(api.CodeNotFound, "%v", err).After(retryHint)
	case errors.Is(err, replica.ErrBusy), errors.Is(err, replica.ErrUnavailable):
		return api.Errorf(api.CodeOverloaded, "%v", err).After(retryHint)
	}
	c.server.Log.Error("reading the replica failed", "method", c.Method, "error", err)
	return api.Errorf(api.CodeInternal, "this node could not read its own records")
}
