package attest

import "kestrel/chain"

// An Attestation says which of a partial block's sub-blocks its sender has checked every payer's signature in.
// It needs no signature of its own: links are authenticated, and nobody passes it on.
type Attestation struct {
	Partial chain.Hash
	// Checked has a bit for each sub-block, in the partial block's order.
	Checked []byte
}

// Append appends the attestation.
func (a *Attestation) Append(b []byte) []byte {
	return append(append(b, a.Partial[:]...), a.Checked...)
}

// Read reads what Append wrote.
func (a *Attestation) Read(d *chain.Decoder) {
	d.Fill(a.Partial[:])
	a.Checked = append([]byte(nil), d.Rest()...)
	d.Require(len(a.Checked) <= chain.MaxPartialSubBlocks/8, "too many sub-blocks")
}

func (a *Attestation) covers(i int) bool { return i/8 < len(a.Checked) && a.Checked[i/8]>>(i%8)&1 == 1 }
