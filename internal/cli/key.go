package cli

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/hsm"
	"kestrel/internal/node/anchor"
	"kestrel/internal/state/keyfile"
)

type keyCommand struct {
	New       keyNewCommand       `cmd:"" help:"Make a key in a new file that only you can read, or in an HSM."`
	Show      keyShowCommand      `cmd:"" help:"Show a key's address and public half."`
	List      keyListCommand      `cmd:"" help:"Show an account's keys, what they may do, and its guardian."`
	Authorize keyAuthorizeCommand `cmd:"" help:"Let another key sign for your account, within limits."`
	Revoke    keyRevokeCommand    `cmd:"" help:"Take a key or a mandate off your account."`
	KeepOnly  keyKeepOnlyCommand  `cmd:"" help:"After a theft: remove every key and guardian but those that you name."`
	Guardian  keyGuardianCommand  `cmd:"" help:"Name who can stop your account and give it a new key, if you lose yours."`
	Object    keyObjectCommand    `cmd:"" help:"Cancel a recovery of your account."`
	Stop      keyStopCommand      `cmd:"" help:"As a guardian: stop an account's payments at once."`
	Resume    keyResumeCommand    `cmd:"" help:"As a guardian: end an account's stop, and cancel its recovery."`
	Recover   keyRecoverCommand   `cmd:"" help:"As a guardian: give an account a new key, after its delay."`
	Retire    keyRetireCommand    `cmd:"" help:"Put a validator's next key in place of its old one, once the validator will never need that again."`
}

type keyShowCommand struct {
	File string `arg:"" help:"The key file, or the pkcs11: URI of a key in an HSM."`
	JSON bool   `help:"Print JSON."`
}

type keyNewCommand struct {
	keyShowCommand
	P256   bool   `name:"p256" help:"Make a P-256 key, in PEM. It can sign payments, but not acts or blocks."`
	Anchor string `placeholder:"DIR" help:"For a validator's first key: also make its anchor, in a folder on a volume of its own."`
}

func (k *keyNewCommand) Run(out io.Writer) error {
	if k.Anchor != "" && (k.P256 || hsm.IsURI(k.File)) {
		return errors.New("--anchor is for a validator's key, which is an Ed25519 key in a file")
	}
	if hsm.IsURI(k.File) {
		return k.runInHSM(out)
	}
	if err := k.save(); err != nil {
		return err
	}
	return k.keyShowCommand.Run(out)
}

func (k *keyNewCommand) runInHSM(out io.Writer) error {
	held, err := generateInHSM(k.File, k.P256)
	if err != nil {
		return err
	}
	defer held.Close()
	key, public, err := payerOf(held)
	if err != nil {
		return err
	}
	return k.show(out, key, public)
}

func (k *keyNewCommand) save() error {
	if k.P256 {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			return err
		}
		return keyfile.SaveP256(k.File, key)
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	key := chain.NewKey(seed)
	if k.Anchor == "" {
		if err := keyfile.Save(k.File, key); err != nil {
			return err
		}
		_ = keyfile.BirthOf(k.File, key.Public()).Create() // Only a founder without an anchor needs it, and the operators can stand in for it.
		return nil
	}
	if err := checkAnchorPlace(k.Anchor, k.File); err != nil {
		return err
	}
	if err := keyfile.Save(k.File, key); err != nil {
		return err
	}
	if err := anchor.Create(k.Anchor, key.Public(), true); err != nil {
		return errors.Join(err, os.Remove(k.File))
	}
	return nil
}

func (k *keyShowCommand) Run(out io.Writer) error {
	key, public, err := loadPayerKey(k.File)
	if err != nil {
		return err
	}
	return k.show(out, key, public)
}

func (k *keyShowCommand) show(out io.Writer, key client.Signer, public []byte) error {
	return show(out, k.JSON, map[string]any{"address": key.Account().String(), "public_key": fmt.Sprintf("%#x", public)},
		fmt.Sprintf("address     %v\npublic key  %#x\n", key.Account(), public))
}

type keyRetireCommand struct {
	File string `arg:"" help:"The validator's key file. The new key is beside it, as FILE.next."`
	clientFlags
}

func (*keyRetireCommand) Help() string {
	return "Name the running validator with --node. Until its disk has the proof of the new key's epoch, the chain may need the old key to go on. " +
		"So this changes nothing, and exits with 6, unless the validator says that it has."
}

func (k *keyRetireCommand) Run(ctx context.Context, out io.Writer) error {
	next, err := keyfile.Load(keyfile.Next(k.File))
	if err != nil {
		return err
	}
	public := next.Public()
	if !slices.ContainsFunc(k.askAll(ctx), func(r nodeReport) bool { return r.Status != nil && r.Key != nil && *r.Key == public }) {
		return exitError{fmt.Errorf("nothing was changed: no validator that was asked holds its seat with the key %#x yet. It must be running, and the act must be final", public[:]), exitStale}
	}
	if err := k.checkHandedOver(ctx, public); err != nil {
		return exitError{fmt.Errorf("nothing was changed: %w", err), exitStale}
	}
	if err := keyfile.Retire(k.File); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "%s now holds the key %#x. Destroy every copy of the old one.\n", k.File, public[:])
	return err
}
