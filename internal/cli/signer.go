package cli

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/keyfile"
)

// fromFlag is for every command that signs a payment.
type fromFlag struct {
	From *account `env:"KESTREL_ACCOUNT" placeholder:"ACCOUNT" help:"Sign for this account, which has authorized the key. By default it is the key's own."`
}

func (f *fromFlag) signer(keyFile string) (client.Signer, error) {
	key, _, err := loadPayerKey(keyFile)
	if err == nil {
		err = unlock(keyFile)
	}
	if err != nil || f.From == nil {
		return key, err
	}
	return client.OnBehalfOf(chain.Address(*f.From), key), nil
}

// withSigner loads the key, connects, and does a command's work within the timeout.
func (f *fromFlag) withSigner(ctx context.Context, keyFile string, nodes *clientFlags, timeout time.Duration, work func(context.Context, *client.Client, client.Signer) error) error {
	outliveOutput()
	signer, err := f.signer(keyFile)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c, err := nodes.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	return work(ctx, c, signer)
}

// loadPayerKey returns an Ed25519 or a P-256 key, from a file or in an HSM.
func loadPayerKey(name string) (_ client.Signer, public []byte, _ error) {
	switch held, err := openInHSM(name); {
	case err != nil:
		return nil, nil, err
	case held != nil:
		return payerOf(held)
	}
	return loadKeyFile(name)
}

func loadKeyFile(path string) (_ client.Signer, public []byte, _ error) {
	if key, err := keyfile.Load(path); err == nil {
		return key, new(key.Public())[:], nil
	} else if !errors.Is(err, keyfile.ErrPEM) {
		return nil, nil, err
	}
	key, err := keyfile.LoadP256(path)
	if err != nil {
		return nil, nil, err
	}
	return payerOf(key)
}

func payerOf(key crypto.Signer) (_ client.Signer, public []byte, _ error) {
	signer, err := client.NewSigner(key)
	if point, ok := key.Public().(*ecdsa.PublicKey); ok && err == nil {
		public, err = point.Bytes()
	} else {
		public, _ = key.Public().(ed25519.PublicKey)
	}
	return signer, public, err
}

// suggestFrom adds advice to an error that a forgotten --from would cause.
func (f *fromFlag) suggestFrom(err error) error {
	decline, declined := errors.AsType[*client.DeclinedError](err)
	if f.From == nil && (declined && decline.Receipt.Reason == chain.InsufficientFunds || errors.Is(err, client.ErrNotPayee)) {
		return fmt.Errorf("%w\nIf this key was added to another account, name that with --from", err)
	}
	return err
}

// explainDenial gives an error its exit code if it says that the key has no authority, and otherwise returns nil.
func explainDenial(err error) error {
	denial, denied := errors.AsType[*client.DeniedError](err)
	if !denied && !isKeyRefused(err) {
		return nil
	} else if denied && denial.ID != (chain.ID{}) {
		err = fmt.Errorf("%w\nThat is only the nodes' word, so what was sent may still execute until %s. Run this again, and do not settle it in another way before", err, denial.ID.Expiry().Time().UTC().Format(time.RFC3339))
	}
	return exitError{fmt.Errorf("%w\n'kestrel key list ACCOUNT' shows what each key may do", err), exitDenied}
}
