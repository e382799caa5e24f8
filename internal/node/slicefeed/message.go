// Package slicefeed carries some slices of the chain from a parent to a child, over a WebSocket at [Path]. It has both ends.
//
// The parent is a full node or a hub. Nothing that it says is trusted: the child checks signatures and links,
// and gives cuts and rosters to package slicing. It derives finality and rollbacks from the headers, as any read node does.
package slicefeed

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
)

// Path is where a node's API port serves the feed.
const Path = "/slices"

const (
	subprotocol = "kestrel.slices.1"
	// MaxSlices is the most that one child may follow, and MaxMembers the most accounts that its homes may have when it starts.
	MaxSlices, MaxMembers = 8192, 1 << 21

	maxUpward   = MaxSlices*len(slicing.ID{}) + 16<<10
	maxDownward = 64 << 20
	maxRefusal  = 8 << 10
)

// A message starts with its kind. The values are part of the protocol.
const (
	// Upwards.
	kindRequest byte = iota + 1
	kindPing
	// Downwards. A child skips any other kind, which a later release may add.
	kindRefusal
	kindStart
	kindPartial
	kindCertificate
	kindStatus
	kindEpochs
	kindSeal
	kindEnd
	kindFork // which also goes upwards
	kindSuccession
	kindHub
)

// A Request is a child's first message.
type Request struct {
	Chain  chain.Hash
	Slices slicing.Set
	// Epoch is the latest whose proof the child has, and HandedOver the latest whose handover it has.
	Epoch, HandedOver chain.Epoch
	// Cursor says what the child has. If it is nil, or beyond what the parent still knows, the feed begins with a Start.
	Cursor *replica.Cursor
	// Back is how many partial blocks before the latest final one that Start should be, as far as the parent can.
	Back uint64
}

// A Start comes before the partial blocks that follow its header. If the child had a cursor, what lies between is lost to it.
type Start struct {
	// Anchor begins with a header that closes a final block. Edge covers the hashes before that one.
	Anchor chain.Anchor
	Edge   ancestry.Edge
	// Succession has the acts that have replaced operators.
	Succession []*chain.Act
	// Roster is for [slicing.VerifyRoster].
	Roster []byte
	// Conflict says that the cursor was told of a lock which the parent's chain contradicts.
	Conflict bool
}

// A Hub is the first message of a parent that has no ledger.
type Hub struct{}

// A Partial is the next partial block, for [slicing.Verify]. If it does not follow the last, it replaces those after its parent.
type Partial []byte

// A Status says how fresh the parent is, with the fields of a [tree.Status]. One answers each ping, and others come every [tree.Heartbeat].
type Status struct {
	Clock, Echo, Age time.Duration
	Head             tree.Tip
	Lane             chain.Validator
	// Header proves Head. It is nil if the connection has lately carried it.
	Header *chain.Header
}

// Epochs are the proofs that the child lacks. They come before any header that needs them. If they end with a restart, Beginning is a certificate of its epoch.
type Epochs struct {
	Proofs    chain.EpochProofs
	Beginning *chain.Certificate
}

// A Succession has all the acts that have replaced operators, and comes whenever there are more. The end of the chain is judged by it.
type Succession []*chain.Act

// A Seal is the parent's latest, after the handovers that the child lacks. Its partial block has been sent as locked.
type Seal struct {
	Handovers chain.Handovers
	Seal      chain.Attestation
}

func (r *Request) encode() []byte {
	b := chain.AppendCount(append([]byte{kindRequest}, r.Chain[:]...), len(r.Slices))
	for _, id := range r.Slices {
		b = append(b, id[:]...)
	}
	b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.Epoch)), uint64(r.HandedOver)), r.Back)
	if r.Cursor != nil {
		b = append(b, r.Cursor.String()...)
	}
	return b
}

// Read reads what encode wrote.
func (r *Request) Read(d *chain.Decoder) {
	d.Require(d.Uint8() == kindRequest, "the first message is no request")
	d.Fill(r.Chain[:])
	ids := make([]slicing.ID, d.Count(MaxSlices, len(slicing.ID{})))
	for i := range ids {
		d.Fill(ids[i][:])
	}
	r.Slices, r.Epoch, r.HandedOver, r.Back = slicing.NewSet(ids...), readEpoch(d), readEpoch(d), d.Uvarint()
	if d.Require(len(ids) > 0, "no slices are asked for"); d.More() {
		cursor, err := replica.ParseCursor(string(d.Rest()))
		// Final steps send nothing, so the child would not pay for them by reading.
		d.Require(err == nil && !cursor.FinalIsFarBehind(), "a bad cursor")
		r.Cursor = &cursor
	}
}

func readEpoch(d *chain.Decoder) chain.Epoch {
	return chain.Epoch(min(d.Uvarint(), uint64(chain.MaxEpoch)))
}

func (s *Start) encode() []byte {
	b := chain.AppendCount(chain.AppendBool([]byte{kindStart}, s.Conflict), len(s.Anchor.Headers))
	for i := range s.Anchor.Headers {
		b = s.Anchor.Headers[i].Append(b)
	}
	b = Succession(s.Succession).append(s.Edge.Append(s.Anchor.Certificate.Append(b)))
	return append(b, s.Roster...)
}

func (s Succession) append(b []byte) []byte {
	b = chain.AppendCount(b, len(s))
	for _, act := range s {
		b = act.Append(b)
	}
	return b
}

func readSuccession(d *chain.Decoder) (s Succession) {
	for count := d.Count(maxDownward, 1); count > 0 && !d.Failed(); count-- {
		s = append(s, read[chain.Act](d))
	}
	return s
}

func readStart(d *chain.Decoder) *Start {
	s := &Start{Conflict: d.Bool(), Anchor: chain.Anchor{Certificate: new(chain.Certificate)}}
	s.Anchor.Headers = make([]chain.Header, d.Count(maxDownward, chain.MinHeaderSize))
	for i := range s.Anchor.Headers {
		s.Anchor.Headers[i].Read(d)
	}
	if d.Require(len(s.Anchor.Headers) > 0 && s.Anchor.Headers[0].Closes, "a start closes no block"); d.Failed() {
		return nil
	}
	s.Anchor.Certificate.Read(d)
	s.Edge = ancestry.ReadEdge(d, s.Anchor.Headers[0].Seq)
	s.Succession, s.Roster = readSuccession(d), d.Rest()
	return s
}

func (s *Status) encode() []byte {
	b := appendTime(appendTime(appendTime(append(make([]byte, 0, 48), kindStatus), s.Clock), s.Echo), s.Age)
	if b = chain.AppendBool(append(b, byte(s.Lane)), s.Header != nil); s.Header != nil {
		return s.Header.Append(b)
	}
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, uint64(s.Head.Term)), s.Head.Seq)
}

func readStatus(d *chain.Decoder) *Status {
	s := &Status{Clock: readTime(d), Echo: readTime(d), Age: readTime(d), Lane: chain.Validator(d.Uint8())}
	if d.Require(s.Lane < chain.MaxValidators, "no such lane"); d.Bool() {
		s.Header = new(chain.Header)
		s.Header.Read(d)
		s.Head = tree.Tip{Term: s.Header.Term, Seq: s.Header.Seq}
	} else {
		s.Head = tree.Tip{Term: chain.ReadTerm(d), Seq: d.Uvarint()}
	}
	return s
}

func (e *Epochs) encode() []byte {
	b := e.Proofs.Pack([]byte{kindEpochs})
	if e.Beginning != nil {
		b = e.Beginning.Append(b)
	}
	return b
}

func readEpochs(d *chain.Decoder) *Epochs {
	var packed chain.PackedProofs
	packed.Read(d)
	e := &Epochs{Proofs: packed.Proofs}
	if d.More() {
		e.Beginning = read[chain.Certificate](d)
	}
	return e
}

func (s *Seal) encode() []byte { return s.Seal.Append(s.Handovers.Append([]byte{kindSeal})) }

func encodeRefusal(refusal *api.Error) []byte {
	text, _ := json.Marshal(refusal) // Plain values cannot fail.
	return append([]byte{kindRefusal}, text...)
}

func readRefusal(d *chain.Decoder) *api.Error {
	refusal, text := new(api.Error), d.Rest()
	d.Require(len(text) <= maxRefusal && json.Unmarshal(text, refusal) == nil, "a bad refusal")
	refusal.Hearsay()
	return refusal
}

func read[T any, P interface {
	*T
	Read(*chain.Decoder)
}](d *chain.Decoder) *T {
	value := new(T)
	P(value).Read(d)
	return value
}

// decodeUpward reads what follows the Request: a ping's clock, or else evidence of a fork. It does not keep data.
func decodeUpward(data []byte) (clock time.Duration, evidence *fork.Message, _ error) {
	d := chain.NewDecoder(bytes.Clone(data))
	switch d.Uint8() {
	case kindPing:
		clock = readTime(d)
	case kindFork:
		evidence = read[fork.Message](d)
	default:
		d.Require(false, "no ping")
	}
	return clock, evidence, d.Finish()
}

// decodeDownward keeps data. It returns nil for a kind that it does not know.
func decodeDownward(data []byte) (message any, _ error) {
	d := chain.NewDecoder(data)
	switch d.Uint8() {
	case kindRefusal:
		message = readRefusal(d)
	case kindStart:
		message = readStart(d)
	case kindPartial:
		message = Partial(d.Rest())
	case kindCertificate:
		message = read[chain.Certificate](d)
	case kindStatus:
		message = readStatus(d)
	case kindEpochs:
		message = readEpochs(d)
	case kindSeal:
		message = &Seal{*read[chain.Handovers](d), *read[chain.Attestation](d)}
	case kindEnd:
		message = read[api.EndParams](d)
	case kindSuccession:
		message = readSuccession(d)
	case kindHub:
		message = Hub{}
	case kindFork:
		message = read[fork.Message](d)
	default:
		d.Rest()
	}
	return message, d.Finish()
}

func appendTime(b []byte, t time.Duration) []byte {
	return binary.AppendUvarint(b, uint64(max(t.Microseconds(), 0)))
}

// readTime refuses what could overflow in a sum of a few times.
func readTime(d *chain.Decoder) time.Duration {
	microseconds := d.Uvarint()
	d.Require(microseconds < 1<<49, "a time out of range")
	return time.Duration(microseconds) * time.Microsecond
}
