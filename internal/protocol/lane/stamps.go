package lane

import (
	"kestrel/api"
	"kestrel/chain"
)

// stampsKept is more partial blocks than the chain can make in [chain.MaxTapAge].
const stampsKept = 1024

// Headers is the chain that stamps name.
type Headers interface {
	Tip(chain.Level) *chain.Header
	Header(seq uint64) (*chain.Header, error)
}

// Stamps keeps a card's reader from post-dating a tap. It reads each locked header once, since that may take the disk.
type Stamps struct {
	recent *[stampsKept]datedStamp
}

type datedStamp struct {
	stamp chain.Stamp
	slot  chain.Slot
}

// Check refuses a card's payment unless its stamp is of a partial block that was made shortly before the purchase expires.
func (s *Stamps) Check(p *chain.Payment, headers Headers) *api.Error {
	stamp, byCard := p.Stamp()
	if !byCard {
		return nil
	}
	seq, locked := stamp.Seq(), headers.Tip(chain.Locked).Seq
	if seq == 0 || seq <= locked && locked-seq >= stampsKept {
		return refuseOldStamp(p, headers)
	}
	switch ours, known := s.at(seq, seq <= locked, headers); {
	case !known, ours.stamp != stamp && seq > locked:
		return api.Refusef(api.CodeBehind, "this lane does not have the partial block of the tap's stamp")
	case ours.stamp != stamp:
		return api.Refusef(api.CodeBadStamp, "the tap's stamp is of no partial block of this chain")
	case p.Expiry.Time().Sub(ours.slot.Start()) > chain.MaxTapAge:
		return refuseOldStamp(p, headers)
	}
	return nil
}

func refuseOldStamp(p *chain.Payment, headers Headers) *api.Error {
	if refusal := checkExpiry(p, headers.Tip(chain.Locked).Slot); refusal != nil && refusal.Code == api.CodeExpired {
		return refusal
	}
	return api.Refusef(api.CodeBadStamp, "a card's purchase must expire within %v of its stamp", chain.MaxTapAge)
}

func (s *Stamps) at(seq uint64, locked bool, headers Headers) (_ datedStamp, known bool) {
	if s.recent == nil {
		s.recent = new([stampsKept]datedStamp)
	}
	kept := &s.recent[seq%stampsKept]
	if kept.stamp.Seq() == seq {
		return *kept, true
	}
	header, err := headers.Header(seq)
	if err != nil {
		return datedStamp{}, false
	}
	found := datedStamp{chain.StampOf(header.Position()), header.Slot}
	if locked {
		*kept = found
	}
	return found, true
}
