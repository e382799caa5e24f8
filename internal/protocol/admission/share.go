package admission

import (
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// The chain is always offered leastOffer payments a second, and each lane leastLimit.
	// So few are not what causes a delay, and refusing them would not cure it.
	leastOffer, leastLimit = 200, 5
	// ownSlack is how much later than the whole chain's our own lane may be, since its lateness is no average over many lanes.
	// Until it refuses, a hot lane gets twice as much, because its sub-blocks are large.
	ownSlack = 50 * time.Millisecond
)

// A share is what one lane may admit, and why. Its rates are in payments a second.
type share struct {
	// limit is +Inf if there is none.
	limit float64
	// wanted is how much of the lane's demand its own link could carry.
	wanted float64
	// chainShort says that the lanes together want more than the chain has room for, and linksShort that the links are the reason.
	chainShort, linksShort bool
	// shut says that the lane is so late that anything more would probably miss its block, so not even the least is admitted.
	shut bool
	// crowded says that it is the load which limits the lane, and not a fault.
	crowded bool
}

// resources are all that can limit a lane.
//
// Two are the chain's: the validators' machines, and their links. Every validator sees the same load and the same demands, so all find
// about the same level up to which each lane may admit. The third is the lane's own link, for when only its sub-blocks are late.
type resources struct {
	machines, links, ownLink estimate
}

// findShare updates the estimates with the load, and returns the share of a lane that is asked for so many payments a second.
func (r *resources) findShare(elapsed time.Duration, load *Load, demand float64, cautious bool) share {
	var others float64
	for _, theirs := range load.Demands {
		others += theirs
	}
	hot := isHot(load, demand, others/float64(max(len(load.Demands), 1)))
	ownLimit := r.ownLimit(elapsed, load, demand, hot, cautious)
	s := share{limit: ownLimit, wanted: min(demand, ownLimit), shut: load.Sent.Lateness > chain.SlotDuration-chain.PartialInterval}
	total := others + s.wanted
	machines := r.machines.update(elapsed, reading{
		delay: load.Backlog, target: TargetDelay, carried: load.Throughput, demand: total, least: leastOffer,
	}, cautious)
	links := r.links.update(elapsed, reading{
		delay: load.Received.Lateness, target: BusyLink, carried: load.Received.Rate, demand: total, least: leastOffer, isLink: true,
	}, cautious)
	if room := min(machines, links); total > room {
		s.chainShort, s.linksShort = true, links < machines
		s.limit = min(ownLimit, max(fairLevel(append(slices.Clip(load.Demands), s.wanted), room), leastLimit))
	}
	s.crowded = total > machines || load.hasBusyLinks() && (total > links || demand > ownLimit) || hot && demand > ownLimit
	return s
}

func (r *resources) ownLimit(elapsed time.Duration, load *Load, demand float64, hot, cautious bool) float64 {
	target := BusyLink + ownSlack
	if hot && !cautious {
		target += ownSlack
	} else if !hot && cautious && !load.hasBusyLinks() {
		target = FullLink // once an ordinary lane refuses alone, its wallets are better off elsewhere than on a link that is nearly full
	}
	if load.SharedLateness > FullLink {
		r.ownLink.pause() // every lane is late, which says nothing about our own link
	}
	return r.ownLink.update(elapsed, reading{
		delay: max(load.Sent.Lateness, load.Received.Lateness), target: target, carried: load.Sent.Rate, demand: demand, least: leastLimit, isLink: true,
	}, cautious)
}

func (r *resources) pause() {
	r.machines.pause()
	r.links.pause()
	r.ownLink.pause()
}

// isHot reports whether a lane is asked for far more than the average, and delivers more too, from a validator that is well.
func isHot(load *Load, demand, average float64) bool {
	return demand > max(2*average, leastOffer) && load.Sent.Rate > average && !load.Cut && !load.Recovering && load.Received.Lateness < FullLink
}

// fairLevel returns the limit under which the lanes together admit the room. Quiet lanes
// get all that they ask for, and the others share the rest equally. It sorts the demands.
func fairLevel(demands []float64, room float64) float64 {
	slices.Sort(demands)
	for i, demand := range demands[:len(demands)-1] {
		if share := room / float64(len(demands)-i); demand >= share {
			return share
		}
		room -= demand
	}
	return room
}
