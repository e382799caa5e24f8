package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/membership"
	"kestrel/internal/protocol/spread"
)

const (
	// distanceInterval is how often a validator tells the others its round trips.
	distanceInterval = time.Second
	// quietLimit is how long after its last status a peer is no longer relied on, although it still counts as live.
	quietLimit = membership.HeartbeatInterval + 60*time.Millisecond
	// A proposer asks for the next guessedSubBlocks of each quiet lane, every guessInterval.
	guessedSubBlocks, guessInterval = 16, 80 * time.Millisecond
	// A request for a sub-block that we do not have yet is kept for deferTime, and at most maxDeferred of them.
	deferTime, maxDeferred = 150 * time.Millisecond, 512
)

// An exchange sends our lane's sub-blocks, fetches those of other lanes that went missing, and serves the same to others.
// Package spread makes its decisions.
type exchange struct {
	host   Host
	pool   *lane.Pool
	roster *roster

	router   *spread.Router
	repairer *spread.Repairer
	// deferred are requests for sub-blocks that we are still checking or fetching ourselves.
	deferred []deferredRequest

	// The times at which each periodic job is next due.
	repairAt, guessAt, tellAt time.Duration
	// repaired counts the sub-blocks that we have asked for.
	repaired uint64
}

type deferredRequest struct {
	from  chain.Validator
	ref   chain.Ref
	until time.Duration
}

func newExchange(host Host, pool *lane.Pool, roster *roster) *exchange {
	return &exchange{host: host, pool: pool, roster: roster, router: spread.NewRouter(roster.Self, len(roster.peers)), repairer: spread.NewRepairer(roster.Self)}
}

// push sends one of our sub-blocks to the validators that have a role. It returns the longest detour that a relay will add.
func (x *exchange) push(now time.Duration, sub *chain.SubBlock, roles []spread.Role, budget spread.Budget) (detour time.Duration) {
	plain := encodeStamped(sub, now)
	for _, route := range x.router.Routes(now, roles, budget) {
		message := plain
		if len(route.Onward) > 0 {
			message = encodeRelayed(route.Onward, plain)
		}
		for _, to := range route.Onward {
			detour = max(detour, x.router.Detour(x.roster.Self, route.To, to))
		}
		x.host.Send(route.To, Push, message)
	}
	return detour
}

// tellDistances tells every live peer how far we are from the others, when that is due.
func (x *exchange) tellDistances(now time.Duration) {
	if now < x.tellAt || !x.roster.HasMajority() {
		return
	}
	x.tellAt = now + distanceInterval
	roundTrips := slices.Repeat([]time.Duration{-1}, len(x.roster.peers))
	for v, p := range x.roster.others() {
		if p.Measured() {
			roundTrips[v] = p.Distance()
		}
	}
	own := distances{Distances: spread.NewDistances(roundTrips)}
	x.router.Learn(x.roster.Self, own.Distances)
	message := own.encode()
	for v := range x.roster.living() {
		x.host.Send(v, Heartbeat, message)
	}
}

// gaps returns the sub-blocks beyond the included marks that have not arrived, although their owners
// have sent them. It leaves out those that are too old for a block of this slot.
func (x *exchange) gaps(included []chain.Mark, slot chain.Slot) (needs []spread.Need) {
	for owner, p := range x.roster.others() {
		latest := x.pool.Latest(owner)
		if p.Live && p.lane.mark.Compare(latest) > 0 {
			latest = p.lane.mark
		}
		for _, witness := range x.roster.living() { // they tell a proposer what they have, which may be news if the owner's link to us is slow
			if ahead, told := witness.echo.ahead(owner, latest); told && ahead > 0 && ahead <= guessedSubBlocks {
				latest.Number += uint64(ahead)
			}
		}
		if x.pool.Received(owner, included[owner]).Compare(latest) < 0 {
			for i, ref := range x.missing(owner, x.pool.Lapsed(owner, included[owner], slot), latest) {
				needs = append(needs, spread.Need{Ref: ref, Holders: x.holders(ref), Rank: 1 + i})
			}
		}
	}
	return needs
}

// holders returns the peers that are known to have a sub-block: its owner, and those that have told us so.
func (x *exchange) holders(ref chain.Ref) (holders spread.Set) {
	for v, p := range x.roster.living() {
		if p.echo.has(ref) || v == ref.Lane {
			holders = holders.With(v)
		}
	}
	return holders
}

func (x *exchange) missing(owner chain.Validator, included, latest chain.Mark) (refs []chain.Ref) {
	for _, mark := range x.pool.Missing(owner, included, latest) {
		if !x.host.Verifying(owner, mark) {
			refs = append(refs, chain.Ref{Lane: owner, Mark: mark})
		}
	}
	return refs
}

// repair asks for what is needed, and sets when to look again.
func (x *exchange) repair(now time.Duration, needs []spread.Need, sources []spread.Source, lateness time.Duration) {
	requests, wake := x.repairer.Step(now, needs, sources, lateness)
	x.deferred = slices.DeleteFunc(x.deferred, func(request deferredRequest) bool { return request.until < now })
	for _, request := range requests {
		x.host.Send(request.To, Urgent, (&wantBodies{refs: request.Refs, patient: true, reliably: request.Reliably}).encode())
		x.repaired += uint64(len(request.Refs))
	}
	x.repairAt = min(wake, now+membership.ReviewInterval)
}

// guess asks the other validators in turn for the next sub-blocks of the lanes that we hear late or not at all. It may
// be only the owner's link to us that is full or has failed, and then nothing else would tell a proposer that they exist.
func (x *exchange) guess(now time.Duration, included []chain.Mark) {
	if now < x.guessAt {
		return
	}
	x.guessAt = now + guessInterval
	var refs []chain.Ref
	var others []chain.Validator
	for owner, p := range x.roster.others() {
		if p.Live && now-p.HeardAt+p.Queue-x.roster.Queue < quietLimit {
			others = append(others, owner)
			continue
		}
		latest := slices.MaxFunc([]chain.Mark{included[owner], p.lane.mark, x.pool.Latest(owner)}, chain.Mark.Compare)
		latest.Number += guessedSubBlocks
		refs = append(refs, x.missing(owner, included[owner], latest)...)
	}
	if len(refs) > 0 && len(others) > 0 {
		x.host.Send(others[int(now/guessInterval)%len(others)], Urgent, (&wantBodies{refs: refs}).encode())
	}
}

// serve answers a request, as far as the asker's credit goes.
func (x *exchange) serve(now time.Duration, from chain.Validator, want *wantBodies) {
	p, class := &x.roster.peers[from], Urgent
	if want.reliably {
		class = Reliable
	}
	for _, ref := range want.refs {
		switch sub := x.pool.Get(ref); {
		case p.Overdrawn(now):
			return
		case sub != nil:
			x.host.Send(from, class, p.Charge(now, encodeSubBlock(sub)))
		case want.patient:
			x.deferred = append(x.deferred[max(len(x.deferred)-maxDeferred+1, 0):], deferredRequest{from, ref, now + deferTime + 4*x.roster.Queue})
		}
	}
}

// serveDeferred answers the requests that were waiting for a sub-block that has just been pooled.
func (x *exchange) serveDeferred(now time.Duration, sub *chain.SubBlock) {
	x.deferred = slices.DeleteFunc(x.deferred, func(request deferredRequest) bool {
		if request.ref.Lane != sub.Lane || request.ref.Mark != sub.Mark {
			return false
		}
		if p := &x.roster.peers[request.from]; !p.Overdrawn(now) {
			x.host.Send(request.from, Urgent, p.Charge(now, encodeSubBlock(sub)))
		}
		return true
	})
}
