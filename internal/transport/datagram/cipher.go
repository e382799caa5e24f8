package datagram

import (
	"encoding/binary"
	"fmt"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
)

const (
	// SecretSize is how many secret bytes the two ends of a session must share.
	SecretSize = 2 * (keySize + saltSize + tagSize)

	keySize  = 16
	saltSize = 12
	tagSize  = 2 // the half of an SSRC that tells one session from the next

	replayWindow = 1024
)

// A cipher protects one direction of a session with SRTP. It is not safe for concurrent use.
type cipher struct {
	ssrc    uint32
	context *srtp.Context
	header  rtp.Header // scratch space, which saves an allocation for each packet
}

// newCipher returns the cipher for packets from one node to another. The secret is divided as in
// RFC 5764, section 4.2, with the lower index as the client: both keys, then both salts. The tags follow.
func newCipher(secret *[SecretSize]byte, from, to int) (*cipher, error) {
	side := 0
	if from > to {
		side = 1
	}
	key := secret[side*keySize:][:keySize]
	salt := secret[2*keySize+side*saltSize:][:saltSize]
	tag := secret[2*(keySize+saltSize)+side*tagSize:]
	// Every packet carries its full sequence number (RFC 4771). Otherwise the receiver could
	// never decrypt again after missing 32,768 packets in a row.
	context, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm,
		srtp.SRTPReplayProtection(replayWindow), srtp.RolloverCounterCarryingTransform(srtp.RCCMode3, 1))
	if err != nil {
		return nil, fmt.Errorf("deriving datagram keys: %w", err)
	}
	return &cipher{ssrc: uint32(from)<<16 | uint32(binary.BigEndian.Uint16(tag)), context: context}, nil
}

// senderOf returns the index of the node that an SSRC names.
func senderOf(ssrc uint32) int { return int(ssrc >> 16) }

// seal appends the encrypted packet. Packets must be sealed in the order of their sequence numbers.
func (c *cipher) seal(b []byte, p *packet) ([]byte, error) {
	plain := p.appendPlain(b, c.ssrc)[len(b):]
	sealed, err := c.context.EncryptRTP(plain, plain, &c.header)
	return append(b, sealed...), err // which moves nothing if b had room
}

// open decrypts, in place, a datagram that peekSSRC accepted. It fails on a forgery or a replay.
func (c *cipher) open(datagram []byte) (packet, bool) {
	rollovers := binary.BigEndian.Uint32(datagram[len(datagram)-4:])
	plain, err := c.context.DecryptRTP(datagram, datagram, &c.header)
	if err != nil {
		return packet{}, false
	}
	return parsePlain(plain, rollovers)
}
