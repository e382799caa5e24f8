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
	surveys, err := readEach(paths, func(path string) (*survey, error) { return surveyOf(ctx, path) })
	if err != nil {
		return nil, err
	}
	var withChain, withClients []string
	for i, path := range paths {
		if err := c.expect(surveys[i]); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if surveys[i].hasAny(chainKinds) {
			withChain = append(withChain, path)
		}
		if surveys[i].hasAny(clientKinds) {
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
	found, err := readEach(withClients, func(path string) (*notes, error) { return c.readClients(ctx, path) })
	if err != nil {
		return nil, err
	}
	for _, notes := range found {
		c.absorb(notes)
	}
	c.sumUnkept()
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
	*facts
	notes
}

// facts are what the first two passes learn. In the third, the clients' histories are checked side by side.
// They then change only the caches, and a payment's atomic fields.
type facts struct {
	limits          Limits
	promised, outer bounds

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

	balances    pastBalances
	governances []pastGovernance
	early       []early
	shares      cache[shareKey, map[uint32]int]
	parties     cache[uint64, []uint64] // by seq: an account in the upper half, and the index of its payment
	certified   cache[chain.Hash, bool] // by the digest of a certificate's bytes
}

func newChecker(limits Limits) *checker {
	return &checker{notes: newNotes(), facts: &facts{
		limits:   limits,
		promised: limits.over(promisedBounds),
		outer:    limits.over(outerBounds),
		doubts:   map[*history.Fault]*doubt{},
		money:    newMoneyTally(), frozen: freezeTally{},
		settled:    replayMemory{},
		rooted:     map[uint64]bool{},
		roots:      map[uint64]chain.Hash{},
		balances:   newPastBalances(),
		workers:    newWorkers(),
		finalChain: newFinalChain(),
	}}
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
func (c *checker) readClients(ctx context.Context, path string) (*notes, error) {
	h := &host{checker: &checker{c.facts, newNotes()}, streams: map[uint32]*stream{}, finalsByNode: map[string]*timeline{}, lostDisks: lostDisks(c.faults)}
	return &h.notes, read(ctx, path, among(append([]history.Kind{history.KindRun}, clientKinds...)), func(record history.Record) error {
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
