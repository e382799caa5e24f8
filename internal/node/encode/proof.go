package encode

import (
	"slices"
	"strconv"

	"kestrel/api"
	"kestrel/chain"
)

// Payment appends the answer about a purchase. Its proof, which is most of it, comes last.
func Payment(b []byte, answer api.Payment) []byte {
	if answer.Proof != nil {
		b = slices.Grow(b, 2*ReceiptSize+proofSize(answer.Proof))
	}
	b = appendText(appendHex(b, `{"id":`, answer.ID[:]), `,"state":`, string(answer.State))
	if answer.Scope != "" {
		b = appendText(b, `,"scope":`, string(answer.Scope))
	}
	if answer.Acceptance != nil {
		b = Value(append(b, `,"acceptance":`...), answer.Acceptance)
	}
	if r := answer.Receipt; r != nil {
		b = appendPlace(appendTerms(append(b, `,"receipt":`...), &r.Receipt), r.Seq, r.Block, r.Part, uint64(r.Index), r.Time)
	}
	if answer.Cursor != "" {
		b = appendText(b, `,"cursor":`, string(answer.Cursor))
	}
	if answer.Revoked {
		b = append(b, `,"revoked":true`...)
	}
	if b = appendAsOf(b, answer.AsOf); answer.Proof != nil {
		b = appendProof(append(b, `,"proof":`...), answer.Proof)
	}
	return append(b, '}')
}

// proofSize returns about how many bytes appendProof appends.
func proofSize(p *chain.ReceiptProof) int {
	const hash, header, vote = 70, 800, 160
	size := hash*(len(p.Path)+4) + header*len(p.Headers)
	if p.Certificate != nil {
		size += vote * len(p.Certificate.Votes)
	}
	return size
}

func appendProof(b []byte, p *chain.ReceiptProof) []byte {
	b = appendNumber(b, `{"index":`, uint64(p.Index))
	b = appendList(b, `,"path":`, p.Path, func(b []byte, h *chain.Hash) []byte { return appendHex(b, "", h[:]) })
	b = appendList(b, `,"headers":`, p.Headers, appendHeader)
	if c := p.Certificate; c != nil {
		b = appendNumber(b, `,"certificate":{"term":`, uint64(c.Term))
		b = appendNumber(b, `,"seq":`, c.Seq)
		b = appendHex(b, `,"hash":`, c.Hash[:])
		b = append(appendList(b, `,"votes":`, c.Votes, appendVote), '}')
	}
	return append(b, '}')
}

func appendHeader(b []byte, h *chain.Header) []byte {
	if b = append(b, '{'); h.Version != 0 {
		b = append(appendNumber(b, `"version":`, uint64(h.Version)), ',')
	}
	b = appendNumber(b, `"seq":`, h.Seq)
	b = appendNumber(b, `,"block":`, h.Block)
	b = appendNumber(b, `,"part":`, uint64(h.Part))
	b = strconv.AppendBool(append(b, `,"closes":`...), h.Closes)
	b = appendNumber(b, `,"slot":`, uint64(h.Slot))
	b = appendNumber(b, `,"term":`, uint64(h.Term))
	b = appendNumber(b, `,"index":`, h.Index)
	b = appendNumber(b, `,"next":`, uint64(h.Next))
	b = appendHex(b, `,"parent":`, h.Parent[:])
	b = appendHex(b, `,"ancestors":`, h.Ancestors[:])
	b = appendHex(b, `,"contents":`, h.Contents[:])
	b = appendNumber(b, `,"count":`, uint64(h.Count))
	b = appendHex(b, `,"receipts":`, h.Receipts[:])
	b = appendNumber(b, `,"state_block":`, h.StateBlock)
	b = appendHex(b, `,"state_root":`, h.StateRoot[:])
	if h.Extension != (chain.Hash{}) {
		b = appendHex(b, `,"extension":`, h.Extension[:])
	}
	b = appendHex(b, `,"signature":`, h.Signature[:])
	return append(appendHex(b, `,"hash":`, h.Hash[:]), '}')
}

func appendVote(b []byte, v *chain.Vote) []byte {
	return append(appendHex(appendNumber(b, `{"voter":`, uint64(v.Voter)), `,"signature":`, v.Signature[:]), '}')
}

func appendList[T any](b []byte, before string, items []T, appendItem func([]byte, *T) []byte) []byte {
	b = append(append(b, before...), '[')
	for i := range items {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendItem(b, &items[i])
	}
	return append(b, ']')
}
