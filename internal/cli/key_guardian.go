package cli

import (
	"context"
	"errors"
	"io"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

type keyGuardianCommand struct {
	Guardian account   `arg:"" optional:"" help:"The guardian's account, such as your processor's."`
	Delay    safeguard `default:"48h" placeholder:"DURATION" help:"How long you have to object to a recovery (default: ${default})."`
	None     bool      `help:"Remove the guardian."`
	keyChangeFlags
}

func (*keyGuardianCommand) Help() string {
	return "Name only someone you trust: unless you object within the delay, a guardian can take the account. While the account is stopped, this waits for the old guardian's delay, and then ends the stop."
}

func (k *keyGuardianCommand) Validate() error {
	if k.None == (k.Guardian != account{}) {
		return errors.New("give either a guardian's account, or --none")
	}
	return nil
}

func (k *keyGuardianCommand) Run(ctx context.Context, out io.Writer) error {
	return k.change(ctx, out, func(ctx context.Context, c *client.Client, owner client.Signer, level chain.Level) (client.Receipt, error) {
		return c.SetGuardian(ctx, owner, chain.Address(k.Guardian), time.Duration(k.Delay), level)
	})
}

type keyObjectCommand struct{ keyChangeFlags }

func (*keyObjectCommand) Help() string {
	return "A stop stays until the guardian ends it, or until 'kestrel key guardian' has replaced or removed the guardian."
}

func (k *keyObjectCommand) Run(ctx context.Context, out io.Writer) error {
	return k.change(ctx, out, func(ctx context.Context, c *client.Client, owner client.Signer, level chain.Level) (client.Receipt, error) {
		return c.CancelRecovery(ctx, owner, level)
	})
}

type keyStopCommand struct {
	Account account `arg:"" help:"The account that you are the guardian of."`
	keyChangeFlags
}

func (k *keyStopCommand) Run(ctx context.Context, out io.Writer) error {
	return k.change(ctx, out, func(ctx context.Context, c *client.Client, guardian client.Signer, level chain.Level) (client.Receipt, error) {
		return c.StopAccount(ctx, guardian, chain.Address(k.Account), level)
	})
}

type keyResumeCommand keyStopCommand

func (k *keyResumeCommand) Run(ctx context.Context, out io.Writer) error {
	return k.change(ctx, out, func(ctx context.Context, c *client.Client, guardian client.Signer, level chain.Level) (client.Receipt, error) {
		return c.ResumeAccount(ctx, guardian, chain.Address(k.Account), level)
	})
}

type keyRecoverCommand struct {
	Account   account `arg:"" help:"The account that you are the guardian of."`
	PublicKey keyName `arg:"" help:"The owner's new key: its public half, its address, or its file."`
	keyChangeFlags
}

func (*keyRecoverCommand) Help() string {
	return "Once the delay has passed, the new key takes the place of all the account's keys and mandates, and a stop ends. That needs no further command. Until then the old keys work, unless you stop the account."
}

func (k *keyRecoverCommand) Run(ctx context.Context, out io.Writer) error {
	return k.change(ctx, out, func(ctx context.Context, c *client.Client, guardian client.Signer, level chain.Level) (client.Receipt, error) {
		return c.RecoverAccount(ctx, guardian, chain.Address(k.Account), chain.Address(k.PublicKey), level)
	})
}
