package reference

import (
	"crypto/sha256"
	"encoding/binary"

	"kestrel/chain"
)

const fencesTable, cancelsTable, codeFencesTable chain.Table = 13, 14, 15

// passFence returns the reason for a decline, or zero. Any decline but for being overtaken will put up a fence, if the attempt names one.
func (l *Ledger) passFence(p *chain.Payment, table chain.Table, subject [32]byte, named uint32, at Context, e *Effect) chain.Reason {
	if !at.Protocol.Rules().FencesDeclines {
		return 0
	}
	key, standing := table.Key(p.Payer[:], subject[4:20]), uint32(1)
	if record, found := l.Record(key, at.Slot); found {
		standing = binary.BigEndian.Uint32(record.Value)
	}
	if named != 2 && max(named, 1) != standing {
		return chain.Overtaken
	}
	if named != 0 {
		e.more().fence = &chain.Record{Key: key, Deadline: at.Slot.Second() + 90, Value: concat(max(binary.BigEndian.Uint32(p.ID[4:]), 3))}
	}
	if named == 2 {
		return chain.Withdrawn
	}
	return 0
}

// passCodesFence is passFence for a sale or a hold that pays no request.
func (l *Ledger) passCodesFence(p *chain.Payment, at Context, e *Effect) chain.Reason {
	if p.Details.IsZero() || saleOf(p).fence == 0 {
		return 0
	}
	shop, code := sha256.Sum256(concat(uint8(52), p.Payee)), sha256.Sum256(concat(uint8(52), p.Payee, []byte(p.Reference)))
	return l.passFence(p, codeFencesTable, [32]byte(concat([4]byte{}, shop[:8], code[:20])), saleOf(p).fence, at, e)
}

func cancellationOf(p *chain.Payment) (c request, parts []part, nonce []byte) {
	details := []byte(p.Details.Data())
	size, _ := binary.Decode(details, binary.BigEndian, &c)
	parts = readParts(chain.NewDecoder(details[size:]))
	return c, parts, details[size+1+28*len(parts):]
}

func mayCancel(p *chain.Payment) bool {
	c, _, _ := cancellationOf(p)
	longest := chain.Expiry(60)
	if c.Since != 0 {
		longest += 90 * secondsPerDay
	}
	return p.Amount == 0 && p.Payer == p.Payee && marks(c.Salt) && c.Expiry != chain.Never && p.Expiry <= c.Expiry && c.Expiry-p.Expiry <= longest
}

// cancelRequest returns the reason for a decline, or zero.
func (l *Ledger) cancelRequest(p *chain.Payment, at Context, e *Effect) chain.Reason {
	c, parts, nonce := cancellationOf(p)
	id := c.requestID(p, parts, nonce)
	record := chain.Record{Key: cancelsTable.Key(id[:]), Deadline: c.Expiry, Value: concat(p.ID)}
	if c.Since != 0 {
		record.Owner = p.Payer
	}
	if _, cancelled := l.Record(record.Key, at.Slot); !cancelled {
		e.Put(record)
	}
	return l.paidBefore(c, parts, id, at)
}

func mayName(fence uint32, version chain.Protocol) bool {
	return fence == 0 || version.Rules().FencesDeclines
}
