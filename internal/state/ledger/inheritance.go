package ledger

import (
	"errors"
	"io"
	"sync"

	"kestrel/chain"
)

// An Inheritance is the ledger with which a successor begins. It is encoded as an image's pieces, each with its shared
// start, then the manifest, and then the manifest's length. So it carries whatever a snapshot does.
type Inheritance struct {
	opening  *Opening
	manifest *Manifest
	pieces   [][]byte
}

const manifestLengthSize = 4

// Bequeath writes the ledger after a layer as an Inheritance, with another governance state. The ledger is of no use afterwards.
// It leaves out only the replay memory, since no purchase of this chain can execute in another. It returns [chain.ParentChain.Closed] in its place.
func (l *Ledger) Bequeath(last *Layer, governance *chain.Governance, to io.Writer) (*Manifest, chain.Closed, error) {
	l.Finalize(last)
	closed := l.closeForGood()
	clear(l.replay.seconds)
	l.replay.show()
	l.base.governance = governance
	l.finishHashing()
	image, alone := l.Capture(), new(sync.Mutex)
	var b []byte
	for i := range image.manifest.Pieces {
		b, _ = image.AppendNext(append(b[:0], image.Shared(i, alone)...), alone)
		if _, err := to.Write(b); err != nil {
			return nil, closed, err
		}
	}
	b = image.manifest.Append(b[:0])
	_, err := to.Write(be.AppendUint32(b, uint32(len(b))))
	return &image.manifest, closed, err
}

// Governance returns that of the ledger which the manifest describes.
func (m *Manifest) Governance() *chain.Governance { return m.governance }

var errFalseInheritance = errors.New("it is not the ledger that the operators have signed")

// ReadInheritance checks all of the data against the root that a successor's genesis names, and keeps it.
func ReadInheritance(opening *Opening, parent *chain.ParentChain, data []byte) (*Inheritance, error) {
	end := len(data) - manifestLengthSize
	if end < 0 || int(be.Uint32(data[end:])) > end {
		return nil, errFalseInheritance
	}
	start := end - int(be.Uint32(data[end:]))
	d := chain.NewDecoder(data[start:end])
	in := &Inheritance{opening: opening, manifest: ReadManifest(d, opening)}
	if d.Finish() != nil {
		return nil, errFalseInheritance
	}
	if root, _ := in.manifest.Root(parent.Base.Hash); root != parent.Ledger {
		return nil, errFalseInheritance
	}
	d = chain.NewDecoder(data[:start])
	for i, piece := range in.manifest.Pieces {
		in.pieces = append(in.pieces, d.Take(piece.Shared+piece.Own))
		if d.Failed() || in.manifest.CheckPiece(opening, i, in.pieces[i]) != nil {
			return nil, errFalseInheritance
		}
	}
	return in, d.Finish()
}

// Ledger returns the successor's ledger of block 0.
func (in *Inheritance) Ledger() *Ledger {
	loader := NewLoader(in.opening, in.manifest)
	for i, piece := range in.pieces {
		if err := loader.Add(i, piece); err != nil {
			panic("ledger: an inheritance has changed since it was checked: " + err.Error())
		}
	}
	return loader.Ledger(new(chain.Header))
}
