package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// ErrIncomplete is wrapped by every error about histories that lack what a check needs.
var ErrIncomplete = errors.New("incomplete history")

// The records of the chain, and those of what clients sent and were told.
var (
	chainKinds  = []history.Kind{history.KindOpening, history.KindLater, history.KindEpochs, history.KindPartial}
	clientKinds = []history.Kind{
		history.KindSend, history.KindSubscribed, history.KindEvent, history.KindAnswer, history.KindBalance, history.KindTip,
		history.KindUnsubscribed, history.KindProven, history.KindAbsence, history.KindGovernance, history.KindEvidence,
	}
)

// Files checks the histories of one run together. An error means that they
// could not be checked, which is a failure too.
func Files(ctx context.Context, paths []string, limits Limits) (*Report, error) {
	c := newChecker(limits)
	for _, fault := range limits.Faults {
		c.faults = append(c.faults, &fault)
	}
	var withChain, withClients []string
	for _, path := range paths {
		has, err := c.survey(ctx, path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if has.hasAny(chainKinds) {
			withChain = append(withChain, path)
		}
		if has.hasAny(clientKinds) {
			withClients = append(withClients, path)
		}
	}
	for _, path := range withChain {
		if err := c.readChain(ctx, path); err != nil {
			c.workers.wait()
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := c.finishChain(); err != nil {
		return nil, err
	}
	if err := c.discardHarmlessFaults(); err != nil {
		return nil, err
	}
	c.addWaitsForWitnesses()
	for _, path := range withClients {
		if err := c.readClients(ctx, path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if c.figures.Sends == 0 || c.figures.Events == 0 || c.figures.Tips == 0 {
		return nil, fmt.Errorf("%w: it needs sends, events and tips, and has %d, %d and %d",
			ErrIncomplete, c.figures.Sends, c.figures.Events, c.figures.Tips)
	}
	c.checkOrigins()
	c.checkOrder()
	c.checkVerdicts()
	c.checkTotal()
	c.checkProgress()
	c.checkUpsets()
	return &Report{Violations: c.violations(), KnownIssues: c.known.violations(), Tolerated: c.tolerated.violations(), Figures: c.figures}, nil
}

// A checker holds what the histories of one run have shown so far.
type checker struct {
	findings
	known, tolerated findings
	limits           Limits
	promised, outer  bounds
	figures          Figures

	network *chain.Network
	past    chain.Past // of the latest partial block
	start   time.Time
	clock   hostClock // of the first history
	faults  []*history.Fault
	doubts  map[*history.Fault]*doubt // of the faults that stand for a wait for witnesses
	opening [][]byte
	later   []*history.Later
	model   *model
	money   moneyTally
	frozen  freezeTally
	settled replayMemory
	workers *workers
	finalChain
	// rooted marks the blocks whose state root a header gives, up to lastStateBlock. roots has the model's for some of them.
	rooted         map[uint64]bool
	roots          map[uint64]chain.Hash
	lastStateBlock uint64

	faultIndexes

	lastSend    time.Time
	balances    pastBalances
	governances []pastGovernance
	shares      map[shareKey]map[uint32]int
	parties     map[uint64][]uint64 // by seq: an account in the upper half, and the index of its payment
	certified   map[chain.Hash]bool // by the digest of a certificate's bytes
	verdicts    verdicts
	unkept      map[chain.ID]bool
	early       []early
	upsets      upsets
}

func newChecker(limits Limits) *checker {
	return &checker{
		limits:   limits,
		promised: limits.over(promisedBounds),
		outer:    limits.over(outerBounds),
		doubts:   map[*history.Fault]*doubt{},
		money:    newMoneyTally(), frozen: freezeTally{},
		settled:    replayMemory{},
		unkept:     map[chain.ID]bool{},
		rooted:     map[uint64]bool{},
		roots:      map[uint64]chain.Hash{},
		balances:   newPastBalances(),
		workers:    newWorkers(),
		finalChain: newFinalChain(),
		certified:  map[chain.Hash]bool{},
		parties:    map[uint64][]uint64{},
		shares:     map[shareKey]map[uint32]int{},
		verdicts:   verdicts{noes: map[chain.ID][]no{}},
		upsets:     upsets{bySecond: map[upsetKey]*upset{}, chainStalls: seconds{}, slowReplies: seconds{}},
	}
}

// readChain is the second pass.
func (c *checker) readChain(ctx context.Context, path string) error {
	opened := len(c.opening) > 0 || c.model != nil
	return read(ctx, path, among(chainKinds), func(record history.Record) error {
		switch r := record.(type) {
		case *history.Opening:
			if !opened {
				c.opening = append(c.opening, r.Rows)
			}
		case *history.Later:
			if !opened {
				c.later = append(c.later, r)
			}
		case *history.Epochs:
			return c.followEpochs(r)
		case *history.Partial:
			return c.addPartial(r)
		}
		return nil
	})
}

func (c *checker) describe(run *history.Run) error {
	network, err := chain.NewNetwork(run.Genesis)
	switch {
	case err != nil:
		return err
	case c.network == nil:
		c.network, c.start, c.clock = network, run.Start, clockOf(run)
		c.partials = []partial{{header: network.Origin().Header}}
		c.marks = make([]chain.Mark, network.Size())
	case c.network.ID != network.ID:
		return errors.New("it is of another chain than the first history")
	}
	return nil
}

// readClients is the third pass.
func (c *checker) readClients(ctx context.Context, path string) error {
	h := &host{checker: c, streams: map[uint32]*stream{}, finalsByNode: map[string]*timeline{}, lostDisks: lostDisks(c.faults)}
	return read(ctx, path, among(append([]history.Kind{history.KindRun}, clientKinds...)), func(record history.Record) error {
		switch r := record.(type) {
		case *history.Run:
			h.ownClock = clockOf(r)
		case *history.Send:
			h.send(r)
		case *history.Subscribed:
			return h.subscribed(r)
		case *history.Event:
			return h.event(r)
		case *history.Answer:
			return h.answer(r)
		case *history.Balance:
			h.balance(r)
		case *history.Tip:
			h.status(r)
		case *history.Unsubscribed:
			h.unsubscribed(r)
		case *history.Proven:
			h.proven(r)
		case *history.Absence:
			h.absence(r)
		case *history.Governance:
			h.governance(r)
		case *history.Evidence:
			h.evidence(r)
		}
		return nil
	})
}

// A host checks one history, whose times all come from one clock.
type host struct {
	*checker
	ownClock  hostClock
	streams   map[uint32]*stream
	lostDisks map[string][]*history.Fault
	// When any node, and when each node, was first heard to call a block final.
	finals       timeline
	finalsByNode map[string]*timeline
}
