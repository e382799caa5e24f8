package devnet

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A Past is how a network came to have its later accounts.
//
// Opening 100 million accounts by signed payments would take an hour, and 20 GB on each validator. So the devnet
// has the treasury pay them on a ledger of its own, and uses the validators' keys to certify the result as block 1.
// Every node starts from a snapshot of that block. As on an old chain whose early history has been pruned,
// no node has the block itself, and one that loses its disk needs a snapshot.
type Past struct {
	// Treasury is the opening account that paid each of Accounts its balance, in this order.
	Treasury chain.Address
	Accounts []chain.Address
	// Block is block 1, which has no payments.
	Block *api.Block
}

func treasuryAddress() chain.Address { return deriveKey("treasury", 0).Public().Address() }

// LaterAccounts returns how many accounts a devnet opened after its genesis, which is how many its treasury could fund.
func LaterAccounts(g *genesis.Genesis) int {
	treasury, ok := g.Opening.Find(treasuryAddress())
	if !ok {
		return 0
	}
	funds := g.Opening.Balance(treasury)
	balance := (g.Network.Supply - funds) / chain.Amount(g.Opening.Len()-1)
	return int(funds / balance)
}

// inventPast gives every node a disk on which the later accounts exist.
func (n *Network) inventPast(ctx context.Context) error {
	n.Past = &Past{Treasury: treasuryAddress(), Accounts: make([]chain.Address, n.config.LaterAccounts)}
	l, err := n.openLaterAccounts(ctx)
	if err != nil {
		return err
	}
	disk := store.New(new(store.Memory))
	source, err := replica.Open(n.Genesis, disk, replica.Options{Origin: l, CheckpointEvery: 2, CheckpointPhase: 1, SideBySide: parallel.For})
	if err != nil {
		return err
	}
	// Block 2 signs the root of block 1.
	slot := chain.SlotAt(time.Now())
	first := n.finalizeEmpty(source, slot-3)
	second := n.finalizeEmpty(source, slot-2)
	disk.Commit()
	if err := source.Checkpoint().Save(); err != nil {
		return err
	}
	n.Past.Block = &api.Block{
		Partials: []api.Partial{{Header: first.Header, Marks: first.Marks}},
		Anchor:   &chain.Anchor{Headers: []chain.Header{first.Header}, Certificate: source.Certificate(first.Seq)},
	}
	nodes := n.Nodes()
	if err := plant(n.Genesis, nodes[0].data, source.Reader, second); err != nil {
		return err
	}
	// Gigabytes that were still on their way to the disk would hold up the first votes.
	defer syscall.Sync()
	return each(nodes[1:], func(node *Node) error { return cloneFolder(node.data, nodes[0].data) })
}

// cloneFolder copies a data folder, but makes hard links to the files that no node changes. Those are nearly all of a large ledger.
func cloneFolder(to, from string) error {
	lasting, _ := filepath.Glob(filepath.Join(from, "checkpoints", "segments", "*"))
	volumes, _ := filepath.Glob(filepath.Join(from, "volumes", "addresses-*"))
	lasting = append(lasting, volumes[:max(len(volumes)-1, 0)]...) // The last still grows.
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		copied := filepath.Join(to, path[len(from):])
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(copied, 0o700)
		case slices.Contains(lasting, path) && os.Link(path, copied) == nil:
			return nil
		}
		return vfs.Copy(vfs.Default, path, copied)
	})
}

// openLaterAccounts returns a ledger on which the treasury has paid them.
func (n *Network) openLaterAccounts(ctx context.Context) (*ledger.Ledger, error) {
	onAllCores(ctx, len(n.Past.Accounts), func(i int) {
		if index := n.config.Accounts + i; n.config.InUse == nil || n.config.InUse(index) {
			n.Past.Accounts[i] = n.config.KeyMix.Address(index)
		} else {
			digest := deriveSecret("idle account", index)
			n.Past.Accounts[i] = chain.Address(digest[:])
		}
	})
	l := n.Genesis.NewLedger()
	l.Spread(parallel.For)
	if ctx.Err() == nil {
		l.OpenAccounts(n.Past.Treasury, n.Past.Accounts, n.config.Balance)
	}
	return l, ctx.Err()
}

// finalizeEmpty adds a block without payments, signed and certified as the validators would.
func (n *Network) finalizeEmpty(w *replica.Writer, slot chain.Slot) *chain.Whole {
	network, parent := n.Genesis.Network, w.Head()
	executed := w.Execute(parent, 0, slot, nil)
	whole := &chain.Whole{Partial: chain.Partial{Header: parent.Header.Child(), Marks: make([]chain.Mark, network.Size())}}
	h := &whole.Header
	h.Slot, h.Closes, h.Term, h.Index = slot, true, parent.Header.Term, parent.Header.Index+1
	h.Ancestors, h.Receipts, h.Extension = executed.Header.Ancestors, executed.Header.Receipts, executed.Header.Extension
	h.Commit(whole.ListsHash(), nil, executed.Protocol())
	if root, ok := w.StateRoot(parent.Header.Block); ok {
		h.StateBlock, h.StateRoot = parent.Header.Block, root
	}
	h.Sign(network.ID, validatorKey(network.Name, int(h.Proposer())))
	certificate := &chain.Certificate{Ballot: chain.Ballot{Term: h.Term, Seq: h.Seq, Hash: h.Hash}}
	for v := range network.Quorum() {
		vote := validatorKey(network.Name, v).Sign(certificate.Digest(network.ID))
		certificate.Votes = append(certificate.Votes, chain.Vote{Voter: chain.Validator(v), Signature: vote})
	}
	executed.Header = *h
	w.Adopt(executed)
	w.Lock(certificate)
	for more := true; more; {
		more = w.Work()
	}
	return whole
}

// plant makes a data folder that has loaded the source's snapshot, and then the partial block after it.
func plant(g *genesis.Genesis, dir string, source *replica.Reader, next *chain.Whole) (err error) {
	disk, err := store.Open(dir, g.Network.ID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	w, err := replica.Open(g, disk, replica.Options{LazyRoots: true, Retain: 1, SideBySide: parallel.For}) // so that a node with any retention may start on it
	if err != nil {
		return err
	}
	download := w.Download()
	offer, _ := source.Snapshots.OfferSnapshot(0, download.Resume())
	for at := offer.From; at.Offset < offer.Left; at = download.Cursor() {
		const chunkSize = 8 << 20
		chunks := make([][]byte, min(32, (offer.Left-at.Offset-1)/chunkSize+1))
		parallel.For(len(chunks), func(i int) {
			from := at
			from.Offset += uint64(i * chunkSize)
			chunks[i] = source.Snapshots.ReadSnapshot(from, chunkSize)
		})
		for _, chunk := range chunks {
			if err := download.Add(at, chunk); err != nil {
				return err
			}
			at = download.Cursor()
		}
	}
	if err := w.Restore(nil); err != nil {
		return err
	}
	executed, err := w.Verify(w.Head(), &chain.Frame{Header: next.Header})
	if err != nil {
		return err
	}
	w.Adopt(executed)
	w.Lock(source.Certificate(next.Seq))
	disk.Put(store.Wholes, next.Seq, next.Append(nil))
	disk.Commit()
	return disk.Sync()
}
