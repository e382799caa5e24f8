package main

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/cli"
	"kestrel/internal/lab/indexbench"
	"kestrel/internal/textfile"
)

type indexBenchCommand struct {
	Lag      indexLagCommand      `cmd:"" help:"Watch how far the index is behind the chain."`
	Queries  indexQueriesCommand  `cmd:"" help:"Time pages of history, look-ups and totals."`
	Webhooks indexWebhooksCommand `cmd:"" help:"Time webhooks, from their payment's level to their arrival."`
}

type benchedIndex struct {
	URL string `arg:"" help:"The index's URL."`
}

type indexLagCommand struct {
	benchedIndex
	Duration time.Duration `default:"30m" help:"How long to watch."`
	Every    time.Duration `default:"1m" help:"How often to print a line. The last line covers the whole time."`
}

func (c *indexLagCommand) Run(ctx context.Context, out io.Writer) error {
	lines := json.NewEncoder(out)
	whole, err := indexbench.Index{URL: c.URL}.WatchLag(ctx, c.Duration, c.Every, func(part indexbench.Lag) { _ = lines.Encode(part) })
	if err != nil {
		return err
	}
	return lines.Encode(whole)
}

type indexQueriesCommand struct {
	benchedIndex
	Count   int `default:"5000" help:"How many queries of each kind to make."`
	Clients int `default:"4" help:"How many to make at once."`
}

func (c *indexQueriesCommand) Run(ctx context.Context, out io.Writer) error {
	report, err := indexbench.Index{URL: c.URL}.TimeQueries(ctx, c.Count, c.Clients)
	if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(report)
}

type indexWebhooksCommand struct {
	benchedIndex
	TokenFile string        `default:"kestrel-index.token" placeholder:"FILE" help:"The index's token."`
	Listen    string        `default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"Where to receive the webhooks. The index must allow this address."`
	Level     cli.Level     `default:"locked" help:"provisional, locked or final."`
	Rate      float64       `default:"1000" help:"About how many deliveries a second to ask for."`
	Duration  time.Duration `default:"1m" help:"How long to measure."`
	cli.ClientFlags
}

func (c *indexWebhooksCommand) Run(ctx context.Context, out io.Writer) error {
	token, err := textfile.Read(c.TokenFile)
	if err != nil {
		return err
	}
	node, err := c.Connect(ctx)
	if err != nil {
		return err
	}
	defer node.Close()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	report, err := indexbench.Index{URL: c.URL, Token: strings.TrimSpace(string(token))}.TimeWebhooks(ctx,
		indexbench.WebhookRun{Node: node, Listener: listener, Level: chain.Level(c.Level), Rate: c.Rate, Duration: c.Duration})
	if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(report)
}
