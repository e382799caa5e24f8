package eth

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// withoutHistory runs a test at a node that has pruned a final transfer, and at one that has skipped it with a snapshot.
func withoutHistory(t *testing.T, test func(t *testing.T, f *fixture, old, next *chain.Payment)) {
	for _, way := range []string{"pruned", "snapshot"} {
		t.Run(way, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture()
				source, old := f.node, f.network.Transfer(0, 0, 1, 1)
				f.node = f.network.NewNode(replica.Options{Retain: 2})
				f.Replica = f.node.Reader
				source.LockAt(source.ProposeTransfers(true, old).Header.Seq)
				for range 400 {
					if source.Finalize(); way == "pruned" {
						f.node.Follow(source)
					}
				}
				if way == "snapshot" {
					if err := f.node.RestoreFrom(source); err != nil {
						t.Fatal(err)
					}
					f.node.Follow(source)
				}
				test(t, f, old, f.network.Transfer(0, 1, 1, 1))
			})
		})
	}
}

func (f *fixture) expectOfHash(t *testing.T, transfer *chain.Payment, part string) {
	t.Helper()
	expect(t, "="+f.ask("eth_getTransactionReceipt", transfer.Transfer.Hash), part)
	expect(t, "="+f.ask("eth_getTransactionByHash", transfer.Transfer.Hash), part)
}

func TestAFinalTransferOutsideTheHistoryIsNeitherNullNorRefused(t *testing.T) {
	withoutHistory(t, func(t *testing.T, f *fixture, old, _ *chain.Payment) {
		f.expectOfHash(t, old, `"code":4444`)
		f.expectSent(t, old.Transfer)
	})
}

func TestANodeWithoutHistorySaysNoOnTheWordOfOneThatHasIt(t *testing.T) {
	withoutHistory(t, func(t *testing.T, f *fixture, old, next *chain.Payment) {
		f.Absent = func(_ context.Context, hash chain.Hash, _ uint64) bool { return hash != old.Transfer.Hash }
		f.expectOfHash(t, old, `"code":4444`)
		f.expectOfHash(t, next, "=null")
		expect(t, f.ask("eth_sendRawTransaction", f.network.Transfer(0, 0, 1, 2).Transfer.Raw), "nonce too low")
	})
}

func TestAWalletCanPollANodeThatHasNobodyToAsk(t *testing.T) {
	withoutHistory(t, func(t *testing.T, f *fixture, _, next *chain.Payment) {
		time.AfterFunc(3*time.Second, func() { f.node.LockAt(f.node.ProposeTransfers(true, next).Header.Seq) }) // sent through another node
		f.expectOfHash(t, next, `"transactionIndex":"0x0"`)

		own := f.network.Transfer(0, 2, 1, 1).Transfer
		f.expectSent(t, own)
		expect(t, "="+f.ask("eth_getTransactionReceipt", own.Hash), "=null")
		expect(t, f.ask("eth_getTransactionByHash", own.Hash), `"blockHash":null`)
	})
}
