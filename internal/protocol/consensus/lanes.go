package consensus

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/lane"
)

const (
	// Lanes cut twice for each partial block, so that the sub-blocks reach the proposer this long
	// before its beat. The second is small and quick to check, and if it misses
	// its partial block, its payments have not already waited a whole interval.
	earlyCut, lastCut = 35 * time.Millisecond, 10 * time.Millisecond
	// fullSubBlock is the size at which a busy lane cuts at once. Larger ones save
	// little, and would leave the proposer more to check than fits in the margin.
	fullSubBlock = 64
	// acceptFor is how long after the locked partial block was due the lane stays open.
	// It outlasts a failover, whose payments are only late.
	acceptFor = 900 * time.Millisecond
	// maxLastSlotLead is how far ahead of chain time a sub-block's last slot may lie.
	maxLastSlotLead = 8
	// gapInterval is how often an owner is asked for sub-blocks that it says it has sent.
	gapInterval = 80 * time.Millisecond
	// From quietLane after an owner's last status, other validators are asked in turn for the lane's next guessedSubBlocks.
	quietLane        = statusInterval + 60*time.Millisecond
	guessedSubBlocks = 16
)

// ownLane is the validator's own lane, which opens when it has rejoined.
type ownLane struct {
	lane  *lane.Lane
	cutAt time.Duration // when the waiting payments are due to be cut
	sent  chain.Mark
	// gapsAskedAt is when we last asked the other lanes' owners for what we lack.
	gapsAskedAt time.Duration
}

func (c *Core) acceptUntil() time.Duration {
	if c.own.lane == nil || c.turn.leaving || c.forks.halted() || !c.roster.hasMajority() {
		return 0
	}
	return c.lockDate() + acceptFor
}

// ErrCutOff returns the refusal of a validator that cannot get payments into the chain.
func ErrCutOff() *api.Error {
	return api.Refusef(api.CodeCutOff, "this validator is not in touch with a working majority; sign for another lane")
}

// Admit accepts a payment for our lane whose signature has been checked, or refuses it.
func (c *Core) Admit(p *chain.Payment) (api.Acceptance, *api.Error) {
	if c.now.Steady >= c.acceptUntil() {
		return api.Acceptance{}, ErrCutOff()
	}
	if c.own.lane.Waiting() == 0 {
		c.own.cutAt = c.nextCut()
	}
	slot := chain.SlotAt(c.chainTime())
	if p.Transfer == nil {
		return c.own.lane.Admit(p, slot)
	}
	account, exists, _ := c.Replica.Account(p.Payer, chain.Provisional)
	return c.own.lane.AdmitTransfer(p, slot, lane.Payer{Account: account, Exists: exists, Settled: c.Replica.JustSettled(p.ID)})
}

// Waiting returns how many admitted payments are in no signed sub-block yet.
func (c *Core) Waiting() int {
	if c.own.lane == nil {
		return 0 // it opens when the validator has rejoined
	}
	return c.own.lane.Waiting()
}

// NextNonce returns the nonce that follows an account's transfers in the chain and in our lane.
func (c *Core) NextNonce(address chain.Address) uint64 {
	account, _, _ := c.Replica.Account(address, chain.Provisional)
	if c.own.lane == nil {
		return account.Nonce
	}
	return c.own.lane.NextNonce(account, chain.SlotAt(c.chainTime()))
}

// nextCut returns when to cut a sub-block that opens now.
//
// Arriving early gains a payment nothing, since the proposer cuts on a known beat.
// So lanes keep that beat too, ahead by their distance from the proposer, and send
// fewer, larger sub-blocks than a short timer would.
func (c *Core) nextCut() time.Duration {
	now := c.chainTime()
	for beat := now.Truncate(chain.PartialInterval); ; beat = beat.Add(chain.PartialInterval) {
		for _, lead := range []time.Duration{earlyCut, lastCut} {
			if cut := beat.Add(-c.distanceToProposer(beat) - lead); cut.After(now) {
				return c.steadyAt(cut)
			}
		}
	}
}

// distanceToProposer returns the delay to whoever we expect to be proposing at the beat.
func (c *Core) distanceToProposer(beat time.Time) time.Duration {
	proposer := c.log.Term().Proposer()
	if head := c.head(); head.Term == c.log.Term() && beat.After((head.Slot + 1).Start()) {
		proposer = head.Next
	}
	if !c.Network.Has(proposer) || !c.roster.peers[proposer].live {
		return 0
	}
	return c.roster.peers[proposer].quickest().roundTrip / 2
}

// cutLane sends everyone the waiting payments if they are due, and returns when they will be.
func (c *Core) cutLane() (wake time.Duration) {
	if c.own.lane == nil || c.own.lane.Waiting() == 0 {
		return never
	}
	if c.now.Steady < c.own.cutAt && c.own.lane.Waiting() < fullSubBlock {
		return c.own.cutAt
	}
	for _, sub := range c.own.lane.Cut(c.head().Hash) {
		c.pool.Add(sub, c.now.Steady)
		c.own.sent = sub.SubBlock().Mark
		c.broadcast(encodeSubBlock(sub.SubBlock()))
	}
	return never
}

// AddSubBlock pools another lane's sub-block.
func (c *Core) AddSubBlock(v lane.Verified) {
	sub, slot := v.SubBlock(), chain.SlotAt(c.chainTime())
	if sub.LastSlot > slot+maxLastSlotLead || sub.LastSlot > c.head().Slot+2*maxLastSlotLead && !c.awaited(sub.ID) {
		return // it is misdated, or we are far behind: either way it would sit in the pool for long
	}
	if conflict := c.pool.Add(v, c.now.Steady); conflict != nil {
		c.accuse(sub.Lane, "sub_block", conflict.Append(nil), sub.Append(nil))
	}
}

// awaited reports whether a parked append names the sub-block.
func (c *Core) awaited(id chain.Hash) bool {
	for _, p := range c.inbox {
		for _, partial := range p.partials {
			if partial != nil && slices.ContainsFunc(partial.Refs, func(ref chain.Ref) bool { return ref.ID == id }) {
				return true
			}
		}
	}
	return false
}

// fillGaps asks for the sub-blocks that were lost on the way here, while
// they can still be included. Only the proposer needs them before they are named.
func (c *Core) fillGaps() {
	marks := c.head().Marks
	if marks == nil || c.now.Steady-c.own.gapsAskedAt < gapInterval || !c.mayPropose() && c.head().Next != c.Self {
		return
	}
	c.own.gapsAskedAt = c.now.Steady
	var hearsay []chain.Ref
	var helpers []chain.Validator
	for owner, p := range c.roster.others() {
		if p.live && c.now.Steady-p.heardAt < quietLane {
			c.askFor(owner, c.missing(owner, marks[owner], p.mark))
			helpers = append(helpers, owner)
			continue
		}
		// It may be only its link to us that has failed. Then others have its next sub-blocks.
		guess := slices.MaxFunc([]chain.Mark{marks[owner], p.mark}, chain.Mark.Compare)
		guess.Number += guessedSubBlocks
		hearsay = append(hearsay, c.missing(owner, marks[owner], guess)...)
	}
	if len(helpers) > 0 {
		c.askFor(helpers[int(c.now.Steady/gapInterval)%len(helpers)], hearsay)
	}
}

// missing returns a lane's sub-blocks between two marks that have not arrived.
func (c *Core) missing(owner chain.Validator, included, latest chain.Mark) (refs []chain.Ref) {
	for _, mark := range c.pool.Missing(owner, included, latest) {
		if !c.Host.Verifying(owner, mark) {
			refs = append(refs, chain.Ref{Lane: owner, Mark: mark})
		}
	}
	return refs
}

func (c *Core) askFor(holder chain.Validator, refs []chain.Ref) {
	if len(refs) > 0 {
		c.Host.Send(holder, (&wantBodies{refs: refs}).encode())
	}
}

func (c *Core) onWantBodies(from chain.Validator, want *wantBodies) {
	p := &c.roster.peers[from]
	for _, ref := range want.refs {
		if sub := c.pool.Get(ref); sub != nil && p.paidUpAt < c.now.Steady+servedBurst {
			c.Host.Send(from, p.charge(c.now.Steady, encodeSubBlock(sub)))
		}
	}
}
