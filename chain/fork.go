package chain

import "fmt"

// MaxAnchorHeaders is the most headers in an anchor that one node sends to another.
const MaxAnchorHeaders = 1 << 16

// A LockProof shows that a majority locked a chain which has the partial block Hash at Seq.
// Its anchor always has a certificate, and reaches that partial block in one of three ways:
//
//   - With no headers, the certificate itself names it.
//   - With no path, it is the first header, or that header's parent.
//   - Otherwise the path leads from it to the first header's Ancestors.
type LockProof struct {
	Ancestor
	Anchor
}

// Verify checks the proof against the validators' keys.
func (p *LockProof) Verify(n *Network) error {
	if p.Certificate == nil || !p.reached() {
		return fmt.Errorf("%w: no certificate covers this hash at partial block %d", ErrProof, p.Seq)
	}
	if len(p.Headers) == 0 {
		return n.VerifyCertificate(p.Certificate)
	}
	_, err := p.Anchor.Verify(n)
	return err
}

// VerifyInEpoch is Verify for one side of a fork, which may have gone on beyond the change of validators that ended its epoch on the other.
func (p *LockProof) VerifyInEpoch(n *Network) error {
	if p.Certificate != nil && !p.Certificate.ByRestart() && !n.ForcedSince(p.Certificate.Term.Epoch()) && n.CommitteeOf(p.Certificate.Term.Epoch()) != nil {
		n = n.Until(p.Certificate.Term.Epoch())
	}
	return p.Verify(n)
}

func (p *LockProof) reached() bool {
	if len(p.Headers) == 0 {
		return len(p.Path) == 0 && p.Seq == p.Certificate.Seq && p.Hash == p.Certificate.Hash
	}
	first := &p.Headers[0]
	if len(p.Path) == 0 {
		return p.Seq == first.Seq && p.Hash == first.Hash || first.Seq > 0 && p.Seq == first.Seq-1 && p.Hash == first.Parent
	}
	return p.Of(first)
}

// Append appends the proof, which must have a certificate.
func (p *LockProof) Append(b []byte) []byte {
	b = AppendCount(p.Ancestor.Append(b), len(p.Headers))
	for i := range p.Headers {
		b = p.Headers[i].Append(b)
	}
	return p.Certificate.Append(b)
}

// Read reads what Append wrote. It checks no signature.
func (p *LockProof) Read(d *Decoder) {
	p.Ancestor.Read(d)
	p.Headers = make([]Header, d.Count(MaxAnchorHeaders, MinHeaderSize))
	for i := range p.Headers {
		p.Headers[i].Read(d)
	}
	p.Certificate = new(Certificate)
	p.Certificate.Read(d)
}

// A Fork is evidence that two majorities locked different partial blocks at one seq.
// The chains parted at that seq or before it.
type Fork struct {
	First  LockProof `json:"first"`
	Second LockProof `json:"second"`
}

// Seq returns the seq at which the two proofs conflict.
func (f *Fork) Seq() uint64 { return f.First.Seq }

// Verify checks that both proofs hold, and that they conflict.
func (f *Fork) Verify(n *Network) error {
	if f.First.Seq != f.Second.Seq || f.First.Hash == f.Second.Hash {
		return fmt.Errorf("%w: the two sides do not conflict", ErrProof)
	}
	if err := f.First.VerifyInEpoch(n); err != nil {
		return err
	}
	return f.Second.VerifyInEpoch(n)
}

// Append appends the evidence.
func (f *Fork) Append(b []byte) []byte { return f.Second.Append(f.First.Append(b)) }

// Read reads what Append wrote. It checks no signature.
func (f *Fork) Read(d *Decoder) {
	f.First.Read(d)
	f.Second.Read(d)
}
