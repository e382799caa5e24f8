package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"maps"
	"slices"

	"kestrel/chain"
)

// replayMemory hashes the settled purchases of each expiry, as docs/protocol.md lays down.
type replayMemory map[chain.Expiry]*replayBucket

type replayBucket struct {
	digest hash.Hash
	count  int
}

func (m replayMemory) add(id chain.ID, seq uint64, index int, outcome chain.Outcome) {
	if !outcome.Settles() || id.Expiry() == chain.Never {
		return
	}
	bucket := m[id.Expiry()]
	if bucket == nil {
		bucket = &replayBucket{digest: sha256.New()}
		bucket.digest.Write([]byte{byte(chain.TagReplay), 0})
		m[id.Expiry()] = bucket
	}
	bucket.count++
	row := binary.BigEndian.AppendUint64(append(make([]byte, 0, 39), id[4:]...), seq)
	bucket.digest.Write(append(binary.BigEndian.AppendUint16(row, uint16(index)), byte(outcome)))
}

// close forgets what no later slot allows, and returns the hash of the rest.
func (m replayMemory) close(slot chain.Slot) chain.Hash {
	maps.DeleteFunc(m, func(expiry chain.Expiry, _ *replayBucket) bool { return expiry.LastSlot() <= slot })
	rows := []byte{1}
	for _, expiry := range slices.Sorted(maps.Keys(m)) {
		rows = m[expiry].digest.Sum(chain.AppendCount(binary.BigEndian.AppendUint32(rows, uint32(expiry)), m[expiry].count))
	}
	return chain.TagReplay.Sum(rows)
}

// rootBudget is how many accounts are hashed for state roots in all. Each root is
// computed from nothing, so a large ledger has only some checked, the last among
// them. That loses little, because a wrong balance stays wrong.
const rootBudget = 20_000_000

// checkState runs the model again, and stops at each balance and state root to compare.
func (c *checker) checkState() {
	claims := c.balances
	slices.SortStableFunc(claims, func(a, b balanceClaim) int { return cmp.Compare(a.seq, b.seq) })
	roots, last := map[uint64]chain.Hash{}, c.tip().StateBlock
	stride := 1 + last*uint64(len(c.model.Opened()))/rootBudget
	for i := range c.partials {
		if h := &c.partials[i].header; h.StateBlock > 0 && (last-h.StateBlock)%stride == 0 {
			roots[h.StateBlock] = h.StateRoot
		}
	}
	c.model.rewind()
	for seq := range uint64(len(c.partials)) {
		for _, p := range c.paymentsIn(seq) {
			c.model.Apply(&p.Effect)
		}
		c.model.EndPartial(c.partials[seq].header.Slot, int(c.partials[seq].header.Count))
		for ; len(claims) > 0 && claims[0].seq == seq; claims = claims[1:] {
			c.compareBalance(&claims[0])
		}
		p := &c.partials[seq]
		if root, signed := roots[p.header.Block]; signed && p.header.Closes {
			c.compareRoot(p, root)
		}
	}
}

func (c *checker) compareBalance(claim *balanceClaim) {
	number := c.model.number(claim.address)
	if want := c.model.Balance(number); claim.balance != want {
		c.violate(SoundLedger, "a balance differs from the model's",
			"%s gave %v %v as of partial block %d, and the model %v", claim.node, claim.address, claim.balance, claim.seq, want)
	}
}

// compareRoot is what shows that the total is right: checkTotal holds the model's to it, and every account must agree with it.
func (c *checker) compareRoot(closing *partial, root chain.Hash) {
	const pagesPerJob = 4096
	m := c.model
	leaves := make([]chain.Hash, (len(m.Opened())+chain.PageSize-1)/chain.PageSize)
	for first := 0; first < len(leaves); first += pagesPerJob {
		c.workers.start(func() {
			for i := first; i < min(first+pagesPerJob, len(leaves)); i++ {
				leaves[i] = m.pageLeaf(i)
			}
		})
	}
	c.workers.wait()
	c.figures.StateRoots++
	state := chain.State{Closing: closing.header.Hash, Accounts: uint64(len(m.Opened())), Replay: m.WithRecords(closing.replay), Governance: m.Governance.Hash()}
	if state.Root(chain.NewTree(leaves).Root()) != root {
		c.violate(SoundLedger, "a state root differs from the model's", "that of block %d", closing.header.Block)
	}
}

func (m *model) pageLeaf(i int) chain.Hash {
	page := make([]chain.Account, 0, chain.PageSize)
	for _, number := range m.Opened()[i*chain.PageSize : min((i+1)*chain.PageSize, len(m.Opened()))] {
		page = append(page, chain.Account{Address: m.addresses[number], Balance: m.Balance(number), Nonce: m.Nonce(number)})
	}
	return chain.PageLeaf(page)
}
