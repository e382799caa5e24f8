package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

// A validator fetches at most tilesPerAnswer tiles every tileInterval.
// That is 2.6 MB a second, or the hashes of a day in 11 s.
const (
	tilesPerAnswer = 16
	tileInterval   = 50 * time.Millisecond
)

// wantTiles asks for a tile of the ancestry, and for those just before it.
type wantTiles struct {
	unchecked
	ancestry.TileID
}

func (m *wantTiles) encode() []byte { return m.Append([]byte{kindWantTiles}) }

// tiles answers wantTiles with the tiles from the wanted one down, as far as the sender has them.
type tiles struct {
	unchecked
	first ancestry.TileID
	data  []byte
}

func (m *tiles) encode() []byte { return append(m.first.Append([]byte{kindTiles}), m.data...) }

func (m *tiles) Read(d *chain.Decoder) {
	m.first.Read(d)
	m.data = d.Rest()
	d.Require(len(m.data)%ancestry.TileSize == 0 && len(m.data) <= tilesPerAnswer*ancestry.TileSize, "not whole tiles")
}

// A tileExchange fetches the hashes of the partial blocks that a snapshot skipped, and serves them to others.
// Without them this validator could not prove its own snapshots to a peer that stopped before the jump.
// It does not wait for the chain to run, because the chain may be waiting for that very peer.
type tileExchange struct {
	replica *replica.Replica
	host    Host

	asked chain.Validator
	askAt time.Duration
}

// ask requests the next missing tiles when it is due. It takes the live peers in turn.
func (x *tileExchange) ask(now time.Duration, r *roster) {
	if now < x.askAt {
		return
	}
	id, missing := x.replica.AncestryLog().Want()
	for i := 0; missing && i < len(r.peers); i++ {
		if x.asked = chain.Validator((int(x.asked) + 1) % len(r.peers)); r.peers[x.asked].live {
			x.host.Send(x.asked, Reliable, (&wantTiles{TileID: id}).encode())
			x.askAt = now + answerPatience
			return
		}
	}
}

func (x *tileExchange) serve(now time.Duration, to chain.Validator, asker *credit, want *wantTiles) {
	if asker.paidUpAt > now+servedBurst {
		return
	}
	answer, tree := tiles{first: want.TileID}, x.replica.Ancestry()
	for back := range min(want.Index+1, tilesPerAnswer) {
		tile := tree.FullTile(ancestry.TileID{Tier: want.Tier, Index: want.Index - back})
		if tile == nil {
			break
		}
		answer.data = append(answer.data, tile...)
	}
	x.host.Send(to, Bulk, asker.charge(now, answer.encode()))
}

// take stores the wanted tiles of an answer, and reports whether there were any. A tile of another chain
// is only left out: its sender may be honest, on the other side of a fork that the forkWatch will find.
func (x *tileExchange) take(now time.Duration, from chain.Validator, answer *tiles) (stored bool) {
	id := answer.first
	for tile := range slices.Chunk(answer.data, ancestry.TileSize) {
		if wanted, _ := x.replica.AncestryLog().Add(id, tile); !wanted {
			break
		}
		stored = true
		id.Index--
	}
	if stored {
		x.askAt = now + tileInterval
	} else if from == x.asked {
		x.askAt = min(x.askAt, now+retryInterval)
	}
	return stored
}
