package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"kestrel/chain"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
)

// nodeFlags are those that validators and read nodes share.
type nodeFlags struct {
	Config  configFile `placeholder:"FILE" help:"Read settings from this TOML file."`
	Genesis string     `required:"" placeholder:"DIR" help:"The network's genesis folder."`
	// ShareGenesis lets the nodes of one machine share the opening accounts' memory. It is off because copying over that file then crashes them.
	// Only a devnet should set it: journal/bugs/genesis-recopy-crash.md.
	ShareGenesis bool   `hidden:"" help:"Map the opening accounts instead of copying them, as the nodes of a devnet do. Nothing may then write to their file."`
	Data         string `required:"" placeholder:"DIR" help:"Where to keep the chain."`
	Listen       string `default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"Where to serve the API and read nodes (default: ${default})."`
	// RelayTo keeps a node's few places for its operator's read nodes. It is off because only the operator knows their addresses.
	// Set it on every validator: journal/attack-review.md.
	RelayTo       []netip.Prefix `placeholder:"CIDR" help:"Let only read nodes in these networks follow this node (default: any)."`
	Trusted       []netip.Prefix `name:"trusted-networks" placeholder:"CIDR" help:"Where your validators and read nodes run. Apart from its seeds, a node dials no other address, and refers nobody to one (default: the loopback and private networks, which are not shown a read node's token)."`
	ConfirmRetain time.Duration  `placeholder:"DURATION" help:"Agree to delete all but so much history from a folder that has kept more. Without it, such a start is refused."`
	nodeAccessFlags
	tlsFlags
	LogFormat string     `default:"text" enum:"text,json" help:"text or json."`
	LogLevel  slog.Level `default:"info" help:"debug, info, warn or error."`
	// MetricsListen takes the metrics, which name every peer, off the public port. It is off because test networks read them there.
	// Set it on every real node: journal/diagnosing-halts.md.
	MetricsListen string `placeholder:"HOST:PORT" help:"Serve /metrics on this private address, without TLS or tokens, and not beside the API."`
	// DebugListen lets an operator profile a running node. It is off because that port has no tokens.
	// Set it to a loopback address: journal/off-by-default.md.
	DebugListen string     `placeholder:"HOST:PORT" help:"Serve Go's profiles on this private address."`
	Limits      rpc.Limits `embed:"" prefix:"limit-" group:"Limits on clients (0 is the default)"`
	memoryFlags
	// Each plugin is a NodePlugin.
	kong.Plugins
	// checkFolders is optional.
	checkFolders func() error
}

// lastingErrors are those that starting the node again cannot cure.
var lastingErrors = []error{daemon.ErrSettings, store.ErrWrongChain, store.ErrNewerFormat, store.ErrOlderFormat, replica.ErrPurpose, replica.ErrOutdated, replica.ErrAbandoned, syscall.ENOTDIR}

// A nodeFunc runs a node of some role.
type nodeFunc func(context.Context, daemon.Settings, *reloadedFiles) error

func (f *nodeFlags) run(ctx context.Context, retain time.Duration, node nodeFunc) error {
	load := genesis.Load
	if f.ShareGenesis {
		load = genesis.LoadShared
	}
	return f.runOn(ctx, load, retain, node)
}

// runOn is run with a way to load the genesis.
func (f *nodeFlags) runOn(ctx context.Context, load func(dir string) (*genesis.Genesis, error), retain time.Duration, node nodeFunc) error {
	log, queue := openLog(os.Stderr, f.LogFormat, f.LogLevel)
	defer queue.Flush()
	started := make(chan struct{})
	s := daemon.Settings{Data: f.Data, Retain: retain, RelayTo: f.RelayTo, Limits: f.Limits, Log: log}
	s.Collectors, s.Loaded = append(s.Collectors, queue.Collector()), func() { close(started); f.takeReserve() }
	watch := daemon.VolumeWatch{Log: log, Probe: daemon.TouchFolder(f.Data), Started: started}
	return watch.Run(ctx, func() error { return f.serve(ctx, s, load, node) })
}

// serve is all of a node's work that may touch its data folder.
func (f *nodeFlags) serve(ctx context.Context, s daemon.Settings, load func(dir string) (*genesis.Genesis, error), node nodeFunc) (err error) {
	if f.checkFolders != nil {
		if err := f.checkFolders(); err != nil {
			return exitError{err, exitSettings}
		}
	}
	files := &reloadedFiles{log: s.Log, settingUp: isUnused(f.Data)}
	s.Collectors = append(s.Collectors, files.collector())
	if err := errors.Join(f.Limits.Check(), checkAddresses("--metrics-listen", f.MetricsListen), checkAddresses("--debug-listen", f.DebugListen)); err != nil {
		return wrongSettings(err)
	}
	s.OldestProtocol = chain.OldestLiveProtocol
	f.warnOfShortage(s.Log)
	s.Trusted, s.ConfirmRetain = f.Trusted, f.ConfirmRetain
	if s.Access, err = f.access(files); err != nil {
		return wrongSettings(err)
	}
	if s.Genesis, err = load(f.Genesis); err != nil {
		return wrongSettings(err)
	}
	if f.MetricsListen != "" {
		if s.MetricsListener, err = listenOn(f.MetricsListen); err != nil {
			return err
		}
		defer s.MetricsListener.Close()
	}
	group, ctx := errgroup.WithContext(ctx)
	if s.Listener, err = f.listen(ctx, &s, files); err != nil {
		return err
	}
	group.Go(func() error { return daemon.ServeDebug(ctx, f.DebugListen) })
	group.Go(func() error { return node(ctx, s, files) })
	if err := group.Wait(); err != nil {
		s.Log.Error("stopped", "error", err)
		if slices.ContainsFunc(lastingErrors, func(lasting error) bool { return errors.Is(err, lasting) }) {
			return exitError{err, exitSettings}
		}
		return err
	}
	s.Log.Info("stopped")
	return nil
}

func (f *nodeFlags) listen(ctx context.Context, s *daemon.Settings, files *reloadedFiles) (net.Listener, error) {
	secure, metrics, err := f.serving(ctx, files)
	if err != nil {
		return nil, err
	}
	s.Collectors = append(s.Collectors, metrics...)
	listener, err := listenOn(f.Listen)
	if err != nil {
		return nil, err
	}
	api := listener
	for _, plugin := range f.Plugins {
		if api, err = plugin.(NodePlugin).Apply(s, api); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
	}
	return secure(api), nil
}

// listenOn takes only a malformed address for a mistake. One that is in use, or that the host does not have yet, may soon be free.
func listenOn(address string) (net.Listener, error) {
	if err := checkAddresses("--listen", address); err != nil {
		return nil, wrongSettings(err)
	}
	return transport.OS{}.Listen(address)
}

// checkAddresses checks the form of those that are given.
func checkAddresses(flag string, addresses ...string) error {
	for _, address := range addresses {
		_, port, _ := net.SplitHostPort(address) // An error leaves no port.
		if _, err := strconv.ParseUint(port, 10, 16); err != nil && address != "" {
			return fmt.Errorf("%s must be HOST:PORT, and not %q", flag, address)
		}
	}
	return nil
}
