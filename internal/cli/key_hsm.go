package cli

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"golang.org/x/term"

	"kestrel/chain"
	"kestrel/internal/hsm"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/textfile"
)

// keysInHSMs holds the open ones by URI, so that a command asks for each PIN once.
var keysInHSMs sync.Map

// openInHSM returns nil unless a key is named by a URI, or by a file that holds one. The session lasts as long as the command.
func openInHSM(name string) (*hsm.Key, error) {
	if !hsm.IsURI(name) {
		text, _ := keyfile.ReadPrivate(name) // To load it as a key gives the same error.
		if name = string(text); !hsm.IsURI(name) {
			return nil, nil
		}
	}
	if key, ok := keysInHSMs.Load(name); ok {
		return key.(*hsm.Key), nil
	}
	uri, err := hsm.ParseURI(name)
	if err != nil {
		return nil, err
	}
	key, err := hsm.Open(uri, pinFor(uri))
	if err == nil {
		keysInHSMs.Store(name, key)
	}
	return key, err
}

// unlock asks for the PIN of a key in an HSM, so that no payment's time runs meanwhile.
func unlock(name string) error {
	held, err := openInHSM(name)
	if held == nil {
		return err
	}
	return held.Unlock()
}

func generateInHSM(name string, p256 bool) (*hsm.Key, error) {
	uri, err := hsm.ParseURI(name)
	if err != nil {
		return nil, err
	}
	return hsm.Generate(uri, pinFor(uri), p256)
}

func pinFor(uri hsm.URI) func() ([]byte, error) {
	return func() (pin []byte, err error) {
		switch {
		case uri.PINFile == "":
			pin, err = askForPIN()
		case keyfile.CheckPrivate(uri.PINFile) != nil: // The attribute may be the PIN itself.
			err = errors.New("pin-source must name a file that only its owner can read")
		default:
			pin, err = textfile.Read(uri.PINFile)
		}
		if pin = bytes.TrimRight(pin, "\r\n"); err == nil && len(pin) == 0 {
			err = errors.New("the PIN is empty, and was not tried")
		}
		return pin, err
	}
}

func askForPIN() ([]byte, error) {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
	if err != nil {
		return nil, errors.New("there is no terminal to ask for the HSM's PIN: add &pin-source=FILE to the key's URI")
	}
	defer terminal.Close()
	descriptor := int(terminal.Fd())
	before, err := term.GetState(descriptor)
	if err != nil {
		return nil, err
	}
	stopped, typed := make(chan os.Signal, 1), make(chan []byte, 1)
	signal.Notify(stopped, os.Interrupt, syscall.SIGTERM)
	defer signal.Stop(stopped)
	fmt.Fprint(terminal, "PIN of the HSM: ")
	defer fmt.Fprintln(terminal)
	go func() {
		pin, _ := term.ReadPassword(descriptor) // An empty one is refused.
		typed <- pin
	}()
	select {
	case pin := <-typed:
		return pin, nil
	case <-stopped:
		return nil, errors.Join(errors.New("no PIN was given"), term.Restore(descriptor, before))
	}
}

// An approver is a key that signs acts.
type approver struct {
	public chain.PublicKey
	sign   func(digest chain.Hash) (chain.Signature, error)
}

func loadApprover(name string) (approver, error) {
	held, err := openInHSM(name)
	if err != nil {
		return approver{}, err
	}
	if held == nil {
		key, err := keyfile.Load(name)
		return approver{key.Public(), func(digest chain.Hash) (chain.Signature, error) { return key.Sign(digest), nil }}, err
	}
	public, ok := held.Public().(ed25519.PublicKey)
	if !ok {
		return approver{}, errors.New("acts are signed with Ed25519 keys, and this one is P-256")
	}
	return approver{chain.PublicKey(public), func(digest chain.Hash) (signature chain.Signature, _ error) {
		signed, err := held.Sign(nil, digest[:], crypto.Hash(0))
		copy(signature[:], signed)
		return signature, err
	}}, nil
}

func (a approver) approve(act *chain.Act) error {
	signature, err := a.sign(act.Digest())
	if err != nil {
		return err
	}
	signed := *act
	signed.Approvals = []chain.Approval{{Key: a.public, Signature: signature}}
	return act.Combine(&signed)
}
