package catchup

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

// A validator fetches at most tilesPerAnswer tiles every tileInterval.
// That is 2.6 MB a second, or the hashes of a day in 11 s.
const (
	tilesPerAnswer = 16
	tileInterval   = 50 * time.Millisecond
)

// A TileRequest asks for a tile of the ancestry, and for those just before it.
type TileRequest struct {
	ancestry.TileID
}

// Tiles answers a TileRequest with the tiles from the wanted one down, as far as the sender has them.
type Tiles struct {
	first ancestry.TileID
	data  []byte
}

// Append appends the tiles.
func (m *Tiles) Append(b []byte) []byte { return append(m.first.Append(b), m.data...) }

func (m *Tiles) Read(d *chain.Decoder) {
	m.first.Read(d)
	m.data = d.Rest()
	d.Require(len(m.data)%ancestry.TileSize == 0 && len(m.data) <= tilesPerAnswer*ancestry.TileSize, "not whole tiles")
}

// A TileExchange fetches the hashes of the partial blocks that a snapshot skipped, and serves them to others.
// Without them this validator could not prove its own snapshots to a peer that stopped before the jump.
// It does not wait for the chain to run, because the chain may be waiting for that very peer.
type TileExchange struct {
	replica *replica.Writer
	peers   *health.Detector
	send    Send

	asked chain.Validator
	askAt time.Duration
	// lacking marks the peers that have said that they lack the tile which is wanted.
	wanted  ancestry.TileID
	lacking [chain.MaxValidators]bool
}

// NewTileExchange returns an exchange for the replica's ancestry.
func NewTileExchange(r *replica.Writer, peers *health.Detector, send Send) *TileExchange {
	return &TileExchange{replica: r, peers: peers, send: send, asked: peers.Self}
}

// Ask requests the next missing tiles when it is due. It takes the live peers in turn.
func (x *TileExchange) Ask(now time.Duration) {
	if now < x.askAt {
		return
	}
	id, missing := x.replica.AncestryLog().Want()
	if id != x.wanted {
		x.wanted, x.lacking = id, [chain.MaxValidators]bool{}
	}
	mayHave := func(v chain.Validator) bool { return v != x.peers.Self && !x.lacking[v] }
	x.replica.AwaitHashes(missing && slices.ContainsFunc(x.replica.Network().Voters(), mayHave))
	for i := 0; missing && i < len(x.peers.Peers); i++ {
		if x.asked = chain.Validator((int(x.asked) + 1) % len(x.peers.Peers)); x.peers.Peers[x.asked].Live {
			x.send(x.asked, &TileRequest{TileID: id})
			x.askAt = now + AnswerTimeout
			return
		}
	}
}

// Serve answers a request, if the asker has credit.
func (x *TileExchange) Serve(now time.Duration, to chain.Validator, want *TileRequest) {
	asker := &x.peers.Peers[to]
	if asker.Overdrawn(now) {
		return
	}
	answer, tree := Tiles{first: want.TileID}, x.replica.Ancestry()
	for back := range min(want.Index+1, tilesPerAnswer) {
		tile := tree.FullTile(ancestry.TileID{Tier: want.Tier, Index: want.Index - back})
		if tile == nil {
			break
		}
		answer.data = append(answer.data, tile...)
	}
	asker.Charge(now, x.send(to, &answer))
}

// Take stores the wanted tiles of an answer, and reports whether there were any. A tile of another chain
// is only left out: its sender may be honest, on the other side of a fork that package fork will find.
func (x *TileExchange) Take(now time.Duration, from chain.Validator, answer *Tiles) (stored bool) {
	id := answer.first
	for tile := range slices.Chunk(answer.data, ancestry.TileSize) {
		if wanted, _ := x.replica.AncestryLog().Add(id, tile); !wanted {
			break
		}
		stored = true
		id.Index--
	}
	if answer.first == x.wanted {
		x.lacking[from] = !stored
	}
	if stored {
		x.askAt = now + tileInterval
	} else if from == x.asked {
		x.askAt = min(x.askAt, now+retryInterval)
	}
	return stored
}
