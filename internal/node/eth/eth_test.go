package eth

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/limit"
	"kestrel/internal/state/replica"
)

// A fixture is a service whose lane accepts everything, over a chain that the test writes.
type fixture struct {
	*Service
	network   *chaintest.Network
	node      *chaintest.Node
	stale     atomic.Bool
	submitted chan *chain.Payment
}

func newFixture() *fixture { return newFixtureIn(0) }

func newFixtureIn(protocol chain.Protocol) *fixture {
	f := &fixture{network: chaintest.NewNetworkIn(protocol, 3, 2, 3_600_000_000), submitted: make(chan *chain.Payment, 100)}
	f.node = f.network.NewNode(replica.Options{})
	f.node.Finalize(f.network.Fund(0, 10))
	lastSlot := f.network.Slot + 1
	f.Service = New(Config{
		Network: f.network.Network, Replica: f.node.Reader,
		Health: func() (chain.Validator, bool) { return 0, !f.stale.Load() },
		Submit: func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			f.submitted <- p
			reply(api.Acceptance{LastSlot: lastSlot}, nil)
		},
	})
	return f
}

// ask returns a call's result or error as JSON.
func (f *fixture) ask(method string, params ...any) string {
	encoded, _ := json.Marshal(params)
	ctx, cancel := context.WithTimeout(context.Background(), LongHalt) // as the server does
	defer cancel()
	result, err := f.Call(ctx, method, encoded)
	if err != nil {
		result = err
	}
	encoded, _ = json.Marshal(result)
	return string(encoded)
}

// sleep also lets a review finish that is due at the moment it ends.
func sleep(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func expect(t *testing.T, got, part string) {
	t.Helper()
	if !strings.Contains(got, part) {
		t.Errorf("got %s, want %s", got, part)
	}
}

// expectSent sends a transfer, and wants its hash for an answer.
func (f *fixture) expectSent(t *testing.T, transfer *chain.Transfer) {
	t.Helper()
	if got := f.ask("eth_sendRawTransaction", transfer.Raw); got != `"`+transfer.Hash.String()+`"` {
		t.Errorf("got %s, want the hash", got)
	}
}

func TestOnlyPendingShowsWhatCanBeRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, payee := newFixture(), chaintest.EthereumAddress(1)
		transfer := f.network.Transfer(0, 0, 1, 1)
		f.node.ProposeTransfers(false, transfer)
		expect(t, f.ask("eth_getBalance", payee, "pending"), `"0xe8d4a51000"`)
		expect(t, f.ask("eth_getBalance", payee, "latest"), `"0x0"`)
		expect(t, f.ask("eth_getTransactionByHash", transfer.Transfer.Hash), `"blockHash":null`)
		if got := f.ask("eth_getTransactionReceipt", transfer.Transfer.Hash) + f.ask("eth_getBlockByNumber", "0x2", false); got != "nullnull" {
			t.Errorf("a provisional receipt and block are %s", got)
		}

		// After the fork the transfer loses the race for the money, behind a void one and its payer's other.
		f.node.Fork(1)
		loser := f.network.Transfer(0, 1, 1, 1)
		f.node.ProposeTransfers(false, loser, f.network.Transfer(0, 0, 2, 10), transfer, loser)
		f.node.LockAt(2)
		receipt := f.ask("eth_getTransactionReceipt", loser.Transfer.Hash)
		expect(t, receipt, `"status":"0x0"`)
		expect(t, receipt, `"transactionIndex":"0x1"`)
		expect(t, f.ask("eth_getBlockTransactionCountByNumber", "latest"), `"0x2"`)
		expect(t, f.ask("eth_getTransactionCount", loser.Payer, "latest"), `"0x2"`)
		expect(t, f.ask("eth_getTransactionCount", loser.Payer, "0x1"), `"0x0"`)
		expect(t, f.ask("eth_getTransactionCount", loser.Payer, "finalized"), `"0x0"`)

		f.stale.Store(true)
		expect(t, f.ask("eth_getTransactionReceipt", loser.Transfer.Hash), `"status":"0x0"`)
		expect(t, f.ask("eth_getTransactionReceipt", transfer.Transfer.Hash), "not current")
		expect(t, f.ask("eth_getBalance", payee, "latest"), "not current")
	})
}

func TestTransfersReachTheLaneInOrderAndAgainIfDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go f.Run(ctx)
		for _, nonce := range []uint64{2, 1, 0} {
			transfer := f.network.Transfer(0, nonce, 1, 1).Transfer
			go func() { expect(t, f.ask("eth_sendRawTransaction", transfer.Raw), transfer.Hash.String()) }()
			synctest.Wait()
		}
		expect(t, f.ask("eth_getTransactionCount", chaintest.EthereumAddress(0), "pending"), `"0x3"`)
		f.expectSent(t, f.network.Transfer(0, 1, 1, 1).Transfer)

		// The block of their last slot has only the first.
		f.node.LockAt(f.node.ProposeTransfers(true, <-f.submitted).Header.Seq)
		time.Sleep(10 * time.Second)
		var nonces []uint64
		for len(f.submitted) > 0 {
			nonces = append(nonces, (<-f.submitted).Nonce)
		}
		if !slices.Equal(nonces, []uint64{1, 2, 1, 2}) {
			t.Errorf("after the first, the lane got %v", nonces)
		}
		expect(t, f.ask("eth_sendRawTransactionSync", f.network.Transfer(0, 3, 1, 1).Transfer.Raw, 100), `"code":4`)
	})
}

func TestOnlyTheWholeHashNamesATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		transfer := f.network.Transfer(0, 0, 1, 1)
		other := transfer.Transfer.Hash
		other[0]++
		for stage, advance := range []func(){
			func() { f.ask("eth_sendRawTransaction", transfer.Transfer.Raw) },
			func() { f.node.ProposeTransfers(false, transfer) },
			func() { f.node.LockAt(2) },
		} {
			advance()
			expect(t, f.ask("eth_getTransactionByHash", transfer.Transfer.Hash), `"nonce"`)
			if got := f.ask("eth_getTransactionByHash", other) + f.ask("eth_getTransactionReceipt", other); got != "nullnull" {
				t.Errorf("at stage %d, a false hash got %.100s", stage, got)
			}
		}
	})
}

func TestANodeThatCatchesUpDuringACallLooksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		transfer, source := f.network.Transfer(0, 0, 1, 1), f.network.NewNode(replica.Options{})
		source.Follow(f.node)
		source.Propose()
		header := source.ProposeTransfers(true, transfer).Header
		source.LockAt(header.Seq)
		hash, number := blockHash(header.Seq, header.Hash), hexutil.Uint64(header.Seq)

		f.stale.Store(true)
		var calls sync.WaitGroup
		for method, params := range map[string][]any{
			"eth_getTransactionByHash": {transfer.Transfer.Hash}, "eth_getTransactionReceipt": {transfer.Transfer.Hash},
			"eth_getBlockByNumber": {number}, "eth_getBlockByHash": {hash}, "eth_getBlockReceipts": {number},
			"eth_getBlockTransactionCountByNumber": {number}, "eth_getBlockTransactionCountByHash": {hash},
			"eth_getTransactionByBlockNumberAndIndex": {number, "0x0"}, "eth_getTransactionByBlockHashAndIndex": {hash, "0x0"},
			"eth_getBalance": {transfer.Payee, number}, "eth_getTransactionCount": {transfer.Payer, number}, "eth_feeHistory": {1, number},
		} {
			calls.Go(func() {
				if got := f.ask(method, params...); got == "null" || strings.Contains(got, `"code"`) {
					t.Errorf("%s answered %s", method, got)
				}
			})
		}
		synctest.Wait()
		f.node.Follow(source)
		f.stale.Store(false)
		calls.Wait()
	})
}

func TestATransferThatWasSeenOnlyProvisionallyIsSentAgainIfRevoked(t *testing.T) {
	for _, executesAfter := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture()
			transfer := f.network.Transfer(0, 0, 1, 1)
			f.Submit = func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				f.submitted <- p
				reply(api.Acceptance{}, api.Errorf(api.CodeOutcomeUnknown, "no answer"))
			}
			go f.Run(t.Context())
			answer := make(chan string)
			time.AfterFunc(time.Millisecond, func() { answer <- f.ask("eth_sendRawTransaction", transfer.Transfer.Raw) })
			time.Sleep(executesAfter)
			f.node.ProposeTransfers(false, transfer)
			expect(t, <-answer, `"`+transfer.Transfer.Hash.String())
			before := len(f.submitted)
			f.node.Fork(1)
			for range 3 {
				f.node.Finalize()
			}
			if time.Sleep(time.Second); len(f.submitted) == before {
				t.Errorf("a transfer that executed after %v was forgotten", executesAfter)
			}
		})
	}
}

// farLane puts the lane a round trip away. It takes transfers in order, and as the door may, holds one back behind the next.
func (f *fixture) farLane(roundTrip time.Duration, late uint64) {
	type send struct {
		nonce uint64
		reply func(api.Acceptance, *api.Error)
	}
	var mu sync.Mutex
	var link []send
	var next uint64
	f.Submit = func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
		mu.Lock()
		defer mu.Unlock()
		if link = append(link, send{p.Nonce, reply}); p.Nonce == late+1 && len(link) > 1 && next <= late {
			slices.Reverse(link[len(link)-2:])
		}
		time.AfterFunc(roundTrip, func() {
			mu.Lock()
			defer mu.Unlock()
			first := link[0]
			if link = link[1:]; first.nonce > next {
				first.reply(api.Acceptance{}, api.Refusef(api.CodeNonceTooHigh, "nonce too high"))
				return
			}
			next = max(next, first.nonce+1)
			first.reply(api.Acceptance{}, nil)
		})
	}
}

func TestTransfersSentAtOnceShareTheirRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 80 * time.Millisecond
		f, began := newFixture(), time.Now()
		f.farLane(roundTrip, 50)
		var calls sync.WaitGroup
		for nonce := range uint64(100) {
			transfer := f.network.Transfer(0, 99-nonce, 1, 0).Transfer
			calls.Go(func() { expect(t, f.ask("eth_sendRawTransaction", transfer.Raw), transfer.Hash.String()) })
			synctest.Wait()
		}
		if calls.Wait(); time.Since(began) > 2*roundTrip {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}

func TestTheZeroAddressNeverHadMoney(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		issuer, key := f.network.Address(0), f.network.AccountKeys[0]
		f.node.FinalizeActs(f.network.Act(0, &chain.SetCap{Issuer: issuer, Cap: 1000}))
		f.node.FinalizeActs(f.network.Act(0, &chain.Issue{Issuer: issuer, To: issuer, Amount: 500}, key))
		f.node.FinalizeActs(f.network.Act(1, &chain.Redeem{Issuer: issuer, Amount: 100}, key))
		for seq := range f.node.Tips().Locked.Seq {
			expect(t, f.ask("eth_getBalance", chain.Address{}, hexutil.Uint64(seq)), `"0x0"`)
		}
	})
}

func TestABalanceAtABlockStaysTheSameWhenHoldsComeAndGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureIn(chain.LatestProtocol)
		hold, _ := f.network.Purchase(0, 1, 500).WithSale(chain.Sale{HoldUntil: f.network.Slot.Second() + 2})
		told := map[uint64]string{}
		for _, block := range [][]chain.Purchase{nil, {hold}, nil, nil, nil} {
			seq := f.node.Finalize(block...).Header.Seq
			told[seq] = f.ask("eth_getBalance", hold.Payer, "latest")
		}
		for seq, then := range told {
			expect(t, f.ask("eth_getBalance", hold.Payer, hexutil.Uint64(seq)), then)
		}
	})
}

func TestLargeBlocksAreReadInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		var transfers []*chain.Payment
		for nonce := range uint64(smallBlock + 1) {
			transfers = append(transfers, f.network.Transfer(0, nonce, 1, 0))
		}
		f.node.LockAt(f.node.ProposeTransfers(true, transfers...).Header.Seq)
		hash := transfers[3].Transfer.Hash
		occupy := func(turns limit.Semaphore) {
			for range cap(turns) {
				turns <- struct{}{}
			}
		}
		expect(t, f.ask("eth_getBlockByNumber", "0x2", true), hash.String())
		occupy(f.listing)
		expect(t, f.ask("eth_getBlockByNumber", "0x2", true), "too many calls")
		expect(t, f.ask("eth_getBlockReceipts", "0x2"), "too many calls")
		expect(t, f.ask("eth_getBlockByNumber", "0x1", true), `"number":"0x1"`)
		expect(t, f.ask("eth_getTransactionReceipt", hash), `"transactionIndex":"0x3"`)
		occupy(f.picking)
		expect(t, f.ask("eth_getTransactionReceipt", hash), `"transactionIndex":"0x3"`)
		f.node.Finalize()
		expect(t, f.ask("eth_getTransactionReceipt", hash), "too many calls")

		// A transfer that has executed is not answered as if it had been turned down.
		last := f.network.Transfer(0, smallBlock+1, 1, 0)
		f.Submit = func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			f.node.ProposeTransfers(true, append(transfers, last)...)
			f.node.Finalize()
			reply(api.Acceptance{}, nil)
		}
		expect(t, f.ask("eth_sendRawTransactionSync", last.Transfer.Raw), `"data":"`+last.Transfer.Hash.String())
	})
}

func FuzzCall(f *testing.F) {
	names, seed := slices.Sorted(maps.Keys(Methods)), newFixture()
	transfer := seed.network.Transfer(0, 0, 1, 1).Transfer
	raw, _ := transfer.Raw.MarshalText()
	for i := range names {
		for _, params := range []string{
			`[]`, `["latest",true]`, `["earliest","0x0"]`, `[4,"pending",[50]]`, `[{"value":"0x1"}]`, fmt.Sprintf(`["%s"]`, raw),
			fmt.Sprintf(`["%v"]`, transfer.Hash), fmt.Sprintf(`["%v",{"blockNumber":"0x0"}]`, chaintest.EthereumAddress(0)),
		} {
			f.Add(uint8(i), []byte(params))
		}
	}
	f.Fuzz(func(t *testing.T, method uint8, params []byte) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // Nothing waits.
		result, failure := newFixture().Call(ctx, names[int(method)%len(names)], params)
		if _, err := json.Marshal([]any{result, failure}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestATransferThatIsCalledKnownIsKeptForAnotherMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go f.Run(ctx)
		transfer := f.network.Transfer(0, 0, 1, 1).Transfer
		expect(t, f.ask("eth_sendRawTransaction", transfer.Raw), transfer.Hash.String())
		time.Sleep(resendFor - 3*time.Second)
		f.expectSent(t, transfer)
		time.Sleep(resendFor - 3*time.Second)
		expect(t, f.ask("eth_getTransactionByHash", transfer.Hash), `"blockHash":null`)
		time.Sleep(4 * time.Second)
		if got := f.ask("eth_getTransactionByHash", transfer.Hash); got != "null" {
			t.Errorf("it is kept for ever: %s", got)
		}
	})
}

func TestNoWaitingCallHearsOfTheLockOfARestartThatHasNotBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, calls := newFixture(), new(sync.WaitGroup)
		transfer := f.network.Transfer(0, 0, 1, 1)
		calls.Go(func() { expect(t, f.ask("eth_sendRawTransactionSync", transfer.Transfer.Raw), "wasn't processed") })
		synctest.Wait()
		f.node.ProposeTransfers(true, transfer)
		calls.Go(func() { expect(t, f.ask("eth_getTransactionReceipt", transfer.Transfer.Hash), "not current") })
		calls.Go(func() { expect(t, f.ask("eth_getBlockByNumber", "0x2", false), "not current") })
		calls.Go(func() { expect(t, f.ask("eth_getBalance", transfer.Payee, "latest"), "not current") })
		synctest.Wait()
		if err := f.node.RestartAfterHead(8); err != nil {
			t.Error(err)
		}
		calls.Wait()
	})
}

func TestATransferThatTheLaneNowRefusesIsNotCalledKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		transfer := f.network.Transfer(0, 0, 1, 1).Transfer
		expect(t, f.ask("eth_sendRawTransaction", transfer.Raw), transfer.Hash.String())
		f.Submit = func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeInsufficientFunds, "insufficient funds"))
		}
		go f.Run(t.Context())
		f.node.Finalize()
		f.node.Finalize()
		// While the node sends it, it neither refuses it nor offers its nonce, and the repeats do not prolong that.
		for range 3 {
			time.Sleep(resendFor/3 - time.Second)
			f.expectSent(t, transfer)
			expect(t, f.ask("eth_getTransactionCount", chaintest.EthereumAddress(0), "pending"), `"0x1"`)
		}
		time.Sleep(6 * time.Second)
		expect(t, f.ask("eth_sendRawTransaction", transfer.Raw), "insufficient funds")
		expect(t, f.ask("eth_getTransactionCount", chaintest.EthereumAddress(0), "pending"), `"0x0"`)
	})
}

func TestAnEstimateTakesNullForAMissingField(t *testing.T) {
	call := map[string]any{"to": chaintest.EthereumAddress(1), "from": nil, "value": nil, "data": nil, "input": nil}
	expect(t, newFixture().ask("eth_estimateGas", call), `"0x5208"`)
}

// The caller may have hung up, or be a stranger, and the one who was given the hash still waits.
func TestARefusedRepeatDoesNotEndTheResends(t *testing.T) {
	for nonce, code := range []api.Code{api.CodeInsufficientFunds, api.CodeNonceTooHigh} {
		for _, patience := range []time.Duration{holdFor / 2, 2 * holdFor} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture()
				transfer := f.network.Transfer(0, uint64(nonce), 1, 1).Transfer
				expect(t, f.ask("eth_sendRawTransaction", transfer.Raw), transfer.Hash.String())
				<-f.submitted
				accept := f.Submit
				var refusing atomic.Bool
				refusing.Store(true)
				f.Submit = func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
					if refusing.Load() {
						reply(api.Acceptance{}, api.Refusef(code, "not yet"))
					} else {
						accept(p, reply)
					}
				}
				go f.Run(t.Context())
				drop := func() {
					f.node.Finalize()
					f.node.Finalize()
					time.Sleep(3 * time.Second)
				}
				drop()
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				if _, err := f.send(ctx, transfer.Raw); err != nil {
					t.Fatalf("%v: the repeat got %v", code, err)
				}
				refusing.Store(false)
				drop()
				if len(f.submitted) == 0 {
					t.Errorf("%v: not sent again after a repeat that waited up to %v", code, patience)
				}
				if nonce == 0 {
					expect(t, f.ask("eth_getTransactionCount", chaintest.EthereumAddress(0), "pending"), `"0x1"`)
				}
			})
		}
	}
}

// The money comes just after the lane has refused the repeat, and before the last resend. The refusal is slow to return.
func TestARepeatIsNotRefusedAsItsMinuteEndsIfTheLastResendMayExecute(t *testing.T) {
	for fate, want := range map[string]string{
		"unanswered": `"0x`, "accepted": `"0x`, "executed": `"0x`, "dropped": "insufficient funds", "refused": "insufficient funds",
	} {
		t.Run(fate, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, lacking := newFixture(), api.Refusef(api.CodeInsufficientFunds, "insufficient funds")
				payment := f.network.Transfer(0, 0, 1, 1)
				expect(t, f.ask("eth_sendRawTransaction", payment.Transfer.Raw), payment.Transfer.Hash.String())
				replies := make(chan func(api.Acceptance, *api.Error), 1)
				f.Submit = func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) { replies <- reply }
				go f.Run(t.Context())
				drop := func() {
					for range 3 {
						f.node.Finalize()
					}
				}
				drop()
				(<-replies)(api.Acceptance{}, lacking)

				sleep(resendFor - time.Second)
				answer := make(chan string)
				go func() { answer <- f.ask("eth_sendRawTransaction", payment.Transfer.Raw) }()
				repeat := <-replies
				drop()
				resend := <-replies
				sleep(time.Second)
				switch fate {
				case "refused":
					resend(api.Acceptance{}, lacking)
				case "accepted", "executed", "dropped":
					resend(api.Acceptance{LastSlot: f.node.Tips().Final.Slot + 2}, nil)
				}
				if fate == "executed" {
					f.node.LockAt(f.node.ProposeTransfers(true, payment).Header.Seq)
					want = `"` + payment.Transfer.Hash.String() + `"`
				} else if fate == "dropped" {
					drop()
				}
				sleep(time.Second)
				repeat(api.Acceptance{}, lacking)
				expect(t, <-answer, want)
			})
		})
	}
}

// The wallet gave up waiting. If it now heard a refusal, it would pay anew.
func TestARepeatIsNotRefusedWhileAnUnansweredSendMayExecute(t *testing.T) {
	for _, silence := range []string{"the lane has not answered yet", "its answer was lost", "its answer was lost while the node was stale"} {
		t.Run(silence, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture()
				transfer := f.network.Transfer(0, 0, 1, 1).Transfer
				var first func(api.Acceptance, *api.Error)
				f.Submit = func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
					if first == nil {
						first = reply
					} else {
						reply(api.Acceptance{}, api.Refusef(api.CodeInsufficientFunds, "insufficient funds"))
					}
				}
				go f.Run(t.Context())
				pass := func(slots int) {
					for range slots {
						f.node.Finalize()
						sleep(chain.SlotDuration)
					}
				}
				ctx, hangUp := context.WithCancel(t.Context())
				time.AfterFunc(time.Second, hangUp)
				// A caller who has hung up starts no resends, which would keep the transfer open by themselves.
				expectInDoubt := func() {
					t.Helper()
					if _, err := f.send(ctx, transfer.Raw); err != nil {
						t.Errorf("the send got %v", err)
					}
				}
				expectInDoubt()
				synctest.Wait()
				lost := api.Errorf(api.CodeOutcomeUnknown, "no answer")
				switch silence {
				case "the lane has not answered yet":
					pass(2 * unheardSlots)
					expectInDoubt()
					first(api.Acceptance{}, lost)
				case "its answer was lost":
					first(api.Acceptance{}, lost)
				default: // The slots that it catches up on may all be older than the send.
					f.stale.Store(true)
					first(api.Acceptance{}, lost)
					pass(2 * unheardSlots)
					f.stale.Store(false)
				}
				pass(unheardSlots - 1)
				expectInDoubt()
				pass(3)
				expect(t, f.ask("eth_sendRawTransaction", transfer.Raw), "insufficient funds")
			})
		})
	}
}

func TestAFullOutboxRefusesNoTransferThatMayExecute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		f.Submit = func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Errorf(api.CodeOutcomeUnknown, "no answer"))
		}
		transfer := f.network.Transfer(0, 0, 1, 1).Transfer
		f.expectSent(t, transfer)
		for i := range mostSent {
			hash := chain.Hash{byte(i), byte(i >> 8)}
			f.outbox.add(&chain.Payment{Nonce: uint64(i), Transfer: &chain.Transfer{Hash: hash}}, 0, time.Now())
		}
		f.expectSent(t, transfer)
		expect(t, f.ask("eth_sendRawTransaction", f.network.Transfer(0, 0, 1, 2).Transfer.Raw), "txpool is full")
	})
}
