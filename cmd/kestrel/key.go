package main

import (
	"crypto/rand"
	"fmt"
	"io"

	"kestrel/chain"
	"kestrel/internal/state/keyfile"
)

type keyCommand struct {
	New  keyNewCommand  `cmd:"" help:"Make a key in a new file that only you can read."`
	Show keyShowCommand `cmd:"" help:"Show a key's address and public half."`
}

type keyShowCommand struct {
	File string `arg:"" help:"The key file."`
	JSON bool   `help:"Print JSON."`
}

type keyNewCommand keyShowCommand

func (k *keyNewCommand) Run(out io.Writer) error {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	if err := keyfile.Save(k.File, chain.NewKey(seed)); err != nil {
		return err
	}
	return (*keyShowCommand)(k).Run(out)
}

func (k *keyShowCommand) Run(out io.Writer) error {
	key, err := keyfile.Load(k.File)
	if err != nil {
		return err
	}
	public := key.Public()
	return show(out, k.JSON, map[string]any{"address": public.Address(), "public_key": public},
		fmt.Sprintf("address     %v\npublic key  %#x\n", public.Address(), public[:]))
}
