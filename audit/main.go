// Command audit checks a Kestrel network against its promises, from outside. See PROMISES.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"kestrel/audit/check"
	"kestrel/audit/lab"
	"kestrel/audit/record"
	"kestrel/audit/wire"
)

const usage = `usage:
  audit run -kestrel BINARY -dir DIR [flags]       start a network, break it under load, record and check
  audit build PACKAGE BINARY                       build the program so that its wall clock can be set wrong
  audit accounts                                   print the accounts.csv that an audited network needs
  audit record -validators URLS -out FILE [flags]  record against nodes that run elsewhere
  audit count                                      count the sends in a dump of a load's history, on standard input
  audit check [flags] FILE                         check a record`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := dispatch(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func list(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == ',' })
}

func dispatch(ctx context.Context, args []string) error {
	if len(args) == 0 {
		return errors.New(usage)
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	var load record.Config
	flags.Uint64Var(&load.Seed, "seed", 1, "chooses the traffic and the faults")
	flags.IntVar(&load.Rate, "rate", 1000, "shoppers a second; each sends about 1.4 payments")
	calm := flags.Duration("calm", 10*time.Second, "how long the load runs before the first fault")
	switch args[0] {
	case "build":
		if len(args) == 3 {
			return lab.Build(args[1], args[2])
		}
	case "accounts":
		_, err := os.Stdout.Write(record.AccountsCSV())
		return err
	case "run":
		var e experiment
		flags.StringVar(&e.binary, "kestrel", "kestrel", "the program to audit")
		flags.StringVar(&e.dir, "dir", "audit-run", "a new folder for the disks, the logs and the record")
		flags.IntVar(&e.validators, "validators", 7, "how many validators, at least 3")
		flags.IntVar(&e.readers, "readers", 4, "how many read nodes")
		faults := flags.String("faults", "", "which of "+strings.Join(lab.Faults, ",")+" (default: those, shuffled), or "+strings.Join(lab.FurtherFaults, ","))
		flags.BoolVar(&e.options.Governed, "governed", true, "name operators in the genesis, and send acts and refunds")
		flags.BoolVar(&load.Keys, "keys", false, "also race added keys against their budgets and revocations")
		flags.BoolVar(&load.Freezes, "freezes", true, "pay with passkeys, and freeze accounts if the network is governed")
		flags.BoolVar(&load.Sales, "sales", true, "pay requests and payouts, and capture holds")
		flags.BoolVar(&load.Units, "units", false, "keep changing the smallest unit, so that many payments are declined")
		flags.IntVar(&e.options.Dormant, "dormant", 0, "how many accounts to add that are only ever paid")
		flags.BoolVar(&e.options.Datagrams, "datagrams", true, "let UDP through between validators")
		flags.DurationVar(&e.options.Delay, "delay", 0, "on every link, each way; from 4ms on, sub-blocks travel by datagram")
		_ = flags.Parse(args[1:])
		if e.load, e.calm, e.plan = load, *calm, list(*faults); len(e.plan) == 0 {
			e.plan = lab.Plan(load.Seed)
		}
		if err := os.Mkdir(e.dir, 0o700); err != nil {
			return err
		}
		err := e.run(ctx)
		opening, unread := e.opening()
		return errors.Join(err, unread, judge(e.record(), opening, e.calm, check.Crowd{}))
	case "record":
		validators := flags.String("validators", "", "the validators' API URLs, in the order of the genesis")
		readers := flags.String("readers", "", "the read nodes' URLs")
		out := flags.String("out", "record.jsonl", "the file to write")
		duration := flags.Duration("duration", time.Minute, "how long to send")
		flags.IntVar(&load.Thin, "thin", 1, "divides the receipts that subscribers take, beside a heavy load from elsewhere")
		_ = flags.Parse(args[1:])
		if load.Validators, load.Readers = list(*validators), list(*readers); len(load.Validators) == 0 {
			return errors.New(usage)
		}
		log, err := record.Create(*out)
		if err != nil {
			return err
		}
		err = record.Run(ctx, load, log, func() error { lab.Sleep(ctx, *duration); return nil })
		return errors.Join(err, log.Close())
	case "count":
		demand, err := record.CountDump(os.Stdin)
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(demand)
	case "check":
		accounts := flags.String("accounts", "", "the genesis's accounts.bin, if it has others besides the audit's")
		sends := flags.String("sends", "", "the files from audit count, one for each other client's history")
		capacity := flags.Int("capacity", 0, "payments a second that the same machines finalized in a separate run")
		_ = flags.Parse(args[1:])
		opening, err := readOpening(*accounts)
		if err != nil {
			return err
		}
		crowd, err := readCrowd(list(*sends), *capacity)
		if err != nil {
			return err
		}
		return judge(flags.Arg(0), opening, *calm, crowd)
	}
	return errors.New(usage)
}

func readOpening(path string) (map[wire.Bytes]uint64, error) {
	if path == "" {
		return record.Opening(), nil
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return wire.Accounts(file)
}

func readCrowd(paths []string, capacity int) (check.Crowd, error) {
	if (len(paths) > 0) != (capacity > 0) {
		return check.Crowd{}, errors.New("-sends and -capacity go together")
	}
	others, err := record.ReadDemand(paths)
	return check.Crowd{Others: others, Capacity: capacity}, err
}

func judge(path string, opening map[wire.Bytes]uint64, calm time.Duration, crowd check.Crowd) error {
	entries, err := record.Read(path)
	if err != nil {
		return err
	}
	report := check.Check(entries, opening, calm, crowd)
	fmt.Print(report)
	if len(report.Wrong)+len(report.Late) > 0 {
		return errors.New("promises were broken")
	}
	return nil
}

// experiment is one recorded run of a local network.
type experiment struct {
	binary, dir         string
	validators, readers int
	load                record.Config
	calm                time.Duration
	plan                []string
	options             lab.Options
}

func (e experiment) record() string { return filepath.Join(e.dir, "record.jsonl") }

func (e experiment) opening() (map[wire.Bytes]uint64, error) {
	return readOpening(filepath.Join(e.dir, "genesis", "accounts.bin"))
}

func (e experiment) run(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	network, err := lab.Start(ctx, e.binary, e.dir, e.validators, e.readers, e.options)
	defer func() { err = errors.Join(err, network.Stop()) }()
	if err != nil {
		return err
	}
	log, err := record.Create(e.record())
	if err != nil {
		return err
	}
	e.load.Validators, e.load.Readers = network.URLs[:e.validators], network.URLs[e.validators:]
	e.load.Governed, e.load.Dormant, e.load.Surge = e.options.Governed, e.options.Dormant, &network.Surge
	err = record.Run(ctx, e.load, log, func() error {
		lab.Sleep(ctx, e.calm)
		return network.Inflict(ctx, log, e.load.Seed, e.plan)
	})
	return errors.Join(err, log.Close())
}
