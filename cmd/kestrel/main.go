// Kestrel is a payments chain. This one program runs its nodes and its test
// networks, and pays and watches as a client. It holds flags and wiring only.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands is the command line. Each command has a file of its own.
type commands struct {
}

// Exit codes. Scripts rely on them.
const (
	exitFailure = 1
	exitUsage   = 2
)

// An exitError ends the program with a particular code.
type exitError struct {
	error
	code int
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop, and a second one kills.
	context.AfterFunc(ctx, stop)
	err := run(ctx, os.Args[1:])
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "kestrel:", err)
	if exit, ok := errors.AsType[exitError](err); ok {
		os.Exit(exit.code)
	}
	os.Exit(exitFailure)
}

func run(ctx context.Context, args []string, options ...kong.Option) error {
	parser := kong.Must(&commands{}, append([]kong.Option{
		kong.Name("kestrel"),
		kong.Description("A payments chain: paid within 300 ms, final within a second. Start with 'kestrel devnet'."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	}, options...)...)
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if err != nil {
		return exitError{fmt.Errorf("%w (see --help)", err), exitUsage}
	}
	return command.Run()
}
