package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/chain"
)

type draftComplianceCommand struct {
	Keys []chain.PublicKey `arg:"" optional:"" help:"The public keys of all the compliance officers, those who stay included."`
	None bool              `help:"Dismiss them all."`
	draftFlags
}

func (c *draftComplianceCommand) Validate() error {
	if c.None == (len(c.Keys) > 0) {
		return errors.New("give either the compliance keys or --none")
	}
	return nil
}

func (c *draftComplianceCommand) Run(ctx context.Context, out io.Writer) error {
	return c.draft(ctx, out, &chain.SetCompliance{Keys: c.Keys})
}

// caseFlags are common to the acts that compliance keys sign.
type caseFlags struct {
	Account account `arg:"" help:"The account's address."`
	Case    string  `aliases:"reference" placeholder:"NAME" help:"The order's name, such as a court's file number. Everybody can read it. By default a freeze makes one up, and other acts take the account's only open case."`
	Out     string  `placeholder:"FILE" help:"The file to make, which must not exist (default: a name made from what the act does)."`
	composeFlags
}

func (f *caseFlags) Validate() error { return chain.CheckReference(f.Case) }

// draft names the file after the change, so that a script which runs again cannot draft a second act.
func (f *caseFlags) draft(ctx context.Context, out io.Writer, change chain.Change) error {
	hash := sha256.Sum256(change.Append(nil))
	name := fmt.Sprintf("%s-%x.act", (&chain.Act{Change: change}).Kind(), hash[:4])
	return f.draftTo(ctx, out, cmp.Or(f.Out, name), change)
}

// openCase returns the case that was named, or else the account's only one.
func (f *caseFlags) openCase(ctx context.Context) (chain.Case, error) {
	named := chain.Case{Account: chain.Address(f.Account), Reference: f.Case}
	if f.Case != "" {
		return named, nil
	}
	if f.Genesis != "" {
		return named, exitError{errors.New("--genesis needs --case"), exitUsage}
	}
	freezes, err := f.askFreezes(ctx, named.Account)
	if err != nil {
		return named, err
	}
	if len(freezes.Cases) != 1 {
		return named, exitError{fmt.Errorf("without --case the account must have one open case, and it is %s", describeFreezes(freezes)), exitUsage}
	}
	named.Reference = freezes.Cases[0].Reference
	return named, nil
}

func (f *clientFlags) askFreezes(ctx context.Context, account chain.Address) (chain.Freezes, error) {
	c, err := f.connect(ctx)
	if err != nil {
		return chain.Freezes{}, err
	}
	defer c.Close()
	return whenCurrent(ctx, func() (chain.Freezes, error) { return c.Freezes(ctx, account) })
}

type draftFreezeCommand struct {
	caseFlags
	Receiving bool `help:"Stop payments to the account too."`
}

func (c *draftFreezeCommand) Run(ctx context.Context, out io.Writer) error {
	name := cmp.Or(c.Case, time.Now().UTC().Format(time.DateOnly)+"-"+rand.Text()[:6])
	return c.draft(ctx, out, &chain.Freeze{Case: chain.Case{Account: chain.Address(c.Account), Reference: name}, Receiving: c.Receiving})
}

type draftUnfreezeCommand struct{ caseFlags }

func (c *draftUnfreezeCommand) Run(ctx context.Context, out io.Writer) error {
	open, err := c.openCase(ctx)
	if err != nil {
		return err
	}
	return c.draft(ctx, out, &chain.Unfreeze{Case: open})
}

type draftSeizeCommand struct {
	caseFlags
	Amount    units    `required:"" help:"How much, such as 1000.00."`
	To        account  `required:"" help:"Who gets the money."`
	Payment   chain.ID `required:"" xor:"payment" placeholder:"ID" help:"The payment that this gives back to its payer. The seizure then counts as its refund. It needs an index that holds the account."`
	NoPayment bool     `required:"" xor:"payment" help:"This gives back no payment. If it does, that payment can still be refunded as well."`
	indexFlags
	payeeFlag
}

func (c *draftSeizeCommand) Run(ctx context.Context, out io.Writer) error {
	if err := c.confirmPayees(ctx, &c.clientFlags, nil, chain.Address(c.To)); err != nil {
		return err
	}
	open, err := c.openCase(ctx)
	if err != nil {
		return err
	}
	seize := &chain.Seize{Case: open, To: chain.Address(c.To), Amount: chain.Amount(c.Amount)}
	if !c.NoPayment {
		if err := c.namePayment(ctx, seize); err != nil {
			return explainRefund(err)
		}
	}
	return c.draft(ctx, out, seize)
}

// namePatience is how long a draft waits for an index that is behind.
const namePatience = time.Minute

func (c *draftSeizeCommand) namePayment(ctx context.Context, seize *chain.Seize) error {
	if c.Genesis != "" {
		return exitError{errors.New("--payment needs a node and an index, so it cannot go with --genesis"), exitUsage}
	}
	index, err := c.openIndex(c.ChainID, &c.caFlags)
	if err != nil {
		return err
	}
	nodes, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer nodes.Close()
	ctx, cancel := context.WithTimeout(ctx, namePatience)
	defer cancel()
	return nodes.NamePayment(ctx, index, seize, c.Payment)
}

type frozenCommand struct {
	Account account `arg:"" help:"An address, or a key file."`
	JSON    bool    `help:"Print JSON."`
	clientFlags
}

func (c *frozenCommand) Run(ctx context.Context, out io.Writer) error {
	freezes, err := c.askFreezes(ctx, chain.Address(c.Account))
	if err != nil {
		return err
	}
	return show(out, c.JSON, freezes, describeFreezes(freezes)+"\n")
}

func describeFreezes(freezes chain.Freezes) string {
	if len(freezes.Cases) == 0 {
		return "not frozen"
	}
	text := "frozen"
	for _, c := range freezes.Cases {
		if text += fmt.Sprintf("\n  the case %q stops paying", c.Reference); c.Receiving {
			text += " and receiving"
		}
	}
	return text
}
