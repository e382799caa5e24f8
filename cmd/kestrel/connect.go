package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"syscall"

	"kestrel/chain"
	"kestrel/client"
)

// clientFlags say which nodes a client command talks to.
type clientFlags struct {
	Node    []string   `env:"KESTREL_NODE" default:"http://127.0.0.1:7400" placeholder:"URL" help:"Nodes to use, the nearest first (default: ${default})."`
	ChainID chain.Hash `name:"chain-id" env:"KESTREL_CHAIN_ID" placeholder:"ID" help:"Refuse nodes that serve any other chain."`
}

func (f *clientFlags) connect(ctx context.Context) (*client.Client, error) {
	c, err := client.Connect(ctx, client.Config{URLs: f.Node, ChainID: f.ChainID})
	if errors.Is(err, syscall.ECONNREFUSED) {
		err = fmt.Errorf("%w\nStart a network with 'kestrel devnet', or name a node with --node", err)
	}
	return c, err
}

// units is an amount as people write it, such as 1.50.
type units chain.Amount

func (u *units) UnmarshalText(text []byte) error {
	amount, err := chain.ParseAmount(string(text))
	*u = units(amount)
	return err
}

// show prints one result: as a line of JSON if so asked, and else as the text.
func show(out io.Writer, asJSON bool, value any, text string) error {
	if asJSON {
		return json.NewEncoder(out).Encode(value)
	}
	_, err := io.WriteString(out, text)
	return err
}
