package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/cli"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/netem"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/state/genesis"
	"kestrel/internal/textfile"
	"kestrel/internal/wait"
)

type loadCommand struct {
	Validators []string `required:"" placeholder:"URL" help:"Every validator, in the genesis's order. URL@2 puts one at site 2, whatever the map says."`
	Readers    []string `placeholder:"URL" help:"The read nodes, likewise."`
	Places     mapFlags `embed:""`
	cli.TrustFlags

	Rate            float64               `default:"1000" help:"Purchases a second in the built-in mix, from all hosts together."`
	Duration        time.Duration         `default:"10s" help:"How long the built-in mix runs."`
	Surges          []scenario.Surge      `placeholder:"10s-20s=60000" help:"Spans of the built-in mix that have another rate."`
	Mix             scenario.Mix          `placeholder:"plain" help:"plain has only plain purchases. retail has a fee on most, 8% holds, 3% refunds, and a fifth by added keys."`
	Bursts          scenario.Bursts       `placeholder:"2500/1s" help:"Send half of the built-in mix through one lane, and so many purchases at once in each period."`
	AccountUsage    scenario.AccountUsage `embed:""`
	Seed            *uint64               `help:"The seed of the mix, the same on every host (default: a new one)."`
	Trace           string                `type:"existingfile" help:"Send this trace instead of the mix."`
	Clients         load.Clients          `default:"plain" enum:"plain,shipped" help:"plain wallets and shops have fixed timeouts; shipped ones retry, hedge and move as the Go client does."`
	GoClientPercent int                   `placeholder:"N" help:"With shipped clients, have the Go client itself pay so many percent of the purchases."`
	TapPercent      float64               `default:"0.3" help:"With shipped clients, make so many percent of the purchases whole sales by the Go client, with connected, idle and new wallets and tills."`
	JSONSends       bool                  `name:"json-sends" help:"Send payments in JSON, and not in the compact binary encoding."`
	Later           int                   `name:"later-accounts" placeholder:"N" help:"How many funded accounts the devnet opened after its genesis."`
	Balance         uint64                `help:"Each account's opening balance, in millionths (default: the genesis's mean)."`

	Part     string        `default:"0/1" placeholder:"I/N" help:"Send only part I of N, counted from 0."`
	Region   *int          `help:"Send only for the wallets at this site. --part then divides those."`
	Start    startFlag     `placeholder:"UNIX" help:"When to start, in seconds since 1970, the same on every host. With -, print 'ready' when ready, and then read it from standard input."`
	Patience time.Duration `default:"30s" help:"How long to wait for verdicts after the last send."`

	History string         `type:"path" help:"Record the history in this file, for 'kestrel check'."`
	Genesis string         `type:"existingdir" help:"Also record the final chain, which takes this genesis folder. One host must."`
	Results string         `type:"path" help:"Save the measurements in this file, for 'kestrel report'."`
	Spans   load.SpanQuery `embed:""`
	JSON    bool           `help:"End with the report as one line of JSON."`
}

func (c *loadCommand) Run(ctx context.Context) (err error) {
	config, err := c.config(ctx)
	if err != nil {
		return err
	}
	opening, err := c.opening(config.Network)
	if err != nil {
		return err
	}
	file, err := os.Create(cmp.Or(c.History, os.DevNull))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	config.History = file
	l, err := load.Prepare(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Close()) }()

	fmt.Fprintln(os.Stderr, "the load begins at", l.Start().Unix())
	l.Offer(ctx)
	l.Drain(ctx, c.Patience)
	if err := c.publish(l.Stop(ctx)); err != nil || opening == nil {
		return errors.Join(err, ctx.Err())
	}
	if c.shared() {
		// The chain has to reach past whatever the other hosts record, up to the end of their patience.
		fmt.Fprintln(os.Stderr, "waiting until the other hosts must have finished")
		wait.Until(ctx, l.Start().Add(config.Schedule.Duration+c.Patience+load.StopPatience))
	}
	fmt.Fprintln(os.Stderr, "fetching the final chain")
	return l.RecordChain(ctx, opening, nil)
}

// shared reports whether other hosts send the rest of the schedule.
func (c *loadCommand) shared() bool { return c.Part != "0/1" || c.Region != nil }

func (c *loadCommand) config(ctx context.Context) (config load.Config, err error) {
	var access load.Endpoint
	if access.TLS, access.Token, err = c.Load(); err != nil {
		return config, err
	}
	config = load.Config{
		Balance: chain.Amount(c.Balance), Clients: c.Clients, GoClientPercent: c.GoClientPercent, TapPercent: c.TapPercent, JSONSends: c.JSONSends, Region: c.Region, Progress: os.Stderr,
	}
	if err := c.place(&config, access); err != nil {
		return config, err
	}
	if _, err := fmt.Sscanf(c.Part, "%d/%d", &config.Part, &config.Parts); err != nil {
		return config, cli.UsageError(fmt.Errorf("--part must be like 0/3, not %q", c.Part))
	}
	if c.shared() && (c.Start == "" || c.Seed == nil && c.Trace == "") {
		return config, cli.UsageError(errors.New("hosts that share a schedule need the same --start, and --seed or --trace"))
	}
	if c.Trace != "" && c.Bursts.Size != 0 {
		return config, cli.UsageError(errors.New("--bursts is part of the built-in mix, and cannot be added to a --trace"))
	}
	if c.Start != "" {
		config.Start = c.Start.await
	}
	if config.Network, err = load.Describe(ctx, config.Validators); err != nil {
		return config, err
	}
	config.LaterAccounts = c.Later
	accounts := config.FundedAccounts()
	if accounts < 2 {
		return config, errors.New("a load needs a devnet's genesis, with at least two accounts")
	}
	if config.Balance == 0 {
		config.Balance = config.Network.Supply / chain.Amount(accounts)
	}
	mix := scenario.Scenario{
		Validators: config.Network.Size(), Accounts: accounts, Balance: uint64(config.Balance),
		Trace: c.Trace, Rate: c.Rate, Duration: scenario.Duration(c.Duration), Surges: c.Surges, Bursts: c.Bursts, Mix: c.Mix, AccountUsage: c.AccountUsage,
	}
	seed := seedOrNew(c.Seed)
	fmt.Fprintf(os.Stderr, "seed %d; chain %s\n", seed, config.Network.ID)
	config.Schedule, err = load.ScheduleOf(&mix, seed)
	return config, err
}

// place gives the load its map, and the nodes with their sites.
func (c *loadCommand) place(config *load.Config, access load.Endpoint) (err error) {
	if config.Map, err = c.Places.read(); err != nil {
		return err
	}
	sites := cmp.Or(config.Map, geo.OneSite())
	if err := sites.CheckValidators(len(c.Validators)); err != nil {
		return err
	}
	endpoints := func(urls []string, name func(int) string, siteOf func(int) int) (list []load.Endpoint) {
		for i, url := range urls {
			endpoint := load.Endpoint{Name: name(i), URL: url, Region: siteOf(i), TLS: access.TLS, Token: access.Token}
			at := strings.LastIndex(url, "@")
			if site, err := strconv.Atoi(url[at+1:]); at >= 0 && err == nil {
				endpoint.URL, endpoint.Region = url[:at], site
				config.Map = cmp.Or(config.Map, geo.Regions())
			}
			list = append(list, endpoint)
		}
		return list
	}
	config.Validators, config.Readers = endpoints(c.Validators, netem.Validator, sites.ValidatorSite), endpoints(c.Readers, netem.Reader, sites.ReaderSite)
	return nil
}

// opening returns the opening accounts, if this host is to record the chain.
func (c *loadCommand) opening(network *chain.Network) ([]byte, error) {
	if c.Genesis == "" {
		return nil, nil
	}
	g, err := genesis.LoadShared(c.Genesis)
	if err != nil {
		return nil, err
	}
	if g.Network.ID != network.ID {
		return nil, fmt.Errorf("%s is the genesis of another chain than the validators'", c.Genesis)
	}
	return g.Opening.Rows(), nil
}

func (c *loadCommand) publish(results *load.Results) error {
	if c.Results != "" {
		text, err := json.Marshal(results)
		if err != nil {
			return err
		}
		if err := os.WriteFile(c.Results, text, 0o644); err != nil {
			return err
		}
	}
	summary := results.Summary(nil)
	summary.Spans, summary.Events = results.Spans(c.Spans, nil), results.Events(c.Spans, nil)
	return printReport(summary, c.JSON)
}

func readJSON(path string, into any) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
