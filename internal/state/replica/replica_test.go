package replica_test

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func newNode(options replica.Options) (*chaintest.Network, *chaintest.Node) {
	network := chaintest.NewNetwork(3, 40, firstSlot)
	return network, network.NewNode(options)
}

func grow(network *chaintest.Network, node *chaintest.Node, blocks int) {
	for i := range blocks {
		node.Propose(network.Purchase(i%40, (i+1)%40, 1))
		node.Finalize()
	}
}

// drain returns the steps that follow a cursor.
func drain(node *chaintest.Node, c replica.Cursor) (steps []replica.Step, end replica.Cursor) {
	for step, ok := node.Feed.Next(c); ok; step, ok = node.Feed.Next(c) {
		steps, c = append(steps, step), step.Cursor
	}
	return steps, c
}

func TestReadersSeeOnlyWhatIsShown(t *testing.T) {
	network, node := newNode(replica.Options{})
	purchase, changed := network.Purchase(0, 1, 5), node.Changed()
	node.Adopt(node.Build(false, purchase))
	payment, _ := node.Payments.Payment(network.ID(purchase), 0, false)
	balance, _ := node.Balance(network.Address(1), chain.Provisional)
	if _, err := node.Frame(1); !errors.Is(err, replica.ErrNotFound) || payment.State != api.StatePending || balance != chaintest.Funds {
		t.Fatalf("before Show: %v, %s, %s", err, payment.State, balance)
	}
	node.Show(1)
	select {
	case <-changed:
	default:
		t.Fatal("Show woke nobody")
	}
	for level, want := range map[chain.Level]chain.Amount{chain.Provisional: 5, chain.Locked: 0, chain.Final: 0} {
		if balance, _ := node.Balance(network.Address(1), level); balance != chaintest.Funds+want {
			t.Errorf("the %s balance is %s", level, balance)
		}
	}
}

func TestLockedBlocksCannotBeRevoked(t *testing.T) {
	_, node := newNode(replica.Options{})
	node.LockAt(node.Propose().Header.Seq)
	defer func() {
		if recover() == nil {
			t.Error("a locked partial block was revoked")
		}
	}()
	node.Fork(0)
}

func TestVerifyRejectsAFalseOutcome(t *testing.T) {
	network, node := newNode(replica.Options{})
	frame := node.Build(false, network.Purchase(0, 1, chaintest.Funds+1)).Frame
	frame.Receipts[0].Outcome = chain.Paid
	if _, err := node.Verify(node.Head(), &frame); err == nil {
		t.Fatal("an overdraft passed as paid")
	}
}

func TestRevocationListsItsReceiptsAndWaitsAtANodeThatIsBehind(t *testing.T) {
	network, node := newNode(replica.Options{})
	behind, purchase := network.NewNode(replica.Options{}), network.Purchase(0, 1, 5)
	node.Propose()
	behind.Follow(node)
	node.Propose(purchase)
	_, cursor := drain(node, node.Feed.Start())
	if steps, _ := drain(behind, cursor); len(steps) > 0 || cursor != node.End() {
		t.Fatalf("a node that is behind said %v", steps)
	}
	node.Fork(1)
	steps, _ := drain(node, cursor)
	if len(steps) != 1 || steps[0].Position.Seq != 1 || steps[0].Incomplete || steps[0].Revoked[0].Receipts[0].Purchase != purchase {
		t.Fatalf("got %+v", steps)
	}
	node.Propose()
	behind.Follow(node)
	if steps, _ := drain(behind, cursor); len(steps) != 2 || steps[0].Type != api.EventRevoked || !steps[0].Incomplete {
		t.Fatalf("a node that never held the revoked partial block said %+v", steps)
	}
}

func TestCursorsStayBoundedWhenCertificatesAreRare(t *testing.T) {
	_, node := newNode(replica.Options{})
	start := node.Feed.Start()
	for range 600 {
		node.Propose()
	}
	node.LockAt(600)
	steps, end := drain(node, start)
	for _, step := range steps {
		if _, err := replica.ParseCursor(step.Cursor.String()); err != nil {
			t.Fatalf("at %s %d: %v", step.Type, step.Position.Seq, err)
		}
	}
	if end != node.Feed.Start() {
		t.Fatalf("the feed ended at %d", end.Head())
	}
}

func TestBalanceProofsVerifyWithAndWithoutLazyRoots(t *testing.T) {
	network, leader := newNode(replica.Options{})
	reader, purchase := network.NewNode(replica.Options{LazyRoots: true}), network.Purchase(0, 0, 7)
	purchase.Payee = chain.Address{1}
	if _, err := leader.ProveBalance(purchase.Payee); !errors.Is(err, replica.ErrNotFound) {
		t.Fatalf("a proof for no account: %v", err)
	}
	closing := leader.Finalize(purchase)
	reader.Follow(leader)
	var proofs []*replica.PendingProof[api.Balance]
	for _, node := range []*chaintest.Node{leader, reader} {
		pending, err := node.ProveBalance(purchase.Payee)
		if err != nil {
			t.Fatal(err)
		}
		node.Settle()
		if _, done, _ := pending.Result(); done {
			t.Fatal("a proof before its root was certified")
		}
		proofs = append(proofs, pending)
	}
	grow(network, leader, 2)
	reader.Follow(leader)
	for _, pending := range proofs {
		answer, done, err := pending.Result()
		if !done || answer.AsOf.Position != closing.Header.Position() {
			t.Fatalf("got %+v, %v, %v", answer, done, err)
		}
		if balance, block, err := answer.Proof.Verify(network.Network, purchase.Payee); balance != 7 || block != 1 || err != nil {
			t.Fatalf("the proof gives %s at block %d, %v", balance, block, err)
		}
	}
}

func TestBlock(t *testing.T) {
	network, node := newNode(replica.Options{CheckpointEvery: 10, Retain: 20})
	grow(network, node, 50)
	node.Propose()
	old, err := node.Block(api.BlockParams{Number: 31, Receipts: true})
	if err != nil || len(old.Partials) != 2 || len(old.Partials[0].Receipts) != 1 {
		t.Fatalf("got %+v, %v", old, err)
	}
	if level, err := old.Anchor.Verify(network.Network); level != chain.Final || err != nil {
		t.Fatalf("the anchor gives %v, %v", level, err)
	}
	if open, err := node.Block(api.BlockParams{Number: 51}); err != nil || open.Level != chain.Provisional || open.Anchor != nil {
		t.Fatalf("got %+v, %v", open, err)
	}
	for params, want := range map[api.BlockParams]error{
		{}: nil, {Number: 5}: replica.ErrPruned, {Number: 52}: replica.ErrNotFound, {SubBlocks: true}: replica.ErrNoBodies,
	} {
		if _, err := node.Block(params); !errors.Is(err, want) {
			t.Errorf("%+v: got %v, want %v", params, err, want)
		}
	}
}

func TestEveryAlteredSnapshotIsRejected(t *testing.T) {
	network, leader := newNode(replica.Options{CheckpointEvery: 2})
	opening := network.Purchase(0, 0, 7)
	opening.Payee = chain.Address{1}
	leader.Finalize(opening, network.Purchase(2, 3, chaintest.Funds+1))
	grow(network, leader, 2)
	at, snapshot := leader.LatestSnapshot()
	node := network.NewNode(replica.Options{})
	// Only the first header's signature counts. The certificate vouches for the others.
	for i := range snapshot {
		if headers := int(snapshot[8]); i >= chain.MinHeaderSize+9 && i < 9+headers*chain.MinHeaderSize && (i-9)%chain.MinHeaderSize >= chain.MinHeaderSize-64 {
			continue
		}
		altered := slices.Clone(snapshot)
		altered[i] ^= 1
		if err := node.Load(renamed(at, altered), altered, nil); !errors.Is(err, replica.ErrFalseSnapshot) || node.Head().Header.Seq != 0 {
			t.Fatalf("with byte %d of %d changed: %v", i, len(snapshot), err)
		}
	}
	if err := node.Load(at, snapshot, nil); err != nil {
		t.Fatal(err)
	}
	node.Follow(leader)
	if executed := node.Propose(opening); executed.Receipts[0].Outcome != chain.Duplicate {
		t.Fatalf("after the snapshot, a repeat is %s", executed.Receipts[0].Outcome)
	}
	if _, err := node.Payments.Payment(network.ID(opening), firstSlot, false); !errors.Is(err, replica.ErrPruned) {
		t.Fatalf("a purchase from before the snapshot: %v", err)
	}
}

func TestLateRootsAreKnownAfterARestartAndASnapshot(t *testing.T) {
	network, leader := newNode(replica.Options{CheckpointEvery: 6})
	for range 8 {
		leader.CloseBlock(network.Purchase(0, 1, 1))
	}
	leader.LockAt(8)
	grow(network, leader, 4)
	node := network.NewNode(replica.Options{})
	if err := node.RestoreFrom(leader); err != nil {
		t.Fatal(err)
	}
	node.Settle()
	node.Restart()
	for seq := uint64(9); seq <= 14; seq++ {
		header, _ := leader.Header(seq)
		if root, ok := node.StateRoot(header.StateBlock); !ok || root != header.StateRoot {
			t.Errorf("the root of block %d is %v, %v", header.StateBlock, root, ok)
		}
	}
}

func TestACheckpointThatOutrunsTheIndexIsNotUsed(t *testing.T) {
	network, leader := newNode(replica.Options{})
	purchase := network.Purchase(0, 1, 1)
	leader.Finalize(purchase)
	network.Slot += 100
	grow(network, leader, 2)
	node := network.NewNode(replica.Options{CheckpointEvery: 2})
	for seq := uint64(1); seq <= 5; seq++ {
		frame, _ := leader.Frame(seq)
		executed, _ := node.Verify(node.Head(), frame)
		node.Adopt(executed)
	}
	node.Lock(leader.Certificate(5))
	node.Store.Commit()
	for more := true; more; {
		more = node.Work() // indexes the purchase, in a batch that is never committed
	}
	if err := node.Checkpoint().Save(); err != nil {
		t.Fatal(err)
	}
	node.Restart()
	node.Settle()
	if payment, err := node.Payments.Payment(network.ID(purchase), 0, false); payment.State != api.StateFinal {
		t.Fatalf("a paid purchase is %q, %v", payment.State, err)
	}
}

func TestOpenReportsDamage(t *testing.T) {
	const receipts = 9 * 256 // the row of partial block 9's first run
	for name, damage := range map[string]func(*store.Store){
		"missing receipts": func(s *store.Store) { s.Delete(store.Receipts, receipts) },
		"garbled receipts": func(s *store.Store) { s.Put(store.Receipts, receipts, []byte("x")) },
		"another frame's receipts": func(s *store.Store) {
			row, _ := s.Get(store.Receipts, receipts/9*7)
			s.Put(store.Receipts, receipts, row)
		},
		"a missing header":  func(s *store.Store) { s.Delete(store.Headers, 9) },
		"a garbled header":  func(s *store.Store) { s.Put(store.Headers, 9, []byte("x")) },
		"a bad certificate": func(s *store.Store) { s.Put(store.Certificates, 10, nil) },
		"bad progress":      func(s *store.Store) { s.Put(store.Progress, 0, nil) },
		"a bad checkpoint":  func(s *store.Store) { _ = s.WriteCheckpoint(6, store.Bytes([]byte("x"))) },
	} {
		network, node := newNode(replica.Options{CheckpointEvery: 3})
		grow(network, node, 5)
		damage(node.Store)
		node.Store.Commit()
		if _, err := replica.Open(network.Genesis, store.New(node.Disk), replica.Options{}); !errors.Is(err, store.ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAPaidPurchaseNeverLooksUnpaidWhileTheWriterMovesIt(t *testing.T) {
	network, node := newNode(replica.Options{CheckpointEvery: 4, Retain: 30})
	purchase := network.Purchase(0, 1, 1)
	node.Finalize(purchase)
	id, stop := network.ID(purchase), make(chan struct{})
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for cursor := node.Feed.Start(); ; _, cursor = drain(node, cursor) {
				if payment, err := node.Payments.Payment(id, firstSlot, true); payment.State != api.StateFinal && !errors.Is(err, replica.ErrPruned) {
					t.Errorf("got %+v, %v", payment, err)
				}
				node.Balance(purchase.Payee, chain.Provisional)
				select {
				case <-stop:
					return
				default:
				}
			}
		})
	}
	grow(network, node, 100)
	close(stop)
	readers.Wait()
	if _, err := node.Payments.Payment(id, 0, false); !errors.Is(err, replica.ErrPruned) {
		t.Fatalf("beyond the retention: %v", err)
	}
}

// This is figure 8 of the Raft paper: a third proposer brings back what the second had replaced.
func TestANodeOnTheSecondBranchCannotRevokeWhatTheThirdBroughtBack(t *testing.T) {
	network, first := newNode(replica.Options{})
	second, witness := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	first.Propose()
	witness.Follow(first)
	second.Fork(0)
	second.Propose()
	witness.Follow(second)
	first.Term = second.Term
	first.Fork(1)
	first.Propose()
	witness.FollowUpTo(first, 1)
	_, cursor := drain(witness, witness.Feed.Start())
	if steps, _ := drain(second, cursor); cursor.Head() != 1 || len(steps) > 0 {
		t.Fatalf("at %d, a node that is behind said %+v", cursor.Head(), steps)
	}
}

// A certificate of the third term can bring a node back to the first branch, along with a tail that the
// third proposer has replaced. That node and the subscriber then know of the same term, and it is the node that is wrong.
func TestANodeCannotRevokeWhatASubscriberHasFromTheSameTerm(t *testing.T) {
	network, first := newNode(replica.Options{})
	second, third, witness := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	first.Propose()
	third.Follow(first)
	first.Propose()
	second.Fork(0)
	second.Propose()
	third.Term = second.Term
	third.Fork(1)
	third.Propose()

	witness.Follow(second)
	witness.Revoke(0, third.Term)
	witness.Follow(first)
	_, cursor := drain(third, third.Feed.Start())
	if steps, _ := drain(witness, cursor); cursor.Head() != 2 || witness.Tips().Shown.Seq != 2 || len(steps) > 0 {
		t.Fatalf("at %d, a node with a replaced tail said %+v", cursor.Head(), steps)
	}
}

func TestEveryReceiptOfAFullPartialBlockIsFoundOnTheDisk(t *testing.T) {
	network, node := newNode(replica.Options{})
	purchases := make([]chain.Purchase, 600)
	for i := range purchases {
		purchases[i] = network.Purchase(i%40, (i+1)%40, 1)
	}
	node.Finalize(purchases...)
	grow(network, node, 20)
	node.Store.Commit()
	for i, purchase := range purchases {
		answer, err := node.Payments.Payment(network.ID(purchase), 0, false)
		if err != nil || answer.Receipt == nil || answer.Receipt.Purchase != purchase || answer.Receipt.Index != uint32(i) {
			t.Fatalf("purchase %d: got %+v, %v", i, answer.Receipt, err)
		}
	}
}

func TestALostFinalEventIsAGap(t *testing.T) {
	network, source := newNode(replica.Options{CheckpointEvery: 10, CheckpointPhase: 2})
	cursor := source.Feed.Start()
	source.CloseBlock()
	source.Finalize()
	steps, _ := drain(source, cursor)
	cursor = steps[slices.IndexFunc(steps, func(s replica.Step) bool { return s.Type == api.EventLocked })].Cursor
	grow(network, source, 4)
	restored := network.NewNode(replica.Options{})
	if err := restored.RestoreFrom(source); err != nil {
		t.Fatal(err)
	}
	restored.Follow(source)
	if step, _ := restored.Feed.Next(cursor); step.Type != api.EventReset || step.Position.Block != 3 {
		t.Errorf("a subscriber that is owed the final events of blocks 1 and 2 got %q at block %d", step.Type, step.Position.Block)
	}
}

func TestPaymentsThroughoutAFullPartialBlockAreFoundAfterARestart(t *testing.T) {
	for version, count := range map[chain.Protocol]int{4: 1 << 16, 5: chain.MaxPartialPayments - 300} {
		network := chaintest.NewNetworkIn(version, 3, 4, 1000)
		node, purchases := network.NewNode(replica.Options{}), make([]chain.Purchase, count)
		for i := range purchases {
			purchases[i] = network.Purchase(0, 1, 1)
		}
		node.Finalize(purchases...)
		for _, memory := range []string{"ledger", "index"} {
			grow(network, node, 2)
			node.Settle()
			node.Restart()
			for _, i := range []int{0, 255, 256, 1023, 1024, 1<<16 - 1, count / 2, count - 400, count - 1} {
				id := network.ID(purchases[i])
				if payment, err := node.Payments.Payment(id, 0, false); payment.State != api.StateFinal || payment.Receipt.ID != id || int(payment.Receipt.Index) != i {
					t.Fatalf("version %d, from the %s: payment %d is %+v, %v", version, memory, i, payment, err)
				}
			}
			network.Slot += 100
		}
	}
}
