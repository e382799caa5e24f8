package main

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"time"

	"kestrel/client"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
)

type tillStormCommand struct {
	URLs  []string  `name:"urls" required:"" help:"The nodes that each till lists."`
	CA    string    `required:"" type:"existingfile" help:"Their certificate."`
	Count int       `required:"" help:"How many tills."`
	At    time.Time `required:"" help:"When they connect."`
}

// Run prints the tills' waits, and keeps them connected until its input ends.
func (c *tillStormCommand) Run(ctx context.Context) error {
	trust, err := devnet.Trusting(c.CA)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin) // An error ends it too.
	}()
	err = json.NewEncoder(os.Stdout).Encode(load.Storm(ctx, client.Config{URLs: c.URLs, TLS: trust}, max(c.Count, 0), c.At))
	<-ctx.Done()
	return err
}
