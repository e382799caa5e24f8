package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/report"
	"kestrel/internal/lab/scenario"
)

const benchValidators = 4

type benchCommand struct {
	Network networkFlags `embed:""`

	Rate            float64               `default:"1000" help:"Purchases a second, in the built-in mix."`
	Duration        time.Duration         `default:"10s" help:"How long the built-in mix runs."`
	Mix             scenario.Mix          `placeholder:"plain" help:"plain has only plain purchases. retail has a fee on most, 8% holds, 3% refunds, and a fifth by added keys."`
	Bursts          scenario.Bursts       `placeholder:"2500/1s" help:"Send half of the built-in mix through one lane, and so many purchases at once in each period."`
	AccountUsage    scenario.AccountUsage `embed:""`
	Uneven          scenario.Unevenness   `placeholder:"SHARE" help:"Pause each validator for a changing share of its time, up to this one, such as 0.8."`
	AnchorSync      time.Duration         `placeholder:"DURATION" help:"Add this to each sync of a validator's anchor, as a slow volume would."`
	EthShare        float64               `help:"The share of purchases, from 0 to 1, that are sent as Ethereum transfers."`
	P256Percent     int                   `name:"p256-percent" placeholder:"N" help:"Let so many percent of the payers sign with P-256."`
	Clients         load.Clients          `default:"plain" enum:"plain,shipped" help:"plain wallets and shops have fixed timeouts; shipped ones retry, hedge and move as the Go client does."`
	GoClientPercent int                   `placeholder:"N" help:"With shipped clients, have the Go client itself pay so many percent of the purchases."`
	TapPercent      float64               `default:"0.3" help:"With shipped clients, make so many percent of the purchases whole sales by the Go client, with connected, idle and new wallets and tills."`
	Tills           int                   `placeholder:"N" help:"Keep so many tills connected to each read node, which is then private and uses TLS. Each makes a sale every 100 s."`
	TillStorm       int                   `placeholder:"N" help:"Halfway through, have so many more tills connect to the first read node at once."`
	ReaderCores     int                   `placeholder:"N" help:"Let each read node use so many processors (default: a share of the machine)."`
	BusyShop        float64               `placeholder:"SHARE" help:"Give one shop this share of the built-in mix, such as 0.3."`
	JSONSends       bool                  `name:"json-sends" help:"Send payments in JSON, and not in the compact binary encoding."`
	Scenario        string                `type:"existingfile" help:"Take the network, the load and the faults from this file."`
	Seed            *uint64               `help:"The seed of the mix and of random faults (default: a new one)."`
	RandomFaults    bool                  `help:"Add faults drawn from the seed."`
	Rigour          rigourFlags           `embed:""`
	History         string                `type:"path" help:"Keep the history in this file."`
	HTML            string                `type:"path" placeholder:"FILE" help:"Also write the report as one web page, with a plot."`
	Spans           load.SpanQuery        `embed:""`
	JSON            bool                  `help:"End with the report as one line of JSON."`
}

func (c *benchCommand) Run(ctx context.Context) error {
	shape, err := c.Network.config(benchValidators)
	if err != nil {
		return err
	}
	config := bench.Config{
		Scenario: scenario.Scenario{
			P256Percent: c.P256Percent, AccountUsage: c.AccountUsage, AnchorSync: scenario.Duration(c.AnchorSync),
			Validators: shape.Validators, Readers: shape.Readers, Sliced: *cmp.Or(c.Network.Sliced, new(0)), Accounts: shape.Accounts, Balance: uint64(shape.Balance),
			LaterAccounts: shape.LaterAccounts, Map: shape.Map, Rate: c.Rate, Duration: scenario.Duration(c.Duration), Bursts: c.Bursts, Mix: c.Mix, BusyShop: c.BusyShop, Uneven: c.Uneven,
		},
		Seed: seedOrNew(c.Seed), EthShare: c.EthShare, RandomFaults: c.RandomFaults, Dir: shape.Dir,
		History: c.History, Clients: c.Clients, GoClientPercent: c.GoClientPercent, TapPercent: c.TapPercent, JSONSends: c.JSONSends, Spans: c.Spans, Limits: c.Rigour.limits(), Progress: os.Stderr,
		Tills: c.Tills, TillStorm: c.TillStorm, ReaderCores: c.ReaderCores,
		Command: "kestrel " + strings.Join(os.Args[1:], " "),
	}
	if c.Scenario != "" {
		if config.Scenario, err = scenario.Read(c.Scenario, config.Scenario); err != nil {
			return err
		}
	}
	result, err := bench.Run(ctx, config)
	if err != nil {
		return err
	}
	if err := printReport(result, c.JSON); err != nil {
		return err
	}
	if c.HTML != "" {
		err = report.WriteHTML(c.HTML, []report.Run{{Name: stem(cmp.Or(c.Scenario, "bench")), Report: *result}})
	}
	return errors.Join(result.Err(), err)
}

// seedOrNew keeps a new seed short enough to type, and for JSON's numbers to hold.
func seedOrNew(seed *uint64) uint64 {
	if seed != nil {
		return *seed
	}
	return uint64(rand.Uint32())
}

// printReport prints a report for people, who with asJSON have to leave standard output to scripts.
func printReport(result fmt.Stringer, asJSON bool) error {
	if !asJSON {
		_, err := fmt.Printf("\n%s", result)
		return err
	}
	fmt.Fprintf(os.Stderr, "\n%s", result)
	return json.NewEncoder(os.Stdout).Encode(result)
}
