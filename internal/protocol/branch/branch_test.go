package branch_test

import (
	"errors"
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/state/replica"
)

// A scene has a read node, and two proposers whose chains share one final block.
type scene struct {
	*testing.T
	network      *chaintest.Network
	old, new     *chaintest.Node
	reader       *chaintest.Node
	chooser      *branch.Chooser
	lastInCommon uint64
}

func newScene(t *testing.T) *scene {
	network := chaintest.NewNetwork(5, 4, 1000)
	s := &scene{T: t, network: network, old: network.NewNode(replica.Options{}), new: network.NewNode(replica.Options{})}
	s.reader = network.NewNode(replica.Options{LazyRoots: true})
	s.chooser = branch.NewChooser(s.reader.Writer)
	first := s.old.Finalize(s.purchase())
	s.new.Follow(s.old)
	s.lastInCommon = first.Header.Seq
	s.give(first)
	s.must(s.chooser.Certificate(network.Certify(&first.Header)))
	return s
}

func (s *scene) purchase() chain.Purchase { return s.network.Purchase(0, 1, chain.Unit) }

// frame returns a copy, as it would come off the wire.
func (s *scene) frame(executed *replica.Executed) replica.Decoded {
	frame, err := s.reader.DecodeFrame(s.old.AppendFrame(nil, &executed.Frame))
	s.must(err)
	return frame
}

func (s *scene) give(branch ...*replica.Executed) {
	s.Helper()
	for _, executed := range branch {
		s.must(s.chooser.Frame(s.frame(executed)))
	}
}

func (s *scene) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *scene) requireShown(want *replica.Executed) {
	s.Helper()
	if got := s.reader.Tips().Shown; got != want.Header {
		s.Fatalf("the reader shows %v, want %v", got.Position(), want.Header.Position())
	}
}

func TestAHigherTermReplacesTheTailAndTheOldOneCannotReturn(t *testing.T) {
	s := newScene(t)
	a1, a2 := s.old.Propose(s.purchase()), s.old.Propose(s.purchase())
	s.give(a1, a2, a1)
	s.requireShown(a2)

	s.new.Fork(s.lastInCommon)
	b1 := s.new.Propose(s.purchase())
	s.give(b1)
	s.requireShown(b1)

	s.give(a1, a2, s.old.Propose())
	s.requireShown(b1)
}

// Only a proposer that lies signs two branches in one term. If either could replace the other,
// a relay that held both could make a read node revoke back and forth for as long as it liked.
func TestABranchOfTheSameTermRevokesNothing(t *testing.T) {
	s := newScene(t)
	a1 := s.old.Propose(s.purchase())
	b1, b2 := s.new.Propose(s.purchase()), s.new.Propose()
	if a1.Header.Term != b2.Header.Term {
		t.Fatal("the branches are of different terms")
	}
	s.give(a1, b1, b2)
	s.requireShown(a1)

	s.must(s.chooser.Certificate(s.network.Certify(&b1.Header)))
	s.requireShown(b2)
}

// Raft's figure 8: what was revoked comes back under a later proposer.
func TestARevokedBranchReturnsOnceItsHeadIsNewer(t *testing.T) {
	s := newScene(t)
	a1 := s.old.Propose(s.purchase())
	s.new.Fork(s.lastInCommon)
	b1 := s.new.Propose(s.purchase())
	s.give(a1, b1, a1)
	s.requireShown(b1)

	s.old.Term = (s.new.Term.Round() + 1).Term(2)
	a2 := s.old.Propose()
	s.give(a2)
	s.requireShown(a2)
}

func TestACertificateOutranksAnyTerm(t *testing.T) {
	s := newScene(t)
	a1, a2 := s.old.Propose(s.purchase()), s.old.Propose()
	s.new.Fork(s.lastInCommon)
	b1 := s.new.Propose(s.purchase())
	s.give(b1, a1, a2)
	s.requireShown(b1)

	s.must(s.chooser.Certificate(s.network.Certify(&a1.Header)))
	s.requireShown(a2)
	s.give(b1)
	if err := s.chooser.Frame(s.frame(s.new.Propose())); !errors.Is(err, branch.ErrDetached) {
		t.Fatalf("a branch from below the lock gave %v", err)
	}
	s.requireShown(a2)
}

func TestAGapIsNeverSkipped(t *testing.T) {
	s := newScene(t)
	a1, _, a3 := s.old.Propose(), s.old.Propose(), s.old.Propose()
	s.give(a1)
	for _, err := range []error{s.chooser.Frame(s.frame(a3)), s.chooser.Certificate(s.network.Certify(&a3.Header))} {
		if !errors.Is(err, branch.ErrDetached) {
			t.Errorf("got %v", err)
		}
	}
	s.requireShown(a1)
}

func TestLiesChangeNothing(t *testing.T) {
	resign := func(s *scene, f replica.Decoded) {
		f.Header.Sign(s.network.Network.ID, s.network.ValidatorKeys[f.Header.Proposer()])
	}
	for name, spoil := range map[string]func(*scene, replica.Decoded){
		"a spoilt signature": func(_ *scene, f replica.Decoded) { f.Header.Signature[0]++ },
		"another validator's signature": func(s *scene, f replica.Decoded) {
			f.Header.Sign(s.network.Network.ID, s.network.ValidatorKeys[f.Header.Proposer()+1])
		},
		"a signed gap in the numbering": func(s *scene, f replica.Decoded) { f.Header.Block++; resign(s, f) },
		"a signed overdraft": func(s *scene, f replica.Decoded) {
			f.Receipts[0].Outcome = chain.Paid
			f.Header.Receipts = chain.ReceiptsRoot(f.Receipts)
			resign(s, f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			held := s.old.Propose(s.purchase())
			s.give(held)
			s.new.Fork(s.lastInCommon)
			frame := s.frame(s.new.Propose(s.network.Purchase(2, 3, 2*chaintest.Funds)))
			spoil(s, frame)
			if err := s.chooser.Frame(frame); err == nil || errors.Is(err, branch.ErrDetached) {
				t.Fatalf("got %v", err)
			}
			s.requireShown(held)
		})
	}
}

func TestAMinorityLocksNothing(t *testing.T) {
	s := newScene(t)
	a1 := s.old.Propose()
	s.give(a1)
	certificate := s.network.Certify(&a1.Header)
	certificate.Votes = certificate.Votes[1:]
	if err := s.chooser.Certificate(certificate); !errors.Is(err, chain.ErrSignature) || s.reader.Tips().Locked.Seq != s.lastInCommon {
		t.Fatalf("got %v, and locked %d", err, s.reader.Tips().Locked.Seq)
	}
}

func TestAChildOfTheHeadIsPassedOnBeforeItIsShownButOnlyIfSignedAndLinked(t *testing.T) {
	s := newScene(t)
	var shownThen []uint64
	s.chooser.PassOn = func(replica.Decoded) { shownThen = append(shownThen, s.reader.Tips().Shown.Seq) }
	resigned := func(edit func(replica.Decoded)) replica.Decoded {
		frame := s.frame(s.old.Build(false, s.purchase()))
		edit(frame)
		frame.Header.Sign(s.network.Network.ID, s.network.ValidatorKeys[frame.Header.Proposer()])
		return frame
	}
	unsigned := s.frame(s.old.Build(false))
	unsigned.Header.Signature[0]++
	for _, frame := range []replica.Decoded{unsigned, resigned(func(f replica.Decoded) { f.Header.Ancestors[0]++ })} {
		if err := s.chooser.Frame(frame); err == nil || len(shownThen) > 0 {
			t.Fatalf("a false header gave %v, and %d were passed on", err, len(shownThen))
		}
	}
	for range 3 {
		if err := s.chooser.Frame(resigned(func(f replica.Decoded) { f.Receipts[0].Outcome = chain.Declined })); !errors.Is(err, branch.ErrFalseOutcome) {
			t.Fatalf("a false outcome gave %v", err)
		}
	}
	s.give(s.old.Propose(s.purchase()), s.old.Propose(s.purchase()))
	if want := []uint64{s.lastInCommon, s.lastInCommon + 1}; !slices.Equal(shownThen, want) {
		t.Errorf("passed on while showing %v, want %v: one child of each head", shownThen, want)
	}
}

// postponed returns a partial block that opens an account, and the next, which pays it, as decoded before the first
// was executed: once as it is, and once with a false receipt.
func (s *scene) postponed(proposer *chaintest.Node) (opens *replica.Executed, honest, forged replica.Decoded) {
	opens = proposer.Finalize(s.network.Fund(0, 1))
	encoded := proposer.AppendFrame(nil, &proposer.Propose(s.network.Fund(0, 2)).Frame)
	honest, err := s.reader.DecodeFrame(encoded)
	s.must(err)
	encoded[len(encoded)-1] ^= 1
	forged, err = s.reader.DecodeFrame(encoded)
	s.must(err)
	return opens, honest, forged
}

func TestPostponedReceiptsAreCheckedBeforeTheyArePassedOn(t *testing.T) {
	s := newScene(t)
	opens, honest, forged := s.postponed(s.old)
	s.give(opens)
	passedOn := 0
	s.chooser.PassOn = func(replica.Decoded) { passedOn++ }
	if err := s.chooser.Frame(forged); !errors.Is(err, chain.ErrMalformed) || errors.Is(err, branch.ErrDetached) || passedOn > 0 {
		t.Fatalf("false receipts gave %v, and were passed on %d times", err, passedOn)
	}
	s.must(s.chooser.Frame(honest))
	if s.requireShown(s.old.Head()); passedOn != 1 {
		t.Errorf("the true ones were passed on %d times", passedOn)
	}
}

func TestFalseReceiptsThatWaitedInARivalBranchRevokeNothingAndBlameNobody(t *testing.T) {
	s := newScene(t)
	shown := s.old.Propose(s.purchase())
	opens, honest, forged := s.postponed(s.new)
	certificate := s.network.Certify(&honest.Header)
	s.give(shown, opens)
	s.must(s.chooser.Frame(forged))
	if err := s.chooser.Certificate(certificate); !errors.Is(err, branch.ErrDetached) {
		t.Fatalf("the sender of a true certificate got %v", err)
	}
	s.requireShown(shown)

	s.give(opens)
	s.must(s.chooser.Frame(honest))
	s.must(s.chooser.Certificate(certificate))
	s.requireShown(s.new.Head())
}

func TestARelayThatWithholdsCertificatesCannotGrowTheTailForEver(t *testing.T) {
	s := newScene(t)
	var refused *replica.Executed
	for i := 0; refused == nil; i++ {
		if i == 1000 {
			t.Fatal("the reader holds a thousand partial blocks that are not locked")
		}
		next := s.old.Propose()
		if s.old.LockAt(next.Header.Seq); errors.Is(s.chooser.Frame(s.frame(next)), branch.ErrUncertified) {
			refused = next
		}
	}
	// The next relay starts from the same cursor, and brings the locks first.
	for step, ok := s.old.Feed.Next(s.chooser.Cursor()); ok; step, ok = s.old.Feed.Next(step.Cursor) {
		if step.Certificate != nil {
			s.must(s.chooser.Certificate(step.Certificate))
		} else if step.Type == api.EventPartial {
			s.give(&replica.Executed{Frame: *step.Frame})
		}
	}
	s.requireShown(refused)
}

func TestAFalseSignerIsNotPassedOn(t *testing.T) {
	s := newScene(t)
	s.chooser.PassOn = func(replica.Decoded) { t.Error("it was passed on") }
	forged := s.old.Propose(s.purchase()).Frame
	forged.Receipts = slices.Clone(forged.Receipts)
	forged.Receipts[0].Signer[0]++
	frame, err := s.reader.DecodeFrame(s.new.AppendFrame(nil, &forged))
	if err == nil {
		err = s.chooser.Frame(frame)
	}
	if !errors.Is(err, chain.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}
