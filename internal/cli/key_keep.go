package cli

import (
	"context"
	"fmt"
	"io"

	"kestrel/chain"
	"kestrel/client"
)

type keyKeepOnlyCommand struct {
	Keys     []keyName `arg:"" optional:"" name:"keys" help:"The keys to keep beside the one that signs: their public halves, addresses or files."`
	Guardian *account  `placeholder:"ADDRESS" help:"The guardian to keep. Without this, the account is left with none."`
	keyChangeFlags
}

func (*keyKeepOnlyCommand) Help() string {
	return `Use it after a theft, with an owner key that the thief does not have. Every other key, mandate and guardian goes, and so does any pending recovery or change of guardian. Holds stay open.

A thief may have raised the rights of a key that you keep, so check the list that it prints. While the account is stopped, a guardian goes only after its delay.`
}

func (k *keyKeepOnlyCommand) Run(ctx context.Context, out io.Writer) error {
	return k.change(ctx, out, func(ctx context.Context, c *client.Client, owner client.Signer, level chain.Level) (client.Receipt, error) {
		var kept client.Keys
		if len(k.Keys) > 0 || k.Guardian != nil {
			present, err := c.Keys(client.ReadAs(ctx, owner), owner.Account(), chain.Provisional)
			if err != nil {
				return client.Receipt{}, err
			}
			if kept, err = k.choose(&present); err != nil {
				return client.Receipt{}, exitError{fmt.Errorf("%w, so nothing was changed. It has:\n%s", err, describeKeys(&present)), exitUsage}
			}
		}
		return c.KeepOnlyKeys(ctx, owner, kept.Keys, kept.Guardian, level)
	})
}

// choose refuses a name that the account lacks, since a typing mistake would remove the key that was meant.
func (k *keyKeepOnlyCommand) choose(present *client.Keys) (kept client.Keys, _ error) {
	for _, name := range k.Keys {
		key, found := present.Find(chain.Address(name))
		if !found {
			return kept, fmt.Errorf("the account has no key %v", chain.Address(name))
		}
		kept.Keys = append(kept.Keys, key)
	}
	if k.Guardian != nil {
		if kept.Guardian = present.Guardian; kept.Guardian.Account != chain.Address(*k.Guardian) {
			return kept, fmt.Errorf("the account's guardian is not %v", chain.Address(*k.Guardian))
		}
	}
	return kept, nil
}
