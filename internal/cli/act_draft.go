package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/genesis"
)

// actDraftCommand has a command for each kind of act.
type actDraftCommand struct {
	Issue      draftIssueCommand      `cmd:"" help:"Create money. The issuer signs it."`
	Redeem     draftRedeemCommand     `cmd:"" help:"Destroy money from the issuer's own account. The issuer signs it."`
	Cap        draftCapCommand        `cmd:"" help:"Make an account an issuer, or change its cap."`
	Reserve    draftReserveCommand    `cmd:"" help:"Change how many new accounts a day are free, and what those beyond them must keep."`
	Unit       draftUnitCommand       `cmd:"" help:"Change the currency's smallest unit."`
	Records    draftRecordsCommand    `cmd:"" help:"Change the limit on all accounts' holds, keys, paid links and payout rows."`
	Compliance draftComplianceCommand `cmd:"" help:"Appoint the keys that may freeze accounts and seize their money."`
	Freeze     draftFreezeCommand     `cmd:"" help:"Stop an account's payments under a case. A compliance key signs it."`
	Unfreeze   draftUnfreezeCommand   `cmd:"" help:"Close one case of a frozen account. A compliance key signs it."`
	Seize      draftSeizeCommand      `cmd:"" help:"Take money from a frozen account. Two compliance keys sign it."`
	Operators  draftOperatorsCommand  `cmd:"" help:"Replace the operators' keys."`
	Validators draftValidatorsCommand `cmd:"" help:"Add, remove, re-key or move validators, or switch the protocol's version, on the running chain."`
	Waiver     draftWaiverCommand     `cmd:"" help:"Let sealing go on after a change of validators, although a third of the former ones are gone."`
	End        draftEndCommand        `cmd:"" help:"End the chain for good, after a fork or the loss of a majority."`
}

// draftFlags are common to all kinds of act.
type draftFlags struct {
	Out string `required:"" placeholder:"FILE" help:"The file to make. It must not exist, so that a script which runs again cannot draft a second act."`
	composeFlags
}

func (f *draftFlags) draft(ctx context.Context, out io.Writer, change chain.Change) error {
	return f.draftTo(ctx, out, f.Out, change)
}

// composeFlags give an act its chain, its version and its deadline.
type composeFlags struct {
	ValidFor    time.Duration `default:"72h" help:"How long the act can wait for signatures before it is too late (default: ${default})."`
	FromVersion *uint64       `placeholder:"N" help:"The version that the act changes (default: the current one, from a node)."`
	Genesis     string        `placeholder:"DIR" help:"With --from-version: take the network from this folder, and ask no node."`
	clientFlags
}

// draftTo writes an act for a change, and shows it.
func (f *composeFlags) draftTo(ctx context.Context, out io.Writer, path string, change chain.Change) error {
	if f.ValidFor <= 0 || f.ValidFor > 366*24*time.Hour {
		return exitError{errors.New("--valid-for must be above zero and at most a year"), exitUsage}
	}
	compose := f.composeOnline
	if f.Genesis != "" {
		compose = f.composeOffline
	}
	file, err := compose(ctx, change)
	if err != nil {
		return err
	}
	if f.FromVersion != nil {
		file.Act.Version = *f.FromVersion
	}
	return createDraft(out, file, path)
}

func createDraft(out io.Writer, file *actfile.File, path string) error {
	if err := file.Create(path); err != nil {
		return err
	}
	return showDraft(out, file, path)
}

func showDraft(out io.Writer, file *actfile.File, path string) error {
	_, err := fmt.Fprintf(out, "%s\nWritten to %s. Next: kestrel act sign %[2]s --key FILE\n", file.Describe(), path)
	return err
}

func (f *composeFlags) composeOnline(ctx context.Context, change chain.Change) (*actfile.File, error) {
	c, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	act, err := whenCurrent(ctx, func() (*chain.Act, error) { return c.Draft(ctx, change, f.ValidFor) })
	return &actfile.File{Network: c.Network(), Act: act}, err
}

func (f *composeFlags) composeOffline(_ context.Context, change chain.Change) (*actfile.File, error) {
	if f.FromVersion == nil {
		return nil, exitError{errors.New("--genesis needs --from-version"), exitUsage}
	}
	network, err := genesis.LoadNetwork(f.Genesis)
	if err != nil {
		return nil, err
	}
	act := client.NewAct(network.ID, *f.FromVersion, time.Now().Add(f.ValidFor), change)
	return &actfile.File{Network: network, Act: act}, nil
}

type draftIssueCommand struct {
	Amount    units    `arg:"" help:"How much, such as 1000.00."`
	Issuer    account  `required:"" help:"The issuer's address, or its key file."`
	To        *account `help:"Who gets the money (default: the issuer)."`
	Reference string   `help:"The issuer's own name for this issue, such as that of the bank transfer."`
	draftFlags
	payeeFlag
}

func (c *draftIssueCommand) Run(ctx context.Context, out io.Writer) error {
	if err := c.confirmPayees(ctx, &c.clientFlags, nil, c.To.addresses()...); err != nil {
		return err
	}
	issue := &chain.Issue{Issuer: chain.Address(c.Issuer), To: chain.Address(c.Issuer), Amount: chain.Amount(c.Amount), Reference: c.Reference}
	if c.To != nil {
		issue.To = chain.Address(*c.To)
	}
	return c.draft(ctx, out, issue)
}

type draftRedeemCommand struct {
	Amount    units   `arg:"" help:"How much, such as 1000.00."`
	Issuer    account `required:"" help:"The issuer's address, or its key file."`
	Reference string  `help:"The issuer's own name for this redemption."`
	draftFlags
}

func (c *draftRedeemCommand) Run(ctx context.Context, out io.Writer) error {
	return c.draft(ctx, out, &chain.Redeem{Issuer: chain.Address(c.Issuer), Amount: chain.Amount(c.Amount), Reference: c.Reference})
}

type draftCapCommand struct {
	Issuer account `arg:"" help:"The issuer's address."`
	Cap    units   `arg:"" help:"The most that it may have issued and not redeemed. 0 stops it from issuing."`
	draftFlags
}

func (c *draftCapCommand) Run(ctx context.Context, out io.Writer) error {
	return c.draft(ctx, out, &chain.SetCap{Issuer: chain.Address(c.Issuer), Cap: chain.Amount(c.Cap)})
}

type draftReserveCommand struct {
	Reserve            units  `arg:"" help:"The least balance, such as 1.00."`
	FreeAccountsPerDay uint32 `required:"" placeholder:"N" help:"How many new accounts need no reserve, for each day since the genesis. 'kestrel governance' shows the present number."`
	draftFlags
}

func (c *draftReserveCommand) Run(ctx context.Context, out io.Writer) error {
	return c.draft(ctx, out, &chain.SetReserve{Reserve: chain.Amount(c.Reserve), FreeAccountsPerDay: c.FreeAccountsPerDay})
}

type draftOperatorsCommand struct {
	Keys []chain.PublicKey `arg:"" help:"The public keys of all the operators, those who stay included."`
	draftFlags
}

func (c *draftOperatorsCommand) Run(ctx context.Context, out io.Writer) error {
	return c.draft(ctx, out, &chain.SetOperators{Operators: c.Keys})
}
