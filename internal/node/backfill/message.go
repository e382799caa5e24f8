package backfill

import (
	"encoding/binary"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// The first byte of a message, in the range that consensus leaves to its driver.
//
//	want   = kind ‖ seq ‖ lowest seq ‖ detail
//	report = kind ‖ final block ‖ holdings
//	answer = kind ‖ seq ‖ a piece for each partial block from seq down
//	piece  = (0 ‖ whole ‖ an outcome for each payment, or in brief 1 ‖ header ‖ length ‖ stored receipts)
//	         ‖ flag ‖ certificate, if the flag is set ‖ the parent's header, if this opens any block but the first
const (
	kindWant = 0xc0 + iota
	kindAnswer
	kindReport
)

// Owns reports whether a peer's message is for Receive.
func Owns(message []byte) bool {
	return len(message) > 0 && message[0] >= kindWant && message[0] <= kindReport
}

// A want asks for the partial blocks from seq down to lowest.
type want struct {
	seq, lowest uint64
	detail      detail
}

// A detail says whether the pieces are to have their sub-blocks.
type detail uint8

const (
	withBodies detail = iota
	withBodiesIfHeld
	inBrief
)

func (w *want) encode() []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{kindWant}, w.seq), w.lowest), byte(w.detail))
}

// Read reads what encode wrote.
func (w *want) Read(d *chain.Decoder) {
	d.Require(d.Uint8() == kindWant, "no request for history")
	w.seq, w.lowest, w.detail = d.Uint64(), d.Uint64(), detail(d.Uint8())
	d.Require(w.detail <= inBrief, "no such detail")
}

func beginAnswer(seq uint64) []byte { return binary.BigEndian.AppendUint64([]byte{kindAnswer}, seq) }

func appendWhole(b, whole []byte, frame *chain.Frame) []byte {
	b = append(chain.AppendBool(b, false), whole...)
	for i := range frame.Receipts {
		b = frame.Receipts[i].AppendResult(b)
	}
	return b
}

func appendBrief(b []byte, header *chain.Header, receipts []byte) []byte {
	return append(chain.AppendCount(header.Append(chain.AppendBool(b, true)), len(receipts)), receipts...)
}

// endPiece follows appendWhole or appendBrief.
func endPiece(b []byte, certificate *chain.Certificate, parent *chain.Header) []byte {
	if b = chain.AppendBool(b, certificate != nil); certificate != nil {
		b = certificate.Append(b)
	}
	if parent.Closes && parent.Seq > 0 {
		b = parent.Append(b)
	}
	return b
}

// decodeAnswer returns an answer's pieces, if they lead down from the partial
// block with this seq and hash. An answer to an earlier question has none.
func decodeAnswer(r decoder, message []byte, seq uint64, hash chain.Hash) (pieces []*replica.Piece, err error) {
	d := chain.NewDecoder(message)
	if d.Uint8() != kindAnswer || d.Uint64() != seq {
		return nil, nil
	}
	var other otherChain
	for n := uint64(0); d.More() && n < maxPieces && len(message)-unread(*d) < answerSize; n++ {
		piece := readPiece(d, r, hash)
		switch {
		case d.Failed():
		case n == 0 && piece.Hash != hash || other != nil:
			other = append(other, piece.Certificate)
		default:
			if err := check(r.Network(), piece, hash); err != nil {
				return nil, fmt.Errorf("partial block %d: %w", seq-n, err)
			}
			pieces, hash = append(pieces, piece), piece.Parent
		}
	}
	if err := d.Finish(); err != nil {
		return nil, err
	}
	if other != nil {
		return nil, other
	}
	return pieces, nil
}

// otherChain is the error about an answer that starts with another partial block than ours.
// It holds each piece's certificate, or nil. None is verified.
type otherChain []*chain.Certificate

func (otherChain) Error() string { return "it is not on this chain" }

// checkAgainst looks for a certificate in the answer that proves a fork, and returns what Forks.Check does.
func (certificates otherChain) checkAgainst(forks *replica.Forks) error {
	for _, c := range certificates {
		if c == nil {
			continue
		}
		if err := forks.CheckAnchor(chain.Anchor{Certificate: c}); err != nil {
			return err
		}
	}
	return nil
}

// unread returns how many bytes a decoder has left.
func unread(d chain.Decoder) int { return len(d.Rest()) }

// readPiece keeps payments only of the partial block with the wanted hash, whose header vouches for their number.
// Those of any other could take thirty times as much memory as they have bytes.
func readPiece(d *chain.Decoder, r decoder, wanted chain.Hash) *replica.Piece {
	p := &replica.Piece{Brief: d.Bool()}
	p.Header.Read(new(*d)) // from a copy, so the header is still to come
	switch {
	case p.Brief:
		p.Header.Read(d)
		if stored := d.Take(int(d.Uint32())); p.Hash == wanted {
			frame, err := r.DecodeReceipts(&p.Header, stored)
			// Our ledger is ahead of the history that we lack, so it has every account that true receipts can name.
			if d.Require(err == nil && !frame.Postponed(), "receipts that are not the header's"); err == nil {
				p.Receipts = frame.Receipts
			}
		}
	case p.Hash == wanted:
		p.Read(d)
		p.Receipts = p.Unexecuted()
		for i := range p.Receipts {
			p.Receipts[i].ReadResult(d)
		}
	default:
		p.Partial.Read(d)
		for range p.Refs {
			new(chain.SubBlock).Read(d)
		}
		for i := uint32(0); i < p.Count && !d.Failed(); i++ {
			new(chain.Receipt).ReadResult(d)
		}
	}
	if d.Bool() {
		p.Certificate = new(chain.Certificate)
		p.Certificate.Read(d)
	}
	if p.Seq == 1 {
		p.Before = &r.Network().Origin().Header
	} else if p.Part == 1 {
		p.Before = new(chain.Header)
		p.Before.Read(d)
	}
	return p
}

// check makes sure of all that the hash does not vouch for by itself. It covers the payers'
// signatures, which a majority has checked, but not those of the proposer and the lanes.
func check(network *chain.Network, p *replica.Piece, hash chain.Hash) error {
	switch c := p.Certificate; {
	case p.Hash != hash || p.Before != nil && p.Before.Hash != p.Parent:
		return fmt.Errorf("%w: it is not on this chain", chain.ErrLink)
	case !p.Brief && chain.ReceiptsRoot(p.Receipts) != p.Header.Receipts:
		return fmt.Errorf("%w: its outcomes are not those of its header", chain.ErrProof)
	case p.CheckCommitments(p.Receipts, network.CommitteeOf(p.Term.Epoch()).Version()) != nil:
		return fmt.Errorf("%w: its signers are not those of its header", chain.ErrProof)
	case c != nil && (c.Seq != p.Seq || c.Hash != p.Hash):
		return fmt.Errorf("%w: its certificate is for another", chain.ErrProof)
	}
	var batch chain.Batch
	for _, sub := range p.SubBlocks {
		owner, err := network.OwnerOf(sub)
		if err != nil {
			return err
		}
		batch.Add(owner, sub.ID, sub.Signature)
	}
	if !batch.Verify() {
		return fmt.Errorf("%w on a sub-block", chain.ErrSignature)
	}
	err := network.VerifyHeader(&p.Header)
	if err == nil && p.Certificate != nil {
		err = network.VerifyCertificate(p.Certificate)
	}
	if err == nil && p.Part == 1 && p.Seq > 1 {
		err = network.VerifyHeader(p.Before)
	}
	return err
}

// A decoder is all of a replica that reading an answer needs.
type decoder interface {
	replica.ReceiptDecoder
	Network() *chain.Network
}
