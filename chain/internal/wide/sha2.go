package wide

import (
	"crypto/sha512"
	"math/bits"
)

// sha512Start is the first state of SHA-512. The high halves of its words are that of SHA-256.
var sha512Start = [8]uint64{
	0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
	0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
}

// A challengeHasher computes SHA-512(R ‖ key ‖ digest) for eight signatures. Each is one block.
type challengeHasher struct {
	state [8][8]uint64
	block [16][8]uint64
}

func (c *challengeHasher) hash(group *[8]Signed) {
	if kernels.sha512x8 == nil {
		c.hashOneByOne(group)
		return
	}
	for lane := range group {
		s := &group[lane]
		for w := range 4 {
			c.block[w][lane] = be.Uint64(s.Signature[8*w:])
			c.block[4+w][lane] = be.Uint64(s.Key[8*w:])
			c.block[8+w][lane] = be.Uint64(s.Digest[8*w:])
		}
		c.block[12][lane], c.block[15][lane] = 1<<63, 96*8
		for w, start := range &sha512Start {
			c.state[w][lane] = start
		}
	}
	kernels.sha512x8(&c.state, &c.block)
}

func (c *challengeHasher) hashOneByOne(group *[8]Signed) {
	for lane := range group {
		s, message := &group[lane], make([]byte, 0, 96)
		sum := sha512.Sum512(append(append(append(message, s.r()[:]...), s.Key[:]...), s.Digest[:]...))
		for w := range c.state {
			c.state[w][lane] = be.Uint64(sum[8*w:])
		}
	}
}

// challenge returns a lane's hash, read as a little-endian number.
func (c *challengeHasher) challenge(lane int) (h unreduced) {
	for w := range c.state {
		h[w] = bits.ReverseBytes64(c.state[w][lane])
	}
	return h
}

var sha256Start = func() (columns [16][32]byte) {
	for i := range 128 {
		le.PutUint32(columns[i/8][i%8*4:], uint32(sha512Start[i/16]>>32))
	}
	return columns
}()

// PaddedSize returns the size of a message once SHA-256 has padded it.
func PaddedSize(length int) int { return (length + 9 + 63) &^ 63 }

// Pad writes SHA-256's padding after a message of this length. The slice must have its PaddedSize.
func Pad(padded []byte, length int) {
	clear(padded[length:])
	padded[length] = 0x80
	be.PutUint64(padded[len(padded)-8:], 8*uint64(length))
}

// SHA256 hashes 16 messages that are padded to one size, and lie one after the other.
func SHA256(sums *[16][32]byte, padded []byte) {
	if len(padded) == 0 || len(padded)%(16*64) != 0 {
		panic("wide: not 16 padded messages")
	}
	*sums = sha256Start
	kernels.sha256x16(sums, &padded[0], len(padded)/(16*64))
}
