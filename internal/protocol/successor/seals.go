package successor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A Report is what one node, which has stopped for good, knows to have been pledged.
type Report struct {
	// Network has the epochs that the node knows of.
	Network *chain.Network
	// Pledged are the blocks for which it has proven a supermajority's pledges or seals.
	Pledged []chain.Header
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
		if _, err := network.FollowHandovers(nil, seals.Handovers, a.Epoch()); err == nil {
			report.Pledged = append(report.Pledged, a.Header)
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
			highest = h
		}
	}
	return highest
}

// Compare orders the folders of one side, the best last. That must have locked the side's highest pledged block, whatever another has voted for.
func (s Standing) Compare(other Standing, pledged uint64) int {
	return cmp.Or(cmp.Compare(min(s.Lock.Seq, pledged), min(other.Lock.Seq, pledged)), s.Rank.Compare(other.Rank))
}

// ErrSealed is wrapped by the reasons why a successor could lose a sealed block.
var ErrSealed = errors.New("the successor could lose sealed payments")

// Keeps fails unless the successor has every block that the report shows to be pledged. Liars may have completed its seal in secret.
func (s *Source) Keeps(r Report) error {
	for _, h := range r.Pledged {
		if s.lacksHash(&h) {
			return fmt.Errorf("%w: more than two thirds of the validators have pledged block %d, %s", ErrSealed, h.Block, withoutHash)
		}
		if h.Seq > s.Base().Seq || !s.holds(h.Seq, h.Hash) {
			return fmt.Errorf("%w: more than two thirds of the validators have pledged block %d, %v, and this folder lacks that", ErrSealed, h.Block, h.Hash)
		}
	}
	return nil
}

// CheckReports fails unless the reports, with the folder's own, are sure to show every sealed block while fewer than a third lie.
// That takes a supermajority of each committee that may have sealed anything beyond what they show. The folder counts for no seat: it may be a copy of one that has reported.
func (s *Source) CheckReports(reports []Report) error {
	own := Report{Network: s.replica.Network()}
	if pledges := s.replica.Seals().Pledges(); pledges != nil {
		own.Pledged = append(own.Pledged, pledges.Header)
	}
	reports = append(slices.Clip(reports), own)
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
