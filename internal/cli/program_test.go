package cli

import (
	"context"
	"io"
)

// commands are all those of this package.
type commands struct {
	WalletCommands
	OperatorCommands
}

func run(ctx context.Context, args []string, stdout io.Writer) error {
	return Program{Name: "kestrel", Commands: &commands{}}.run(ctx, args, stdout)
}
