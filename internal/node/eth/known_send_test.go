package eth

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/knownissue"
)

// sibling returns the service of another node, which shares this one's chain and lane.
func (f *fixture) sibling() *fixture {
	other, config := &fixture{network: f.network, node: f.node, submitted: f.submitted}, f.Config
	config.Health = func() (chain.Validator, bool) { return 0, !other.stale.Load() }
	other.Service = New(config)
	return other
}

// executeSubmitted locks all that the lane has been sent.
func (f *fixture) executeSubmitted() {
	for len(f.submitted) > 0 {
		f.node.LockAt(f.node.ProposeTransfers(true, <-f.submitted).Header.Seq)
	}
}

// signAnew prepares a payment of one unit as a library does, with the pending nonce.
func (f *fixture) signAnew() *chain.Transfer {
	nonce := hexutil.MustDecodeUint64(strings.Trim(f.ask("eth_getTransactionCount", chaintest.EthereumAddress(0), "pending"), `"`))
	return f.network.Transfer(0, nonce, 1, 1).Transfer
}

func (f *fixture) received() chain.Amount {
	payee, _, _ := f.Replica.Account(chaintest.EthereumAddress(1), chain.Locked)
	return payee.Balance
}

func TestKnownIssueATransferThatOneNodeRefusesExecutesThroughAnother(t *testing.T) {
	var answer string
	var received chain.Amount
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		cutOff := f.sibling()
		cutOff.refuseWhileStale(api.Refusef(api.CodeCutOff, "no majority"))
		time.Sleep(shortHalt)

		first := f.signAnew()
		f.expectSent(t, first) // A balancer loses this answer, and tries the other node.
		answer = cutOff.ask("eth_sendRawTransaction", first.Raw)
		f.expectSent(t, f.signAnew())
		f.executeSubmitted()
		received = f.received()
	})
	knownissue.Expect(t, "an app that signs anew after the error pays twice", strings.Contains(answer, "through another") && received == 2)
}

func TestKnownIssueEqualPaymentsAtOnceAreOneTransfer(t *testing.T) {
	var answers [2]string
	var received chain.Amount
	synctest.Test(t, func(*testing.T) {
		f := newFixture()
		var calls sync.WaitGroup
		for i, transfer := range []*chain.Transfer{f.signAnew(), f.signAnew()} {
			calls.Go(func() { answers[i] = f.ask("eth_sendRawTransaction", transfer.Raw) })
			synctest.Wait()
		}
		calls.Wait()
		f.executeSubmitted()
		received = f.received()
	})
	knownissue.Expect(t, "both succeed, and one is made", answers[0] == answers[1] && received == 1)
}

func TestKnownIssueATransferOutlastsALibrarysPatience(t *testing.T) {
	const ethers5Timeout, web3Blocks = 120 * time.Second, 50
	var held time.Duration
	var meanwhile, afterwards string
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		transfer := f.signAnew()
		f.expectSent(t, transfer)
		f.stale.Store(true)
		time.AfterFunc(ethers5Timeout+time.Second, func() { f.executeSubmitted(); f.stale.Store(false) })
		began := time.Now()
		expect(t, f.ask("eth_getTransactionReceipt", transfer.Hash), `"status":"0x1"`)
		held = time.Since(began)

		transfer = f.signAnew()
		f.expectSent(t, transfer)
		for range web3Blocks {
			f.node.Finalize()
		}
		meanwhile = f.ask("eth_getTransactionByHash", transfer.Hash)
		f.executeSubmitted()
		afterwards = f.ask("eth_getTransactionReceipt", transfer.Hash)
	})
	knownissue.Expect(t, "it executes after both have given up",
		held > ethers5Timeout && strings.Contains(meanwhile, `"blockHash":null`) && strings.Contains(afterwards, `"status":"0x1"`))
}
