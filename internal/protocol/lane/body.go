package lane

import "kestrel/chain"

// A body is a pooled sub-block. Once it is locked only a peer that lags can want it, so it is packed.
// Decoded payments are three times as large, and were most of what the garbage collector had to scan.
type body struct {
	// While the body is packed, its sub has no payments.
	Verified
	ref    chain.Ref
	packed []byte
}

// sizes are those of a sub-block, or zero until it has been measured.
type sizes struct{ payments, actBytes, bytes int }

func measure(sub *chain.SubBlock) sizes {
	return sizes{len(sub.Payments), sub.ActBytes(), len(sub.Encoded())}
}

func newBody(v Verified) *body {
	if v.sizes == (sizes{}) {
		v.sizes = measure(v.sub)
	}
	return &body{Verified: v, ref: v.sub.Ref()}
}

func (b *body) pack() {
	bare := *b.sub
	bare.Payments = nil
	b.packed, b.Verified = b.sub.Encoded(), Verified{sub: &bare, sizes: b.sizes, forged: b.forged}
}

// unpack returns the whole sub-block.
func (b *body) unpack() *chain.SubBlock {
	if b.packed != nil {
		sub, err := chain.Decode[chain.SubBlock](b.packed)
		if err != nil {
			panic(err) // It has been read or signed here before.
		}
		b.sub, b.packed = sub, nil
	}
	return b.sub
}
