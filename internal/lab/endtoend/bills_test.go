package endtoend

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	processes "kestrel/internal/lab/devnet"
	"kestrel/internal/wait"
)

var (
	billWallets = flag.Int("wallets", 14, "how many stock Ethereum wallets pay bills")
	billsEach   = flag.Int("bills", 10, "how many bills each of them pays")
)

// withShippedLimits returns a program that runs nodes under the limits in deploy/reader.toml.
func withShippedLimits(t *testing.T) string {
	settings := must(os.ReadFile("../../../deploy/reader.toml"))
	var variables []string
	for _, limit := range regexp.MustCompile(`(?m)^(limit-\S+) = (\d+)$`).FindAllStringSubmatch(string(settings), -1) {
		variables = append(variables, fmt.Sprintf("KESTREL_%s=%s", strings.ToUpper(strings.ReplaceAll(limit[1], "-", "_")), limit[2]))
	}
	if len(variables) == 0 {
		t.Fatal("the shipped settings have no limits")
	}
	path := write(t, t.TempDir(), "kestrel", fmt.Sprintf("#!/bin/sh\nexec env %s '%s' \"$@\"\n", strings.Join(variables, " "), program))
	return must(path, os.Chmod(path, 0o700))
}

// disturb halts the chain and kills nodes until the context ends. The first validator and the first two read nodes always run.
func disturb(ctx context.Context, n *processes.Network) error {
	lasting := func(span time.Duration, begin, end func(...*processes.Node) error, nodes ...*processes.Node) error {
		if !wait.For(ctx, 1500*time.Millisecond) {
			return nil
		}
		err := begin(nodes...)
		wait.For(ctx, span)
		patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
		defer cancel()
		return errors.Join(err, end(nodes...), n.AwaitReady(patience, nodes...))
	}
	halts := []time.Duration{2600 * time.Millisecond, 6 * time.Second, 1600 * time.Millisecond, 12 * time.Second}
	for round := 0; ctx.Err() == nil; round++ {
		if err := errors.Join(
			lasting(halts[round%len(halts)], n.Pause, n.Resume, n.Validators[1:]...),
			lasting(time.Second, n.Kill, n.Restart, n.Validators[1+round%2]),
			lasting(time.Second, n.Kill, n.Restart, n.Readers[2]),
		); err != nil {
			return err
		}
	}
	return nil
}

func TestStockClientsFromNpmPayEachBillOnce(t *testing.T) {
	if os.Getenv("KESTREL_TEST_NPM") == "" {
		t.Skip("scripts/test ethereum installs the clients and runs this")
	}
	takeTurn(t)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	n := must(processes.Start(t.Context(), processes.Config{
		Validators: 3, Readers: 3, Accounts: 2, EthereumAccounts: *billWallets, Balance: 100 * chain.Unit, Dir: t.TempDir(), Program: withShippedLimits(t),
	}))
	var keys []string
	for i := range *billWallets {
		keys = append(keys, processes.EthereumSecret(i))
	}
	wallets := exec.CommandContext(ctx, "node", "bills.js")
	wallets.Dir, wallets.Stdout, wallets.Stderr = "ethereum", t.Output(), t.Output()
	wallets.Env = append(os.Environ(), "KESTREL_NETWORK="+string(must(json.Marshal(map[string]any{
		"steady": []string{n.Readers[0].URL, n.Readers[1].URL, n.Validators[0].URL}, "mortal": n.Readers[2].URL,
		"keys": keys, "billsEach": *billsEach, "chainId": chain.EthereumID(n.Genesis.Network.ID),
	}))))
	disturbed := make(chan error)
	go func() { disturbed <- disturb(ctx, n) }()
	err := wallets.Run()
	cancel()
	if err = errors.Join(err, <-disturbed, n.Stop()); err != nil {
		t.Error(err)
	}
}
