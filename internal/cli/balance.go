package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type balanceCommand struct {
	Account account `arg:"" help:"An address, or a key file."`
	Level   level   `default:"final" placeholder:"LEVEL" help:"Count payments that are paid (provisional), locked or final (default: ${default})."`
	Prove   bool    `help:"Check the final balance against the validators' keys."`
	JSON    bool    `help:"Print JSON, with the amount in millionths."`
	clientFlags
}

func (b *balanceCommand) Validate() error {
	if b.Prove && b.Level != level(chain.Final) {
		return errors.New("only a final balance has a proof")
	}
	return nil
}

func (b *balanceCommand) Run(ctx context.Context, out io.Writer) error {
	c, err := b.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	var balance api.Balance
	trust := chain.Level(b.Level).String()
	if b.Prove {
		balance, err = c.ProvenBalance(ctx, chain.Address(b.Account))
		trust += " and proven"
	} else {
		balance, err = c.Balance(ctx, chain.Address(b.Account), chain.Level(b.Level))
	}
	if errors.Is(err, client.ErrStale) {
		return exitError{err, exitStale}
	} else if err != nil {
		return err
	}
	amounts := balance.Balance.String()
	if balance.Held > 0 {
		amounts += fmt.Sprintf(" available, and %v held", balance.Held)
	}
	if balance.Flags&chain.FrozenPaying != 0 {
		trust = "frozen, " + trust
	}
	text := fmt.Sprintf("%s (%s, as of block %d, part %d)\n", amounts, trust, balance.AsOf.Block, balance.AsOf.Part)
	if balance.Flags&chain.KeepsReserves != 0 && !b.JSON {
		kept, err := storageReserve(ctx, c, &balance)
		if err != nil {
			return err
		}
		text += fmt.Sprintf("%v must stay in the balance, for the account's holds, keys and paid rows.\n", kept)
	}
	return show(out, b.JSON, balance, text)
}

func storageReserve(ctx context.Context, c *client.Client, balance *api.Balance) (chain.Amount, error) {
	state, err := c.Governance(ctx)
	if err != nil {
		return 0, err
	}
	standing, err := c.Standing(ctx, balance.Account, balance.Level)
	return chain.Amount(standing.Reserves) * state.Governance.Reserve, err
}
