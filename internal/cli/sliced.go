package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"kestrel/internal/node/daemon"
	"kestrel/internal/node/heap"
	"kestrel/internal/node/sliced"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/slicing"
)

type slicedCommand struct {
	Slices  []string      `required:"" placeholder:"ADDRESS" help:"The homes to follow, each by the address of its keeper. A number from 0 to 255 stands for all accounts whose address begins with that byte."`
	Parents []string      `required:"" placeholder:"URL" help:"Two read nodes or hubs, whose streams the node takes at once."`
	Retain  time.Duration `default:"1h" help:"How much history to keep; 0 keeps all."`
	trustFlags
	nodeFlags
}

func (*slicedCommand) Help() string { return settingsHelp }

func (c *slicedCommand) Run(ctx context.Context) error {
	ids := make([]slicing.ID, len(c.Slices))
	for i, text := range c.Slices {
		var err error
		if ids[i], err = slicing.ParseID(text); err != nil {
			return wrongSettings(fmt.Errorf("--slices: %w", err))
		}
	}
	if c.ReserveMemory != nil { // Its memory does not follow the chain's rate, so it takes none unasked.
		if err := c.manageHeap(ctx, 0, false, 100); err != nil {
			return err
		}
	} else {
		heap.StayWithin(heap.Total())
	}
	trust, err := c.trust()
	if err != nil {
		return wrongSettings(err)
	}
	trust = cmp.Or(trust, new(tls.Config))
	return c.runOn(ctx, genesis.LoadTerms, c.Retain, func(ctx context.Context, s daemon.Settings, files *reloadedFiles) error {
		token, err := c.renewableToken(files)
		if err != nil {
			return err
		}
		trust.Time = s.Now
		return sliced.Run(ctx, sliced.Config{Settings: s, Slices: slicing.NewSet(ids...), Parents: c.Parents, TLS: trust, Token: token})
	})
}
