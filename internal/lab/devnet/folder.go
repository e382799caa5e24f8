package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/keyfile"
)

const (
	temporaryPattern = "kestrel-devnet-*"
	lockName         = "devnet.lock"
	// temporaryMark is in a folder that nobody asked to keep.
	temporaryMark = "temporary"
	// begunMark is in a folder whose chain has begun.
	begunMark = "begun"
	// walletCount is how many accounts get a key file.
	walletCount = 5
	// currency is the code that ISO 4217 sets aside for testing.
	currency = "XTS"
)

// A folder holds a network's genesis/, keys/, logs/, each node's disk under data/,
// and each validator's runtime folder under run/, and its anchor under anchors/.
type folder struct {
	path      string
	temporary bool
	fresh     bool
	lock      *flock.Flock
}

// A Wallet is a funded account whose key is in a file.
type Wallet struct {
	Address chain.Address
	KeyFile string
}

// Wallets returns the first few accounts.
func (n *Network) Wallets() []Wallet {
	wallets := make([]Wallet, min(walletCount, n.config.Accounts))
	for i := range wallets {
		wallets[i] = Wallet{Address: AccountKey(i).Public().Address(), KeyFile: n.folder.accountKey(i)}
	}
	return wallets
}

// Init writes the genesis and the keys into config.Dir, for nodes that will run elsewhere.
func Init(ctx context.Context, config Config) (*genesis.Genesis, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	if config.Dir == "" {
		return nil, errors.New("a genesis needs a folder to stay in")
	}
	f, err := openFolder(config.Dir)
	if err != nil {
		return nil, err
	}
	g, err := f.prepare(ctx, config)
	return g, errors.Join(err, f.close())
}

// Existing returns the genesis of the network that dir holds, or nil if it holds none.
func Existing(dir string) (*genesis.Genesis, error) {
	path := (&folder{path: dir}).genesis()
	if _, err := os.Stat(path); dir == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return genesis.LoadShared(path)
}

func openFolder(path string) (f *folder, err error) {
	f = &folder{temporary: path == ""}
	if f.temporary {
		removeAbandoned()
		if path, err = os.MkdirTemp("", temporaryPattern); err != nil {
			return nil, err
		}
	}
	if f.path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	for _, name := range []string{"keys", "logs", "data"} {
		if err := os.MkdirAll(filepath.Join(f.path, name), 0o700); err != nil {
			return nil, err
		}
	}
	f.lock = flock.New(filepath.Join(f.path, lockName))
	switch locked, err := f.lock.TryLock(); {
	case err != nil:
		return nil, err
	case !locked:
		return nil, fmt.Errorf("another devnet is running in %s", f.path)
	case f.temporary:
		return f, os.WriteFile(filepath.Join(f.path, temporaryMark), nil, 0o600)
	}
	// A temporary folder that someone names has become one to keep.
	return f, os.RemoveAll(filepath.Join(f.path, temporaryMark))
}

// removeAbandoned removes the temporary folders of devnets that were killed before they could.
// It leaves the newest, whose nodes may still be dying.
func removeAbandoned() {
	marks, _ := filepath.Glob(filepath.Join(os.TempDir(), temporaryPattern, temporaryMark))
	for _, mark := range marks {
		if info, err := os.Stat(mark); err != nil || time.Since(info.ModTime()) < time.Minute {
			continue
		}
		abandoned := &folder{path: filepath.Dir(mark), temporary: true}
		abandoned.lock = flock.New(filepath.Join(abandoned.path, lockName))
		if locked, _ := abandoned.lock.TryLock(); locked {
			_ = abandoned.close() // The next devnet tries again.
		}
	}
}

func (f *folder) close() error {
	var err error
	if f.temporary {
		err = os.RemoveAll(f.path)
	}
	return errors.Join(err, f.lock.Close())
}

// prepare returns the folder's genesis, which it first makes if there is none.
func (f *folder) prepare(ctx context.Context, config Config) (*genesis.Genesis, error) {
	_, err := os.Stat(filepath.Join(f.path, begunMark))
	f.fresh = errors.Is(err, fs.ErrNotExist)
	g, err := Existing(f.path)
	if err != nil {
		return nil, err
	}
	if g == nil {
		return f.create(ctx, config)
	}
	has, accounts := g.Network, config.Accounts+config.EthereumAccounts
	if has.Size() != config.Validators || has.Accounts != uint64(accounts+min(config.LaterAccounts, 1)) ||
		has.Supply != config.Balance*chain.Amount(accounts+config.LaterAccounts) || config.Name != "" && has.Name != config.Name {
		return nil, fmt.Errorf("%s holds another network: %q, with %d validators, and %s in %d accounts",
			f.path, has.Name, has.Size(), has.Supply, has.Accounts)
	}
	if f.fresh {
		return g, genesis.AllowBeginning(f.genesis(), genesis.BeginWithin)
	}
	return g, nil
}

// create writes the genesis last and in one step, so that a folder with a genesis is whole.
func (f *folder) create(ctx context.Context, config Config) (*genesis.Genesis, error) {
	if config.Name == "" {
		config.Name = "devnet-" + rand.Text()[:8]
	}
	accounts, err := openingAccounts(ctx, config)
	if err != nil {
		return nil, err
	}
	keys := make(map[string]chain.PrivateKey)
	validators := make([]chain.PublicKey, config.Validators)
	for i := range validators {
		key := validatorKey(config.Name, i)
		keys[f.validatorKey(i)], validators[i] = key, key.Public()
	}
	for i := range min(walletCount, config.Accounts) {
		keys[f.accountKey(i)] = AccountKey(i)
	}
	operators := make([]chain.PublicKey, Operators)
	for i := range operators {
		key := OperatorKey(config.Name, i)
		keys[f.operatorKey(i)], operators[i] = key, key.Public()
	}
	g, err := genesis.Build(chain.Genesis{
		Name: config.Name, BeginsIn: chain.LatestProtocol, ServesFrom: chain.LatestProtocol.EarlierClients(),
		Currency: currency, Reserve: config.Reserve, FreeAccountsPerDay: config.FreeAccountsPerDay, Validators: validators, Operators: operators,
	}, accounts)
	if err != nil {
		return nil, err
	}
	for path, key := range keys {
		if err := keyfile.Save(path, key); err != nil {
			return nil, err
		}
	}
	for i, key := range validators {
		if err := keyfile.BirthOf(f.validatorKey(i), key).Create(); err != nil {
			return nil, err
		}
	}
	draft := f.genesis() + ".new"
	if err := g.Save(draft); err != nil {
		return nil, err
	}
	return g, os.Rename(draft, f.genesis())
}

func (f *folder) genesis() string   { return filepath.Join(f.path, "genesis") }
func (f *folder) emulation() string { return filepath.Join(f.path, "emulation") }

func (f *folder) validatorKey(i int) string {
	return filepath.Join(f.path, "keys", fmt.Sprintf("validator-%d.key", i))
}

func (f *folder) operatorKey(i int) string {
	return filepath.Join(f.path, "keys", fmt.Sprintf("operator-%d.key", i))
}

func (f *folder) accountKey(i int) string {
	return filepath.Join(f.path, "keys", fmt.Sprintf("account-%d.key", i))
}
