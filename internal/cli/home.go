package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/chain"
	"kestrel/client"
)

type homeCommand struct {
	Show   homeShowCommand   `cmd:"" help:"Say which home an account has."`
	Admit  homeAdmitCommand  `cmd:"" help:"Let accounts join the home that you keep."`
	Join   homeJoinCommand   `cmd:"" help:"Move your account to a home that has admitted it."`
	Leave  homeLeaveCommand  `cmd:"" help:"Take your account out of its home."`
	Remove homeRemoveCommand `cmd:"" help:"Take accounts out of the home that you keep, or take their admission back."`
}

func (*homeCommand) Help() string {
	return "A home gathers accounts, so that a sliced node can follow just their payments. It is named by the account of its keeper, who sees all those payments."
}

type homeShowCommand struct {
	Account account       `arg:"" help:"The account's address, or its key file."`
	Timeout time.Duration `default:"30s" help:"How long to keep trying."`
	JSON    bool          `help:"Print the answer as JSON."`
	clientFlags
}

func (h *homeShowCommand) Run(ctx context.Context, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, h.Timeout)
	defer cancel()
	c, err := h.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	report := struct {
		Account chain.Address `json:"account"`
		Home    chain.Address `json:"home,omitzero"`
	}{Account: chain.Address(h.Account)}
	if report.Home, err = c.Home(ctx, report.Account, chain.Final); err != nil {
		return err
	} else if report.Home == (chain.Address{}) {
		return show(out, h.JSON, report, fmt.Sprintf("%v has no home.\n", report.Account))
	}
	return show(out, h.JSON, report, fmt.Sprintf("%v has the home of %v.\n", report.Account, report.Home))
}

type homeAdmitCommand struct {
	Accounts []account `arg:"" help:"Their addresses. Each then has seven days to run 'kestrel home join'."`
	keyChangeFlags
}

func (h *homeAdmitCommand) Run(ctx context.Context, out io.Writer) error {
	return h.changeHomes(ctx, out, (*client.Client).AdmitToHome, h.Accounts)
}

type homeRemoveCommand struct {
	Accounts []account `arg:"" help:"Their addresses."`
	keyChangeFlags
}

func (h *homeRemoveCommand) Run(ctx context.Context, out io.Writer) error {
	return h.changeHomes(ctx, out, (*client.Client).RemoveFromHome, h.Accounts)
}

type homeJoinCommand struct {
	Keeper account `arg:"" help:"The address of the home's keeper. Your own needs no admission."`
	keyChangeFlags
}

func (h *homeJoinCommand) Run(ctx context.Context, out io.Writer) error {
	return h.changeHomes(ctx, out, (*client.Client).SetHome, []account{h.Keeper})
}

type homeLeaveCommand struct{ keyChangeFlags }

func (h *homeLeaveCommand) Run(ctx context.Context, out io.Writer) error {
	return h.changeHomes(ctx, out, (*client.Client).SetHome, []account{{}})
}

type homeChanger func(*client.Client, context.Context, client.Signer, chain.Address, chain.Level) (client.Receipt, error)

// homeChangesAtOnce lets a processor admit its shops in a few seconds.
const homeChangesAtOnce = 256

// changeHomes makes one change for each other account, and prints those that were made. It begins no more after a failure.
func (f *keyChangeFlags) changeHomes(ctx context.Context, out io.Writer, change homeChanger, others []account) error {
	return f.withSigner(ctx, f.Key, &f.clientFlags, f.Timeout, func(ctx context.Context, c *client.Client, signer client.Signer) error {
		receipts := make([]client.Receipt, len(others))
		group, failed := errgroup.WithContext(ctx)
		group.SetLimit(homeChangesAtOnce)
		for i, other := range others {
			group.Go(func() error {
				if i > 0 && failed.Err() != nil {
					return context.Cause(failed)
				}
				receipt, err := change(c, ctx, signer, chain.Address(other), chain.Level(f.Wait))
				if err == nil {
					receipts[i] = receipt
				} else if len(others) > 1 {
					err = fmt.Errorf("for %v: %w", chain.Address(other), err)
				}
				return err
			})
		}
		err := group.Wait()
		made, text := []client.Receipt{}, new(strings.Builder)
		for _, r := range receipts {
			if r.Level != 0 {
				made = append(made, r)
				fmt.Fprintf(text, "Done in block %d (%v): %s.\n", r.Block, r.Level, r.Kind().Describe(&r.Receipt.Receipt))
			}
		}
		_ = show(out, f.JSON, made, text.String()) // The exit code speaks of the changes.
		return explainHomeChange(f.suggestFrom(err))
	})
}

func explainHomeChange(err error) error {
	if _, undecided := errors.AsType[*client.UndecidedError](err); undecided && explainDenial(err) == nil {
		return exitError{fmt.Errorf("%w\nThe change may have been made: 'kestrel home show' shows a home, and it is safe to repeat", err), exitUndecided}
	} else if errors.Is(err, client.ErrExpired) {
		return exitError{err, exitExpired}
	}
	return explainKeyChange(err)
}
