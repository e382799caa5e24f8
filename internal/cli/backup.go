package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"kestrel/internal/node/validator"
)

type backupCommand struct {
	Data string   `required:"" placeholder:"DIR" help:"The data folder of a node, which may be running."`
	Out  string   `required:"" placeholder:"DIR" help:"The new folder to make."`
	Rate byteSize `default:"200MB" placeholder:"SIZE" help:"Copy at most so much a second; 0 is no limit (default: ${default})."`
}

func (*backupCommand) Help() string {
	return "The backup is a data folder as of one moment. It holds no key, and 'verify --data' checks it. To restore it, put a copy in the place of a stopped node's folder. " +
		"A validator takes it for an old disk, and catches up before it votes. History that an archive has moved to its bucket stays there."
}

func (c *backupCommand) Run(ctx context.Context, out io.Writer) error {
	size, err := validator.Backup(ctx, c.Data, c.Out, uint64(c.Rate))
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Copied %s to %s. Check it with 'verify --data' before you remove an older backup.\n", humanize.Bytes(uint64(size)), c.Out)
	return err
}
