package chain

import (
	"errors"
	"fmt"
)

// ColdStart is the Change that lets validators go on from disks which they cannot tell from old copies.
//
// Disks that have all forgotten a later epoch look sound. But the operators signed that epoch, and any two quorums of them share a key.
// So each signer checks [ColdStart.Forgets] against what it has signed before. The act never enters a block, so its version and deadline mean nothing.
type ColdStart struct {
	// First says that the chain has never run. Otherwise it stopped in Epoch, and had locked the partial block AtLeast.
	First   bool
	Epoch   Epoch
	AtLeast uint64
	// Appointments is how often the disks have seen the operators replaced.
	Appointments uint64
	// Roll names the validators' processes that wait, so that the act is of no use at another start.
	Roll uint64
}

// Subject implements Change.
func (*ColdStart) Subject() string { return "resume" }

// Describe implements Change.
func (c *ColdStart) Describe(string) string {
	text := fmt.Sprintf("RESUME THE CHAIN in epoch %d, from disks that may be old copies, and reach at least partial block %d.\n"+
		"SIGN ONLY IF that is the latest epoch, and your own nodes and monitoring have seen no later block locked.\n", c.Epoch, c.AtLeast)
	if c.First {
		text = "BEGIN THE CHAIN, although its validators cannot show that they have never done so.\n" +
			"SIGN ONLY IF it has NEVER RUN. Otherwise this undoes every payment on it.\n"
	}
	return text + fmt.Sprintf("The disks know of %d changes of the operators. The order holds for the roll %016x, which ends when any validator restarts.", c.Appointments, c.Roll)
}

// Append implements Change.
func (c *ColdStart) Append(b []byte) []byte {
	b = be.AppendUint32(AppendBool(b, c.First), uint32(c.Epoch))
	return be.AppendUint64(be.AppendUint64(be.AppendUint64(b, c.AtLeast), c.Appointments), c.Roll)
}

// Read implements Change.
func (c *ColdStart) Read(d *Decoder) {
	c.First, c.Epoch, c.AtLeast, c.Appointments, c.Roll = d.Bool(), Epoch(d.Uint32()), d.Uint64(), d.Uint64(), d.Uint64()
	d.Require(!c.First || c.Epoch == 0 && c.AtLeast == 0, "a first start with a past")
}

func (*ColdStart) apply(*Governance, Place) error {
	return errors.New("an order to resume is given to a validator directly, and never enters a block")
}

// Forgets reports whether the chain would go on from before another of its acts, had that taken effect, and so be a second chain.
func (c *ColdStart) Forgets(a *Act) bool {
	switch change := a.Change.(type) {
	case *SetValidators:
		return change.Epoch > c.Epoch
	case *SetOperators:
		return a.Version >= c.Appointments
	case *ColdStart:
		return c.First && *change != *c || change.Epoch > c.Epoch || change.AtLeast > c.AtLeast
	case *End, *Succeed:
		return true
	}
	return c.First
}

// Appointments returns how often a verifier has seen the operators replaced. executed is as for [Network.VerifyEnd].
func (n *Network) Appointments(executed []*Act) uint64 {
	if n.Proof != nil {
		return uint64(max(len(executed), len(n.Proof.Succession)))
	}
	return uint64(len(executed))
}

// VerifyColdStart checks that more than two thirds of the operators in office have signed an order to resume. The caller checks its terms.
func (n *Network) VerifyColdStart(a *Act, executed []*Act) error {
	return n.verifyByOperators(a, nil, executed)
}
