// Package demo connects the short examples to 'kestrel devnet'.
package demo

import (
	"context"
	"crypto/rand"
	"io"
	"log"
	"os"

	"kestrel/chain"
	"kestrel/client"
)

// An Example spends from a funded account, and tells its story to a writer.
type Example func(ctx context.Context, kestrel *client.Client, index *client.Index, funded chain.PrivateKey, out io.Writer) error

// Main runs an example with the key file that the command line names.
func Main(example Example) {
	if len(os.Args) != 2 {
		log.Fatal("give the key file of a funded account, as 'kestrel devnet' prints one")
	}
	if err := run(context.Background(), example, os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, example Example, keyFile string) error {
	funded, err := client.LoadKey(keyFile)
	if err != nil {
		return err
	}
	kestrel, err := client.Connect(ctx, client.Config{URLs: []string{"http://127.0.0.1:7400"}})
	if err != nil {
		return err
	}
	defer kestrel.Close()
	return example(ctx, kestrel, &client.Index{URL: "http://127.0.0.1:7600"}, funded, os.Stdout)
}

// NewKey returns the key of a new account. A real one would be kept in a file.
func NewKey() chain.PrivateKey {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	return chain.NewKey(seed)
}
