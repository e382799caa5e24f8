package relay

import (
	"encoding/binary"
	"math"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/transit"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/replica"
)

// A message starts with its kind. The values are part of the protocol.
const (
	// Upwards.
	kindPing byte = iota + 1
	kindFollow
	kindUnfollow
	kindSubmit
	// Downwards.
	kindStatus
	kindGrant
	kindFrame
	kindCertificate
	kindChunk
	kindReferrals
	kindAnswer
	// Both ways.
	kindFork
	// Upwards, and its answer.
	kindWantAncestor
	kindAncestor
	// Downwards.
	kindEpochs
	// These two are retired.
	_
	_
)

// kindEnd goes both ways.
const kindEnd byte = 18

const (
	maxReferrals = 12
	maxURL       = 256
	// maxChunk bounds the work that one message of a snapshot can give the replica's writer.
	maxChunk = 64 << 10
	// maxError bounds what an upstream can make us pass on to a client. JSON may spell a byte with six.
	maxError = 8 << 10
	// maxMicroseconds keeps sums of a few times from overflowing.
	maxMicroseconds = 1 << 49
)

// A ping carries the sender's clock, for a status to echo.
type ping time.Duration

// A follow asks for the stream. Locked lets the server judge whether a snapshot is quicker,
// and snapshot says how much of one the follower has already.
type follow struct {
	need   tree.Need
	locked uint64
	// snapshotCost is how many more partial blocks a snapshot must save than usual, because the follower's last one was slow.
	snapshotCost uint64
	snapshot     replica.SnapshotCursor
	cursor       replica.Cursor
}

type unfollow struct{}

type submit struct {
	id      uint64
	payment chain.Payment
}

// A status comes with the signed header that proves its Head.
type status struct {
	tree.Status
	header chain.Header
	// sameHead means that the header is left out, being that of the last status or partial block on the link.
	sameHead bool
}

// These bits, in the byte of a status's room, are only for followers that implement bitsSince.
const (
	slowBit, spareBit                = 0x80, 0x40
	bitsSince         chain.Protocol = 5
)

// A grant answers a follow.
type grant bool

// A frame keeps its encoding, to be passed on as it came. One that came in runs has none.
type frame struct {
	replica.Decoded
	encoded []byte
	// arrived is when all of it had come.
	arrived time.Time
}

// encode returns the message with a whole frame that is complete.
func (f *frame) encode() []byte {
	if f.encoded != nil {
		return f.encoded
	}
	return receiptblock.AppendJoined(f.Header.Append([]byte{kindFrame}), f.Runs())
}

// A chunk is a piece of a snapshot.
type chunk struct {
	at   replica.SnapshotCursor
	data []byte
}

type referrals []string

// epochs are the proofs that the follower lacks. If they end with a restart, beginning is a certificate of its epoch.
type epochs struct {
	proofs    chain.EpochProofs
	beginning *chain.Certificate
}

// An answer is the lane's to a submit: an acceptance, or an error.
type answer struct {
	id         uint64
	acceptance api.Acceptance
	err        *api.Error
}

func (p ping) encode() []byte { return appendTime([]byte{kindPing}, time.Duration(p)) }

func (f *follow) encode() []byte {
	b := binary.AppendUvarint([]byte{kindFollow, byte(f.need)}, f.locked)
	b = binary.AppendUvarint(b, f.snapshotCost)
	return append(f.snapshot.Append(b), f.cursor.String()...)
}

func (unfollow) encode() []byte { return []byte{kindUnfollow} }

func (s *submit) encode() []byte {
	b := append(make([]byte, 0, 16+chain.MaxPaymentSize), kindSubmit)
	return s.payment.Append(binary.AppendUvarint(b, s.id))
}

func encodeFork(m *fork.Message) []byte { return m.Append([]byte{kindFork}) }

func readFork(d *chain.Decoder) *fork.Message {
	m := new(fork.Message)
	m.Read(d)
	return m
}

// decodeUpward returns a ping, *follow, unfollow, *submit, *fork.Message, *api.EndParams or wantAncestor.
func decodeUpward(data []byte) (message any, err error) {
	d := chain.NewDecoder(data)
	switch d.Uint8() {
	case kindPing:
		message = ping(readTime(d))
	case kindFollow:
		f := &follow{need: tree.Need(d.Uint8()), locked: d.Uvarint(), snapshotCost: min(d.Uvarint(), math.MaxUint32)}
		d.Require(f.need <= tree.Spare, "no such need")
		f.snapshot.Read(d)
		if f.cursor, err = replica.ParseCursor(string(d.Rest())); err != nil {
			return nil, err
		}
		// Those steps send nothing, so the follower would not pay for them by reading.
		d.Require(!f.cursor.FinalIsFarBehind(), "a cursor that would walk the history")
		message = f
	case kindUnfollow:
		message = unfollow{}
	case kindSubmit:
		s := &submit{id: d.Uvarint()}
		s.payment.Read(d)
		message = s
	case kindEnd:
		message = readEnd(d)
	case kindFork:
		message = readFork(d)
	case kindWantAncestor:
		message = readWantAncestor(d)
	default:
		d.Require(false, "unknown kind of message")
	}
	return message, d.Finish()
}

func (s *status) encode() []byte {
	b := chain.AppendBool(append(make([]byte, 0, chain.MaxHeaderSize+96), kindStatus), s.sameHead)
	if !s.sameHead {
		b = s.header.Append(b)
	}
	b = appendTime(appendTime(appendTime(appendTime(b, s.Clock), s.Echo), s.Age), s.Cost)
	room := byte(s.Room)
	if s.Slow {
		room |= slowBit
	}
	if s.Spare {
		room |= spareBit
	}
	b = append(binary.AppendUvarint(b, s.Oldest), byte(s.Lane), room, byte(len(s.Path)))
	for _, id := range s.Path {
		b = binary.BigEndian.AppendUint64(b, uint64(id))
	}
	return append(appendTime(b, s.Vacancy.Cost), s.Vacancy.URL...)
}

func readStatus(d *chain.Decoder) *status {
	s := &status{sameHead: d.Bool()}
	if !s.sameHead {
		s.header.Read(d)
	}
	s.Head = tipOf(&s.header)
	s.Clock, s.Echo, s.Age, s.Cost = readTime(d), readTime(d), readTime(d), min(readTime(d), tree.MaxAge)
	s.Oldest, s.Lane = d.Uvarint(), chain.Validator(d.Uint8())
	room := d.Uint8()
	s.Room, s.Slow, s.Spare = tree.Room(room&^(slowBit|spareBit)), room&slowBit != 0, room&spareBit != 0
	s.Path = make([]tree.ID, d.Uint8())
	for i := range s.Path {
		s.Path[i] = tree.ID(d.Uint64())
	}
	s.Vacancy = tree.Vacancy{Cost: min(readTime(d), tree.MaxAge), URL: string(d.Rest())}
	d.Require(s.Vacancy.URL == "" || CheckURL(s.Vacancy.URL) == nil, "a bad address")
	d.Require(s.Lane < chain.MaxValidators && s.Room <= tree.Full, "no such lane or room")
	d.Require(len(s.Path) > 0 && len(s.Path) <= tree.MaxDepth, "a path of impossible length")
	return s
}

func (g grant) encode() []byte { return chain.AppendBool([]byte{kindGrant}, bool(g)) }

func encodeCertificate(c *chain.Certificate) []byte { return c.Append([]byte{kindCertificate}) }

func (c *chunk) encode() []byte {
	return append(c.at.Append([]byte{kindChunk}), c.data...)
}

func (e *epochs) encode() []byte {
	b := e.proofs.Pack([]byte{kindEpochs})
	if e.beginning == nil {
		return b
	}
	return e.beginning.Append(b)
}

// certificateRoom is what a message with proofs leaves for a certificate, and for its own framing.
const certificateRoom = 16 << 10

// inBatches cuts proofs that do not fit a message into lists that do. Only the last may end with a restart, which counts only with its beginning.
func inBatches(proofs chain.EpochProofs, limit int) []chain.EpochProofs {
	cut := len(proofs) / 2
	for cut > 0 && proofs[cut-1].Act.Kind() == "restart" {
		cut--
	}
	if cut == 0 || len(proofs.Pack(nil))+certificateRoom <= limit {
		return []chain.EpochProofs{proofs}
	}
	return append(inBatches(proofs[:cut], limit), inBatches(proofs[cut:], limit)...)
}

func readEpochs(d *chain.Decoder) *epochs {
	e := new(epochs)
	var packed chain.PackedProofs
	packed.Read(d)
	if e.proofs = packed.Proofs; d.More() {
		e.beginning = new(chain.Certificate)
		e.beginning.Read(d)
	}
	return e
}

func (r referrals) encode() []byte {
	b := chain.AppendCount([]byte{kindReferrals}, len(r))
	for _, url := range r {
		b = append(chain.AppendCount(b, len(url)), url...)
	}
	return b
}

func readReferrals(d *chain.Decoder) referrals {
	urls := make(referrals, d.Count(maxReferrals, 4))
	for i := range urls {
		urls[i] = string(d.Take(d.Count(maxURL, 1)))
		d.Require(CheckURL(urls[i]) == nil, "a bad address")
	}
	return urls
}

var errorTexts transit.Memo[api.Error]

// An error travels as JSON, so that it reaches the wallet as the lane's owner wrote it.
func (a *answer) encode() []byte {
	b := chain.AppendBool(binary.AppendUvarint(append(make([]byte, 0, 32), kindAnswer), a.id), a.err == nil)
	if a.err != nil {
		return errorTexts.Append(b, *a.err, func() any { return transit.Fit(a.err, maxError) })
	}
	b = binary.AppendUvarint(append(b, byte(a.acceptance.Lane)), uint64(a.acceptance.LastSlot))
	return binary.AppendUvarint(binary.AppendUvarint(b, a.acceptance.Mark.Epoch), a.acceptance.Mark.Number)
}

func readAnswer(d *chain.Decoder) *answer {
	a := &answer{id: d.Uvarint()}
	if d.Bool() {
		a.acceptance.Lane, a.acceptance.LastSlot = chain.Validator(d.Uint8()), chain.Slot(d.Uvarint())
		a.acceptance.Mark = chain.Mark{Epoch: d.Uvarint(), Number: d.Uvarint()}
		return a
	}
	text := d.Rest()
	err, ok := errorTexts.Decode(text[:min(len(text), maxError)])
	d.Require(ok && len(text) <= maxError, "a bad error")
	a.err = &err
	a.err.Hearsay()
	return a
}

// decodeDownward returns a *status, grant, frame, *chain.Certificate, *chunk, referrals, *answer,
// *fork.Message, *api.EndParams, *ancestorAnswer, *epochs or *sealNews.
func decodeDownward(data []byte, r frameDecoder) (message any, err error) {
	d := chain.NewDecoder(data)
	switch d.Uint8() {
	case kindStatus:
		message = readStatus(d)
	case kindGrant:
		message = grant(d.Bool())
	case kindFrame:
		return decodeFrame(data, r)
	case kindCertificate:
		certificate := new(chain.Certificate)
		certificate.Read(d)
		message = certificate
	case kindChunk:
		c := new(chunk)
		c.at.Read(d)
		c.data = d.Rest()
		d.Require(len(c.data) > 0 && len(c.data) <= maxChunk, "a chunk that is empty or too long")
		message = c
	case kindReferrals:
		message = readReferrals(d)
	case kindAnswer:
		message = readAnswer(d)
	case kindEnd:
		message = readEnd(d)
	case kindFork:
		message = readFork(d)
	case kindAncestor:
		message = readAncestorAnswer(d)
	case kindEpochs:
		message = readEpochs(d)
	case kindSeal:
		message = readSealNews(d)
	default:
		d.Require(false, "unknown kind of message")
	}
	return message, d.Finish()
}

func tipOf(header *chain.Header) tree.Tip { return tree.Tip{Term: header.Term, Seq: header.Seq} }

func appendTime(b []byte, t time.Duration) []byte {
	return binary.AppendUvarint(b, uint64(max(t.Microseconds(), 0)))
}

func readTime(d *chain.Decoder) time.Duration {
	microseconds := d.Uvarint()
	d.Require(microseconds < maxMicroseconds, "a time out of range")
	return time.Duration(microseconds) * time.Microsecond
}
