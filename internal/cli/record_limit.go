package cli

import (
	"context"
	"errors"
	"io"

	"github.com/dustin/go-humanize"

	"kestrel/chain"
)

// A recordLimit is written as a size, such as 12GiB.
type recordLimit chain.RecordLimit

func (l *recordLimit) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if *l = recordLimit(size); err != nil || chain.RecordLimit(size).Check() != nil {
		return errors.New("want a whole number of MiB or GiB from 1MiB to 16GiB, such as 12GiB")
	}
	return nil
}

type draftRecordsCommand struct {
	Limit recordLimit `arg:"" help:"The most that they may take together, from 1MiB to 16GiB. Every node holds them in memory."`
	draftFlags
}

func (c *draftRecordsCommand) Run(ctx context.Context, out io.Writer) error {
	return c.draft(ctx, out, &chain.SetRecordLimit{Limit: chain.RecordLimit(c.Limit)})
}
