package cli

import (
	"context"
	"fmt"
	"io"

	"kestrel/internal/node/validator"
	"kestrel/internal/transport"
)

type diskCommand struct {
	Retire diskRetireCommand `cmd:"" help:"Mark a stopped validator's disk as old, before its key moves to another host."`
}

type diskRetireCommand struct {
	Data       string `required:"" placeholder:"DIR" help:"The stopped validator's data folder."`
	EndSealing bool   `help:"Go on even if too few other validators pledge for this one to seal again."`
}

func (*diskRetireCommand) Help() string {
	return "No data is removed. If a validator is started on this folder again, it treats the folder as an old copy, and catches up before it votes. " +
		"One without an anchor also loses its note of what it has pledged, so the command refuses unless the chain was sealing, and over two thirds of the validators are running without it."
}

func (c *diskRetireCommand) Run(ctx context.Context, out io.Writer) error {
	if !c.EndSealing {
		if err := validator.CheckRetirement(ctx, c.Data, transport.OS{}); err != nil {
			return fmt.Errorf("%w. Nothing was changed. Start it again until all validators seal, or adopt an anchor and move that: see docs/anchors.md. To go on anyway, add --end-sealing", err)
		}
	}
	if err := validator.RetireDisk(c.Data); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, "The disk is retired. The validator can now be started on another host.")
	return err
}
