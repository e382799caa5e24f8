// Package consensus is a validator's mind: it assembles partial blocks, rotates
// the proposer, votes, and finds its way back after a restart.
//
// A Core is one serial state machine. It has no sockets, files, clocks,
// goroutines or randomness, so the simulator runs the very code that ships.
// Its driver tells it the time, hands it checked messages, and syncs the store
// when asked. The core holds back every promise until that sync is done.
//
// docs/consensus.md explains the rules and why they are safe.
package consensus

import (
	"cmp"
	"log/slog"
	"math"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/attest"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/membership"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// Config is what a Core is made from.
type Config struct {
	// Self is a seat of the replica's latest committee. Key and SpareKeys are those that it may have, now or later.
	Self      chain.Validator
	Key       chain.PrivateKey
	SpareKeys []chain.PrivateKey
	// Boot is a random number that tells this run of the validator from all others.
	Boot uint64
	// Predecessor is nil unless the previous process on this host ended only seconds ago.
	Predecessor *Predecessor
	// ClockDrift and MaxClockJump are optional, as in membership.ClockConfig.
	ClockDrift   membership.PPM
	MaxClockJump time.Duration
	// CalledBy is the steady time by which any validator of a later epoch that is in reach will have told this process of it.
	CalledBy time.Duration
	// BriefFrom is optional, as in catchup.NewServer.
	BriefFrom uint64
	// ShareFrom is as in attest.Policy. At 0 no checks are shared, which is how validators run: journal/shared-checks.md says why.
	ShareFrom int
	// PreviewFrom, if not 0, replaces defaultPreviewFrom.
	PreviewFrom time.Duration
	// Beside, if not nil, makes a call on another goroutine, so that serving a snapshot delays no vote. Host.Send must allow that.
	Beside func(call func())

	Store   *store.Store
	Replica *replica.Writer
	Host    Host
	Log     *slog.Logger
}

// A Host carries a Core's messages. It may lose, repeat and reorder them. No method may block.
type Host interface {
	Send(to chain.Validator, class Class, message []byte)
	// Verifying reports whether the sub-block has arrived and waits for its signature check.
	Verifying(lane chain.Validator, mark chain.Mark) bool
	// Check starts checking the payers' signatures in a sub-block, and later calls Core.Checked. It reports false if it has no room now.
	Check(sub *chain.SubBlock) bool
	// CheckTime returns how long the checks of so many payers would take, if nothing else used the processors.
	CheckTime(payments int) time.Duration
}

// A Class says what a message needs from the network.
type Class uint8

// The classes. Package peer says how it carries each.
const (
	// Heartbeat is for a small message that a later one supersedes.
	Heartbeat Class = iota
	// Urgent is for a small message that the chain is waiting for.
	Urgent
	// Push is for sub-blocks that nobody has asked for.
	Push
	// Reliable is for a message that should survive packet loss, even if that delays it.
	Reliable
	// Bulk is for catching up, and must not hold up the others.
	Bulk
)

// Time is one reading of a validator's two clocks.
type Time = membership.Time

// pollInterval is the longest that a core goes without looking at its timeouts.
const pollInterval = 10 * time.Millisecond

// A Core is one validator's part in consensus.
type Core struct {
	Config
	// Network is the replica's, as of the start of the step.
	Network *chain.Network
	now     Time
	seat    seat

	// The log, the partials and the replica are three views of one chain, and
	// change together. partials[0] is locked; the rest are the provisional tail.
	log      *raftlog.Log
	partials []*chain.Partial
	lockedAt time.Duration

	pool     *lane.Pool
	own      ownLane
	exchange *exchange
	roster   *roster
	clock    *membership.Clock
	inbox    inbox
	checks   *attest.Book
	sharing  sharing
	previews previews
	tally    tally
	disk     disk
	turn     turn
	repeats  repeats
	rejoin   rejoin
	fetcher  *catchup.Fetcher
	server   *catchup.Server
	tiles    *catchup.TileExchange
	gossip   gossip
	loads    loads
	evidence evidence
	forks    forkWatch
	counts   Counts
}

// New returns a core that carries on from what the store and the replica hold.
func New(config Config, now Time) (*Core, error) {
	network := config.Replica.Network()
	c := &Core{
		Config: config, Network: network, now: now,
		seat:   seat{keys: append([]chain.PrivateKey{config.Key}, config.SpareKeys...)},
		pool:   lane.NewPool(network.Size()),
		roster: newRoster(network, config.Self, config.Boot),
		checks: attest.NewBook(config.Self, config.Host.Check),
		tally:  make(tally, network.Size()),
		disk:   disk{pace: newDiskPace()},
		rejoin: rejoin{bootedAt: now.Steady},
		turn:   turn{progressAt: now.Steady},
		forks:  forkWatch{replica: config.Replica.Reader, host: config.Host},
	}
	c.sharing.ShareFrom = cmp.Or(config.ShareFrom, math.MaxInt32)
	c.pool.Coming = config.Host.Verifying
	c.connectToRoster()
	c.loads = loads{Monitor: admission.NewMonitor(network.Size(), network.Quorum()), measuredAt: now.Steady}
	c.clock = membership.NewClock(membership.ClockConfig{Quorum: network.Quorum(), Drift: config.ClockDrift, MaxJump: config.MaxClockJump}, now)
	if p := config.Predecessor; p != nil && !p.ChainTime.IsZero() {
		c.clock.Resume(now, p.ChainTime)
	}
	if err := c.load(); err != nil {
		return nil, err
	}
	c.takeSeat()
	c.reviewPeers()
	return c, nil
}

// connectToRoster makes the parts that keep something for each peer, but nothing that would be missed when the number of seats changes.
func (c *Core) connectToRoster() {
	c.exchange = newExchange(c.Host, c.pool, c.roster)
	c.fetcher = catchup.NewFetcher(fetchTarget{c}, c.roster.Roster, c.sendCatchUp, c.Log)
	c.server = catchup.NewServer(c.Replica, c.Store, c.roster.Roster, c.sendCatchUp, c.BriefFrom)
	if c.Beside != nil {
		c.server.Beside = c.Beside
	}
	c.tiles = catchup.NewTileExchange(c.Replica, c.roster.Roster, c.sendCatchUp)
}

// SetTime tells the core the time. The driver calls it before each batch of other calls.
func (c *Core) SetTime(now Time) { c.now = now }

// Receive handles a peer's message, which arrived at the given steady time.
func (c *Core) Receive(from chain.Validator, message Message, arrived time.Duration) {
	if c.followEpoch(); !c.hears(from) || c.shuns(from) || c.forks.halted() || c.seat.stopped && !servesCatchUp(message) {
		return
	}
	switch m := message.(type) {
	case *status:
		c.onStatus(from, m, arrived)
	case *pulse:
		c.roster.HearPulse(from, arrived)
	case *raftMessage:
		c.roster.HearOther(from, arrived)
		c.onRaft(from, m)
	case *attestation:
		c.onAttestation(from, m)
	case *preview:
		c.previews.heard[from] = m
	case *stamp:
		c.onStamp(from, m, arrived)
	case *wantBodies:
		c.exchange.serve(c.now.Steady, from, m)
	case *distances:
		c.exchange.router.Learn(from, m.Distances)
	case *wantEntries:
		c.onWantEntries(from, m)
	case *wantLists:
		c.onWantLists(from, m)
	case *lists:
		c.onLists(m)
	case *catchUpMessage:
		c.roster.HearOther(from, arrived)
		c.onCatchUp(from, m)
	case *wantEpochs:
		c.onWantEpochs(from, m)
	case *epochs:
		c.onEpochs(from, m)
	case *forkMessage:
		if err := c.forks.hear(c.now.Steady, from, &c.roster.peers[from].Credit, m); err != nil {
			c.Reject(from, err)
		}
	}
}

// Disconnected says that a peer's link has closed. It only makes a failover faster.
func (c *Core) Disconnected(peer chain.Validator) {
	if c.hears(peer) {
		c.roster.Disconnect(peer)
	}
}

// hears reports whether both we and the peer are in the committee.
func (c *Core) hears(peer chain.Validator) bool {
	return (c.seat.held || c.seat.stopped) && c.Network.Has(peer)
}

// Advance does all that is due, and commits its writes to the store as one batch.
// The driver calls it after each batch of other calls, and by the steady time that it returns.
func (c *Core) Advance() (wake time.Duration) {
	if c.followEpoch(); !c.seat.held {
		if c.commit(); !c.seat.stopped || c.forks.halted() {
			return c.now.Steady + membership.HeartbeatInterval
		}
		c.review()
		c.tellPeers()
		return min(c.now.Steady+pollInterval, c.server.Step(c.now.Steady))
	}
	c.review()
	if next := c.forks.announce(c.now.Steady, c.roster); c.forks.halted() {
		return next
	}
	wake = c.cutLane() // before any execution, which would delay the sub-blocks and falsify their stamps
	wake = min(wake, c.fetcher.TakeAnswer(c.now.Steady))
	c.findFence()
	c.drainInbox()
	c.rotate()
	c.checkAhead()
	c.repeatRequests()
	c.askForEpochs()
	wake = min(wake, c.now.Steady+pollInterval, c.propose(), c.repairSubBlocks())
	c.stepChecks()
	c.executePreview()
	c.fetcher.Step(c.now.Steady)
	c.tiles.Ask(c.now.Steady)
	wake = min(wake, c.server.Step(c.now.Steady))
	c.commit()
	c.tellPeers()
	if c.Replica.Network() != c.Network {
		return c.now.Steady
	}
	return wake
}

func (c *Core) head() *chain.Partial   { return c.partials[len(c.partials)-1] }
func (c *Core) locked() *chain.Partial { return c.partials[0] }

// chainTime returns the time that the validators agree on.
func (c *Core) chainTime() time.Time { return c.clock.At(c.now.Steady) }

// steadyAt converts chain time to our steady clock.
func (c *Core) steadyAt(t time.Time) time.Duration { return c.clock.SteadyAt(t) }

// timeFloor returns the earliest chain time at which a validator would accept our head.
func (c *Core) timeFloor() time.Duration {
	return time.Duration(max(c.head().Slot, maxSlotLead)-maxSlotLead) * chain.SlotDuration
}
