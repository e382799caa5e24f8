package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type watchCommand struct {
	Accounts []account  `arg:"" optional:"" help:"Show what these accounts (addresses or key files) pay and are paid. Without any, show the chain's partial blocks."`
	Cursor   api.Cursor `placeholder:"CURSOR" help:"Carry on after the event that had this cursor."`
	JSON     bool       `help:"Print every event, with its cursor, as a line of JSON."`
	clientFlags
}

func (w *watchCommand) Run(ctx context.Context, out io.Writer) error {
	c, err := w.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	params := api.SubscribeParams{Cursor: w.Cursor}
	for _, a := range w.Accounts {
		params.Accounts = append(params.Accounts, chain.Address(a))
	}
	commentary := commentator{blocks: len(w.Accounts) == 0}
	if commentary.blocks && !w.JSON {
		params.NoReceipts, params.Signed = true, true
	}
	if !w.JSON {
		_, _ = fmt.Fprintf(out, "Watching chain %q. Ctrl-C stops.\n", c.Network().Name) // The next line would fail too.
	}
	for event, err := range c.Follow(ctx, params) {
		if err == nil || errors.Is(err, client.ErrReset) {
			params.Cursor = event.Cursor
			err = show(out, w.JSON, event, commentary.describe(&event))
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	if w.JSON || params.Cursor == "" {
		return nil
	}
	_, err = fmt.Fprintf(out, "\nTo carry on from here, add --cursor %s\n", params.Cursor)
	return err
}

// A commentator puts events into words.
type commentator struct {
	// blocks says to speak of partial blocks instead of payments.
	blocks bool
	stale  bool
	// open holds the payments that have been shown and are not final yet.
	open []api.Receipt
	// locked is the seq up to which they have been called locked.
	locked uint64
}

func (c *commentator) describe(event *api.Event) string {
	var text strings.Builder
	at := event.Position
	say := func(word, format string, args ...any) {
		fmt.Fprintf(&text, "%8d.%d  %-9s %s\n", at.Block, at.Part, word, fmt.Sprintf(format, args...))
	}
	if event.Stale != c.stale {
		c.stale = event.Stale
		if event.Late {
			say("stale", "these events are over two seconds old")
		} else if c.stale {
			say("stale", "no current node is in reach")
		} else {
			say("current", "following the chain again")
		}
	}
	switch {
	case event.Type == api.EventReset:
		c.open = nil
		say("reset", "the nodes no longer have the events before this; what was not final is in doubt")
	case !c.blocks:
		c.describePayments(event, say)
	case event.Header != nil:
		say("partial", "%d payments, proposed by validator %d", event.Header.Count, event.Header.Proposer())
	case event.Type == api.EventFinal:
		say("final", "%v", at.Hash)
	case event.Type == api.EventRevoked:
		say("revoked", "everything after this")
	}
	return text.String()
}

func (c *commentator) describePayments(event *api.Event, say func(word, format string, args ...any)) {
	mention := func(word string, r *api.Receipt) {
		why := ""
		if r.Reason != 0 {
			why = ": " + r.Reason.Explain()
		}
		for leg := range r.LegsToShow() {
			var about []string
			if leg.Type == chain.Moved || !r.Details.IsZero() {
				about = append(about, fmt.Sprintf("%v → %v  %q", leg.From, leg.To, r.Reference))
			}
			if describe := r.Kind().Describe; describe != nil {
				about = append(about, describe(&r.Receipt))
			}
			say(word, "%12v  %s%s", leg.Amount, strings.Join(about, "  "), why)
		}
	}
	if event.Incomplete {
		say("revoked", "everything shown after this")
	}
	for _, r := range event.Receipts {
		switch {
		case !r.Outcome.Settles():
		case event.Type == api.EventRevoked:
			mention("revoked", &r)
		case r.Outcome == chain.Paid:
			mention(successWord(&r.Purchase), &r)
			c.open = append(c.open, r)
		default:
			mention(r.Outcome.String(), &r)
		}
	}
	c.open = slices.DeleteFunc(c.open, func(r api.Receipt) bool {
		if event.Type == api.EventLocked && c.locked < r.Seq && r.Seq <= event.Position.Seq {
			mention("locked", &r)
		}
		final := event.Type == api.EventFinal && r.Seq <= event.Position.Seq
		if final {
			mention("final", &r)
		}
		return final || event.Type == api.EventRevoked && r.Seq > event.Position.Seq
	})
	if event.Type == api.EventLocked {
		c.locked = event.Position.Seq
	}
}
