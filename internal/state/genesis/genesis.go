// Package genesis owns the folder that every node of a network is given:
// its validators, its operators and its opening accounts.
package genesis

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
	"kestrel/internal/state/hugepages"
	"kestrel/internal/state/ledger"
	"kestrel/internal/textfile"
)

// The files in a genesis folder.
const (
	networkFile  = "genesis.json"
	accountsFile = "accounts.bin"
)

// A Genesis is a network with its opening accounts. It is immutable.
type Genesis struct {
	Network *chain.Network
	Opening *ledger.Opening
	// inheritance is nil unless it is a successor's.
	inheritance *ledger.Inheritance
}

// NewLedger returns the ledger of block 0.
func (g *Genesis) NewLedger() *ledger.Ledger {
	if g.inheritance != nil {
		return g.inheritance.Ledger()
	}
	return ledger.New(g.Opening, g.Network.OpeningGovernance())
}

// Build makes a genesis in memory. It fills in what the terms say about the accounts, which may come in any order.
func Build(terms chain.Genesis, accounts []chain.Account) (*Genesis, error) {
	accounts = slices.Clone(accounts)
	slices.SortFunc(accounts, func(a, b chain.Account) int { return bytes.Compare(a.Address[:], b.Address[:]) })
	rows := make([]byte, 0, len(accounts)*ledger.RowSize)
	for _, account := range accounts {
		if account.Nonce != 0 {
			return nil, fmt.Errorf("opening account %s has a nonce", account.Address)
		}
		if err := chain.CheckPayee(account.Address, account.Balance); err != nil {
			return nil, fmt.Errorf("an opening balance: %w", err)
		}
		rows = ledger.AppendRow(rows, account.Address, account.Balance)
	}
	return assemble(terms, rows)
}

func assemble(terms chain.Genesis, rows []byte) (*Genesis, error) {
	if terms.BeginsIn > chain.LatestProtocol {
		return nil, fmt.Errorf("the chain began in version %d of the protocol, and this build implements only up to %d. Upgrade it", terms.BeginsIn, chain.LatestProtocol)
	}
	digest := make(chan [sha256.Size]byte, 1)
	go func() { digest <- sha256.Sum256(rows) }()
	opening, err := ledger.NewOpening(rows)
	file := <-digest
	if err != nil {
		return nil, err
	}
	terms.Validators, terms.Operators = slices.Clone(terms.Validators), slices.Clone(terms.Operators)
	if terms.Accounts = uint64(opening.Len()); terms.Parent == nil {
		terms.Supply = opening.Supply()
	}
	network, err := chain.NewNetwork(terms.WithFile(file))
	if err != nil {
		return nil, err
	}
	return &Genesis{Network: network, Opening: opening}, nil
}

// Save writes the genesis into a folder, which it creates if need be. Unless it is dated or a successor's, it may be begun for BeginWithin.
func (g *Genesis) Save(dir string) error {
	text, err := json.MarshalIndent(g.Network.Genesis, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := replaceFile(filepath.Join(dir, accountsFile), g.Opening.Rows()); err != nil {
		return err
	}
	if g.Network.Parent == nil && g.Network.BeginBy == 0 {
		if err := AllowBeginning(dir, BeginWithin); err != nil {
			return err
		}
	}
	return replaceFile(filepath.Join(dir, networkFile), append(text, '\n'))
}

// replaceFile never writes in place, because a running node may have the old file mapped.
func replaceFile(path string, data []byte) error {
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = draft.Write(data)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft.Name(), path), fsync.Folder(filepath.Dir(path)))
}

// Load reads a genesis folder, and checks the accounts against genesis.json.
// A copy of the accounts stays in memory until the process ends.
func Load(dir string) (*Genesis, error) { return load(dir, copyFile) }

// LoadShared is like Load, but maps the accounts' file, so that the many nodes of a test network share its memory.
// The process crashes if anybody writes over that file.
func LoadShared(dir string) (*Genesis, error) { return load(dir, mapFile) }

func load(dir string, contents func(*os.File, int) ([]byte, error)) (_ *Genesis, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("genesis in %s: %w", dir, err)
		}
	}()
	stated, err := readTerms(dir)
	if err != nil {
		return nil, err
	}
	rows, err := readRows(filepath.Join(dir, accountsFile), contents)
	if err != nil {
		return nil, err
	}
	g, err := assemble(stated, rows)
	if err != nil {
		return nil, err
	}
	if n := g.Network; n.AccountsHash != stated.AccountsHash || n.Accounts != stated.Accounts || n.Supply != stated.Supply {
		return nil, fmt.Errorf("%s is not the file that %s describes", accountsFile, networkFile)
	}
	if stated.Parent != nil {
		return g.loadSuccessor(dir)
	}
	return g, nil
}

func readTerms(dir string) (terms chain.Genesis, err error) {
	text, err := textfile.Read(filepath.Join(dir, networkFile))
	if err != nil {
		return terms, err
	}
	if err := json.Unmarshal(text, &terms); err != nil {
		return terms, fmt.Errorf("%s: %w", networkFile, err)
	}
	return terms, nil
}

func readRows(path string, contents func(*os.File, int) ([]byte, error)) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	return contents(file, int(info.Size()))
}

func mapFile(file *os.File, size int) ([]byte, error) {
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
}

// copyFile keeps the bytes outside Go's heap, where they would make the collector allow that much more garbage.
func copyFile(file *os.File, size int) ([]byte, error) {
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		hugepages.Prefer(data)
		_, err = io.ReadFull(file, data)
	}
	return data, err
}
