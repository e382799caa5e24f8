package eth

import (
	"testing"
	"testing/synctest"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
)

func TestEarlierBalancesAreRightAndReadNoBlockTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, payer := newFixture(), chaintest.EthereumAddress(0)
		history := map[uint64][]chain.Account{}
		for nonce := range uint64(8) {
			f.node.ProposeTransfers(false, f.network.Transfer(0, 2*nonce, 1, 1), f.network.Transfer(0, 2*nonce+1, 0, 1))
			f.node.LockAt(nonce + 2)
			for _, address := range []chain.Address{payer, chaintest.EthereumAddress(1), {7}} {
				account, at := f.withHeld(address, chain.Locked)
				history[at.Seq] = append(history[at.Seq], account)
			}
		}
		reads := 0
		f.recent.read = func(seq uint64) (*chain.Frame, error) { reads++; return f.Replica.Frame(seq) }
		for seq, accounts := range history {
			for _, want := range accounts {
				if got, err := f.account(t.Context(), want.Address, tag{number: seq}); err != nil || got.Balance != want.Balance || got.Nonce != want.Nonce {
					t.Errorf("at block %d: got %+v and %v, want %+v", seq, got, err, want)
				}
			}
		}
		if reads != len(history)-1 {
			t.Errorf("%d blocks were read %d times", len(history)-1, reads)
		}
	})
}
