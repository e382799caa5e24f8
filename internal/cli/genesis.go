package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
)

type genesisCommand struct {
	Dir         string            `arg:"" help:"The folder to make. It must not exist."`
	Name        string            `required:"" help:"The network's name. It goes into the chain id, so never use one twice."`
	Validators  []chain.PublicKey `required:"" placeholder:"KEY" help:"The validators' public keys, in order."`
	Accounts    string            `required:"" placeholder:"FILE" help:"The opening accounts: CSV with the header address,balance and balances in units."`
	Operators   []chain.PublicKey `placeholder:"KEY" help:"The operators' offline public keys. More than two thirds of them approve each change. Without any, nothing can ever be changed."`
	Currency    string            `default:"XXX" placeholder:"CODE" help:"The currency's code, such as EUR (default: ${default}, which is none)."`
	Unit        smallestUnit      `placeholder:"AMOUNT" help:"The smallest amount that can be paid (default: the currency's in ISO 4217, such as 0.01 for EUR, or else 0.000001)."`
	Protocol    chain.Protocol    `placeholder:"VERSION" help:"The version of the protocol in which the chain begins (default: the latest)."`
	BeginBy     time.Time         `format:"2006-01-02" placeholder:"DATE" help:"The chain must be begun before this day, in UTC, so that rebuilt validators cannot begin it again later. It goes into the chain id (default: a week from today)."`
	RecordLimit recordLimit       `placeholder:"SIZE" help:"The most that all accounts' holds, keys, paid links and payout rows may take, from 1MiB to 16GiB (default: 8GiB)."`
	reserveFlags
	JSON bool `help:"Print JSON."`
}

// reserveFlags are shared with the devnet, so that it declines what a real network would.
type reserveFlags struct {
	FreeAccountsPerDay uint32 `default:"100000" placeholder:"N" help:"How many new accounts a day need no reserve. Unused ones carry over (default: ${default})."`
	Reserve            units  `default:"1.00" placeholder:"AMOUNT" help:"What a new account beyond those must keep until its turn comes, so that nobody can open millions (default: ${default})."`
}

func (*genesisCommand) Help() string {
	return "It takes no secrets. The same inputs always give the same chain id, so every operator can build the genesis and compare. For that, agree on --begin-by."
}

func (c *genesisCommand) Run(out io.Writer) error {
	file, err := os.Open(c.Accounts)
	if err != nil {
		return err
	}
	defer file.Close()
	accounts, err := genesis.ReadAccounts(file, c.Currency)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Accounts, err)
	}
	terms := chain.Genesis{
		Name: c.Name, Currency: c.Currency, Reserve: chain.Amount(c.Reserve), FreeAccountsPerDay: c.FreeAccountsPerDay,
		Validators: c.Validators, Operators: c.Operators, RecordLimit: chain.RecordLimit(c.RecordLimit),
	}
	// A genesis of the first version names none, which keeps the chain id that its inputs have always had.
	if c.Protocol != chain.FirstProtocol {
		terms.BeginsIn = cmp.Or(c.Protocol, chain.LatestProtocol)
		terms.ServesFrom = terms.BeginsIn.EarlierClients()
	}
	if terms.Unit = chain.Amount(c.Unit); c.Unit == 0 && terms.BeginsIn.Rules().Units {
		terms.Unit = usualUnit(c.Currency)
	}
	if terms.BeginsIn > 3 { // An earlier genesis must keep its id.
		terms.Unit = cmp.Or(terms.Unit, newerUnits[c.Currency])
	}
	if c.BeginBy.IsZero() && terms.BeginsIn.Rules().DatedGenesis {
		c.BeginBy = time.Now().Add(genesis.BeginWithin).Truncate(24 * time.Hour)
	}
	deadline := ""
	if !c.BeginBy.IsZero() {
		if terms.BeginBy = chain.Expiry(c.BeginBy.Unix()); terms.BeginBy == 0 || int64(terms.BeginBy) != c.BeginBy.Unix() {
			return exitError{errors.New("--begin-by must be a day from 1971 to 2105"), exitUsage}
		}
		deadline = "begin by    " + c.BeginBy.UTC().Format(time.DateOnly) + "\n"
	}
	g, err := genesis.Build(terms, accounts)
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
		fmt.Sprintf("chain id    %v\nvalidators  %d\noperators   %d\naccounts    %d\nsupply      %v %s\nunit        %v\nreserve     %v, beyond %d new accounts a day\n",
			n.ID, n.Size(), len(n.Operators), n.Accounts, n.Supply, n.Currency, max(n.Unit, 1), n.Reserve, n.FreeAccountsPerDay)+deadline)
}
