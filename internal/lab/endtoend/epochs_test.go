package endtoend

import (
	"context"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	lab "kestrel/internal/lab/devnet"
)

func TestKeysChangeUnderLoad(t *testing.T) {
	takeTurn(t)
	scenario := write(t, t.TempDir(), "scenario.json", `{"validators": 5, "readers": 0, "accounts": 1000, "rate": 100, "duration": "6s", "faults": [
		{"at": "1s", "do": "rekey", "target": "validators:1"}, {"at": "2s", "do": "rekey", "target": "validators:0-4"},
		{"at": "2s", "do": "kill", "target": "validators:3", "for": "1s"}]}`)
	if r := soundReport(t, run(t, "bench", "--json", "--seed", "1", "--scenario", scenario)); len(r.Faults) != 3 || r.Proven == nil {
		t.Errorf("got %+v", r)
	}
}

func TestEveryValidatorIsReplaced(t *testing.T) {
	takeTurn(t)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	network := must(lab.Start(ctx, lab.Config{Program: program, Dir: t.TempDir(), Validators: 4, Readers: 1, Accounts: 2, Balance: chain.Unit}))
	defer func() {
		if err := network.Stop(); err != nil {
			t.Error(err)
		}
	}()
	connect := func(nodes []*lab.Node) *client.Client {
		c := must(client.Connect(ctx, client.Config{URLs: lab.URLs(nodes), ChainID: network.Genesis.Network.ID}))
		t.Cleanup(c.Close)
		return c
	}
	wallet, payer := connect(network.Nodes()), lab.AccountKey(0)
	pay := func() (client.Receipt, error) {
		order := client.Order{Payer: payer.Public().Address(), Payee: lab.AccountKey(1).Public().Address(), Amount: 1}
		return wallet.Pay(ctx, payer, must(wallet.Prepare(order)), chain.Final)
	}
	first, replaced := must(pay()), make(chan error, 1)
	go func() { replaced <- network.Replace(network.Validators...) }()
	for len(replaced) == 0 {
		if _, err := pay(); err != nil {
			t.Errorf("a payment failed: %v", err)
		}
	}
	if err := <-replaced; err != nil {
		t.Fatal(err)
	}
	last := must(pay())

	shop := connect(network.Readers) // which knows only the chain id
	for _, paid := range []client.Receipt{first, last} {
		if receipt, err := shop.Await(ctx, paid.ID, chain.Final); err != nil || receipt.Outcome != chain.Paid {
			t.Errorf("the payment in block %d: %v, %v", paid.Block, receipt.Outcome, err)
		}
	}
	for _, key := range network.Genesis.Network.Validators {
		if seat, ok := shop.Network().SeatOf(key); ok {
			t.Errorf("validator %d has not been replaced", seat)
		}
	}
}
