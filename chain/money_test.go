package chain_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"kestrel/chain"
)

func TestNoMoneyCanBeSentToTheZeroAddress(t *testing.T) {
	transfer := func(value *big.Int) error {
		_, err := chain.NewTransfer(transferChain, 0, encode(signTransfer(func(tx *types.DynamicFeeTx) { tx.To, tx.Value = &common.Address{}, value })))
		return err
	}
	if transfer(chain.Unit.Wei()) == nil {
		t.Error("a transfer was accepted")
	}
	if err := transfer(new(big.Int)); err != nil {
		t.Errorf("a transfer of nothing, by which wallets use up a nonce, was refused: %v", err)
	}
	for payee, valid := range map[chain.Address]bool{{}: false, {1}: true} {
		issue := chain.Act{Change: &chain.Issue{Issuer: chain.Address{2}, To: payee, Amount: 1}}
		if _, err := chain.Decode[chain.Act](issue.Append(nil)); (err == nil) != valid {
			t.Errorf("an issue to %v: %v", payee, err)
		}
		if _, err := chain.ParseRequest(chain.Request{Payee: payee, Amount: 1, Salt: chain.Salt{1}}.String()); (err == nil) != valid {
			t.Errorf("a request to pay %v: %v", payee, err)
		}
	}
}

func TestAddressesThatDifferInAnyBitAreNotTheSame(t *testing.T) {
	a := chain.Address{1, 2, 3, 19: 4}
	if same := a; !a.Is(&same) {
		t.Error("an address is not its copy")
	}
	for bit := range 8 * len(a) {
		b := a
		if b[bit/8] ^= 1 << (bit % 8); a.Is(&b) {
			t.Errorf("bit %d is ignored", bit)
		}
	}
}
