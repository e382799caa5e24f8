package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

// A keyName is a key's address. The command line may also give the public key, or a key file.
type keyName chain.Address

func (k *keyName) UnmarshalText(text []byte) error {
	if !bytes.HasPrefix(text, []byte("0x")) || len(text) == len("0x")+2*len(k) {
		return (*account)(k).UnmarshalText(text)
	}
	if p256 := new(chain.P256Key); len(text) == len("0x")+2*len(p256) {
		err := p256.UnmarshalText(text)
		*k = keyName(p256.Address())
		return err
	}
	var public chain.PublicKey
	if err := public.UnmarshalText(text); err != nil {
		return fmt.Errorf("give a public key, its address or a key file: %w", err)
	}
	*k = keyName(public.Address())
	return public.Check()
}

// keyChangeFlags are for every command that changes an account's keys.
type keyChangeFlags struct {
	Key     string        `required:"" env:"KESTREL_KEY_FILE" placeholder:"FILE" help:"The key file that signs the change."`
	Wait    level         `default:"final" placeholder:"LEVEL" help:"Return once the change is provisional, locked, final or sealed (default: ${default})."`
	Timeout time.Duration `default:"30s" help:"How long to keep trying."`
	JSON    bool          `help:"Print the change's receipt, with its proof, as JSON."`
	fromFlag
	clientFlags
}

// A keyChanger makes one change of keys.
type keyChanger func(context.Context, *client.Client, client.Signer, chain.Level) (client.Receipt, error)

// change makes the change, and prints the account's keys as it leaves them.
func (f *keyChangeFlags) change(ctx context.Context, out io.Writer, changer keyChanger) error {
	return f.withSigner(ctx, f.Key, &f.clientFlags, f.Timeout, func(ctx context.Context, c *client.Client, signer client.Signer) error {
		receipt, err := changer(ctx, c, signer, chain.Level(f.Wait))
		if errors.Is(err, client.ErrNoSuchKey) && !f.JSON { // What a stolen key has added may have outlived it.
			_, _ = io.WriteString(out, keysAfter(client.ReadAs(ctx, signer), c, &receipt))
		}
		if err != nil {
			return explainKeyChange(f.suggestFrom(err))
		}
		text := fmt.Sprintf("Done in block %d (%v): %s\n", receipt.Block, receipt.Level, receipt.KeyChange().Describe())
		if keys := keysAfter(client.ReadAs(ctx, signer), c, &receipt); keys != "" {
			text += "\n" + keys
		}
		_ = show(out, f.JSON, receipt, text) // The exit code speaks of the change.
		return nil
	})
}

// keysAfter is empty if the keys cannot be read.
func keysAfter(ctx context.Context, c *client.Client, change *client.Receipt) string {
	keys, err := c.Keys(ctx, change.Payee, change.Level)
	if err != nil {
		return ""
	}
	return describeKeys(&keys)
}

func explainKeyChange(err error) error {
	if denied := explainDenial(err); denied != nil {
		return denied
	}
	switch _, undecided := errors.AsType[*client.UndecidedError](err); {
	case undecided:
		return exitError{fmt.Errorf("%w\nThe change may have been made: 'kestrel key list' shows it, and it is safe to repeat", err), exitUndecided}
	case errors.Is(err, client.ErrDeclined):
		return exitError{err, exitDeclined}
	case errors.Is(err, client.ErrNoSuchKey), errors.Is(err, client.ErrOldProtocol):
		return exitError{err, exitUsage}
	}
	return err
}

type keyAuthorizeCommand struct {
	PublicKey  keyName      `arg:"" help:"The key to add: its public half as 'kestrel key show' prints it, its address, or its file."`
	May        []string     `required:"" placeholder:"RIGHTS" help:"What it may sign: some of pay,refund,capture,manage,guard,payout, or all."`
	Limit      *units       `placeholder:"UNITS" help:"Its budget: the most that it may spend in each period, or without --per in all."`
	Per        budgetPeriod `placeholder:"PERIOD" help:"How often the budget starts afresh, such as 24h or 7d, counted from now; or month, for the calendar's in UTC."`
	MaxPayment *units       `placeholder:"UNITS" help:"The most that it may spend in one payment."`
	To         []account    `placeholder:"ADDRESS" help:"The only payees that it may pay, at most 16."`
	Expires    moment       `placeholder:"WHEN" help:"When it stops working: after a duration such as 30d, when a day such as 2027-06-30 begins in UTC, or at a time such as 2027-06-30T18:00:00Z."`
	keyChangeFlags
}

func (*keyAuthorizeCommand) Help() string {
	return `The account keeps its address. Use the new key with --from, as in 'kestrel pay --key PHONE.key --from ACCOUNT'. Authorizing a key again replaces what it may do. A key with all rights and no limits is an owner key.

A mandate is a payee's key that may pay only that payee: --may pay --to PAYEE --limit 9.99 --per month.`
}

// A budgetPeriod is a duration of whole seconds, or the name of one.
type budgetPeriod chain.Period

var periodNames = map[string]budgetPeriod{
	"hour": 3600, "day": 24 * 3600, "week": 7 * 24 * 3600, "month": budgetPeriod(chain.Monthly),
	"hourly": 3600, "daily": 24 * 3600, "weekly": 7 * 24 * 3600, "monthly": budgetPeriod(chain.Monthly),
}

func (p *budgetPeriod) UnmarshalText(text []byte) error {
	if *p = periodNames[string(text)]; *p != 0 {
		return nil
	}
	var length safeguard
	if err := length.UnmarshalText(text); err != nil {
		return fmt.Errorf("%w, or month", err)
	}
	if d := time.Duration(length); d%time.Second != 0 || d/time.Second >= time.Duration(chain.Monthly) {
		return fmt.Errorf("%q is not a period of whole seconds, such as 90s, 24h, 7d or month", text)
	}
	*p = budgetPeriod(time.Duration(length) / time.Second)
	return nil
}

// A moment is a time, or a duration from now.
type moment struct {
	at    time.Time
	after longDuration
}

func (m *moment) UnmarshalText(text []byte) error {
	if date, err := time.Parse(time.DateOnly, string(text)); err == nil {
		m.at = date
	} else if m.after.UnmarshalText(text) != nil && m.at.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is neither a duration such as 30d, nor a date or a time such as 2027-06-30T18:00:00Z", text)
	}
	return nil
}

// expiry is zero if no moment was given.
func (m *moment) expiry(now time.Time) (chain.Expiry, error) {
	at := m.at
	if m.after != 0 {
		at = now.Add(time.Duration(m.after))
	}
	switch {
	case at.IsZero():
		return 0, nil
	case !at.After(now) || !at.Before(chain.Never.Time()):
		return 0, UsageError(fmt.Errorf("--expires must lie between now and the year %d", chain.Never.Time().Year()))
	}
	return chain.ExpiryAt(at), nil
}

func (k *keyAuthorizeCommand) Validate() error {
	if k.Limit != nil && *k.Limit == 0 || k.MaxPayment != nil && *k.MaxPayment == 0 {
		return errors.New("a limit must be above zero. To keep a key from spending, give it neither the right to pay nor to refund")
	}
	if k.Per != 0 && k.Limit == nil {
		return errors.New("--per needs a --limit")
	}
	if len(k.May) == 0 {
		return nil // The parser says that it is missing.
	}
	_, err := k.grant()
	return err
}

func (k *keyAuthorizeCommand) grant() (chain.Grant, error) {
	rights, err := chain.ParseRights(k.May...)
	grant := chain.Grant{Rights: rights, Period: chain.Period(k.Per)}
	if k.Limit != nil {
		grant.Budget = chain.Amount(*k.Limit)
	}
	if k.MaxPayment != nil {
		grant.MaxPayment = chain.Amount(*k.MaxPayment)
	}
	for _, payee := range k.To {
		grant.Payees = append(grant.Payees, chain.Address(payee))
	}
	return grant, cmp.Or(err, grant.Check(), grant.CheckBound())
}

func (k *keyAuthorizeCommand) Run(ctx context.Context, out io.Writer) error {
	return k.change(ctx, out, func(ctx context.Context, c *client.Client, manager client.Signer, level chain.Level) (client.Receipt, error) {
		grant, _ := k.grant() // Validate has checked it.
		now, err := c.Time(ctx)
		if err == nil {
			grant.Expires, err = k.Expires.expiry(now)
		}
		if err != nil {
			return client.Receipt{}, err
		}
		return c.AuthorizeKey(ctx, manager, chain.Address(k.PublicKey), grant, level)
	})
}

type keyRevokeCommand struct {
	PublicKey keyName `arg:"" help:"The key to revoke: its public half, its address, or its file."`
	keyChangeFlags
}

func (*keyRevokeCommand) Help() string {
	return "The account's first key can be revoked too, once it has another owner key. The keys and the guardian that it has added go with it. " +
		"They stay if it revokes itself, or if a key that it added after them does. Holds that the key has placed stay open. After a theft, use 'kestrel key keep-only'."
}

func (k *keyRevokeCommand) Run(ctx context.Context, out io.Writer) error {
	return k.change(ctx, out, func(ctx context.Context, c *client.Client, manager client.Signer, level chain.Level) (client.Receipt, error) {
		return c.RevokeKey(ctx, manager, chain.Address(k.PublicKey), level)
	})
}
