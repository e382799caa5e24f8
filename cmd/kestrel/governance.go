package main

import (
	"context"
	"fmt"
	"io"
	"strings"
)

type governanceCommand struct {
	JSON bool `help:"Print JSON, with amounts in millionths."`
	clientFlags
}

func (g *governanceCommand) Run(ctx context.Context, out io.Writer) error {
	c, err := g.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	answer, err := c.Governance(ctx)
	if err != nil {
		return err
	}
	state, network, text := answer.Governance, c.Network(), new(strings.Builder)
	fmt.Fprintf(text, "as of final block %d\nsupply     %v %s, of which %v from the genesis\nreserve    %v\n",
		answer.AsOf.Block, state.Supply, network.Currency, network.Supply, state.Reserve)
	fmt.Fprintf(text, "operators  %d, and an act needs %d\n", len(state.Operators), state.Threshold())
	for _, key := range state.Operators {
		fmt.Fprintf(text, "  %#x\n", key[:])
	}
	for _, issuer := range state.Issuers {
		fmt.Fprintf(text, "issuer     %v has %v outstanding, under a cap of %v\n", issuer.Address, issuer.Outstanding, issuer.Cap)
	}
	for _, v := range state.Versions {
		fmt.Fprintf(text, "version    %d of %q\n", v.Version, v.Subject)
	}
	return show(out, g.JSON, answer, text.String())
}
