package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/spread"
)

const (
	// distanceInterval is how often a validator tells the others its round trips.
	distanceInterval = time.Second
	// quietLimit is how long after its last status a peer is no longer relied on, although it still counts as live.
	quietLimit = statusInterval + 60*time.Millisecond
	// A proposer asks for the next guessedSubBlocks of each quiet lane, every guessInterval.
	guessedSubBlocks, guessInterval = 16, 80 * time.Millisecond
	// maxDeferred bounds the requests that wait for a signature check.
	maxDeferred = 512
)

// Trial chooses a rival design for spreading sub-blocks, while they are being compared: "direct", "groups" or "twice".
var Trial string

// An exchange sends our lane's sub-blocks, fetches those of other lanes that went missing, and serves the same to others.
// Package spread makes its decisions.
type exchange struct {
	host   Host
	pool   *lane.Pool
	roster *roster

	router   *spread.Router
	repairer spread.Repairer
	// deferred are requests for sub-blocks that had arrived, but not yet been checked.
	deferred []deferredRequest

	// The times at which each periodic job is next due.
	repairAt, guessAt, tellAt time.Duration
	// repaired counts the sub-blocks that we have asked for.
	repaired uint64
}

type deferredRequest struct {
	from chain.Validator
	ref  chain.Ref
}

func newExchange(host Host, pool *lane.Pool, roster *roster) *exchange {
	return &exchange{host: host, pool: pool, roster: roster, router: spread.NewRouter(roster.self, len(roster.peers))}
}

// push sends one of our sub-blocks to the validators that have a role.
func (x *exchange) push(now time.Duration, sub *chain.SubBlock, roles []spread.Role, copies int) {
	plain := encodeSubBlock(sub)
	switch Trial {
	case "direct":
		copies = len(roles)
	case "groups", "twice":
		copies = (len(roles) + 3) / 5
	}
	routes := x.router.Routes(now, roles, copies)
	if Trial == "twice" {
		routes = append(routes, x.router.Routes(now, roles, copies)...)
	}
	for _, route := range routes {
		if len(route.Onward) == 0 {
			x.host.Send(route.To, Push, plain)
		} else {
			x.host.Send(route.To, Push, encodeRelayed(route.Onward, plain))
		}
	}
}

// tellDistances tells every live peer how far we are from the others, when that is due.
func (x *exchange) tellDistances(now time.Duration) {
	if now < x.tellAt || !x.roster.hasMajority() {
		return
	}
	x.tellAt = now + distanceInterval
	roundTrips := slices.Repeat([]time.Duration{-1}, len(x.roster.peers))
	for v, p := range x.roster.others() {
		if len(p.samples) > 0 {
			roundTrips[v] = p.distance()
		}
	}
	own := distances{Distances: spread.NewDistances(roundTrips)}
	x.router.Learn(x.roster.self, own.Distances)
	message := own.encode()
	for v := range x.roster.living() {
		x.host.Send(v, Heartbeat, message)
	}
}

// gaps returns the sub-blocks beyond the included marks that their owners have sent, and that have not arrived.
func (x *exchange) gaps(included []chain.Mark) (needs []spread.Need) {
	for owner, p := range x.roster.others() {
		latest := x.pool.Latest(owner)
		if p.live && p.mark.Compare(latest) > 0 {
			latest = p.mark
		}
		if x.pool.Received(owner, included[owner]).Compare(latest) < 0 {
			for _, ref := range x.missing(owner, included[owner], latest) {
				needs = append(needs, spread.Need{Ref: ref, Holder: owner})
			}
		}
	}
	return needs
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
func (x *exchange) repair(now time.Duration, needs []spread.Need, sources []spread.Source, queue time.Duration) {
	requests, wake := x.repairer.Step(now, needs, sources, queue)
	for _, request := range requests {
		x.host.Send(request.To, Urgent, (&wantBodies{refs: request.Refs}).encode())
		x.repaired += uint64(len(request.Refs))
	}
	x.repairAt = min(wake, now+reviewInterval)
}

// guess asks the other validators in turn for the next sub-blocks of the lanes that we do not hear. It may
// be only the owner's link to us that has failed, and then nothing else would tell a proposer that they exist.
func (x *exchange) guess(now time.Duration, included []chain.Mark) {
	if now < x.guessAt {
		return
	}
	x.guessAt = now + guessInterval
	var refs []chain.Ref
	var others []chain.Validator
	for owner, p := range x.roster.others() {
		if p.live && now-p.heardAt < quietLimit {
			others = append(others, owner)
			continue
		}
		latest := slices.MaxFunc([]chain.Mark{included[owner], p.mark, x.pool.Latest(owner)}, chain.Mark.Compare)
		latest.Number += guessedSubBlocks
		refs = append(refs, x.missing(owner, included[owner], latest)...)
	}
	if len(refs) > 0 && len(others) > 0 {
		x.host.Send(others[int(now/guessInterval)%len(others)], Urgent, (&wantBodies{refs: refs}).encode())
	}
}

// serve answers a request, as far as the asker's credit goes.
func (x *exchange) serve(now time.Duration, from chain.Validator, refs []chain.Ref) {
	p := &x.roster.peers[from]
	for _, ref := range refs {
		switch sub := x.pool.Get(ref); {
		case p.paidUpAt >= now+servedBurst:
			return
		case sub != nil:
			x.host.Send(from, Reliable, p.charge(now, encodeSubBlock(sub)))
		case x.host.Verifying(ref.Lane, ref.Mark):
			x.deferred = append(x.deferred[max(len(x.deferred)-maxDeferred+1, 0):], deferredRequest{from, ref})
		}
	}
}

// serveDeferred answers the requests that were waiting for a sub-block that has just been pooled.
func (x *exchange) serveDeferred(now time.Duration, sub *chain.SubBlock) {
	x.deferred = slices.DeleteFunc(x.deferred, func(request deferredRequest) bool {
		if request.ref.Lane != sub.Lane || request.ref.Mark != sub.Mark {
			return false
		}
		x.host.Send(request.from, Reliable, x.roster.peers[request.from].charge(now, encodeSubBlock(sub)))
		return true
	})
}
