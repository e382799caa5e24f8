package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/wait"
)

const (
	// lookUpPatience is how long a node may take to say whether some accounts are in use.
	// A script has nobody to ask instead, so it waits out a short halt.
	lookUpPatience, scriptPatience = 5 * time.Second, 30 * time.Second
	// doubtsShown is how many addresses one question lists.
	doubtsShown = 10
)

// A terminal is where a person can be asked. A command's context has one only if somebody is there.
type terminal struct {
	answers   io.Reader
	questions io.Writer
}

type (
	terminalKey  struct{}
	argumentsKey struct{}
)

func withTerminal(ctx context.Context) context.Context {
	if !term.IsTerminal(int(os.Stdin.Fd())) || !term.IsTerminal(int(os.Stderr.Fd())) {
		return ctx
	}
	return context.WithValue(ctx, terminalKey{}, &terminal{os.Stdin, os.Stderr})
}

var errNotConfirmed = exitError{errors.New("the payee was not confirmed, so nothing was done"), exitUsage}

// payeeFlag is for every command that names somebody to be paid.
type payeeFlag struct {
	NewPayees bool `env:"KESTREL_NEW_PAYEES" help:"Take addresses that have no checksum and are not known to hold money. Without this a terminal is asked, and a script is refused."`
}

// confirmPayees is confirmUnchecked for those of the payees that the command line spells without a checksum.
// A request counts only at a terminal, since a script does not type one.
func (f *payeeFlag) confirmPayees(ctx context.Context, nodes *clientFlags, parts []chain.Part, payees ...chain.Address) error {
	for _, part := range parts {
		payees = append(payees, part.Payee)
	}
	args, _ := ctx.Value(argumentsKey{}).([]string)
	if ctx.Value(terminalKey{}) == nil {
		args = slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return strings.Contains(strings.ToLower(arg), "kestrel:") })
	}
	return f.confirmUnchecked(ctx, nodes, slices.DeleteFunc(payees, func(payee chain.Address) bool {
		plain := strings.ToLower(payee.String())
		return plain == payee.String() || !slices.ContainsFunc(args, func(arg string) bool { return strings.Contains(arg, plain) })
	}))
}

// confirmUnchecked takes addresses that came without a checksum, since a typo gives an account that nobody owns. At a terminal, it asks about
// those that are not known to hold money. Elsewhere it refuses them. Call it before any timeout begins.
func (f *payeeFlag) confirmUnchecked(ctx context.Context, nodes *clientFlags, payees []chain.Address) error {
	if len(payees) == 0 || f.NewPayees {
		return nil
	}
	at, attended := ctx.Value(terminalKey{}).(*terminal)
	patience := scriptPatience
	if attended {
		patience = lookUpPatience
	}
	doubted, unknown := nodes.unused(ctx, payees, patience)
	if len(doubted) == 0 || errors.Is(unknown, client.ErrEnded) { // An ended chain pays nobody.
		return nil
	} else if unknown != nil && !attended && !isWithheld(unknown) {
		return fmt.Errorf("checking the addresses that have no checksum: %w", unknown)
	}
	question := "These addresses have no checksum, and hold no money:\n"
	if unknown != nil {
		question = "These addresses have no checksum, and no node has said that they hold money:\n"
	}
	for _, payee := range doubted[:min(len(doubted), doubtsShown)] {
		question += fmt.Sprintf("  %#x\n", payee[:]) // A checksum would vouch for a typo.
	}
	if len(doubted) > doubtsShown {
		question += fmt.Sprintf("  and %d more\n", len(doubted)-doubtsShown)
	}
	if !attended {
		return exitError{fmt.Errorf("%w\n%sIf a digit is wrong, the money is lost. Write them with their checksums, or give --new-payees", errNotConfirmed, question), exitUsage}
	} else if !at.confirm(ctx, question+"If a digit is wrong, the money is lost. Go on? [y/N] ") {
		return errNotConfirmed
	}
	return nil
}

// unused leaves out the accounts that own money. With an error, some of the rest may do so too.
func (f *clientFlags) unused(ctx context.Context, accounts []chain.Address, patience time.Duration) (unused []chain.Address, _ error) {
	connecting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, err := f.connect(connecting)
	if err != nil {
		return accounts, err
	}
	defer c.Close()
	for len(accounts) > 0 {
		some := accounts[:min(len(accounts), api.MaxBalances)]
		owned, err := ownedBy(ctx, c, some, patience)
		if err != nil {
			return append(unused, accounts...), err
		}
		for i, account := range some {
			if owned[i] == 0 {
				unused = append(unused, account)
			}
		}
		accounts = accounts[len(some):]
	}
	return unused, nil
}

func ownedBy(ctx context.Context, c *client.Client, accounts []chain.Address, patience time.Duration) ([]chain.Amount, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		balances, err := c.Balances(ctx, accounts)
		if err == nil || isWithheld(err) || errors.Is(err, client.ErrEnded) || !wait.For(ctx, chain.SlotDuration) {
			return balances.Owned, err
		}
	}
}

// isWithheld reports whether the nodes will not tell this caller, or do not have the accounts.
func isWithheld(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && (refusal.Data.Retry == api.RetryNever || refusal.Code == api.CodeUnauthorized || refusal.Code == api.CodePruned)
}

func (t *terminal) confirm(ctx context.Context, question string) bool {
	_, _ = io.WriteString(t.questions, question) // Nobody says yes to a question that was not shown.
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(t.answers).ReadString('\n')
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case word := <-answer:
		return word == "y" || word == "yes"
	case <-ctx.Done():
		return false
	}
}

// addresses returns the account, unless it is nil.
func (a *account) addresses() []chain.Address {
	if a == nil {
		return nil
	}
	return []chain.Address{chain.Address(*a)}
}
