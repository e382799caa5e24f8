package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

type traceCommand struct {
	ID   paymentID `arg:"" help:"A purchase's id, as 'kestrel pay' prints it."`
	JSON bool      `help:"Print each node's answers as JSON."`
	clientFlags
}

func (*traceCommand) Help() string {
	return `It asks every node of --node at once, so name those that the wallet uses, its lanes' validators and the shop's read nodes. Times are by each node's own clock, and a node forgets its sends when it restarts.

This is the nodes' word. Only 'kestrel receipt' proves whether the purchase was paid.`
}

// A nodeTrace is what one node says of a purchase. Either answer may be missing, and Error then says why.
type nodeTrace struct {
	Node    string       `json:"node"`
	Payment *api.Payment `json:"payment,omitempty"`
	Trace   *api.Trace   `json:"trace,omitempty"`
	Error   string       `json:"error,omitempty"`
}

func (t *traceCommand) Run(ctx context.Context, out io.Writer) error {
	id, nodes := chain.ID(t.ID), make([]nodeTrace, len(t.Node))
	failures := t.eachNode(ctx, func(ctx context.Context, i int) error { return t.ask(ctx, t.Node[i], id, &nodes[i]) })
	for i, failure := range failures {
		if nodes[i].Node = fmt.Sprint(nodeURL(t.Node[i])); failure != nil {
			nodes[i].Error = failure.Error()
		}
	}
	if err := show(out, t.JSON, map[string]any{"id": id, "nodes": nodes}, describeTrace(id, nodes)); err != nil {
		return err
	}
	if !slices.ContainsFunc(nodes, func(n nodeTrace) bool { return n.Trace != nil }) {
		return errors.New("no node has answered")
	}
	return nil
}

// ask goes on if the node cannot say what became of the purchase, since a node in trouble is the one that refuses.
func (t *traceCommand) ask(ctx context.Context, url string, id chain.ID, into *nodeTrace) error {
	params := api.TraceParams{ID: id}
	unknown := t.call(ctx, url, api.MethodPayment, api.PaymentParams{ID: id}, &into.Payment)
	if _, answered := errors.AsType[*api.Error](unknown); unknown != nil && !answered {
		return unknown
	} else if into.Payment != nil && into.Payment.Receipt != nil {
		params.Seq = into.Payment.Receipt.Seq
	}
	return cmp.Or(t.call(ctx, url, api.MethodTrace, params, &into.Trace), unknown)
}

// A traceLine is what happened at one node at one moment.
type traceLine struct {
	at         api.Timestamp
	node, what string
}

func describeTrace(id chain.ID, nodes []nodeTrace) string {
	var text strings.Builder
	var moments []traceLine
	var furthest *api.Payment
	for _, n := range nodes {
		if moments = append(moments, n.moments()...); n.Payment != nil && (furthest == nil || progressOf(n.Payment) > progressOf(furthest)) {
			furthest = n.Payment
		}
	}
	switch {
	case furthest == nil:
		fmt.Fprintf(&text, "No node says what became of %v.\n", id)
	case furthest.Receipt == nil:
		fmt.Fprintf(&text, "By the nodes' word, %v is %s.\n", id, printable(string(furthest.State)))
	default:
		r, outcome := furthest.Receipt, furthest.Receipt.Outcome.String()
		if r.Reason != 0 {
			outcome += " as " + r.Reason.String()
		}
		fmt.Fprintf(&text, "By the nodes' word, %v was %s in block %d, part %d, through lane %d, and is %s.\n", id, outcome, r.Block, r.Part, r.Lane, printable(string(furthest.State)))
		due := r.Time + api.Timestamp(int64(r.Part)*chain.PartialInterval.Milliseconds())
		moments = slices.Insert(moments, 0, traceLine{due, "the chain", "that partial block was due"})
	}
	slices.SortStableFunc(moments, func(a, b traceLine) int { return cmp.Compare(a.at, b.at) })
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for i, m := range moments {
		if i == 0 {
			fmt.Fprintf(table, "\nFrom %s:\n", clockTime(m.at))
		}
		fmt.Fprintf(table, "%6d ms\t%s\t%s\n", m.at-moments[0].at, m.node, m.what)
	}
	_ = table.Flush() // A strings.Builder takes everything.
	for _, n := range nodes {
		text.WriteString(n.remark(id))
	}
	return text.String()
}

func progressOf(p *api.Payment) int {
	if p.State == api.StateExpired {
		return 1
	}
	return 2 * int(p.State.Level())
}

func (n *nodeTrace) moments() (moments []traceLine) {
	if n.Trace == nil {
		return nil
	}
	for _, s := range n.Trace.Sends {
		from, answer := "a client's", "accepted"
		if s.Forwarded {
			from = "a forwarded"
		}
		if s.Error != "" {
			answer = "answered " + printable(s.Error)
		}
		moments = append(moments, traceLine{s.Arrived, n.Node, fmt.Sprintf("got %s send for lane %d, and %s after %d ms", from, s.Lane, answer, s.Answered-s.Arrived)})
	}
	for _, m := range []traceLine{{n.Trace.Provisional, n.Node, "showed it"}, {n.Trace.Locked, n.Node, "had it locked"}, {n.Trace.Final, n.Node, "had it final"}} {
		if m.at != 0 {
			moments = append(moments, m)
		}
	}
	return moments
}

// remark says what a node could not tell, or may have forgotten.
func (n *nodeTrace) remark(id chain.ID) (text string) {
	if n.Error != "" {
		text = fmt.Sprintf("%s: %s\n", n.Node, printable(n.Error))
	}
	if n.Trace != nil && (id.Expiry() == chain.Never || n.Trace.Since.Time().After(id.Expiry().Time().Add(-chain.MaxLifetime))) {
		text += fmt.Sprintf("%s may have forgotten sends from before %s, and refused or slow ones from before %s.\n", n.Node, clockTime(n.Trace.Since), clockTime(n.Trace.TroubleSince))
	}
	return text
}

func clockTime(t api.Timestamp) string { return t.Time().Format(time.DateTime + ".000 MST") }
