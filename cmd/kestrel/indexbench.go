package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/cli"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/indexbench"
	"kestrel/internal/textfile"
)

type indexBenchCommand struct {
	Lag      indexLagCommand      `cmd:"" help:"Watch how far the index is behind the chain."`
	Queries  indexQueriesCommand  `cmd:"" help:"Time pages of history, look-ups and totals."`
	Webhooks indexWebhooksCommand `cmd:"" help:"Time webhooks, from their payment's level to their arrival."`
	Verify   indexVerifyCommand   `cmd:"" help:"After the load, compare an index's database with a node's history."`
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
	Delay     time.Duration `help:"Answer each webhook so much later, as a distant receiver would."`
	Patience  time.Duration `default:"1m" help:"How long to wait for the last webhooks."`
	Groups    string        `placeholder:"DIR" help:"Use one endpoint for a group, whose file goes into this folder of the index's."`
	Members   int           `default:"50000" help:"How many accounts that group has. Payers fill it up, and add to the rate."`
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
		indexbench.WebhookRun{
			Node: node, Listener: listener, Level: chain.Level(c.Level), Rate: c.Rate, Duration: c.Duration,
			Delay: c.Delay, Patience: c.Patience, Groups: c.Groups, Members: c.Members,
		})
	if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(report)
}

type indexVerifyCommand struct {
	Database string          `arg:"" help:"The index's SQLite file, or its postgres:// URL."`
	Share    uint32          `help:"Which share of the accounts it holds, counted from 0."`
	Of       uint32          `default:"1" help:"How many shares there are."`
	Spread   []chain.Address `help:"The accounts that are spread over all shares."`
	cli.ClientFlags
}

func (c *indexVerifyCommand) Validate() error {
	if c.Share >= c.Of {
		return errors.New("--share must be below --of")
	}
	return nil
}

func (c *indexVerifyCommand) Run(ctx context.Context, out io.Writer) error {
	db, err := database.Open(database.Config{Source: c.Database})
	if err != nil {
		return err
	}
	defer db.Close()
	node, err := c.Connect(ctx)
	if err != nil {
		return err
	}
	defer node.Close()
	report, err := indexbench.Verify(ctx, db, node, indexbench.Scope{Share: api.Share{Index: c.Share, Of: c.Of}, Spread: c.Spread})
	if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(report)
}
