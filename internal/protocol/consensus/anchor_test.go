package consensus

import (
	"errors"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/protocol/signstate"
	"kestrel/internal/state/store"
)

func (c *cluster) anchorOf(v chain.Validator) *signstate.State {
	key := c.ValidatorKeys[v].Public()
	if _, known := c.anchors[key]; !known && c.anchors != nil {
		c.anchors[key] = &signstate.State{Stage: signstate.Fresh, Born: key}
	}
	return c.anchors[key]
}

func (n *node) signed() signstate.State {
	if n.anchor != nil {
		return *n.anchor
	}
	return signstate.State{Locked: n.cluster.onceLocked}
}

func (n *node) noteSync() {
	if n.anchor != nil {
		n.anchor.Advance(chainlog.SyncMarker{Boot: n.Boot, Ticket: n.synced}, n.View().Progress)
	}
}

func unstartedWithAnchors(t failer, size int) *cluster {
	c := unstartedCluster(t, size)
	c.anchors = map[chain.PublicKey]*signstate.State{}
	return c
}

// anchoredCluster is newCluster, with an anchor that was made with each key.
func anchoredCluster(t failer, size int) *cluster {
	t.Helper()
	c := unstartedWithAnchors(t, size)
	c.begin()
	c.expectProgress()
	return c
}

// replaceAnchor is 'kestrel anchor new'.
func (c *cluster) replaceAnchor(n *node) {
	if c.anchors == nil {
		c.anchors = map[chain.PublicKey]*signstate.State{}
		for _, key := range c.ValidatorKeys {
			c.anchors[key.Public()] = nil
		}
	}
	c.anchors[c.ValidatorKeys[n.Self].Public()] = &signstate.State{Stage: signstate.Adopting}
}

// blackOut ends every validator, and starts those of these seats.
func (c *cluster) blackOut(returning ...chain.Validator) {
	c.wire = nil
	for _, n := range c.nodes {
		n.dead = true
	}
	c.run(time.Second)
	for _, v := range returning {
		c.restart(c.nodes[v])
	}
}

func TestABareMajorityGoesOnByItselfAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 5)
	for _, returning := range [][]chain.Validator{{0, 1, 2}, {2, 3, 4}, {0, 1, 4}} {
		c.payFinally(c.running()[0])
		c.blackOut(returning...)
		c.expectProgress()
	}
}

func TestAnAnchorOutlastsAMarker(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	c.blackOut()
	c.run(2 * markerLifetime)
	c.blackOut(0, 2)
	c.expectProgress()
}

func TestImagesOfAMajorityHaltTheChainUntilItsDisksAreBack(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	var images, disks []*store.Memory
	for _, n := range c.nodes {
		images, disks = append(images, n.memory.Clone()), append(disks, n.memory)
	}
	c.payFinally(c.nodes[0])
	c.blackOut()
	for v, image := range images {
		c.start(chain.Validator(v), image)
	}
	c.untilWait(c.nodes[0], recovery.DisksLost)
	c.expect(c.nodes[0].Resume(recovery.Order{}) != nil, "an order resumes the images")
	c.blackOut()
	for v, disk := range disks {
		disk.Crash(0)
		c.start(chain.Validator(v), disk)
	}
	c.resume()
	c.expectProgress()
}

// The image lacks no lock, so only the anchor's count of syncs shows that it is old.
func TestAnImageThatLacksOneVoteIsLost(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	n := c.others(c.nodes[c.nodes[0].head().Proposer()])[0]
	image, synced := n.memory.Clone(), n.synced
	image.Crash(0)
	c.until("it has synced again", func() bool { return n.synced > synced+1 })
	n.anchor.Locked = 0
	c.expect(c.start(n.Self, image).View().DiskLost, "it counts as a witness")
	c.expectProgress()
	c.blackOut(n.Self, (n.Self+1)%3)
	c.expectProgress()
}

func TestAnAdoptedAnchorProvesNothingUntilItsValidatorHasRejoined(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	n := c.nodes[0]
	c.replaceAnchor(n)
	c.lose = func(p packet) bool { return p.from == 0 || p.to == 0 }
	n = c.restartProcess(n)
	c.run(2 * time.Second)
	c.expect(n.election.Sure(), "its marker no longer proves its disk")
	c.expect(!c.restart(n).election.Sure(), "the anchor has taken the marker's word")
	c.lose = nil
	c.expectProgress()
	c.expect(c.restart(c.nodes[0]).election.Sure(), "the anchor is not in force")
}

func TestALostAnchorCostsOnlyItsOwnProof(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 5)
	c.replaceAnchor(c.nodes[0])
	c.blackOut(0, 1, 2)
	c.expectHalt(c.running()...)
	c.restart(c.nodes[3])
	c.expectProgress()
	c.blackOut(0, 1, 2)
	c.expectProgress()
}

func TestFreshAnchorsBeginNoChainWithoutAnOrder(t *testing.T) {
	t.Parallel()
	c := unstartedWithAnchors(t, 3)
	for v := range chain.Validator(3) {
		c.start(v, new(store.Memory))
	}
	c.run(5 * time.Second)
	c.expect(c.nodes[0].View().Wait.NoChain && c.nodes[0].head().Seq == 0, "it has begun")
}

func TestAFirstOrderOutlivesAPowerCutBeforeTheFirstVote(t *testing.T) {
	t.Parallel()
	c := unstartedWithAnchors(t, 3)
	c.begin()
	c.until("two have synced the order", func() bool {
		return c.nodes[0].log.Durable().Trust > chainlog.DiskEmpty && c.nodes[1].log.Durable().Trust > chainlog.DiskEmpty
	})
	c.expect(c.nodes[0].head().Seq == 0 && !c.nodes[0].election.Rejoined(), "the chain has begun too soon for this test")
	c.blackOut(0, 1, 2)
	c.expectProgress()
}

func TestRebuiltFoundersCannotBeginTheChainAgain(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	c.blackOut()
	c.replaceAnchor(c.nodes[1])
	c.replaceAnchor(c.nodes[2])
	for v := range chain.Validator(3) {
		c.start(v, new(store.Memory))
	}
	c.untilWait(c.nodes[1], recovery.DisksLost)
	for _, n := range c.nodes {
		err := n.Resume(recovery.Order{First: true})
		c.expect(err != nil && !errors.Is(err, recovery.ErrNotNeeded), "validator %d answers a second first start with %v", n.Self, err)
	}
}

// addLate adds validator 3, which starts only once its epoch has begun.
func (c *cluster) addLate() *node {
	key := c.NewValidatorKey()
	c.expect(c.propose(c.nodes[0], 1, chain.Edit{Kind: chain.AddValidator, Validator: 3, Key: key.Public(), Address: "h:1"}) == nil, "the act was refused")
	c.lose = func(p packet) bool { return p.to == 3 }
	c.untilEpoch(1)
	c.ValidatorKeys, c.nodes, c.lose = append(c.ValidatorKeys[:3:3], key), append(c.nodes, nil), nil
	return c.startEmptied(3, c.nodes[0])
}

func TestANewcomerWithAFreshAnchorIsNoLostDisk(t *testing.T) {
	t.Parallel()
	for _, crash := range []string{"at once", "as it rejoins"} {
		c := anchoredCluster(t, 3)
		newcomer := c.addLate()
		if crash == "as it rejoins" {
			c.until("the newcomer has rejoined", newcomer.election.Rejoined)
		}
		c.blackOut(1, 2, 3)
		c.expectProgress()
		c.expect(c.nodes[3].View().NewKey, "after a crash %s, it may not seal", crash)
	}
}

func TestANewcomerThatHasVotedAndLostItsDiskIsLost(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	c.addLate()
	c.expectProgress()
	c.expect(c.startEmptied(3, c.nodes[0]).View().DiskLost, "it counts as a witness")
}

func TestImagesOfAnEarlierEpochTakeNoOrderForIt(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	images := []*store.Memory{c.nodes[0].memory.Clone(), c.nodes[1].memory.Clone(), c.nodes[2].memory.Clone()}
	c.grow(5)
	c.wire = nil
	for v, image := range images {
		c.start(chain.Validator(v), image)
	}
	c.isolate(c.nodes[:3]...)
	c.run(3 * time.Second)
	c.expect(c.nodes[0].Resume(recovery.Order{}) != nil, "the order is taken")
	c.expectHalt(c.nodes[:3]...)
}

func TestVotesDoNotStandInForANote(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	n := c.start(0, new(store.Memory))
	c.expectProgress()
	c.run(time.Second)
	c.expect(!n.View().NewKey, "a validator that may have pledged anything may seal")
}

// A fence that a validator finds behind a cut link rests on this.
func TestNoValidatorCampaignsFarBeyondItsSyncedRound(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 4)
	l := c.corruptProposer(1)
	victim, whole := l.honest[0], l.draft()
	l.dead, victim.diskHangs = true, true
	whole.Term, whole.Index = (whole.Term.Round() + 4).Term(l.Self), whole.Index+1
	whole.Closes, whole.Next = true, victim.Self
	l.tellAppend(l.honest[:1], victim.log.Raft.Last(), raftlog.Entry{Term: whole.Term}, l.entry(whole))
	c.run(10 * tick)
	c.expect(victim.log.Raft.Term() == whole.Term, "it is in round %d, and has synced %d", victim.log.Raft.Term().Round(), victim.log.Durable().Term.Round())
	victim.diskHangs = false
	c.step()
	c.expect(victim.log.Raft.Campaigning(), "it does not campaign once it has synced")
}

func TestAnEarlierBuildIsToldOfNoAnchor(t *testing.T) {
	t.Parallel()
	for protocol, told := range map[chain.Protocol]bool{4: false, chain.LatestProtocol: true} {
		c := unstartedWithAnchors(t, 3)
		c.protocol = protocol
		c.begin()
		c.expect(c.nodes[0].heard[1].report.Anchored == told, "a build of version %d is told: %t", protocol, !told)
	}
}

func TestCrashesJustAsANeededNewcomerRejoinsNeedNoOrder(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	key, memory := c.NewValidatorKey(), new(store.Memory)
	c.expect(c.propose(c.nodes[0], 1, chain.Edit{Kind: chain.AddValidator, Validator: 3, Key: key.Public(), Address: "h:1"}) == nil, "the act was refused")
	c.lose = func(p packet) bool { return p.to == 3 }
	c.untilEpoch(1)
	c.check(c.open(store.New(memory)).Epochs.Learn(c.nodes[0].Network.ProofsAfter(0)...))
	c.ValidatorKeys, c.nodes, c.lose = append(c.ValidatorKeys[:3:3], key), append(c.nodes, nil), nil
	c.until("the newcomer has rejoined", c.start(3, memory).election.Rejoined)
	c.nodes[0].dead = true
	for _, n := range c.nodes[1:] {
		c.restartProcess(n)
	}
	c.expectProgress()
}

func TestKnownIssueAnchorsThatGoBackWithTheirDisksUndoAFinalPayment(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	images, anchors := []*store.Memory{c.nodes[0].memory.Clone(), c.nodes[1].memory.Clone()}, []signstate.State{*c.anchorOf(0), *c.anchorOf(1)}
	c.payFinally(c.nodes[0])
	final := c.nodes[0].locked()
	c.blackOut()
	clear(c.locked)
	for v, image := range images {
		*c.anchorOf(chain.Validator(v)) = anchors[v]
		c.start(chain.Validator(v), image)
	}
	c.run(10 * time.Second)
	knownissue.Expect(t, "they lock another chain", c.nodes[0].Replica.Forks().Contradicts(final.Seq, final.Hash))
}
