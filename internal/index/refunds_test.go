package index_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// A counter is a shop, account 1, on a chain that runs by the clock. Its customer is account 0.
type counter struct {
	*fixture
	ctx     context.Context
	kestrel *client.Client
	service *service
	index   *client.Index
}

func atCounter(t *testing.T, version chain.Protocol, test func(*counter)) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inProtocol(version)
		f.Run()
		c := &counter{fixture: f}
		c.open()
		test(c)
	})
}

// open starts an index and a client.
func (c *counter) open(changes ...func(*index.Config)) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Minute)
	c.t.Cleanup(cancel)
	c.ctx, c.service = ctx, c.start(changes...).awaitChain()
	c.index = c.service.client(token)
	c.connect()
}

func (c *counter) connect(parents ...string) {
	c.kestrel = must(client.Connect(c.ctx, client.Config{URLs: c.URLs(), ChainID: c.Network.Network.ID, ParentURLs: parents, DialContext: c.DialContext}))
	c.t.Cleanup(c.kestrel.Close)
}

func (c *counter) sell(amount chain.Amount, parts ...chain.Part) chain.ID {
	order := client.Order{Payer: c.Address(0), Payee: c.Address(1), Amount: amount, Parts: parts}
	return must(c.kestrel.Pay(c.ctx, c.AccountKeys[0], must(c.kestrel.Prepare(order)), chain.Locked)).ID
}

// till adds a key with some rights to the shop.
func (c *counter) till(rights chain.Rights) client.Signer {
	key := chain.NewKey([32]byte{'t', byte(rights)})
	must(c.kestrel.AuthorizeKey(c.ctx, c.AccountKeys[1], key.Account(), chain.Grant{Rights: rights, Budget: 1000}, chain.Final))
	return client.OnBehalfOf(c.Address(1), key)
}

// refund asks for all that is left if the amount is 0.
func (c *counter) refund(key client.Signer, sale chain.ID, amount chain.Amount, reference string) (client.Receipt, error) {
	return c.kestrel.Refund(c.ctx, key, c.index, client.Refund{Payment: sale, Amount: amount, All: amount == 0, Reference: reference}, chain.Locked)
}

// gives returns a check that a refund has given back so much.
func (c *counter) gives(want chain.Amount) func(client.Receipt, error) chain.ID {
	return func(receipt client.Receipt, err error) chain.ID {
		c.t.Helper()
		if err != nil || receipt.Amount != want {
			c.t.Fatalf("it gives back %d, not %d: %v", receipt.Amount, want, err)
		}
		return receipt.ID
	}
}

// fails returns a check that a refund has ended with an error that says something.
func (c *counter) fails(saying string) func(client.Receipt, error) {
	return func(_ client.Receipt, err error) {
		c.t.Helper()
		if err == nil || !strings.Contains(err.Error(), saying) {
			c.t.Fatalf("it ends with %v, which does not say %q", err, saying)
		}
	}
}

// expectSpent checks by the customer's balance how much the shop has kept.
func (c *counter) expectSpent(want chain.Amount) {
	c.t.Helper()
	if spent := chaintest.Funds - must(c.kestrel.Balance(c.ctx, c.Address(0), chain.Provisional)).Balance; spent != want {
		c.t.Fatalf("the customer has spent %d, not %d", int64(spent), want)
	}
}

const exceeds = "more than is left"

func TestEachKeyThatMayRefundStaysWithinThePayment(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		for _, key := range []client.Signer{c.AccountKeys[1], c.till(chain.MayRefund), c.till(chain.MayRefund | chain.MayPay)} {
			sale := c.sell(10)
			first := c.gives(3)(c.refund(key, sale, 3, "cake"))
			if c.gives(3)(c.refund(key, sale, 3, "cake")) != first {
				t.Error("a repeat is another refund")
			}
			c.fails("another amount")(c.refund(key, sale, 4, "cake"))
			c.fails(exceeds)(c.refund(key, sale, 8, "soup"))
			c.fails("cannot be refunded")(c.refund(c.AccountKeys[0], first, 0, ""))
			c.gives(7)(c.refund(key, sale, 0, ""))
			c.fails(exceeds)(c.refund(key, sale, 0, "once more"))
			c.expectSpent(0)
		}
		c.fails("no right")(c.refund(c.till(chain.MayPay), c.sell(10), 0, ""))
	})
}

// A slowSigner takes as long as a person at a prompt.
type slowSigner struct {
	client.Signer
	takes time.Duration
}

func (s slowSigner) SignPayment(payment *chain.Payment) error {
	time.Sleep(s.takes)
	return s.Signer.SignPayment(payment)
}

func TestARefundLeavesTimeForAPromptButDoesNotPromptForEver(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		c.gives(10)(c.refund(slowSigner{c.AccountKeys[1], 13 * time.Second}, c.sell(10), 0, ""))
		c.fails("attempt has expired")(c.refund(slowSigner{c.AccountKeys[1], 52 * time.Second}, c.sell(10), 0, ""))
	})
}

func TestEachPayeeRefundsItsOwnPartOfASplitOrACapture(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		till, fee := c.till(chain.MayRefund), chain.Part{Payee: c.Address(2), Amount: 10}
		order := client.Order{Payer: c.Address(0), Payee: c.Address(1), Amount: 100, Parts: []chain.Part{fee}, HoldFor: time.Hour}
		hold := must(c.kestrel.Pay(c.ctx, c.AccountKeys[0], must(c.kestrel.Prepare(order)), chain.Final)).ID
		c.fails("cannot be refunded")(c.refund(till, hold, 0, ""))
		captured := must(c.kestrel.Capture(c.ctx, c.AccountKeys[1], c.index, client.Capture{Hold: hold, All: true}, chain.Final))
		for _, sale := range []chain.ID{c.sell(100, fee), captured.ID} {
			c.gives(90)(c.refund(till, sale, 0, ""))
			c.gives(10)(c.refund(c.AccountKeys[2], sale, 0, ""))
			c.fails("cannot be refunded")(c.refund(c.AccountKeys[3], sale, 0, ""))
		}
		c.expectSpent(0)
	})
}

// Two tills ask for each refund, and three refunds race for each payment, which has room for two.
func TestABusyShopsRefundsAreEachMadeOnce(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		const sales = 40
		var tills sync.WaitGroup
		var made sync.Map
		for range sales {
			sale := c.sell(10)
			for i := range 6 {
				tills.Go(func() {
					receipt, err := c.refund(c.AccountKeys[1], sale, 4, fmt.Sprint("item ", i/2))
					if other, twice := made.LoadOrStore(fmt.Sprint(sale, i/2), receipt.ID); twice && other != receipt.ID || err != nil && !errors.Is(err, client.ErrExceedsPayment) {
						t.Errorf("two tills get %v and %v: %v", other, receipt.ID, err)
					}
				})
			}
		}
		tills.Wait()
		c.expectSpent(2 * sales)
	})
}

func TestLaterSalesOfABusyShopMoveToMoreTrees(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		f.Slot = chain.SlotAt(time.Now().Add(-time.Minute))
		var rush []chain.Purchase
		for range 300 {
			sale := f.Purchase(0, 1, 2)
			rush = append(rush, sale, f.Refund(f.Purchase(1, 0, 1), sale))
		}
		f.node.Finalize(rush...)
		f.RunFrom(f.node)
		c := &counter{fixture: f}
		c.open()
		for sale, bits := range map[chain.ID]uint8{f.ID(rush[0]): 4, c.sell(1): 8} {
			receipt, err := c.refund(c.AccountKeys[1], sale, 0, "the rest")
			if swap, _ := receipt.RefundSwap(); err != nil || swap.Book.Bits != bits {
				t.Errorf("the refund is in the book %+v, not one of %d bits: %v", swap.Book, bits, err)
			}
		}
	})
}

func TestARushOfRefundedTransfersLeavesPurchasesRefundable(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		sale := f.Purchase(0, 1, 2)
		id := f.ID(sale)
		seq := f.node.Finalize(sale).Header.Seq
		s, shop, transfer := f.start().catchUp(), f.Address(1), chain.TransferID(chain.Hash{1})
		for i := range 4 {
			must(f.sql().Exec("INSERT INTO refund_log VALUES ($1, 0, 4, $2, 1, $3, $4, '')", seq*65536+uint64(i), chain.FirstRefundBook.TreeOf(id), shop[:], transfer[:]))
		}
		if book := must(s.client(token).Tally(insisting(t.Context()), id, shop, 0)).Book; book.From == 0 || book.From > id.Expiry() || book.Bits != 8 {
			t.Errorf("it proposes the book %+v, which the ledger does not let begin", book)
		}
	})
}

func TestASettlementSaysSoIfItCannotTellWhetherARefundWasOfAFee(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		skipped, whole, till := c.sell(10), c.index, c.till(chain.MayRefund)
		c.source, c.conflictFile = c.source+"2", c.conflictFile+"2"
		c.open(c.withAcme(1), func(config *index.Config) { config.SkipPast = true })
		late := c.index
		c.index = whole
		for sale, incomplete := range map[chain.ID]bool{c.sell(10): false, skipped: true} {
			time.Sleep(time.Second)
			from := time.Now()
			time.Sleep(time.Second)
			c.gives(1)(c.refund(till, sale, 1, "cake"))
			time.Sleep(2 * time.Second)
			to := time.Now()
			time.Sleep(2 * time.Second)
			if report := patiently(t, func() (api.Settlement, error) { return late.SettlementBetween(c.ctx, from, to) }); report.RefundsIncomplete != incomplete {
				t.Errorf("got %+v, and wanted refunds_incomplete to be %v", report, incomplete)
			}
		}
	})
}

func TestAnIndexThatSkippedThePastRefundsSalesBeforeAnothersRefund(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		f.Slot = chain.SlotAt(time.Now().Add(-time.Minute))
		var skipped []chain.Purchase
		for range 300 { // These fill all trees.
			sale := f.Purchase(0, 1, 1)
			skipped = append(skipped, sale, f.Refund(f.Purchase(1, 0, 1), sale))
		}
		f.node.Finalize(skipped...)
		f.RunFrom(f.node)
		c := &counter{fixture: f}
		c.open()
		whole := c.index
		c.source, c.conflictFile = c.source+"2", c.conflictFile+"2"
		c.open(func(config *index.Config) { config.SkipPast = true })
		late := c.index
		time.Sleep(6 * time.Second) // The trees no longer count as crowded.
		first, second := c.sell(1), c.sell(1)
		c.index = whole
		c.gives(1)(c.refund(c.AccountKeys[1], second, 0, ""))
		c.index = late
		c.gives(1)(c.refund(c.AccountKeys[1], first, 0, ""))
	})
}

func TestKnownIssueAnIndexWhoseNodesLackThePastCannotRefundSomeSales(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		f.Slot = chain.SlotAt(time.Now().Add(-time.Minute))
		ahead, emptied := f.NewNode(replica.Options{CheckpointEvery: 4}), f.NewNode(replica.Options{})
		ahead.Follow(f.node.Node)
		var skipped []chain.Purchase
		for range 300 { // These fill all trees.
			sale := f.Purchase(0, 1, 1)
			skipped = append(skipped, sale, f.Refund(f.Purchase(1, 0, 1), sale))
		}
		ahead.Finalize(skipped...)
		for range 8 {
			ahead.Finalize()
			ahead.Settle()
		}
		must(0, emptied.RestoreFrom(ahead))
		f.node.Stop()
		f.node = f.Serve(emptied, rpc.Limits{})
		s := f.start(following(f.node), func(config *index.Config) { config.SkipPast = true })
		time.Sleep(time.Second)
		first, second := f.Purchase(0, 1, 1), f.Purchase(0, 1, 1)
		f.node.Finalize(first, second, f.Refund(f.Purchase(1, 0, 1), second))
		tally := func() api.TallyAnswer {
			return must(s.catchUp().client(token).Tally(insisting(t.Context()), f.ID(first), first.Payee, 0))
		}
		tally()
		time.Sleep(10 * time.Second)
		answer := tally()
		ours, _, _ := answer.Path.Roots(f.ID(first), chain.Tally{})
		node := must(client.Connect(t.Context(), client.Config{URLs: []string{f.node.URL}, ChainID: f.Network.Network.ID, DialContext: f.DialContext}))
		defer node.Close()
		root := must(node.Records(t.Context(), chain.Final, answer.Book.RootKey(first.Payee, f.ID(first)))).Records[0]
		knownissue.Expect(t, "its tree is not the ledger's", ours != chain.Hash(root.Value))
	})
}

func (c *counter) awaitIndexed(id chain.ID) chain.ID {
	eventually(c.t, "the index has the payment", func() bool { _, err := c.index.Payment(c.ctx, id, chain.Locked); return err == nil })
	return id
}

func TestARefundKeyRefundsASaleOf90DaysAgoAtAnIndexThatHasDroppedEarlierRefunds(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		f.Slot = chain.SlotAt(time.Now().AddDate(0, 0, -300))
		for range 40 {
			old := f.Purchase(0, 1, 1)
			f.node.Finalize(old, f.Refund(f.Purchase(1, 0, 1), old))
		}
		f.Slot = chain.SlotAt(time.Now().AddDate(0, 0, -90))
		sale := f.Purchase(0, 1, 5)
		f.node.Finalize(sale)
		f.RunFrom(f.node)
		c := &counter{fixture: f}
		c.open(func(config *index.Config) { config.KeepMonths = 4 })
		db := f.sql()
		eventually(t, "the old refunds are dropped", func() bool {
			var left int
			return db.QueryRow("SELECT COUNT(*) FROM payments").Scan(&left) == nil && left == 1
		})
		c.gives(5)(c.refund(c.till(chain.MayRefund), f.ID(sale), 0, ""))
	})
}

func TestARevokedRefundLeavesItsTree(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		sale := f.Purchase(0, 1, 5)
		kept := f.node.Finalize(sale, f.Refund(f.Purchase(1, 0, 1), sale))
		f.node.Propose(f.Refund(f.Purchase(1, 0, 2), sale))
		s := f.start().catchUp()
		for _, want := range []chain.Amount{3, 1} {
			var answer api.TallyAnswer
			eventually(t, "the index is current", func() bool {
				answer = must(s.client(token).Tally(insisting(t.Context()), f.ID(sale), sale.Payee, 0))
				return !answer.AsOf.Stale
			})
			if answer.Path.Tally.Refunded != want {
				t.Errorf("the tally is %d, not %d", answer.Path.Tally.Refunded, want)
			}
			f.node.Fork(kept.Header.Seq)
			f.node.Propose()
			s.catchUp()
		}
	})
}

func TestAnIndexThatHasSkippedThePastCountsProvenRefundsAndRefundsLaterSales(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		skipped, whole := c.sell(10), c.index
		for range 40 { // These fill nearly all trees.
			c.gives(1)(c.refund(c.AccountKeys[1], c.sell(1), 0, ""))
		}
		c.source, c.conflictFile = c.source+"2", c.conflictFile+"2"
		c.open(func(config *index.Config) { config.SkipPast = true })
		late := c.index
		c.fails("where this index begins")(c.refund(c.AccountKeys[1], skipped, 1, "cake"))
		for key, proves := range map[client.Signer]bool{c.AccountKeys[1]: false, c.till(chain.MayRefund): true} {
			c.index = whole
			refund := c.gives(1)(c.refund(key, skipped, 1, fmt.Sprint("cake ", proves)))
			if c.index = late; must(late.Payment(c.ctx, c.awaitIndexed(refund), chain.Locked)).Payment.IsRefund != proves {
				t.Errorf("the refund of a skipped payment, with a proof: %v, counts otherwise", proves)
			}
		}
		time.Sleep(2 * time.Minute) // Until then a sale may share its book with refunds that the index has skipped.
		for i := range 6 {          // Either index goes on where the other has left off.
			c.index = []*client.Index{late, whole}[i%2]
			c.gives(1)(c.refund(c.AccountKeys[1], c.sell(1), 0, ""))
		}
	})
}

// A book is named after an expiry, so one that was begun just before the index looks younger than that.
func TestAnIndexLeavesABookThatWasBegunJustBeforeIt(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		refund := func(sale chain.ID, item int) chain.RefundBook {
			receipt := must(c.refund(c.AccountKeys[1], sale, 1, fmt.Sprint("item ", item)))
			swap, _ := receipt.RefundSwap()
			return swap.Book
		}
		crowded, whole := c.sell(10), c.index
		for item := range 4 {
			refund(crowded, item)
		}
		time.Sleep(time.Second)
		var purchase client.Purchase
		for purchase.Amount == 0 || chain.FirstRefundBook.TreeOf(purchase.ID()) != chain.FirstRefundBook.TreeOf(crowded) {
			purchase = must(c.kestrel.Prepare(client.Order{Payer: c.Address(0), Payee: c.Address(1), Amount: 2}))
		}
		next := must(c.kestrel.Pay(c.ctx, c.AccountKeys[0], purchase, chain.Locked)).ID
		second := refund(next, 0)
		time.Sleep(time.Second)
		c.source, c.conflictFile = c.source+"2", c.conflictFile+"2"
		c.open(func(config *index.Config) { config.SkipPast = true })
		late := c.index
		c.index = whole
		refund(next, 1)
		c.index = late
		time.Sleep(2 * time.Minute)
		if book := refund(c.sell(1), 0); second == chain.FirstRefundBook || book == second {
			t.Errorf("it refunds in the book %v, and has missed a refund in %v", book, second)
		}
	})
}

// A forger alters an index's answers.
type forger struct {
	http.RoundTripper
	alter func(path string, answer []byte) []byte
}

func (f forger) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := f.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK {
		defer response.Body.Close()
		response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(f.alter(request.URL.Path, must(io.ReadAll(response.Body))))), -1
	}
	return response, err
}

func TestAnIndexThatHidesARefundCannotCauseASecond(t *testing.T) {
	for _, hidden := range [][]string{{"/refunds"}, {"/tally"}, {"/refunds", "/tally"}} {
		t.Run(fmt.Sprint(hidden), func(t *testing.T) { hideARefund(t, hidden) })
	}
}

func hideARefund(t *testing.T, hidden []string) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		sale := c.sell(10)
		c.gives(4)(c.refund(c.AccountKeys[1], sale, 4, "cake"))
		c.index.HTTP = &http.Client{Transport: forger{c.http.Transport, func(path string, answer []byte) []byte {
			for _, route := range hidden {
				if strings.HasSuffix(path, route) {
					return must(json.Marshal(api.TallyAnswer{Book: chain.FirstRefundBook}))
				}
			}
			return answer
		}}}
		c.fails("not those that the ledger has counted")(c.refund(c.AccountKeys[1], sale, 4, "cake"))
		c.expectSpent(6)
	})
}

func (c *counter) switchTo(version chain.Protocol) {
	c.BetweenSteps(func() {
		act := c.Proposer.ValidatorsAct()
		act.Change.(*chain.SetValidators).Protocol, act.Approvals = version, nil
		c.Proposer.FinalizeActs(c.Act(act.Version, act.Change))
		c.Proposer.EnterEpoch()
	})
	time.Sleep(time.Second)
}

func TestInVersion6ATillRefundsOnlySalesThatTheLedgerHasCounted(t *testing.T) {
	atCounter(t, 4, func(c *counter) {
		till, earlier := c.till(chain.MayRefund), c.sell(10)
		c.gives(3)(c.refund(till, earlier, 3, "cake"))
		c.switchTo(5)
		time.Sleep(chain.MaxLifetime)
		later := c.sell(10)
		c.switchTo(6)
		if _, err := c.refund(till, earlier, 0, ""); !errors.Is(err, chain.KeyLacksRight) {
			t.Errorf("the till's refund of the earlier sale gives %v", err)
		}
		c.gives(10)(c.refund(till, later, 0, ""))
		c.gives(7)(c.refund(c.AccountKeys[1], earlier, 0, ""))
		c.expectSpent(0)
	})
}

func TestRefundsFromBeforeTheSwitchToVersion5StillCount(t *testing.T) {
	atCounter(t, 4, func(c *counter) {
		till, sale := c.till(chain.MayRefund), c.sell(10)
		first := c.gives(3)(c.refund(till, sale, 3, "cake"))
		c.switchTo(5)
		if c.gives(3)(c.refund(till, sale, 3, "cake")) != first {
			t.Error("a repeat is another refund")
		}
		c.fails(exceeds)(c.refund(till, sale, 8, "soup"))
		c.gives(7)(c.refund(till, sale, 0, ""))
		c.fails(exceeds)(c.refund(till, sale, 1, "tea"))
		c.expectSpent(0)
	})
}

func TestARefundKeyRefundsWhatASuccessorHasKept(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		early, last := f.Purchase(0, 1, 100), f.Purchase(0, 1, 50)
		sales := map[chain.ID]chain.Amount{f.ID(early): 70, f.ID(last): 50}
		f.node.Finalize(early, f.Refund(f.Purchase(1, 0, 30), early))
		f.node.Finalize(last)
		chosen := f.otherSide()
		f.node.Finalize(f.Refund(f.Purchase(1, 0, 20), early)) // This one is lost.
		_ = f.start().catchUp().stop()
		adopting := f.succeed(chosen)
		time.Sleep(time.Hour)
		f.Run()
		c := &counter{fixture: f}
		c.open(adopting)
		c.connect(chosen.URL)
		till := c.till(chain.MayRefund)
		for sale, left := range sales {
			c.gives(left)(c.refund(till, sale, 0, ""))
		}
		c.expectSpent(0)
	})
}

func TestAPaymentThatASeizureHasReturnedIsNotRefundedAgain(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		officers := []chain.PrivateKey{chain.NewKey([32]byte{'o', 1}), chain.NewKey([32]byte{'o', 2})}
		enact := func(version uint64, change chain.Change, keys ...chain.PrivateKey) {
			c.BetweenSteps(func() { c.Proposer.FinalizeActs(c.Act(version, change, keys...)) })
		}
		sale, open := c.sell(80), chain.Case{Account: c.Address(1), Reference: "refund"}
		c.gives(10)(c.refund(c.AccountKeys[1], sale, 10, "cake"))
		enact(0, &chain.SetCompliance{Keys: []chain.PublicKey{officers[0].Public(), officers[1].Public()}})
		enact(0, &chain.Freeze{Case: open}, officers[0])
		c.fails(exceeds)(client.Receipt{}, c.kestrel.NamePayment(c.ctx, c.index, &chain.Seize{Case: open, To: c.Address(0), Amount: 71}, sale))
		c.fails("only the payment's payer")(client.Receipt{}, c.kestrel.NamePayment(c.ctx, c.index, &chain.Seize{Case: open, To: c.Address(2), Amount: 1}, sale))
		seize := &chain.Seize{Case: open, To: c.Address(0), Amount: 50}
		must(0, c.kestrel.NamePayment(c.ctx, c.index, seize, sale))
		enact(1, seize, officers...)
		enact(2, &chain.Unfreeze{Case: open}, officers[0])
		c.gives(20)(c.refund(c.AccountKeys[1], sale, 0, ""))
		c.expectSpent(0)
		if refunded := get[api.RefundPage](c.service, "/v1/payments/%v/refunds?level=provisional", sale).Refunded; refunded.Int64() < 60 {
			t.Errorf("the index counts %v", &refunded.Int)
		}
	})
}

// A thief has the shop's keys, and sends whatever it likes straight to a node.
func TestNoRawSendRefundsAStrangerOrMoreThanWasPaid(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		till, sale := c.till(chain.MayRefund), c.sell(10)
		original := must(c.index.Payment(c.ctx, c.awaitIndexed(sale), chain.Locked)).Payment.Receipt.Receipt
		blank := &chain.RefundEvidence{Chain: c.Network.Network.ID, Original: original}
		send := func(key client.Signer, forge func(*chain.Purchase)) (client.Receipt, error) {
			plain := must(c.kestrel.Prepare(client.Order{Payer: c.Address(1), Payee: c.Address(0), Amount: 10}))
			terms := must(blank.Refund(plain.Purchase, chain.FirstRefundBook))
			forge(&terms)
			payment := terms.Unsigned(plain.ChainID, 0, 0)
			payment.Attach(blank)
			must(0, key.SignPayment(&payment))
			if err := c.kestrel.CallNode(c.ctx, 0, time.Second, api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, new(api.Payment)); err != nil {
				return client.Receipt{}, err
			}
			return c.kestrel.Await(c.ctx, payment.ID, chain.Final)
		}
		asItIs := func(*chain.Purchase) {}
		for _, key := range []client.Signer{till, c.AccountKeys[1]} {
			c.fails("only the payment's payer")(send(key, func(p *chain.Purchase) { p.Payee = c.Address(2) }))
			c.fails("is left to refund")(send(key, func(p *chain.Purchase) { p.Amount++ }))
		}
		c.fails("key_lacks_right")(send(till, asItIs))
		c.gives(10)(send(c.AccountKeys[1], asItIs))
		c.fails("out of date")(send(c.AccountKeys[1], asItIs))
		c.expectSpent(0)
	})
}

func TestOnlyAKeyThatCannotPayNeedsAnArchiveForASaleThatTheNodesHavePruned(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		var forgetful *rpctest.Node
		c.BetweenSteps(func() { forgetful = c.Serve(c.NewNode(replica.Options{Retain: 2, CheckpointEvery: 2}), rpc.Limits{}) })
		till, office, sale := c.till(chain.MayRefund), c.till(chain.MayRefund|chain.MayPay), c.sell(10)
		time.Sleep(2 * chain.DefaultLifetime)
		connectTo := func(urls ...string) {
			c.kestrel = must(client.Connect(c.ctx, client.Config{DialContext: c.DialContext, URLs: urls}))
			c.t.Cleanup(c.kestrel.Close)
		}
		connectTo(forgetful.URL)
		c.gives(1)(c.refund(c.AccountKeys[1], sale, 1, "by the owner"))
		c.gives(2)(c.refund(office, sale, 2, "by the office"))
		c.fails("name an archive")(c.refund(till, sale, 3, "by the till"))
		connectTo(forgetful.URL, c.node.URL)
		c.gives(3)(c.refund(till, sale, 3, "by the till"))
	})
}

// A withholder signs a payment, and keeps it in place of letting it be sent.
type withholder struct {
	client.Signer
	signed chain.Payment
}

func (w *withholder) SignPayment(p *chain.Payment) error {
	err := w.Signer.SignPayment(p)
	w.signed = *p
	return errors.Join(err, errors.New("withheld"))
}

// Otherwise a shop that gives cash after the decline would give the money back twice.
func TestADeclinedRefundRulesOutAnEarlierCallsAttempt(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		shop, sale := c.AccountKeys[1], c.sell(10)
		move := func(from, to int) {
			order := client.Order{Payer: c.Address(from), Payee: c.Address(to), Amount: chaintest.Funds + 10}
			must(c.kestrel.Pay(c.ctx, c.AccountKeys[from], must(c.kestrel.Prepare(order)), chain.Final))
		}
		conn := must(client.DialWith(c.ctx, c.URLs()[0], client.Config{DialContext: c.DialContext}))
		defer conn.Close()
		for range 2 { // The second time, a fence stands already.
			move(1, 2)
			earlier := &withholder{Signer: shop}
			c.fails("withheld")(c.refund(earlier, sale, 4, "cake"))
			if _, err := c.refund(shop, sale, 4, "cake"); !errors.Is(err, client.ErrDeclined) || !strings.Contains(err.Error(), "too little") {
				t.Fatalf("the refund of a shop without money ends with %v", err)
			}
			move(2, 1)
			conn.Send(earlier.signed.ID, earlier.signed.Append(nil), func(*api.Payment, error) {})
			_, err := c.kestrel.Await(c.ctx, earlier.signed.ID, chain.Final)
			if decline, ok := errors.AsType[*client.DeclinedError](err); !ok || decline.Receipt.Reason != chain.Overtaken {
				t.Fatalf("after a decline and a top-up, the earlier attempt ends with %v", err)
			}
		}
		c.gives(4)(c.refund(shop, sale, 4, "cake"))
		c.expectSpent(6)
	})
}

// The index shows the tally from before the first refund, at a seq past it that it has not locked.
func TestAnIndexOnABranchThatWillBeRevokedDoesNotFailARefund(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		sale := c.sell(10)
		c.gives(4)(c.refund(c.AccountKeys[1], sale, 4, "cake"))
		left := 6
		c.index.HTTP = &http.Client{Transport: forger{c.http.Transport, func(path string, answer []byte) []byte {
			if left == 0 || !strings.HasSuffix(path, "/tally") && !strings.HasSuffix(path, "/refunds") {
				return answer
			}
			left--
			return must(json.Marshal(api.TallyAnswer{Book: chain.FirstRefundBook, AsOf: api.IndexAsOf{Position: chain.Position{Seq: 1 << 40}}}))
		}}}
		c.gives(1)(c.refund(c.AccountKeys[1], sale, 1, "tea"))
		c.expectSpent(5)
	})
}

// The attempt builds on a refund that the index has shown, and that executes only after it, as after a revocation.
func TestARefundThatIsReplayedAfterAnAttemptDoesNotFailIt(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		sale, replayed := c.sell(10), &withholder{Signer: c.AccountKeys[1]}
		c.fails("withheld")(c.refund(replayed, sale, 4, "cake"))
		var tallies chain.Tallies
		tallies.Add(sale, 4, "cake")
		asked := 0
		c.index.HTTP = &http.Client{Transport: forger{c.http.Transport, func(path string, answer []byte) []byte {
			if strings.HasSuffix(path, "/tally") && asked < 2 {
				if asked++; asked == 2 {
					c.Accept(&replayed.signed, func(api.Acceptance, *api.Error) {})
					c.awaitIndexed(must(c.kestrel.Await(c.ctx, replayed.signed.ID, chain.Locked)).ID)
				}
				var tally api.TallyAnswer
				must(0, json.Unmarshal(answer, &tally))
				tally.Path, tally.AsOf.Locked = tallies.Path(sale), tally.AsOf.Seq
				return must(json.Marshal(tally))
			} else if strings.HasSuffix(path, "/refunds") && asked == 1 {
				var page api.RefundPage
				must(0, json.Unmarshal(answer, &page))
				shown := chain.Receipt{ID: replayed.signed.ID, Purchase: replayed.signed.Purchase, Outcome: chain.Paid}
				page.Payments = []api.IndexedPayment{{Receipt: api.Receipt{Receipt: shown}, Level: chain.Provisional, IsRefund: true}}
				return must(json.Marshal(page))
			}
			return answer
		}}}
		c.gives(1)(c.refund(c.AccountKeys[1], sale, 1, "tea"))
		c.expectSpent(5)
	})
}
