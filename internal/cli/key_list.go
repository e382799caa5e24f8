package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type keyListCommand struct {
	Account account `arg:"" help:"An address, or the file of the account's first key."`
	Level   level   `default:"provisional" placeholder:"LEVEL" help:"Show the keys as they are provisionally, locked, final or sealed (default: ${default})."`
	JSON    bool    `help:"Print JSON, with amounts in millionths."`
	clientFlags
}

func (k *keyListCommand) Run(ctx context.Context, out io.Writer) error {
	c, err := k.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, haltPatience)
	defer cancel()
	keys, err := c.Keys(ctx, chain.Address(k.Account), chain.Level(k.Level))
	if errors.Is(err, client.ErrNoTime) || errors.Is(err, client.ErrStale) {
		return exitError{err, exitStale}
	} else if err != nil {
		return err
	}
	return show(out, k.JSON, keys, describeKeys(&keys))
}

func describeKeys(keys *client.Keys) string {
	when := func(e chain.Expiry) string { return e.Time().UTC().Format(time.RFC3339) }
	var text strings.Builder
	fmt.Fprintf(&text, "account   %v\n", keys.Account)
	for _, key := range keys.Keys {
		fmt.Fprintf(&text, "key       %v  %s", key.Key, key.Describe())
		if key.Budget != 0 {
			fmt.Fprintf(&text, " (%v spent since %s, %v left)", key.Spent, when(key.Since), key.Left())
		}
		text.WriteByte('\n')
	}
	if guardian := keys.Guardian; guardian != (chain.Guardian{}) {
		fmt.Fprintf(&text, "guardian  %v  with a delay of %v\n", guardian.Account, chain.Period(guardian.DelaySeconds))
	}
	if keys.Stopped {
		text.WriteString("The guardian has stopped the account's payments.\n")
	}
	if keys.RecoveryDue != 0 {
		fmt.Fprintf(&text, "At %s the key %v takes the place of all others, unless the owner runs 'kestrel key object'.\n", when(keys.RecoveryDue), keys.RecoveryKey)
	}
	if keys.NextGuardianDue != 0 {
		change := chain.KeyChange{Action: chain.SetGuardian, Guardian: keys.NextGuardian}
		fmt.Fprintf(&text, "At %s the stop ends, and this takes effect: %s.\n", when(keys.NextGuardianDue), change.Describe())
	}
	return text.String()
}

// keyNote says in a history's column of states which key was changed, and which signed.
func keyNote(p *api.IndexedPayment) (note string) {
	if _, cancels := p.Cancels(); cancels || p.IsKeyChange() || p.IsHomeChange() {
		note = " " + p.Kind().Name
	}
	if key := p.KeyChange().Key; key != (chain.Address{}) {
		note += fmt.Sprintf(" %.10v…", key)
	}
	if p.HasSigner() {
		note += fmt.Sprintf(" by key %.10v…", p.Signer)
	}
	return note
}
