package replica_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
)

// crowdedNetwork has so many accounts without keys. One in 25 can afford nothing.
func crowdedNetwork(t testing.TB, count int) *chaintest.Network {
	return crowdedNetworkIn(t, chain.LatestProtocol, count)
}

func crowdedNetworkIn(t testing.TB, version chain.Protocol, count int) *chaintest.Network {
	network, accounts := chaintest.NewNetworkIn(version, 1, 0, firstSlot), make([]chain.Account, count)
	for i := range accounts {
		accounts[i] = chain.Account{Address: laterAddress(i), Balance: 1 + chain.Amount(i%25)*chain.Unit}
	}
	var err error
	if network.Genesis, err = genesis.Build(network.Network.Genesis, accounts); err != nil {
		t.Fatal(err)
	}
	return network
}

// randomSubBlocks returns so many payments among those accounts, of which a few are far busier than the rest. Some are declined.
func randomSubBlocks(network *chaintest.Network, random *rand.Rand, accounts, count int) (subs []*chain.SubBlock) {
	payments, shops := make([]chain.Payment, count), rand.NewZipf(random, 1.1, 1, uint64(accounts-1))
	for i := range payments {
		p := &payments[i]
		p.Purchase = chain.Purchase{
			Payer: laterAddress(random.IntN(accounts)), Payee: laterAddress(int(shops.Uint64())), Amount: 1000,
			Reference: fmt.Sprintf("%x", random.Uint64()>>random.IntN(64)), Expiry: chain.ExpiryAt(network.Slot.Start().Add(chain.DefaultLifetime)),
		}
		p.ID = network.ID(p.Purchase)
	}
	for len(payments) > 0 {
		size := min(1+random.IntN(200), len(payments))
		sub := &chain.SubBlock{Payments: payments[:size]}
		sub.Sign(network.KeyOf(network.Network.Key(0)))
		subs, payments = append(subs, sub), payments[size:]
	}
	return subs
}

func executeAndAdopt(node *chaintest.Node, slot chain.Slot, subs []*chain.SubBlock, prepared []replica.Prepared) *replica.Executed {
	header := node.Head().Header.Child()
	header.Term = node.Head().Header.Term
	header.Slot, header.Index, header.Closes = slot, node.Head().Header.Index+1, header.Part == chain.PartialsPerBlock
	executed, _ := node.ExecuteSubBlocks(node.Head(), 0, slot, subs, prepared)
	header.Ancestors, header.Count, header.Receipts = executed.Header.Ancestors, executed.Header.Count, executed.Header.Receipts
	header.Extension = executed.Header.Extension
	header.Commit(chain.Hash{}, executed.Receipts, executed.Protocol())
	header.Sign(chain.Hash{}, chain.NewKey([32]byte{}))
	executed.Header = header
	node.Adopt(executed)
	node.Show(header.Seq)
	return executed
}

// inOldAndNewVersions is for the ways to execute, which must agree on a chain that has yet to switch, too.
func inOldAndNewVersions(t *testing.T, test func(*testing.T, chain.Protocol)) {
	for _, version := range []chain.Protocol{chain.FirstProtocol, 4, chain.LatestProtocol} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, version) })
	}
}

func TestSharesGiveWhatOnePassWould(t *testing.T) { inOldAndNewVersions(t, testShares) }

func testShares(t *testing.T, version chain.Protocol) {
	const accounts = 10_000
	network, random := crowdedNetworkIn(t, version, accounts), rand.New(rand.NewPCG(1, 2))
	node := network.NewNode(replica.Options{SideBySide: parallel.For})
	for _, count := range []int{0, 512, 513, 1536, 2900} {
		subs := randomSubBlocks(network, random, accounts, count)
		prepared := make([]replica.Prepared, len(subs))
		for i := 0; i < len(subs); i += 2 {
			prepared[i] = node.Prepare(subs[i].Payments)
		}
		executed := executeAndAdopt(node, network.Slot, subs, prepared)
		whole := &chain.Whole{Partial: chain.Partial{Header: executed.Header}, SubBlocks: subs}
		var leaves []chain.Hash
		for i, want := range whole.Unexecuted() {
			if leaves = append(leaves, executed.Receipts[i].Leaf()); !want.SamePayment(&executed.Receipts[i]) {
				t.Fatalf("of %d payments, receipt %d is another's", count, i)
			}
		}
		if executed.Header.Receipts != chain.NewTree(leaves).Root() {
			t.Errorf("%d payments have a wrong root", count)
		}
		if !bytes.Equal(node.Bodies.EncodeWhole(whole), whole.Append(nil)) {
			t.Errorf("%d payments' sub-blocks are encoded differently", count)
		}
		if decoded, err := node.DecodeFrame(node.AppendFrame(nil, &executed.Frame)); err != nil || !reflect.DeepEqual(decoded.Receipts, executed.Receipts) {
			t.Errorf("%d payments' frame is decoded differently: %v", count, err)
		}
	}
}

// BenchmarkWayToPaid times the steps that follow each other from a proposer's beat to a read node, at 250,000 payments a second.
// Run it with -benchtime 100x -cpu 8.
func BenchmarkWayToPaid(b *testing.B) {
	const payments = 25_000
	network, random := crowdedNetwork(b, benchAccounts), rand.New(rand.NewPCG(1, 2))
	newNode := func() *chaintest.Node {
		options := replica.Options{SideBySide: parallel.For, LazyRoots: true, CheckpointEvery: 1 << 40}
		return network.NewNode(options)
	}
	validator, reader, took := newNode(), newNode(), map[string][]time.Duration{}
	for b.Loop() {
		subs := randomSubBlocks(network, random, benchAccounts, payments)
		began, prepared := time.Now(), make([]replica.Prepared, len(subs))
		lap := func(step string) { took[step], began = append(took[step], time.Since(began)), time.Now() }
		for i, sub := range subs {
			prepared[i] = validator.Prepare(sub.Payments)
		}
		lap("prepare")
		executed := executeAndAdopt(validator, network.Slot, subs, prepared)
		lap("execute")
		validator.Bodies.EncodeWhole(&chain.Whole{Partial: chain.Partial{Header: executed.Header}, SubBlocks: subs})
		lap("bodies")
		message := validator.AppendFrame(nil, &executed.Frame)
		lap("encode")
		frame, err := reader.DecodeFrame(message)
		lap("decode")
		if err == nil {
			executed, err = reader.VerifyDecoded(reader.Head(), frame)
		}
		if err != nil {
			b.Fatal(err)
		}
		reader.Adopt(executed)
		lap("verify")
		validator.LockAt(executed.Header.Seq)
		if reader.LockAt(executed.Header.Seq); executed.Header.Closes {
			network.Slot++
		}
	}
	for step, times := range took {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, "ms/"+step)
	}
}
