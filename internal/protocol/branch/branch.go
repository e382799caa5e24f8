// Package branch takes partial blocks and certificates from untrusted relays into a
// read node's replica. It verifies them, and chooses between competing branches.
//
// No message says "revoke". The chain leaves its branch only for a signed one whose
// head has a higher term, or that a certificate locks, so no relay can fake a rollback.
// The package is pure: it touches the replica, whose writer it is, and nothing else.
package branch

import (
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/replica"
)

// ErrDetached means that a partial block or certificate does not connect to the
// chain. An honest relay can cause it; the cure is to follow again from Cursor.
// Every other error of this package but ErrUncertified, ErrFalseOutcome, replica.ErrFork and chain.ErrEpoch means that the sender lied.
var ErrDetached = errors.New("it does not connect to this chain")

// ErrUncertified means that a partial block lies too far beyond the last lock. The certificates
// may have been withheld further up, so the cure is to follow another relay.
var ErrUncertified = errors.New("too many partial blocks have come without a certificate")

// ErrFalseOutcome means that a proposer has signed a receipt which execution does not give.
// An honest relay can have passed that on, since it does so before it executes.
var ErrFalseOutcome = ledger.ErrFalseReceipt

// maxRival bounds a rival branch. Real ones are a few partial blocks long, since
// proposers stop when nothing locks.
const maxRival = 64

// maxUnlocked bounds the partial blocks beyond the last lock, which all stay in memory. A proposer makes
// fewer than ten, but a validator that has caught up may lack the certificates for up to 192 in a row.
const maxUnlocked = 256

// A Replica is what a Chooser needs of a [replica.Writer]. Only Complete and VerifyDecoded rest on a ledger.
type Replica interface {
	Network() *chain.Network
	Forks() *replica.Forks
	End() replica.Cursor

	Head() *replica.Executed
	Locked() *replica.Executed
	At(seq uint64) *replica.Executed
	CheckLink(parent *replica.Executed, header *chain.Header) error
	Adopt(*replica.Executed)
	Revoke(to uint64, term chain.Term)
	Show(seq uint64)
	Lock(*chain.Certificate)

	Complete(parent *replica.Executed, frame replica.Decoded) (replica.Decoded, error)
	VerifyDecoded(parent *replica.Executed, frame replica.Decoded) (*replica.Executed, error)
}

// SharedChecks returns the result of verify, or nil if another node has had that for the same bytes.
type SharedChecks func(signed []byte, verify func() error) error

func verifySigned[T interface{ Append([]byte) []byte }](shared SharedChecks, signed T, verify func(T) error) error {
	if shared == nil {
		return verify(signed)
	}
	return shared(signed.Append(nil), func() error { return verify(signed) })
}

// A Chooser keeps a replica on the best branch that it has been shown. The caller commits the store.
type Chooser struct {
	// PassOn, if set, is called just before a child of the head is executed, when all but its outcomes has been checked.
	// Each head has only one such child, so a lying proposer cannot flood the tree with false ones.
	PassOn func(complete replica.Decoded)
	// Shared is nil, except among the nodes of a benchmark.
	Shared SharedChecks

	replica Replica
	// passedParent is the parent of the latest that was passed on.
	passedParent chain.Hash
	// rival forks from the chain, and is signed and linked but not yet better.
	rival []replica.Decoded
}

// NewChooser returns the writer of a replica.
func NewChooser(r Replica) *Chooser {
	return &Chooser{replica: r}
}

// Cursor says what the chain holds, so that an upstream can send just what follows or replaces it.
func (c *Chooser) Cursor() replica.Cursor {
	c.replica.Show(c.replica.Head().Header.Seq) // after a restart, the stored tail is not yet shown
	return c.replica.End()
}

// Frame takes a partial block from Reader.DecodeFrame, and keeps it. One that the
// chain already has, or that lies at or below the lock, is ignored.
func (c *Chooser) Frame(frame replica.Decoded) error {
	header := &frame.Header
	if header.Seq <= c.replica.Locked().Header.Seq || c.onChain(header.Seq, header.Hash) != nil {
		return nil
	}
	if err := verifySigned(c.Shared, header, c.replica.Network().VerifyHeader); err != nil {
		return err
	}
	head := c.replica.Head()
	if header.Parent == head.Header.Hash {
		if header.Seq > c.replica.Locked().Header.Seq+maxUnlocked {
			return fmt.Errorf("partial block %d: %w", header.Seq, ErrUncertified)
		}
		frame, err := c.replica.Complete(head, frame)
		if err != nil {
			return err
		}
		if c.PassOn != nil && header.Parent != c.passedParent && c.replica.CheckLink(head, header) == nil {
			c.passedParent = header.Parent
			c.PassOn(frame)
		}
		return c.adopt(head, []replica.Decoded{frame}, header.Term)
	}
	kept := c.inRival(header.Parent) + 1
	if kept == 0 && c.onChain(header.Seq-1, header.Parent) == nil || kept == maxRival {
		return fmt.Errorf("partial block %d: %w", header.Seq, ErrDetached)
	}
	c.rival = append(c.rival[:kept], frame)
	if header.Term > head.Header.Term {
		return c.takeRival(header.Term)
	}
	return nil
}

// Certificate takes a certificate for a partial block that Frame was given.
func (c *Chooser) Certificate(certificate *chain.Certificate) error {
	if certificate.Seq <= c.replica.Locked().Header.Seq {
		return c.replica.Forks().CheckAnchor(chain.Anchor{Certificate: certificate})
	}
	if err := verifySigned(c.Shared, certificate, c.replica.Network().VerifyCertificate); err != nil {
		if certificate.ByRestart() { // An honest upstream sends the restart's proof first.
			return fmt.Errorf("%w: the certificate for %d has no votes", chain.ErrSignature, certificate.Seq)
		}
		return err
	}
	if c.onChain(certificate.Seq, certificate.Hash) == nil && c.inRival(certificate.Hash) >= 0 {
		if err := c.takeRival(certificate.Term); err != nil {
			return err
		}
	}
	if c.onChain(certificate.Seq, certificate.Hash) == nil {
		return fmt.Errorf("the certificate for %d: %w", certificate.Seq, ErrDetached)
	}
	c.replica.Lock(certificate)
	return nil
}

func (c *Chooser) takeRival(term chain.Term) error {
	rival := c.rival
	c.rival = nil
	// The chain may have moved since the rival began.
	for len(rival) > 1 && c.onChain(rival[0].Header.Seq, rival[0].Header.Hash) != nil {
		rival = rival[1:]
	}
	first := &rival[0].Header
	fork := c.onChain(first.Seq-1, first.Parent)
	if fork == nil || fork.Header.Seq < c.replica.Locked().Header.Seq {
		return fmt.Errorf("the branch from %d: %w", first.Seq, ErrDetached)
	}
	return c.adopt(fork, rival, term)
}

// adopt executes all the frames before it changes anything, so a false branch revokes nothing.
func (c *Chooser) adopt(fork *replica.Executed, frames []replica.Decoded, term chain.Term) error {
	branch, parent := make([]*replica.Executed, len(frames)), fork
	for i, frame := range frames {
		executed, err := c.replica.VerifyDecoded(parent, frame)
		if frame.Postponed() && errors.Is(err, chain.ErrMalformed) {
			// The false receipts waited in the rival branch, and may have come from another relay than the present one.
			return fmt.Errorf("%w: %w", ErrDetached, err)
		} else if err != nil {
			return err
		}
		branch[i], parent = executed, executed
	}
	if fork.Header.Seq < c.replica.Head().Header.Seq {
		c.replica.Revoke(fork.Header.Seq, term)
	}
	for _, executed := range branch {
		c.replica.Adopt(executed)
	}
	c.replica.Show(parent.Header.Seq)
	return nil
}

func (c *Chooser) onChain(seq uint64, hash chain.Hash) *replica.Executed {
	if executed := c.replica.At(seq); executed != nil && executed.Header.Hash == hash {
		return executed
	}
	return nil
}

func (c *Chooser) inRival(hash chain.Hash) int {
	return slices.IndexFunc(c.rival, func(frame replica.Decoded) bool { return frame.Header.Hash == hash })
}
