package backfill

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport"
	"kestrel/internal/transport/socket"
)

// Executing old payments again takes the ledger from before them, which a node serves at Path only. The parts are those of replica.Snapshots.PastParts.
//
//	want ledger = kind ‖ the block that it must be before u64 ‖ first part u32
//	its answer  = the ledger's block u64 ‖ (length u32 ‖ part) for some parts from the first on
const kindWantLedger = 0xcf

type wantLedger struct {
	before uint64
	part   uint32
}

func (w *wantLedger) encode() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{kindWantLedger}, w.before), w.part)
}

// Read reads what encode wrote.
func (w *wantLedger) Read(d *chain.Decoder) {
	d.Require(d.Uint8() == kindWantLedger, "no request for a ledger")
	w.before, w.part = d.Uint64(), d.Uint32()
	d.Require(w.part <= math.MaxInt32, "no such part")
}

func (b *Backfill) answerLedger(w *wantLedger) []byte {
	block, parts := b.Replica.Snapshots.PastParts(w.before, int(w.part), answerSize)
	answer := binary.BigEndian.AppendUint64(nil, block)
	for _, part := range parts {
		answer = append(chain.AppendCount(answer, len(part)), part...)
	}
	return answer
}

var errNoLedger = errors.New("it has no such ledger")

// FetchLedger returns the latest ledger from before a block that the node at a URL has. It checks it against the validators' signatures.
func FetchLedger(ctx context.Context, url string, credentials socket.Credentials, g *genesis.Genesis, network *chain.Network, before uint64) (*replica.Past, error) {
	node, w, d := newSeeds(transport.OS{}, []string{url}, credentials), wantLedger{before: before}, chain.NewDecoder(nil)
	defer node.client.CloseIdleConnections()
	past, err := replica.LoadPast(g, network, func() ([]byte, error) {
		if !d.More() {
			answer, err := node.post(ctx, url, w.encode())
			if err != nil {
				return nil, err
			}
			d = chain.NewDecoder(answer)
			block := d.Uint64()
			if !d.More() || w.part > 0 && block+1 != w.before {
				return nil, errNoLedger
			}
			w.before = block + 1 // The node may save a later one meanwhile.
		}
		w.part++
		return d.Take(int(d.Uint32())), nil
	})
	if err == nil && past.Closing.Block >= before {
		return nil, fmt.Errorf("%w: it is that of block %d", replica.ErrFalseSnapshot, past.Closing.Block)
	}
	return past, err
}
