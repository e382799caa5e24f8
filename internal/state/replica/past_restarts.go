package replica

import (
	"kestrel/chain"
)

// ForReaders returns the epochs that read nodes and clients are told of. They take a restart only
// once it has begun, so if the last of those is a restart's, it also returns a certificate of that epoch.
func (ep *Epochs) ForReaders() (*chain.Network, *chain.Certificate) {
	n := ep.network()
	for ; n.Restarted(); n = n.Until(n.Base.Term.Epoch()) {
		if lock := ep.votedLock(n.Base.Seq); lock != nil && lock.Term.Epoch() == n.Epoch {
			return n, lock
		}
	}
	return n, nil
}

// votedLock returns the latest certificate above a seq that has votes, or nil. A restart or a successor locks its base without any.
func (ep *Epochs) votedLock(above uint64) *chain.Certificate {
	v := ep.chain.published.Load()
	for seq, lock := v.locked, v.lockAnchor.Certificate; seq > above && seq+maxUnvoted > v.locked; seq, lock = seq-1, ep.chain.Certificate(seq-1) {
		if lock != nil && !lock.ByRestart() {
			return lock
		}
	}
	return nil
}

// maxUnvoted is more partial blocks than any node holds beyond its lock.
const maxUnvoted = 512

// AwaitsRestart reports whether the node has locked a partial block only for a restart that has not begun. No client could verify that lock.
func (ep *Epochs) AwaitsRestart(seq uint64) bool {
	lock := ep.chain.published.Load().lockAnchor.Certificate
	if lock == nil || !lock.ByRestart() || seq > lock.Seq || seq <= ep.network().Certified(lock).Seq {
		return false
	}
	told, _ := ep.ForReaders()
	return told.VerifyCertificate(lock) != nil
}
