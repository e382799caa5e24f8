package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
)

// One validator sends damaged copies of its true messages, amid loss, absences and changes of keys. That reaches
// fields and kinds of message that TestHostileMessages has no action for. A seed is too slow for a fuzz target.
func TestMutatedMessages(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { mutatedMessages(t, seed) })
	}
}

func mutatedMessages(t *testing.T, seed uint64) {
	c, random := newCluster(t, 5), rand.New(rand.NewPCG(seed, 0))
	liar, loss := chain.Validator(random.IntN(5)), random.Float64()/10
	c.lose = func(p packet) bool {
		if p.from == liar {
			c.wire = append(c.wire, packet{p.from, p.to, mutate(random, p.data), p.due})
		}
		return random.Float64() < loss
	}
	for end := c.now + 5*time.Second; c.now < end; c.step() {
		for _, n := range c.running() {
			n.bannedUntil[liar] = 0 // or the first lie would hide all the others
			n.report(0)
		}
		switch n, chance := c.nodes[random.IntN(5)], random.IntN(1500); {
		case n.dead:
			n.dead = chance >= 10
		case chance == 0:
			n.dead = len(c.running()) == len(c.nodes)
		case chance == 1:
			_ = c.propose(n, chain.FirstProtocol, c.rekey(n))
		case chance < 60:
			_, _ = n.Admit(new(c.payment(n.Self)))
		}
	}
	c.lose = nil
	for _, n := range c.nodes {
		n.dead = false
	}
	c.settleLoad()
	c.expectProgress()
}

// mutate favours the two ends of a message, since a signature covers most of what lies between.
func mutate(random *rand.Rand, data []byte) []byte {
	data = slices.Clone(data)
	places := []int{random.IntN(len(data)), random.IntN(min(60, len(data))), len(data) - 1 - random.IntN(min(12, len(data)))}
	switch at := places[random.IntN(len(places))]; random.IntN(4) {
	case 0:
		data[at]++
	case 1:
		data[at] = byte(random.Uint32())
	case 2:
		copy(data[at:], slices.Repeat([]byte{0xff}, 8))
	default:
		data = slices.Insert(data, at, slices.Repeat([]byte{0xff}, 1+random.IntN(8))...) // which makes a varint huge
	}
	return data
}
