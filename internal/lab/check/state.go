package check

import (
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
	row := binary.BigEndian.AppendUint64(append(make([]byte, 0, 39), id[4:]...), uint64(index/65536)<<56+seq)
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

// checkState follows the execution of each partial block. The state roots are what shows that the total is right:
// checkTotal holds the model's to it, and every account must agree with it.
func (c *checker) checkState(p *partial) {
	h := &p.header
	c.balances.note(c.model, h)
	if root, computed := c.roots[h.StateBlock]; computed && root != h.StateRoot {
		c.violate(SoundLedger, "a state root differs from the model's", "that of block %d", h.StateBlock)
	}
	stride := 1 + c.lastStateBlock*uint64(len(c.model.Opened()))/rootBudget
	if h.Closes && c.rooted[h.Block] && (c.lastStateBlock-h.Block)%stride == 0 {
		c.roots[h.Block] = c.stateRoot(p)
		c.figures.StateRoots++
	}
}

func (c *checker) stateRoot(closing *partial) chain.Hash {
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
	state := chain.State{Closing: closing.header.Hash, Accounts: uint64(len(m.Opened())), Replay: m.WithRecords(closing.replay), Governance: m.Governance.Hash()}
	state.MarksStandings, state.Closed = m.Governance.MarksStandings(), m.Closed()
	return state.Root(chain.NewTree(leaves).Root())
}

func (m *model) pageLeaf(i int) chain.Hash {
	page := make([]chain.Account, 0, chain.PageSize)
	for _, number := range m.Opened()[i*chain.PageSize : min((i+1)*chain.PageSize, len(m.Opened()))] {
		page = append(page, m.Row(number))
	}
	return chain.PageLeaf(page)
}
