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
	accountOrGroup
	Level level  `default:"final" placeholder:"LEVEL" help:"Count payments that are paid (provisional), locked, final or sealed (default: ${default})."`
	Prove bool   `help:"Check the final balance against the validators' keys."`
	JSON  bool   `help:"Print JSON, with the amount in millionths."`
	At    string `placeholder:"DATE" help:"Ask an index for the balance at the end of a day: a date such as 2027-01-31, or today, or yesterday."`
	TZ    string `name:"tz" default:"UTC" placeholder:"ZONE" help:"That day's time zone (default: ${default})."`
	indexFlags
	clientFlags
}

func (b *balanceCommand) Validate() error {
	if b.Prove && b.Level != level(chain.Final) {
		return errors.New("only a final balance has a proof")
	}
	if b.At+b.Group != "" && (b.Prove || b.Level != level(chain.Final)) {
		return errors.New("with --at or --group a balance is final, and has no proof")
	}
	return b.check()
}

func (b *balanceCommand) Run(ctx context.Context, out io.Writer) error {
	if b.At+b.Group != "" {
		return explainIndex(b.atDate(ctx, out))
	}
	c, err := b.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	var balance api.Balance
	trust := chain.Level(b.Level).String()
	if b.Prove {
		balance, err = c.ProvenBalance(ctx, b.address())
		trust += ", with the amount proven"
	} else {
		balance, err = c.Balance(ctx, b.address(), chain.Level(b.Level))
	}
	if errors.Is(err, client.ErrStale) {
		return exitError{err, exitStale}
	} else if err != nil {
		return err
	}
	amounts := money(balance.Balance, c.Network().Currency)
	if balance.Held > 0 {
		amounts += fmt.Sprintf(" available, and %v held", balance.Held)
	}
	if balance.Flags&chain.FrozenPaying != 0 {
		trust = "frozen, " + trust
	}
	text := fmt.Sprintf("%s (%s, as of block %d, part %d)\n", amounts, trust, balance.AsOf.Block, balance.AsOf.Part)
	if b.Prove && balance.Proof.Standing == nil && !balance.Proof.State.MarksStandings {
		text += "Only the node says that nothing is held or frozen: that cannot be proven.\n"
	}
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
