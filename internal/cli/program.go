// Package cli holds the commands of the programs kestrel and kestreld, except those of the lab.
// It has flags and wiring only, and each command has a file of its own.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"kestrel/internal/node/monitor"
	"kestrel/internal/redact"
	"kestrel/internal/version"
)

// WalletCommands are for payers and shops. Only kestrel has them.
type WalletCommands struct {
	Pay        payCommand        `cmd:"" group:"Wallets and shops" help:"Pay, and see the payment become paid, locked and final."`
	Request    requestCommand    `cmd:"" group:"Wallets and shops" help:"Make the payment request for an order."`
	Tap        tapCommand        `cmd:"" group:"Wallets and shops" help:"Be a till, and take a simulated card."`
	Paid       paidCommand       `cmd:"" group:"Wallets and shops" help:"Say whether a payment request is paid."`
	Trace      traceCommand      `cmd:"" group:"Wallets and shops" help:"Show why a purchase was slow or refused, by what the nodes remember of it."`
	Receipt    receiptCommand    `cmd:"" group:"Wallets and shops" help:"Wait for a purchase or a request to be paid, and get the proof."`
	Balance    balanceCommand    `cmd:"" group:"Wallets and shops" help:"Show an account's balance."`
	Payout     payoutCommand     `cmd:"" group:"Wallets and shops" help:"Pay each row of a CSV file, at most once."`
	Watch      watchCommand      `cmd:"" group:"Wallets and shops" help:"Follow payments as they happen."`
	History    historyCommand    `cmd:"" group:"Wallets and shops" help:"List an account's payments, by date or by reference."`
	Totals     totalsCommand     `cmd:"" group:"Wallets and shops" help:"Add up an account's or a group's payments for each day."`
	Groups     groupsCommand     `cmd:"" group:"Wallets and shops" help:"List an index's groups of accounts."`
	Settlement settlementCommand `cmd:"" group:"Wallets and shops" help:"Close a day or a month: fees, net flows, and each issuer's position."`
	Capture    captureCommand    `cmd:"" group:"Wallets and shops" help:"Take all or part of a hold."`
	Cancel     cancelCommand     `cmd:"" group:"Wallets and shops" help:"Close a request that nobody has paid."`
	Release    releaseCommand    `cmd:"" group:"Wallets and shops" help:"Give up a hold."`
	Hold       holdCommand       `cmd:"" group:"Wallets and shops" help:"Show what has become of a hold."`
	Home       homeCommand       `cmd:"" group:"Wallets and shops" help:"Show or change the home through which a sliced node follows an account."`
	Refund     refundCommand     `cmd:"" group:"Wallets and shops" help:"Give back all or part of a payment."`
	Refunds    refundsCommand    `cmd:"" group:"Wallets and shops" help:"List the refunds of a payment."`
	Webhook    webhookCommand    `cmd:"" group:"Wallets and shops" help:"Manage an index's webhooks."`
	Statement  statementCommand  `cmd:"" group:"Wallets and shops" help:"Write an account's or a group's statements, as CSV or camt.053."`
}

// OperatorCommands run and administer a network. Both programs have them.
type OperatorCommands struct {
	Key        keyCommand        `cmd:"" group:"Everyone" help:"Make a key, or manage an account's keys, mandates and guardian."`
	Validators validatorsCommand `cmd:"" group:"Everyone" help:"List the present validators, verified from the genesis."`
	Status     statusCommand     `cmd:"" group:"Everyone" help:"Show whether nodes are current, and where they stand."`
	Frozen     frozenCommand     `cmd:"" group:"Everyone" help:"Say whether an account is frozen, and under which cases."`
	Completion completionCommand `cmd:"" group:"Everyone" help:"Print a completion script for a shell."`

	Genesis    genesisCommand    `cmd:"" group:"Operators" help:"Assemble a network's genesis from public keys and opening accounts."`
	Act        actCommand        `cmd:"" group:"Operators" help:"Draft, read, sign and submit an administrative act."`
	Governance governanceCommand `cmd:"" group:"Operators" help:"Show the operators, the supply of money and the issuers."`
	Token      tokenCommand      `cmd:"" group:"Operators" help:"Make a token or a login, for nodes and indexes that keep accounts private."`
	Validator  validatorCommand  `cmd:"" group:"Operators" help:"Run a validator."`
	Reader     readerCommand     `cmd:"" group:"Operators" help:"Run a read node."`
	Sliced     slicedCommand     `cmd:"" group:"Operators" help:"Run a small read node that follows only some homes' payments."`
	Resume     resumeCommand     `cmd:"" group:"Operators" help:"Begin a new chain, or resume one whose validators cannot prove their disks."`
	Anchor     anchorCommand     `cmd:"" group:"Operators" help:"Make or show the anchor by which a validator proves its disk."`
	Disk       diskCommand       `cmd:"" group:"Operators" help:"Say that a validator's disk is no longer current."`
	Compare    compareCommand    `cmd:"" group:"Operators" help:"Show how far each node's chain goes, and which side of a fork it is on."`
	Evidence   evidenceCommand   `cmd:"" group:"Operators" help:"Collect or check the proof that validators have signed for two chains."`
	Export     exportCommand     `cmd:"" group:"Operators" help:"Make the genesis of an ended chain's successor from a data folder."`
	Backup     backupCommand     `cmd:"" group:"Operators" help:"Copy a node's data folder, also while it runs."`
	Verify     verifyCommand     `cmd:"" group:"Operators" help:"Replay the chain from its genesis, and check all of it."`
	Index      indexCommand      `cmd:"" group:"Operators" help:"Run an index: payment history in an SQL database, with an HTTP API and webhooks."`
	IndexDrop  indexDropCommand  `cmd:"" group:"Operators" help:"Drop an index's payments from before a month."`
}

// Exit codes. Scripts rely on them.
const (
	exitFailure    = 1
	exitUsage      = 2
	exitDeclined   = 3
	exitExpired    = 4
	exitUndecided  = 5
	exitStale      = 6
	exitFalseChain = 7
	exitReplaced   = 8
	exitDenied     = 9
	// exitSettings takes the place of exitUsage for the commands that run as services. Go exits with 2
	// after a panic, and a supervisor must tell that from a mistake which no restart cures. It is EX_CONFIG of sysexits.h.
	exitSettings = 78
)

// An exitError ends the program with a particular code.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// UsageError marks a mistake on the command line, for which the program exits with 2.
func UsageError(err error) error { return exitError{err, exitUsage} }

// A Program is a set of commands under a name.
type Program struct {
	Name, Description string
	// Commands points to a struct in the form that the parser, kong, reads.
	Commands any
}

// Main runs the command that the process's arguments name, and exits if it fails.
func (p Program) Main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop, and a second one kills.
	context.AfterFunc(ctx, stop)
	err := explainEnd(p.run(withTerminal(ctx), os.Args[1:], os.Stdout))
	if err == nil {
		return
	}
	p.report(os.Stderr, err)
	if exit, ok := errors.AsType[exitError](err); ok {
		os.Exit(exit.code)
	}
	os.Exit(exitFailure)
}

func (p Program) report(out io.Writer, err error) {
	if _, ok := errors.AsType[serviceError](err); ok {
		queue := monitor.NewLogQueue(out)
		defer queue.Flush()
		out = queue
	}
	_, _ = fmt.Fprintln(out, p.Name+":", redact.Text(err.Error())) // There is nowhere else to say it.
}

func (p Program) run(ctx context.Context, args []string, stdout io.Writer) (err error) {
	var everywhere struct {
		Version kong.VersionFlag `help:"Print the program's version."`
	}
	var keys readKeys
	parser := kong.Must(p.Commands, append(keys.mappers(),
		kong.Embed(&everywhere),
		kong.Vars{"version": p.Name + " " + version.Current().String()},
		kong.Name(p.Name),
		kong.Description(p.Description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.PostBuild(nameVariables),
		kong.PostBuild(trimLists),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(stdout, (*io.Writer)(nil)),
	)...)
	if len(args) == 0 {
		args = []string{"--help"}
	} else if args[0] == "help" {
		args = slices.Concat(args[1:], []string{"--help"})
	}
	command, err := parse(parser, args)
	if err != nil {
		err = fmt.Errorf("%w (see --help)", err)
		if slices.ContainsFunc(parser.Model.Children, func(c *kong.Node) bool { return c.Name == args[0] && isService(c) }) {
			return wrongSettings(err)
		}
		return exitError{err, exitUsage}
	}
	if isService(command.Selected()) {
		// SIGHUP asks a service to reload, and must not end one that has nothing to reload.
		hangups := make(chan os.Signal, 1)
		signal.Notify(hangups, syscall.SIGHUP)
		defer signal.Stop(hangups)
		outliveOutput()
		defer func() {
			if err != nil {
				err = serviceError{err}
			}
		}()
	}
	ctx = context.WithValue(ctx, argumentsKey{}, args)
	command.BindTo(keys.addTo(ctx, args), (*context.Context)(nil))
	return explainForbidden(command.Run())
}

// parse first refuses text that is not UTF-8. The parser would replace its bytes, and so make two references or two files' names one.
func parse(parser *kong.Kong, args []string) (*kong.Context, error) {
	if i := slices.IndexFunc(args, func(arg string) bool { return !utf8.ValidString(arg) }); i >= 0 {
		return nil, fmt.Errorf("argument %d is not UTF-8", i+1)
	}
	for _, variable := range os.Environ() {
		if name, value, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "KESTREL_") && !utf8.ValidString(value) {
			return nil, fmt.Errorf("%s is not UTF-8", name)
		}
	}
	parsed, err := parser.Parse(args)
	if err != nil {
		return nil, err
	}
	return parsed, cmp.Or(checkFilled(parsed, args), checkOnce(parsed))
}

// outliveOutput is for a service, or a command whose exit code speaks of money. A closed pipe then fails its writes, and does not end it.
func outliveOutput() { signal.Ignore(syscall.SIGPIPE) }

// bestEffort ignores a writer's failures.
type bestEffort struct{ io.Writer }

func (w bestEffort) Write(text []byte) (int, error) {
	_, _ = w.Writer.Write(text)
	return len(text), nil
}
