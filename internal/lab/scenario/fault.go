package scenario

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// A Fault is something done to some nodes during a run.
type Fault struct {
	At Duration `json:"at"`
	Do Action   `json:"do"`
	// By is how long a delay is, how much later a slow read node is heard, or how far clocks are set ahead.
	By history.Offset `json:"by,omitempty"`
	// Mbit is the megabits a second that a throttle or a squeeze leaves, and Percent the share of packets that a loss takes, or of time that a stall does.
	Mbit    float64 `json:"mbit,omitempty"`
	Percent float64 `json:"percent,omitempty"`
	Target  Target  `json:"target"`
	// Followers adds the read nodes whose stream comes from the targeted validators.
	// Isolated validators show their partial blocks to no shop without them.
	Followers bool `json:"followers,omitempty"`
	// AfterPartial waits until the proposer has streamed that many partial blocks of a block.
	AfterPartial int `json:"after_partial,omitempty"`
	// For is how long it lasts. Without it, it is never undone.
	For *Duration `json:"for,omitempty"`
	// RecoversWithin is how soon after that its nodes must be ready again, if a large ledger needs longer than the check usually allows.
	RecoversWithin Duration `json:"recovers_within,omitzero"`
}

// An Action is a kind of fault.
type Action string

// The actions.
const (
	Kill     Action = history.DoKill
	Reboot   Action = history.DoReboot
	Wipe     Action = history.DoWipe
	Rewind   Action = history.DoRewind
	Pause    Action = "pause"
	Stall    Action = history.DoStall
	Isolate  Action = history.DoIsolate
	Delay    Action = history.DoDelay
	Throttle Action = history.DoThrottle
	Squeeze  Action = history.DoSqueeze
	Slow     Action = history.DoSlow
	Loss     Action = history.DoLoss
	Mute     Action = "mute"
	Vanish   Action = history.DoVanish
	Clock    Action = history.DoClock
	Rekey    Action = history.DoRekey
	Replace  Action = history.DoReplace
	Omit     Action = history.DoOmit
)

var actions = []Action{Kill, Reboot, Wipe, Rewind, Pause, Stall, Isolate, Delay, Throttle, Squeeze, Slow, Loss, Mute, Vanish, Clock, Rekey, Replace, Omit}

func (f *Fault) check(s *Scenario) error {
	t, badTarget := f.Target.parse()
	switch {
	case !slices.Contains(actions, f.Do):
		return fmt.Errorf("%q is none of %v", f.Do, actions)
	case badTarget != nil:
		return badTarget
	case (f.Do == Delay || f.Do == Slow || f.Do == Clock) && f.By == 0:
		return fmt.Errorf(`a %s fault needs a "by"`, f.Do)
	case f.Do != Clock && f.By < 0:
		return errors.New("a delay cannot be negative")
	case (f.Do == Throttle || f.Do == Squeeze) && CheckMegabits(f.Mbit) != nil:
		return fmt.Errorf(`a %s needs an "mbit": %w`, f.Do, CheckMegabits(f.Mbit))
	case f.Do == Loss && CheckLoss(f.Percent) != nil:
		return fmt.Errorf(`a loss needs a "percent": %w`, CheckLoss(f.Percent))
	case f.Do == Stall && !(f.Percent > 0 && f.Percent <= MaxStallPercent):
		return fmt.Errorf(`a stall needs a "percent" above 0 and up to %d, not %v`, MaxStallPercent, f.Percent)
	case f.Do == Squeeze && (t.group != groupRegion || f.Followers):
		return errors.New("a squeeze is for a whole region, such as region:2, and has no followers")
	case f.Do == Slow && t.group != groupReaders:
		return errors.New("a slow fault is for read nodes: validators have delay")
	case f.Do == Omit && (t.group != groupReaders || s.Sliced == 0):
		return errors.New(`an omit is for read nodes, in a network with "sliced" ones`)
	case f.EndsByItself() && (f.For != nil || f.Followers || t.group == groupReaders):
		return fmt.Errorf(`a %s is for validators alone, and has no "for"`, f.Do)
	case f.RecoversWithin != 0 && f.For == nil:
		return errors.New(`a fault without a "for" has no recovery`)
	case f.Do == Rewind && f.Followers:
		return errors.New("followers cannot be rewound, since nobody knows at the start who they will be")
	case f.AfterPartial < 0 || f.AfterPartial > chain.PartialsPerBlock:
		return fmt.Errorf("a block has no partial block %d", f.AfterPartial)
	}
	exists := t.last < s.Validators
	switch t.group {
	case groupReaders:
		exists = t.last < s.Readers
	case groupRegion:
		if sites := len(s.regions().Sites); t.first >= sites {
			return fmt.Errorf("%q is no target: the sites are 0 to %d", f.Target, sites-1)
		}
		validators, readers := s.Targets(f, 0, 0)
		exists = len(validators)+len(readers) > 0
	}
	if !exists {
		return fmt.Errorf("%s names more nodes than the network has", f.Target)
	}
	return nil
}

// CheckMegabits reports whether a link can be limited to so many megabits a second.
func CheckMegabits(megabits float64) error {
	if !(megabits >= 0.001 && megabits <= 100_000) {
		return fmt.Errorf("a link carries from 0.001 to 100000 Mbit/s, not %v", megabits)
	}
	return nil
}

// MaxLossPercent keeps a stream from repeating one packet for ever.
const MaxLossPercent = 99

// CheckLoss reports whether a link can lose so many percent of its packets.
func CheckLoss(percent float64) error {
	if !(percent > 0 && percent <= MaxLossPercent) {
		return fmt.Errorf("a link loses more than 0 and at most %d percent, not %v", MaxLossPercent, percent)
	}
	return nil
}

// EndsByItself reports whether the fault is over once it has been applied.
func (f *Fault) EndsByItself() bool { return f.Do == Rekey || f.Do == Replace }

// ExcusesNothing reports whether the network must keep all its promises in spite of the fault.
func (f *Fault) ExcusesNothing() bool { return f.Do == Clock || f.Do == Stall || f.Do == Omit }

// Cued reports whether the fault waits for a partial block, and so may begin well after its time.
func (f *Fault) Cued() bool {
	return f.Target.Moving() || f.AfterPartial > 0
}

// A Target names nodes: "validators:3", "validators:0-18", "readers:0-99", "region:2" for the validators
// of site 2, "proposer", "proposer-region" for those of its site, "next-proposer", or "proposer+2" for the proposer and the two after it.
type Target string

const (
	groupValidators      = "validators"
	groupReaders         = "readers"
	groupRegion          = "region"
	groupProposer        = "proposer"
	groupNextProposer    = "next-proposer"
	groupProposersRegion = "proposer-region"
)

// A span is a parsed Target. For the proposers, first and last count from that validator.
// For a region, both are its number.
type span struct {
	group       string
	first, last int
}

var (
	fixedTarget  = regexp.MustCompile(`^(validators|readers):(\d{1,6})(?:-(\d{1,6}))?$`)
	regionTarget = regexp.MustCompile(`^region:(\d{1,6})$`)
	movingTarget = regexp.MustCompile(`^(proposer|next-proposer)(?:\+(\d{1,6}))?$`)
)

func (t Target) parse() (span, error) {
	number := func(digits string, otherwise int) int {
		if n, err := strconv.Atoi(digits); err == nil {
			return n
		}
		return otherwise
	}
	if t == groupProposersRegion {
		return span{group: groupProposersRegion}, nil
	}
	if match := movingTarget.FindStringSubmatch(string(t)); match != nil {
		return span{group: match[1], last: number(match[2], 0)}, nil
	}
	if match := regionTarget.FindStringSubmatch(string(t)); match != nil {
		site := number(match[1], 0)
		return span{group: groupRegion, first: site, last: site}, nil
	}
	if match := fixedTarget.FindStringSubmatch(string(t)); match != nil {
		first := number(match[2], 0)
		if last := number(match[3], first); first <= last {
			return span{group: match[1], first: first, last: last}, nil
		}
	}
	return span{}, fmt.Errorf("%q is no target: try proposer, next-proposer, proposer+2, validators:3, readers:0-9 or region:2", t)
}

// Moving reports whether the target depends on who proposes.
func (t Target) Moving() bool {
	s, _ := t.parse()
	return s.group == groupProposer || s.group == groupNextProposer || s.group == groupProposersRegion
}

// Site returns the N of "region:N", and false for any other target.
func (t Target) Site() (site int, ok bool) {
	s, _ := t.parse()
	return s.first, s.group == groupRegion
}

// Targets returns the indexes of the nodes that one of the scenario's faults strikes, its Followers aside. Those of
// a squeeze are all the nodes behind its link. Only a Moving target needs the proposer, and the next one.
func (s *Scenario) Targets(f *Fault, proposer, next chain.Validator) (validators, readers []int) {
	t, _ := f.Target.parse()
	from := 0
	switch t.group {
	case groupRegion:
		if f.Do == Squeeze {
			readers = at(t.first, s.Readers, s.regions().ReaderSite)
		}
		return at(t.first, s.Validators, s.regions().ValidatorSite), readers
	case groupProposersRegion:
		return at(s.regions().ValidatorSite(int(proposer)), s.Validators, s.regions().ValidatorSite), nil
	case groupProposer:
		from = int(proposer)
	case groupNextProposer:
		from = int(next)
	}
	for i := t.first; i <= t.last; i++ {
		if t.group == groupReaders {
			readers = append(readers, i)
		} else {
			validators = append(validators, (from+i)%s.Validators)
		}
	}
	return validators, readers
}

// at returns those of so many nodes that are at a site.
func at(site, nodes int, siteOf func(int) int) (found []int) {
	for i := range nodes {
		if siteOf(i) == site {
			found = append(found, i)
		}
	}
	return found
}
