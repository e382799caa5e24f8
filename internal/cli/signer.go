package cli

import (
	"errors"
	"fmt"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/keyfile"
)

// fromFlag is for every command that signs a payment.
type fromFlag struct {
	From *account `env:"KESTREL_ACCOUNT" placeholder:"ACCOUNT" help:"Sign for this account, which has authorized the key. By default it is the key's own."`
}

func (f *fromFlag) signer(keyFile string) (client.Signer, error) {
	key, err := keyfile.Load(keyFile)
	if err != nil || f.From == nil {
		return key, err
	}
	return client.OnBehalfOf(chain.Address(*f.From), key), nil
}

// explainDenial gives an error its exit code if it says that the key has no authority, and otherwise returns nil.
func explainDenial(err error) error {
	if _, denied := errors.AsType[*client.DeniedError](err); !denied {
		return nil
	}
	return exitError{fmt.Errorf("%w\n'kestrel key list ACCOUNT' shows what each key may do", err), exitDenied}
}
