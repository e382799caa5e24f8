// Package devnet runs a whole network on one machine, each node its own process,
// and does to those processes what failures do to real hosts.
//
// It owns the network's folder, its ports and its processes. It knows the nodes
// only by their command lines and their public API.
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/netem"
	"kestrel/internal/lab/ports"
	"kestrel/internal/lab/waittrace"
	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/state/genesis"
)

// Config describes a network.
type Config struct {
	// Name goes into the genesis. Networks with one name and size have one genesis,
	// wherever they are made. Without a name, the network gets one of its own.
	Name       string
	Validators int
	Readers    int
	// Sliced is how many sliced nodes follow the read nodes.
	Sliced int
	// Hubs and HubMbit are as in a scenario.
	Hubs     int
	HubMbit  float64
	Accounts int
	// LaterAccounts are funded too, but not in the genesis: see Past. Their keys follow those of Accounts.
	LaterAccounts int
	// InUse, if set, says which of those the load will name, by index. The others get an address without a key, which is a hundred times quicker.
	InUse func(account int) bool
	// EthereumAccounts are funded as well, and have secp256k1 keys.
	EthereumAccounts int
	KeyMix           KeyMix
	// Balance is each account's opening balance.
	Balance chain.Amount
	// Reserve and FreeAccountsPerDay go into a new genesis.
	Reserve            chain.Amount
	FreeAccountsPerDay uint32
	// Map spreads the nodes over its sites, and delays the traffic between them. Without it there are no distances.
	Map *geo.Map
	// SecureReaders makes the read nodes serve over TLS, and privately, as deployed ones do. ReaderCores, unless it is zero, is how many processors each may use.
	SecureReaders bool
	ReaderCores   int
	// Dir is kept, and a network started in it again carries on from its disks.
	// Without it, the network lives in a temporary folder.
	Dir string
	// TraceWaits has each node write a file for package waittrace, beside its log.
	TraceWaits bool
	// PeakRate is the most payments a second to expect. The nodes reserve memory for a high one.
	PeakRate float64
	// FirstPort is where the search for free ports starts. Without it, anywhere will do.
	FirstPort int
	// Program is the kestrel executable; by default, this one.
	Program string
	// AnchorSync is added to each sync of a validator's anchor. LoseUnsynced makes a validator that is killed lose what it has not synced.
	AnchorSync   time.Duration
	LoseUnsynced bool
	// Share, if set, leaves most of the nodes to other hosts.
	Share *Share
}

// Check reports whether a network can have this shape.
func (c *Config) Check() error {
	switch {
	case c.Validators < 1 || c.Validators > chain.MaxValidators:
		return fmt.Errorf("a network has 1 to %d validators, not %d", chain.MaxValidators, c.Validators)
	case c.Readers < 0:
		return fmt.Errorf("a network cannot have %d read nodes", c.Readers)
	case c.Sliced < 0 || c.Sliced > c.Accounts || c.Sliced > 0 && (c.Readers == 0 || c.SecureReaders):
		return fmt.Errorf("%d sliced nodes need as many accounts to keep their homes, and an open read node", c.Sliced)
	case c.Hubs < 0 || c.Hubs > c.Sliced || !(c.HubMbit >= 0):
		return fmt.Errorf("%d sliced nodes cannot have %d hubs behind %v Mbit/s", c.Sliced, c.Hubs, c.HubMbit)
	case c.Accounts < 2:
		return fmt.Errorf("a network needs at least 2 accounts, not %d", c.Accounts)
	case c.KeyMix < 0 || c.KeyMix > 100:
		return fmt.Errorf("from 0 to 100 percent of the accounts can use P-256, not %d", c.KeyMix)
	case c.LaterAccounts < 0 || c.LaterAccounts > 0 && (c.Balance == 0 || uint64(c.LaterAccounts) > math.MaxUint64/uint64(c.Balance)):
		return fmt.Errorf("%d later accounts cannot be opened with %v each", c.LaterAccounts, c.Balance)
	}
	return c.sites().CheckValidators(c.Validators)
}

func (c *Config) sites() *geo.Map { return cmp.Or(c.Map, geo.OneSite()) }

// A Network is a running devnet. Its methods may be called from any goroutine.
type Network struct {
	Genesis    *genesis.Genesis
	Validators []*Node
	Readers    []*Node
	// SlicedHosts and HubHosts are this host's processes that run the Sliced nodes and the Hubs. They are not among the Nodes.
	Sliced, Hubs          []SlicedNode
	SlicedHosts, HubHosts []*Node
	// Index is set by StartIndex. It is a process like the nodes, but has no role and no faults.
	Index *Node
	// Past is set if the network began with later accounts.
	Past *Past

	config    Config
	folder    *folder
	ports     *ports.Claims
	indexPort *ports.Claims
	control   *netem.Control
	exits     chan *Exit
	stop      func() error
	// operating is held for a change of the validators.
	operating sync.Mutex
	// lostDisks says that a node has lost its disk.
	lostDisks atomic.Bool
	// attendants are the calls of attend, which end with running.
	attendants sync.WaitGroup
	running    context.Context
	halt       context.CancelFunc
}

// Start starts every node and returns when all are ready.
func Start(ctx context.Context, config Config) (*Network, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	folder, err := openFolder(config.Dir)
	if err != nil {
		return nil, err
	}
	n := &Network{config: config, folder: folder, ports: ports.From(config.FirstPort)}
	n.exits = make(chan *Exit, config.Validators+config.Readers+config.Sliced+config.Hubs+1)
	n.running, n.halt = context.WithCancel(context.WithoutCancel(ctx))
	n.stop = sync.OnceValue(n.shutDown)
	if err := n.start(ctx); err != nil {
		return nil, errors.Join(err, n.Stop())
	}
	return n, nil
}

func (n *Network) start(ctx context.Context) (err error) {
	if n.config.Program == "" {
		if n.config.Program, err = os.Executable(); err != nil {
			return err
		}
	}
	if n.Genesis, err = n.folder.prepare(ctx, n.config); err != nil {
		return err
	}
	if n.control, err = netem.Create(n.folder.emulation(), n.config.Validators, n.config.Readers, n.config.emulatedMap()); err != nil {
		return err
	}
	if err := n.layOut(); err != nil {
		return err
	}
	if n.Fresh() && n.config.LaterAccounts > 0 {
		err := n.inventPast(ctx)
		if debug.FreeOSMemory(); err != nil { // It has held two whole ledgers.
			return fmt.Errorf("opening the later accounts: %w", err)
		}
	}
	if n.config.Share != nil && !n.Fresh() { // The power is back, and a real read node would wait for no validator.
		readers := n.OnlyHere(n.Readers)
		if err := each(readers, (*Node).start); err != nil {
			return err
		}
		for _, reader := range readers {
			n.attendants.Go(func() { _ = reader.AwaitReady(n.running) }) // This only times it. A failure shows below.
		}
	}
	if err := n.startValidators(ctx); err != nil {
		return err
	}
	// Read nodes start second, so that they can choose among seeds that are all up.
	if err := each(n.OnlyHere(n.Readers), (*Node).start); err != nil {
		return err
	}
	if err := n.AwaitReady(ctx, n.Readers...); err != nil {
		return err
	}
	if err := n.startSliced(ctx); err != nil {
		return err
	}
	return n.AwaitReady(ctx, n.Nodes()...)
}

// startValidators begins the chain only once in the folder's life. Disks that are all emptied later stay empty, as on a real network.
func (n *Network) startValidators(ctx context.Context) error {
	here := n.OnlyHere(n.Validators)
	if err := each(here, (*Node).start); err != nil {
		return err
	}
	if len(here) > 0 {
		n.attendants.Go(func() { n.attend(n.running, here[0], n.Fresh() && n.Past == nil) })
	}
	if err := n.AwaitReady(ctx, n.Validators...); err != nil {
		return err
	}
	return os.WriteFile(n.Path(begunMark), nil, 0o600)
}

// Nodes returns the validators and then the read nodes.
func (n *Network) Nodes() []*Node { return slices.Concat(n.Validators, n.Readers) }

// Path returns the path of a file in the network's folder.
func (n *Network) Path(name string) string { return filepath.Join(n.folder.path, name) }

// Program returns the kestrel executable.
func (n *Network) Program() string { return n.config.Program }

// Fresh reports whether the chain began with this start.
func (n *Network) Fresh() bool { return n.folder.fresh }

// Exits reports each node that ends without having been told to.
func (n *Network) Exits() <-chan *Exit { return n.exits }

// Stop is Halt, and then gives up the ports and the folder, which it removes if it was temporary.
func (n *Network) Stop() error { return n.stop() }

// Halt ends every node for good.
func (n *Network) Halt() {
	n.halt()
	n.attendants.Wait()
	if n.Index != nil {
		n.Index.retire(!n.folder.temporary)
	}
	var all sync.WaitGroup
	for _, node := range slices.Concat(n.Nodes(), n.SlicedHosts, n.HubHosts) {
		// Disks that are about to be removed are not worth a clean shutdown.
		all.Go(func() { node.retire(!n.folder.temporary) })
	}
	all.Wait()
}

func (n *Network) shutDown() error {
	n.Halt()
	n.ports.Release()
	if n.indexPort != nil {
		n.indexPort.Release()
	}
	return n.folder.close()
}

// layOut gives every node its ports and its command line.
func (n *Network) layOut() error {
	validators, readers := n.config.Validators, n.config.Readers
	addresses, err := n.addresses()
	if err != nil {
		return err
	}
	public, peers := addresses.Public, addresses.Peers
	for i := range validators {
		node := n.newNode(api.RoleValidator, i, public[i])
		node.runtimeDir = n.Path("run/" + node.Name)
		node.arguments = append(node.arguments,
			"--key", n.folder.validatorKey(i), "--join", "--runtime-dir", node.runtimeDir, "--peer-listen", listenOn(peers[i]), "--peers", commas(peers),
			"--max-clock-jump", chaintime.NoJumpLimit.String()) // a devnet may lie idle for weeks
		n.Validators = append(n.Validators, node)
	}
	if err := each(n.OnlyHere(n.Validators), n.giveAnchor); err != nil {
		return err
	}
	for i := range readers {
		n.Readers = append(n.Readers, n.newNode(api.RoleReader, i, public[validators+i]))
	}
	if n.config.SecureReaders {
		if err := errors.Join(n.secure(n.Readers), n.makePrivate(n.Readers)); err != nil {
			return err
		}
	}
	for _, node := range n.Readers {
		node.arguments = append(node.arguments, "--advertise", node.URL, "--seeds", commas(URLs(n.seeds(node))))
	}
	return n.layOutSliced(addresses.Sliced)
}

func (n *Network) newNode(role api.Role, index int, address string) *Node {
	name, siteOf := netem.Validator(index), n.config.sites().ValidatorSite
	if role == api.RoleReader {
		name, siteOf = netem.Reader(index), n.config.sites().ReaderSite
	}
	node := &Node{
		Name: name, Role: role, Index: index, Region: siteOf(index), URL: "http://" + address,
		program: n.config.Program, environment: append(n.config.memorySettings(role), environment(role, n.config)...), exits: n.exits, exactTimers: n.config.Share != nil,
		data: n.Path("data/" + name),
		log:  n.Path("logs/" + name + ".log"),
	}
	node.arguments = []string{string(role), "--genesis", n.folder.genesis(), "--share-genesis", "--data", node.data, "--listen", listenOn(address)}
	if n.config.Share != nil {
		node.arguments = append(node.arguments, openToEveryone)
	}
	if n.config.TraceWaits {
		node.arguments = append(node.arguments, "--trace-waits", n.Path("logs/"+name+waittrace.Suffix))
	}
	if n.Emulates() {
		node.arguments = append(node.arguments, "--emulate", n.folder.emulation(), "--emulate-as", name)
	}
	return node
}

// URLs returns the nodes' addresses.
func URLs(nodes []*Node) []string {
	urls := make([]string, len(nodes))
	for i, node := range nodes {
		urls[i] = node.URL
	}
	return urls
}

// each acts on all the nodes at once.
func each(nodes []*Node, act func(*Node) error) error {
	errs := make([]error, len(nodes))
	var all sync.WaitGroup
	for i, node := range nodes {
		all.Go(func() {
			if err := act(node); err != nil {
				errs[i] = fmt.Errorf("%s: %w", node.Name, err)
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}
