package history

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A codec either writes fields or reads them, so that each record lists its
// fields once and the two directions cannot drift apart.
type codec struct {
	out []byte
	in  *chain.Decoder // nil when writing
	err error          // of writing
	// refusals holds the errors that have been read lately, by their encoding.
	refusals map[string]api.Error
}

// code passes a record through. The plentiful kinds are binary; the rest are JSON.
func (c *codec) code(record Record) {
	switch r := record.(type) {
	case *Send:
		c.send(r)
	case *Event:
		c.event(r)
	case *Answer:
		c.exchange(&r.Exchange)
		number(c, &r.LastSlot)
		optional(c, &r.Reply, c.reply)
	case *Epochs:
		c.bytes(&r.Proofs)
	case *Opening:
		c.bytes(&r.Rows)
	case *Later:
		c.fixed(r.Treasury[:])
		number(c, &r.Balance)
		c.bytes(&r.Addresses)
	case *Partial:
		c.partial(r)
	default:
		c.json(record)
	}
}

func (c *codec) send(s *Send) {
	c.exchange(&s.Exchange)
	c.fixed(s.ID[:])
	number(c, &s.Lane)
	number(c, &s.Nonce)
	c.flag(&s.Invalid)
	optional(c, &s.Reply, c.reply)
	optional(c, &s.Error, c.refusal)
	if s.Grant != nil || c.in != nil && c.in.More() {
		optional(c, &s.Grant, func(id *chain.ID) { c.fixed(id[:]) })
	}
}

// refusal decodes each text once. An overload or a halt has millions that are alike, and JSON costs ten times the rest of a send.
func (c *codec) refusal(e *api.Error) {
	const mostKept = 1 << 12
	if c.in == nil {
		c.json(e)
		return
	}
	var encoded chain.Bytes
	c.bytes(&encoded)
	known, found := c.refusals[string(encoded)]
	if !found {
		if len(c.refusals) == mostKept {
			clear(c.refusals)
		}
		c.in.Require(json.Unmarshal(encoded, e) == nil, "bad JSON")
		known = *e
		c.refusals[string(encoded)] = known
	}
	if *e = known; e.Data.AsOf != nil {
		e.Data.AsOf = new(*e.Data.AsOf)
	}
}

func (c *codec) event(e *Event) {
	number(c, &e.Subscriber)
	c.time(&e.At)
	text(c, &e.Type)
	c.position(&e.Position)
	c.flag(&e.Stale)
	c.flag(&e.Incomplete)
	list(c, &e.Receipts, c.receipt)
	optional(c, &e.Header, c.header)
	optional(c, &e.Certificate, c.certificate)
	if len(e.Amounts) > 0 || c.in != nil && c.in.More() {
		list(c, &e.Amounts, func(a *chain.Amount) { number(c, a) })
	}
}

func (c *codec) partial(p *Partial) {
	c.header(&p.Header)
	optional(c, &p.Certificate, c.certificate)
	list(c, &p.Marks, c.mark)
	list(c, &p.SubBlocks, c.bytes)
	list(c, &p.Outcomes, func(o *chain.Outcome) { number(c, o) })
	list(c, &p.Reasons, func(r *chain.Reason) { number(c, r) })
	optional(c, &p.Anchor, func(a *chain.Anchor) {
		list(c, &a.Headers, c.header)
		optional(c, &a.Certificate, c.certificate)
	})
}

func (c *codec) exchange(e *Exchange) {
	text(c, &e.Node)
	c.flag(&e.Far)
	number(c, &e.ClientSite)
	c.time(&e.Asked)
	c.time(&e.Answered)
}

func (c *codec) reply(r *Reply) {
	c.fixed(r.ID[:])
	text(c, &r.State)
	text(c, &r.Scope)
	optional(c, &r.Acceptance, func(a *api.Acceptance) {
		number(c, &a.Lane)
		c.mark(&a.Mark)
		number(c, &a.LastSlot)
	})
	optional(c, &r.Receipt, c.receipt)
	c.position(&r.AsOf.Position)
	c.flag(&r.AsOf.Stale)
}

func (c *codec) receipt(r *Receipt) {
	c.fixed(r.ID[:])
	number(c, &r.Seq)
	number(c, &r.Index)
	number(c, &r.Lane)
	number(c, &r.Outcome)
	number(c, &r.Reason)
	number(c, &r.Rest)
}

func (c *codec) position(p *chain.Position) {
	number(c, &p.Seq)
	number(c, &p.Block)
	number(c, &p.Part)
	c.fixed(p.Hash[:])
}

func (c *codec) mark(m *chain.Mark) {
	number(c, &m.Epoch)
	number(c, &m.Number)
}

func (c *codec) header(h *chain.Header) {
	if c.in == nil {
		c.out = h.Append(c.out)
	} else {
		h.Read(c.in)
	}
	c.fixed(h.Hash[:]) // as the node claimed it
}

func (c *codec) certificate(certificate *chain.Certificate) {
	if c.in == nil {
		c.out = certificate.Append(c.out)
	} else {
		certificate.Read(c.in)
	}
}

func (c *codec) json(value any) {
	if c.in == nil {
		var encoded []byte
		encoded, c.err = json.Marshal(value)
		c.bytes((*chain.Bytes)(&encoded))
		return
	}
	var encoded chain.Bytes
	c.bytes(&encoded)
	c.in.Require(json.Unmarshal(encoded, value) == nil, "bad JSON")
}

func (c *codec) time(t *time.Time) {
	micros := uint64(t.UnixMicro())
	if number(c, &micros); c.in != nil {
		*t = time.UnixMicro(int64(micros))
	}
}

func (c *codec) fixed(field []byte) {
	if c.in == nil {
		c.out = append(c.out, field...)
	} else {
		c.in.Fill(field)
	}
}

func (c *codec) flag(flag *bool) {
	if c.in == nil {
		c.out = chain.AppendBool(c.out, *flag)
	} else {
		*flag = c.in.Bool()
	}
}

// bytes does not copy what it reads.
func (c *codec) bytes(b *chain.Bytes) {
	if c.in == nil {
		c.out = append(binary.AppendUvarint(c.out, uint64(len(*b))), *b...)
	} else {
		*b = c.in.Take(int(c.in.Uvarint()))
	}
}

func text[T ~string](c *codec, s *T) {
	if c.in == nil {
		c.out = append(binary.AppendUvarint(c.out, uint64(len(*s))), *s...)
	} else {
		*s = T(c.in.Take(int(c.in.Uvarint())))
	}
}

func number[T ~uint8 | ~uint32 | ~uint64](c *codec, n *T) {
	if c.in == nil {
		c.out = binary.AppendUvarint(c.out, uint64(*n))
		return
	}
	wide := c.in.Uvarint()
	*n = T(wide)
	c.in.Require(uint64(*n) == wide, "number out of range")
}

func optional[T any](c *codec, field **T, code func(*T)) {
	present := *field != nil
	if c.flag(&present); !present {
		return
	}
	if c.in != nil {
		*field = new(T)
	}
	code(*field)
}

func list[T any](c *codec, items *[]T, code func(*T)) {
	if c.in == nil {
		c.out = chain.AppendCount(c.out, len(*items))
	} else if n := c.in.Count(math.MaxInt32, 1); n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		code(&(*items)[i])
	}
}
