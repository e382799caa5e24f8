package election

import "kestrel/internal/protocol/chainlog"

// dropManualTrust reads a state of the previous release, whose operators could prepare an empty disk for a first start, or vouch for any.
// Such a validator flags its proven disk if the addressee must not rely on it.
func (s *State) dropManualTrust() {
	if s.Trust < chainlog.DiskUnproven {
		s.Trust = chainlog.DiskEmpty
	} else if s.trustedByHand {
		s.Trust = chainlog.DiskUnproven
	}
}
