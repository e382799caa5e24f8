package successor

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A Pledge is a block that a supermajority has pledged or sealed.
type Pledge struct {
	chain.Header
	// Waived is the latest epoch up to its own whose handover rests on a waiver, or 0.
	Waived  chain.Epoch
	Signers []chain.Culprit
}

// precedes reports whether a chain with the later block must have this one. All pledged blocks lie on one chain, but not across a waiver.
func (p Pledge) precedes(later Pledge) bool {
	epoch := p.Term.Epoch()
	return p.Seq < later.Seq && later.Waived <= epoch && epoch <= later.Term.Epoch()
}

// A Report is what one node, which has stopped for good, knows to have been pledged.
type Report struct {
	// Network has the epochs that the node knows of.
	Network *chain.Network
	// Pledged are the blocks for which it has proven a supermajority's pledges or seals.
	Pledged []Pledge
	// Keys have signed that they helped to seal nothing later.
	Keys []chain.PublicKey
}

// ReportOf takes a node's epochs, which have been verified, and its answer about its seals. It passes over whatever that does not prove.
func ReportOf(network *chain.Network, seals *api.Seal) Report {
	report := Report{Network: network}
	for _, a := range seals.Testimony {
		if a == nil || a.Stage == chain.StageHandover || network.Until(a.Epoch()).VerifySupermajority(a, a.Stage) != nil {
			continue
		}
		if handovers, err := network.FollowHandovers(nil, seals.Handovers, a.Epoch()); err == nil {
			report.Pledged = append(report.Pledged, Pledge{a.Header, slices.Max(append(handovers.Waived(), 0)), signersOf(network.CommitteeOf(a.Epoch()), a.Votes)})
		}
	}
	for _, signed := range seals.Reports {
		latest := network.CommitteeOf(signed.Epoch)
		if latest != nil && signed.Pledged <= report.Highest().Seq && signed.Key.Verify(chain.ReportDigest(network.ID, signed.Pledged, latest), signed.Signature) {
			report.Keys = append(report.Keys, signed.Key)
		}
	}
	return report
}

// Highest returns the latest block that the report proves to be pledged, or the zero value.
func (r Report) Highest() (highest chain.Header) {
	for _, h := range r.Pledged {
		if h.Seq > highest.Seq {
			highest = h.Header
		}
	}
	return highest
}

// Compare orders the folders of one side, the best last. That must have locked the side's highest pledged block, whatever another has voted for.
func (s Standing) Compare(other Standing, pledged uint64) int {
	return cmp.Or(cmp.Compare(min(s.Lock.Seq, pledged), min(other.Lock.Seq, pledged)), s.Rank.Compare(other.Rank))
}

// Keeps is the rule of [Choose] for the folder: it fails unless the successor has every block that the reports show to be pledged.
func (s *Source) Keeps(reports ...Report) error {
	return checkPledges(s.find, []Report{s.report()}, reports)
}

func (s *Source) report() Report {
	seals := s.replica.Seals()
	return ReportOf(s.replica.Network(), &api.Seal{SealProof: chain.SealProof{Handovers: seals.Handovers.After(0)}, Testimony: seals.Testimony()})
}

// CheckReports fails unless the reports, with the folder's own, are sure to show every sealed block while fewer than a third lie.
// That takes a supermajority of each committee that may have sealed anything beyond what they show. The folder counts for no seat: it may be a copy of one that has reported.
func (s *Source) CheckReports(reports []Report) error {
	reports = append(slices.Clip(reports), s.report())
	var from chain.Epoch
	for _, r := range reports {
		from = max(from, r.Highest().Term.Epoch())
	}
	for _, r := range reports {
		for _, c := range r.Network.Committees() {
			count := reporters(c, reports)
			if c.Epoch >= from && c.Protocol.Rules().Seals && count < c.Supermajority() {
				return fmt.Errorf("%w: only %d of the %d validators of epoch %d have reported, and %d must. One that has lost its disk does not count. %s", ErrSealed, count, c.Members(), c.Epoch, c.Supermajority(), describeRisk(c.Tolerates(count)))
			}
		}
	}
	return nil
}

// reporters counts the seats that have reported. No node counts for two.
func reporters(c *chain.Committee, reports []Report) int {
	seats := map[chain.Validator]bool{}
	for _, r := range reports {
		for _, key := range r.Keys {
			if seat, ok := c.SeatOf(key); ok {
				seats[seat] = true
				break
			}
		}
	}
	return len(seats)
}

func describeRisk(tolerated int) string {
	if tolerated < 0 {
		return "The others may have sealed more by themselves"
	}
	return fmt.Sprintf("A sealed block could be missing if more than %d of those lie or have old disks", tolerated)
}
