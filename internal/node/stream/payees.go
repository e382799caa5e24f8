package stream

import (
	"kestrel/chain"
	"kestrel/internal/node/parallel"
)

// payees lists where the legs of some receipts go. Reading the legs is most of a scan's work, so it is done once for all shares.
type payees []payeePiece

type payeePiece struct {
	frame *chain.Frame
	first int
	legs  []legTo
}

type legTo struct {
	payer, payee chain.Address
	index        int32
}

func payeesOf(frames []*chain.Frame) (all payees) {
	for _, frame := range frames {
		for first := 0; first < len(frame.Receipts); first += pieceSize {
			all = append(all, payeePiece{frame: frame, first: first})
		}
	}
	parallel.For(len(all), func(i int) { all[i].read() })
	return all
}

func (p *payeePiece) read() {
	end := min(p.first+pieceSize, len(p.frame.Receipts))
	legs := make([]legTo, 0, 2*(end-p.first))
	for i := p.first; i < end; i++ {
		r := &p.frame.Receipts[i]
		if r.IsPlain() {
			legs = append(legs, legTo{r.Payer, r.Payee, int32(i)})
			continue
		}
		for leg := range r.Legs() {
			legs = append(legs, legTo{leg.From, leg.To, int32(i)})
		}
	}
	p.legs = legs
}

// in returns the receipts that pass the filter of a share.
func (all payees) in(f *filter) (matches []match) {
	for _, piece := range all {
		last := int32(-1)
		for i := range piece.legs {
			if leg := &piece.legs[i]; leg.index != last && f.keepsLeg(&leg.payer, &leg.payee) {
				matches, last = append(matches, match{piece.frame, int(leg.index)}), leg.index
			}
		}
	}
	return matches
}
