package replica_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"kestrel/chain"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/replica"
)

func unprepared(subs []*chain.SubBlock) []replica.Prepared {
	return make([]replica.Prepared, len(subs))
}

// Steps race with the Writer, which meanwhile executes, revokes, merges and forgets.
func TestWhateverIsExpectedTheChainIsTheSame(t *testing.T) { inOldAndNewVersions(t, testExpecting) }

func testExpecting(t *testing.T, version chain.Protocol) {
	const accounts = 3000
	network, random := crowdedNetworkIn(t, version, accounts), rand.New(rand.NewPCG(3, 4))
	node, plain := network.NewNode(replica.Options{SideBySide: parallel.For}), network.NewNode(replica.Options{})
	var steps sync.WaitGroup
	defer steps.Wait()
	var previous []*chain.SubBlock
	for range 6 * chain.PartialsPerBlock {
		subs := append(randomSubBlocks(network, random, accounts, random.IntN(1500)), previous[:len(previous)/4]...)
		expected, slot := slices.Clone(subs), network.Slot
		switch previous = subs; random.IntN(6) {
		case 0:
			slices.Reverse(expected)
		case 1:
			slot++
		case 2:
			executeAndAdopt(node, network.Slot, expected[:len(expected)/2], unprepared(expected))
		}
		for _, end := range []int{len(expected) / 3, random.IntN(len(expected) + 1)} {
			node.Expect(0, slot, expected[:end], unprepared(expected))
			if steps.Go(func() { node.Speculator.Step() }); random.IntN(2) == 0 {
				steps.Wait()
			}
			node.Work()
		}
		node.Revoke(plain.Head().Header.Seq, 0)
		got, want := executeAndAdopt(node, network.Slot, subs, unprepared(subs)), executeAndAdopt(plain, network.Slot, subs, unprepared(subs))
		if got.Header != want.Header || !bytes.Equal(node.AppendFrame(nil, &got.Frame), plain.AppendFrame(nil, &want.Frame)) {
			t.Fatalf("partial block %d differs", got.Header.Seq)
		}
		node.Lock(network.Certify(&got.Header))
		if plain.LockAt(got.Header.Seq); !got.Header.Closes {
			continue
		}
		network.Slot += 40 // so that purchases are forgotten
	}
	root, _ := node.StateRoot(node.Final().Header.Block)
	if want, ok := plain.StateRoot(plain.Final().Header.Block); !ok || root != want {
		t.Fatal("the state roots differ")
	}
}

func TestOnlyWhatAPartialBlockBeginsWithIsSaved(t *testing.T) {
	network := crowdedNetwork(t, 100)
	subs := randomSubBlocks(network, rand.New(rand.NewPCG(5, 6)), 100, 6000)
	most := subs[:len(subs)-1]
	for name, test := range map[string]struct {
		subs  []*chain.SubBlock
		slot  chain.Slot
		saved int
	}{
		"the same":     {subs: most, saved: chain.CountPayments(most)},
		"more":         {subs: subs, saved: chain.CountPayments(most)},
		"fewer":        {subs: most[:3]},
		"others":       {subs: subs[1:]},
		"a later slot": {subs: subs, slot: 1},
	} {
		node := network.NewNode(replica.Options{})
		for node.Expect(0, network.Slot, most, unprepared(most)); node.Speculator.Busy(); {
			node.Speculator.Step()
		}
		if _, saved := node.ExecuteSubBlocks(node.Head(), 0, network.Slot+test.slot, test.subs, unprepared(subs)); saved != test.saved {
			t.Errorf("%s: %d payments were saved, want %d", name, saved, test.saved)
		}
	}
}
