package main

import (
	"fmt"
	"io"
	"os"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
)

type genesisCommand struct {
	Dir        string            `arg:"" help:"The folder to make. It must not exist."`
	Name       string            `required:"" help:"The network's name. It goes into the chain id, so never use one twice."`
	Validators []chain.PublicKey `required:"" placeholder:"KEY" help:"The validators' public keys, in order."`
	Accounts   string            `required:"" placeholder:"FILE" help:"The opening accounts: CSV with the header address,balance and balances in units."`
	JSON       bool              `help:"Print JSON."`
}

func (*genesisCommand) Help() string {
	return "It takes no secrets. The same inputs always give the same chain id, so every operator can build the genesis and compare."
}

func (c *genesisCommand) Run(out io.Writer) error {
	file, err := os.Open(c.Accounts)
	if err != nil {
		return err
	}
	defer file.Close()
	accounts, err := genesis.ReadAccounts(file)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Accounts, err)
	}
	g, err := genesis.Build(c.Name, c.Validators, accounts)
	if err != nil {
		return err
	}
	if err := os.Mkdir(c.Dir, 0o755); err != nil {
		return err
	}
	if err := g.Save(c.Dir); err != nil {
		return err
	}
	n := g.Network
	return show(out, c.JSON, map[string]any{"chain_id": n.ID, "genesis": n.Genesis},
		fmt.Sprintf("chain id    %v\nvalidators  %d\naccounts    %d\nsupply      %v\n", n.ID, n.Size(), n.Accounts, n.Supply))
}
