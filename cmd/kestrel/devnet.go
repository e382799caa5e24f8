package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"kestrel/chain"
	"kestrel/internal/cli"
	"kestrel/internal/lab/dashboard"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/geo"
)

// firstPort is where a devnet's first validator listens if it can, and where the client commands look.
const firstPort = 7400

// dashboardPort is where its web page is, if the port is free.
const dashboardPort = 7300

// mapFlags say where a network's nodes and clients are.
type mapFlags struct {
	Regions bool   `xor:"map" help:"Use the built-in map: validator i and read node i are in region i mod 5, with round trips of 2 to 80 ms."`
	Map     string `xor:"map" type:"existingfile" placeholder:"FILE" help:"Take the sites, their round trips and who is at each from this file, such as maps/north-america.json."`
}

// read returns nil without either flag.
func (f *mapFlags) read() (m *geo.Map, err error) {
	if f.Map != "" {
		m, err = geo.Read(f.Map)
	} else if f.Regions {
		m = geo.Regions()
	}
	return m, err
}

// networkFlags give a devnet's shape. They are pointers because a folder that holds a network overrides their defaults.
type networkFlags struct {
	Validators *int     `placeholder:"N" help:"How many validators (default: as the map says, or else 5 in a devnet and 4 in a bench run)."`
	Readers    int      `default:"2" help:"How many read nodes."`
	Sliced     *int     `placeholder:"N" help:"How many sliced read nodes (default: 1 in a devnet that has a read node, and none in a bench run)."`
	Accounts   *int     `placeholder:"10000" help:"How many funded accounts."`
	Later      *int     `name:"later-accounts" placeholder:"N" help:"Add so many funded accounts that were opened after the genesis."`
	Balance    *uint64  `placeholder:"1000000000" help:"Each account's opening balance, in millionths."`
	Places     mapFlags `embed:""`
	Dir        string   `type:"path" help:"Keep the genesis, keys, logs and disks here (default: a temporary folder)."`
}

func (f *networkFlags) config(validators int) (devnet.Config, error) {
	accounts, later, ethereum, balance := 10_000, 0, 1, uint64(1000*chain.Unit)
	places, err := f.Places.read()
	if err != nil {
		return devnet.Config{}, err
	}
	if places != nil {
		validators = cmp.Or(len(places.Validators), validators)
	}
	existing, err := devnet.Existing(f.Dir)
	if err != nil {
		return devnet.Config{}, err
	}
	if existing != nil && existing.Opening.Len() > 0 {
		ethereum, later = devnet.EthereumAccounts(existing), devnet.LaterAccounts(existing)
		validators, accounts = existing.Network.Size(), existing.Opening.Len()-ethereum-min(later, 1)
		balance = uint64(existing.Network.Supply) / uint64(accounts+ethereum+later)
	}
	return devnet.Config{
		Validators: *cmp.Or(f.Validators, &validators), Readers: f.Readers, Accounts: *cmp.Or(f.Accounts, &accounts),
		LaterAccounts: *cmp.Or(f.Later, &later), Balance: chain.Amount(*cmp.Or(f.Balance, &balance)), EthereumAccounts: ethereum, Map: places, Dir: f.Dir,
	}, nil
}

type devnetCommand struct {
	Network networkFlags     `embed:""`
	Terms   cli.ReserveFlags `embed:"" group:"For a new network"`

	Name     string `help:"The network's name. With one name and shape, every host makes the same genesis (default: a new one)."`
	InitOnly bool   `help:"Only write the genesis and keys into --dir, for nodes that run elsewhere."`
	NoIndex  bool   `help:"Start no index, and so no explorer."`
	JSON     bool   `help:"Pick free ports, and print one line of JSON when the network is ready."`
}

func (c *devnetCommand) Run(ctx context.Context) error {
	config, err := c.Network.config(dashboard.FewestToRevoke)
	if err != nil {
		return err
	}
	config.Sliced = *cmp.Or(c.Network.Sliced, new(min(config.Readers, 1)))
	config.Name, ctx = c.Name, devnet.WhileGoRuns(ctx)
	config.Reserve, config.FreeAccountsPerDay = chain.Amount(c.Terms.Reserve), c.Terms.FreeAccountsPerDay
	if c.InitOnly {
		g, err := devnet.Init(ctx, config)
		if err == nil {
			fmt.Printf("%s has the genesis and keys of chain %s\n", config.Dir, g.Network.ID)
		}
		return err
	}
	if !c.JSON {
		config.FirstPort = firstPort
		fmt.Fprintf(os.Stderr, "Starting %d validators and %d read nodes...\n", config.Validators, config.Readers)
	}
	network, err := devnet.Start(ctx, config)
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(c.serve(ctx, network), network.Stop())
}

// serve adds the index, and keeps the web page up for as long as the network runs.
func (c *devnetCommand) serve(ctx context.Context, network *devnet.Network) error {
	pageAt, indexAt := dashboardPort, cli.IndexPort
	if c.JSON {
		pageAt, indexAt = 0, 0
	}
	if !c.NoIndex {
		if err := network.StartIndex(ctx, indexAt); ctx.Err() != nil {
			return nil //nolint:nilerr // Ctrl-C is no failure.
		} else if err != nil {
			return err
		}
	}
	if err := network.WriteEnvironment(); err != nil {
		return err
	}
	page, err := dashboard.Start(network, pageAt)
	if err != nil {
		return err
	}
	if err = c.announce(network, page.URL); err == nil {
		err = attend(ctx, network)
	}
	return errors.Join(err, page.Close())
}

// attend waits for Ctrl-C or a crash. A node that someone has stopped by hand is just a fault to live through.
func attend(ctx context.Context, network *devnet.Network) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case exit := <-network.Exits():
			if exit.Crashed() {
				return exit
			}
			fmt.Fprintf(os.Stderr, "%s was stopped (%s); the others carry on\n", exit.Node.Name, exit.State)
		}
	}
}

func (c *devnetCommand) announce(network *devnet.Network, page string) error {
	var index, tokenFile string
	if network.Index != nil {
		index, tokenFile = network.Index.URL, network.IndexTokenFile()
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(struct {
			Validators     []string   `json:"validators"`
			Readers        []string   `json:"readers"`
			Sliced         []string   `json:"sliced,omitempty"`
			Dashboard      string     `json:"dashboard"`
			Index          string     `json:"index,omitempty"`
			IndexTokenFile string     `json:"index_token_file,omitempty"`
			ChainID        chain.Hash `json:"chain_id"`
			Dir            string     `json:"dir"`
			EthChainID     uint64     `json:"eth_chain_id"`
			EthKey         string     `json:"eth_key"`
		}{
			devnet.URLs(network.Validators), devnet.URLs(network.Readers), devnet.URLs(network.SlicedHosts), page, index, tokenFile, network.Genesis.Network.ID, network.Path(""),
			chain.EthereumID(network.Genesis.Network.ID), devnet.EthereumSecret(0),
		})
	}
	fmt.Printf("\nChain %s is ready. Logs are in %s\n\n", network.Genesis.Network.ID, network.Path("logs"))
	for _, node := range network.Nodes() {
		fmt.Printf("  %-9s %-3d %s\n", node.Role, node.Index, node.URL)
	}
	for _, node := range network.SlicedHosts {
		fmt.Printf("  %-9s %-3d %s  for the home of %s\n", node.Role, node.Index, node.URL, network.Sliced[node.Index].Keepers[0])
	}
	if index != "" {
		fmt.Printf("  %-13s %s  with the explorer\n", "index", index)
	}
	fmt.Printf("\nTo point a terminal's commands at this network: source %s\n", network.Path(devnet.EnvironmentFile))
	wallets := network.Wallets()
	fmt.Printf("\nThese accounts opened with %s each:\n\n", network.Genesis.Opening.Balance(0))
	for _, wallet := range wallets {
		fmt.Printf("  %s  %s\n", wallet.Address, wallet.KeyFile)
	}
	fmt.Printf("  %s  for Ethereum wallets: chain id %d, eth_key %s\n",
		devnet.EthereumAddress(0), chain.EthereumID(network.Genesis.Network.ID), devnet.EthereumSecret(0))
	try := fmt.Sprintf("%s pay --key %s --to %s --amount 1.50", invocation(), wallets[0].KeyFile, wallets[1].Address)
	if url := network.Validators[0].URL; !strings.HasSuffix(url, fmt.Sprint(":", firstPort)) {
		try += " --node " + url
	}
	_, err := fmt.Printf("\nWatch it in a browser at %s\nor try this in another terminal. Ctrl-C here stops the network.\n\n  %s\n\n", page, try)
	return err
}

// invocation returns how the user runs this program.
func invocation() string {
	if strings.Contains(os.Args[0], string(filepath.Separator)+"go-build") {
		return "go run ./cmd/kestrel"
	}
	return os.Args[0]
}
