package chain_test

import (
	"fmt"

	"kestrel/chain"
)

func ExamplePurchase_Sign() {
	network, key := chain.Hash{1}, chain.NewKey([32]byte{2})
	purchase := chain.Purchase{Payee: chain.Address{3}, Amount: 5 * chain.Unit / 2, Reference: "table 4", Expiry: 1_800_000_010, Salt: chain.Salt{4}}

	// Sent through two lanes, it is still one purchase, and executes once.
	first, second := purchase.Sign(network, 0, 1, key), purchase.Sign(network, 7, 1, key)
	fmt.Println(first.Amount, first.ID == second.ID, first.Signature == second.Signature)
	// Output: 2.50 true false
}
