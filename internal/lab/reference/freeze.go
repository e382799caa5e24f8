package reference

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kestrel/chain"
)

const (
	freezesTable                  chain.Table = 12
	frozenPaying, frozenReceiving chain.Flags = 16, 32
)

// freezeOf returns why a freeze stops one leg of a payment, or zero.
func (l *Ledger) freezeOf(e *Effect, leg Leg) chain.Reason {
	switch capturer := e.first.To; {
	case l.Flags(leg.From)&frozenPaying != 0 && (e.rest == nil || !e.rest.seizes),
		e.Captures() && leg.To != capturer && l.Flags(capturer)&frozenPaying != 0:
		return chain.PayerFrozen
	case l.Flags(leg.To)&frozenReceiving != 0:
		return chain.PayeeFrozen
	}
	return 0
}

// decideCase is decideAct for a freeze, an unfreeze or a seizure that is in time.
func (l *Ledger) decideCase(p *chain.Payment, c chain.Case, at Context, e *Effect) {
	act, key, account := p.Act, freezesTable.Key(c.Account[:]), l.number(c.Account)
	record, _ := l.Record(key, at.Slot)
	version, before := readCases(record.Value)
	seize, seizes := act.Change.(*chain.Seize)
	refunds := seizes && seize.Refund != nil
	if act.Version != version || !authorized(l.Governance, act) || refunds && !at.Protocol.Rules().CapsRefunds {
		return
	}
	e.rest.seizes, e.rest.seizesReserves = seizes, seizes && at.Protocol.Rules().SeizesReserves
	cases, obstacle := changeCases(slices.Clone(before), c.Reference, act.Change)
	if obstacle == 0 && refunds {
		obstacle = l.seizedObstacle(p, seize.Refund, at, e)
	}
	if e.conclude(cmp.Or(obstacle, l.obstacle(e, at.Seq))); e.Outcome == chain.Declined {
		cases, e.rest.writes = before, nil
	}
	digest, flags := act.Digest(), l.Flags(account)&^(frozenPaying|frozenReceiving)
	value := chain.AppendBool(append(binary.BigEndian.AppendUint64(nil, version+1), digest[:]...), e.Outcome == chain.Paid)
	for _, open := range cases {
		value = chain.AppendBool(append(append(value, byte(len(open.Reference))), open.Reference...), open.Receiving)
		if flags |= frozenPaying; open.Receiving {
			flags |= frozenReceiving
		}
	}
	e.rest.governance = l.Governance
	if e.Put(chain.Record{Key: key, Value: value}); e.Outcome == chain.Paid {
		e.Open(account)
		e.SetFlags(account, flags)
	}
}

func readCases(value []byte) (version uint64, cases []chain.OpenCase) {
	d := chain.NewDecoder(value)
	version = d.Uint64()
	for d.Take(32 + 1); d.More(); {
		cases = append(cases, chain.OpenCase{Reference: string(d.Take(int(d.Uint8()))), Receiving: d.Bool()})
	}
	return version, cases
}

func changeCases(cases []chain.OpenCase, reference string, change chain.Change) (_ []chain.OpenCase, obstacle chain.Reason) {
	i := slices.IndexFunc(cases, func(c chain.OpenCase) bool { return c.Reference == reference })
	freeze, freezes := change.(*chain.Freeze)
	switch _, lifts := change.(*chain.Unfreeze); {
	case i < 0 && freezes && len(cases) < 8:
		return append(cases, chain.OpenCase{Reference: reference, Receiving: freeze.Receiving}), 0
	case i < 0:
		return cases, chain.NotAllowed
	case lifts:
		return slices.Delete(cases, i, i+1), 0
	case freezes:
		cases[i].Receiving = freeze.Receiving
	}
	return cases, 0
}
