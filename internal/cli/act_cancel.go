package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/admin"
	"kestrel/internal/state/actfile"
)

// loadSubmitter reads the file of a restart's submitter.
func loadSubmitter(path string, act *chain.Act) (actfile.Submitter, error) {
	submitter, err := actfile.LoadSubmitter(path, act)
	if err != nil {
		err = exitError{fmt.Errorf("this takes the key that was made with the restart's draft, in a file that can be written; name that with --submitter: %w", err), exitUsage}
	}
	return submitter, err
}

var errCancelled = exitError{errors.New("this restart has been cancelled. Run 'kestrel act cancel' again if any validator is still stopped for it"), exitDeclined}

type actCancelCommand struct {
	File      string        `arg:"" help:"The restart's file, with the operators' signatures."`
	Submitter string        `placeholder:"FILE" help:"The key that was made with its draft (default: the act's file with .key added)."`
	Timeout   time.Duration `default:"20s" help:"When to stop trying (default: ${default})."`
	appointmentFlags
	clientFlags
}

func (*actCancelCommand) Help() string {
	return "Name every validator with --node. Give it the key file that 'act submit' was given, and not an earlier copy: that file says whether the restart was sent. It erases the key in it.\n\n" +
		"Exit codes: 0 every node has been told; 3 the restart has been sent, and cannot be cancelled; 5 it is cancelled, but run this again for the nodes that were missed."
}

func (c *actCancelCommand) Run(ctx context.Context, out io.Writer) error {
	file, err := actfile.Load(c.File)
	if err != nil {
		return err
	}
	if _, ok := file.Act.Change.(*chain.Restart); !ok {
		return exitError{errors.New("only a restart can be cancelled. To cancel another act, have a different one use its version"), exitUsage}
	}
	appointments, err := c.load()
	if err != nil {
		return err
	}
	nodes, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer nodes.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	withdrawal, err := c.withdraw(ctx, nodes, file.Act)
	if errors.Is(err, errSent) {
		return exitError{fmt.Errorf("%w. Submit it again until the validators have taken it", err), exitDeclined}
	} else if err != nil {
		return err
	}
	told, err := admin.Of(nodes).WithdrawRestart(ctx, file.Act, withdrawal, appointments...)
	text := new(strings.Builder)
	for _, node := range told {
		if node.StoppedFor == 0 {
			fmt.Fprintf(text, "%s: not stopped for any restart\n", nodeURL(node.URL))
		} else {
			fmt.Fprintf(text, "%s: still stopped for another restart, of epoch %d\n", nodeURL(node.URL), node.StoppedFor)
		}
	}
	_, _ = io.WriteString(out, text.String()) // The exit code speaks of the nodes.
	if err != nil {
		return exitError{fmt.Errorf("the restart is cancelled, but these nodes have not been told, so run this again:\n%w", err), exitUndecided}
	}
	return nil
}

var errSent = errors.New("the restart has been sent, and cannot be cancelled")

// withdraw makes sure that the restart can never be completed, and returns the submitter's signature of that.
func (c *actCancelCommand) withdraw(ctx context.Context, nodes *client.Client, act *chain.Act) (withdrawal chain.Signature, err error) {
	keyFile := cmp.Or(c.Submitter, submitterFile(c.File))
	submitter, err := loadSubmitter(keyFile, act)
	if err == nil && !submitter.Sent && submitter.Withdrawal == nil {
		settle := actfile.Withdraw
		if admin.Of(nodes).RestartHasBegun(ctx, act) { // by way of a copy of the key
			settle = actfile.MarkSent
		}
		submitter, err = settle(keyFile, act)
	}
	switch {
	case err != nil:
		return withdrawal, err
	case submitter.Sent:
		return withdrawal, errSent
	}
	return *submitter.Withdrawal, nil
}
