package genesis

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"kestrel/chain"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/ledger"
)

// A successor's folder also has the ledger that it takes over, and the act that the operators sign.
const (
	ledgerFile = "ledger.bin"
	ActFile    = "successor.act"
)

// Successor returns the genesis that goes on from this one, given the encoded ledger that it takes over. It checks no signature.
func (g *Genesis) Successor(network *chain.Network, inheritance []byte) (_ *Genesis, err error) {
	next := &Genesis{Network: network, Opening: g.Opening.Aged(network.Age())}
	next.inheritance, err = ledger.ReadInheritance(next.Opening, network.Parent, inheritance)
	return next, err
}

// SaveSuccessor makes the folder of a successor of this genesis, with an act that has yet to be signed.
// Draft writes its ledger, and returns its network. A failure leaves no folder.
func (g *Genesis) SaveSuccessor(dir string, draft func(inheritance io.Writer) (*chain.Network, error)) (_ *actfile.File, err error) {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	file, err := os.Create(filepath.Join(dir, ledgerFile))
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewWriter(file)
	network, err := draft(buffered)
	if err := errors.Join(err, buffered.Flush(), file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	if err := (&Genesis{Network: network, Opening: g.Opening}).Save(dir); err != nil {
		return nil, err
	}
	act := &actfile.File{Network: g.Network, Act: network.SuccessorAct()}
	return act, act.Create(filepath.Join(dir, ActFile))
}

// LoadNetwork reads a genesis folder without its accounts. It refuses a successor that the operators have not signed.
func LoadNetwork(dir string) (*chain.Network, error) {
	terms, err := readTerms(dir)
	if err != nil {
		return nil, err
	}
	network, err := chain.NewNetwork(terms)
	if err != nil || terms.Parent == nil {
		return network, err
	}
	signed, err := actfile.Load(filepath.Join(dir, ActFile))
	if err != nil {
		return nil, err
	}
	network.Parent.Act = signed.Act
	if err := network.VerifyParent(); err != nil {
		return nil, fmt.Errorf("%s: %w", ActFile, err)
	}
	return network, nil
}

// LoadTerms is LoadNetwork for a node without a ledger. The result has no Opening.
func LoadTerms(dir string) (*Genesis, error) {
	network, err := LoadNetwork(dir)
	if err != nil {
		return nil, fmt.Errorf("genesis in %s: %w", dir, err)
	}
	return &Genesis{Network: network}, nil
}

// loadSuccessor completes a folder's genesis, of which only the opening accounts have been read.
func (g *Genesis) loadSuccessor(dir string) (*Genesis, error) {
	network, err := LoadNetwork(dir)
	if err != nil {
		return nil, err
	}
	inheritance, err := readRows(filepath.Join(dir, ledgerFile), mapFile) // A node reads it only as it starts.
	if err != nil {
		return nil, err
	}
	if g, err = g.Successor(network, inheritance); err != nil {
		return nil, fmt.Errorf("%s: %w", ledgerFile, err)
	}
	return g, nil
}
