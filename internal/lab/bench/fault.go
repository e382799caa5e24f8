package bench

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/netem"
)

// A Fault is something done to some nodes during a run.
type Fault struct {
	At Duration `json:"at"`
	Do Action   `json:"do"`
	// By is how long a delay is, or how far clocks are set ahead.
	By history.Offset `json:"by,omitempty"`
	// Mbit is the megabits a second that a throttle leaves, and Percent the share of packets that a loss takes.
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
}

// An Action is a kind of fault.
type Action string

// The actions.
const (
	Kill     Action = "kill"
	Reboot   Action = "reboot"
	Wipe     Action = "wipe"
	Rewind   Action = "rewind"
	Pause    Action = "pause"
	Isolate  Action = "isolate"
	Delay    Action = history.DoDelay
	Throttle Action = history.DoThrottle
	Loss     Action = history.DoLoss
	Mute     Action = "mute"
	Vanish   Action = history.DoVanish
	Clock    Action = history.DoClock
	Rekey    Action = history.DoRekey
	Replace  Action = history.DoReplace
)

var actions = []Action{Kill, Reboot, Wipe, Rewind, Pause, Isolate, Delay, Throttle, Loss, Mute, Vanish, Clock, Rekey, Replace}

func (f *Fault) check(s *Scenario) error {
	switch {
	case !slices.Contains(actions, f.Do):
		return fmt.Errorf("%q is none of %v", f.Do, actions)
	case (f.Do == Delay || f.Do == Clock) && f.By == 0:
		return fmt.Errorf(`a %s fault needs a "by"`, f.Do)
	case f.Do == Delay && f.By < 0:
		return errors.New("a delay cannot be negative")
	case f.Do == Throttle && netem.CheckThrottle(f.Mbit) != nil:
		return fmt.Errorf(`a throttle needs an "mbit": %w`, netem.CheckThrottle(f.Mbit))
	case f.Do == Loss && netem.CheckLoss(f.Percent) != nil:
		return fmt.Errorf(`a loss needs a "percent": %w`, netem.CheckLoss(f.Percent))
	case f.endsByItself() && (f.For != nil || f.Followers || strings.HasPrefix(string(f.Target), groupReaders)):
		return fmt.Errorf(`a %s is for validators alone, and has no "for"`, f.Do)
	case f.Do == Rewind && f.Followers:
		return errors.New("followers cannot be rewound, since nobody knows at the start who they will be")
	case f.AfterPartial < 0 || f.AfterPartial > chain.PartialsPerBlock:
		return fmt.Errorf("a block has no partial block %d", f.AfterPartial)
	}
	t, err := f.Target.parse()
	if err != nil {
		return err
	}
	size := s.Validators
	if t.group == groupReaders {
		size = s.Readers
	}
	if t.last >= size {
		return fmt.Errorf("%s names more nodes than the network has", f.Target)
	}
	return nil
}

// endsByItself reports whether the fault is over once it has been applied.
func (f *Fault) endsByItself() bool { return f.Do == Rekey || f.Do == Replace }

// cued reports whether the fault waits for a partial block, and so may begin well after its time.
func (f *Fault) cued() bool {
	target, _ := f.Target.parse()
	return target.moving() || f.AfterPartial > 0
}

// steps returns how to apply the fault, and how to undo it.
func (f *Fault) steps(n *devnet.Network) (apply, undo func(...*devnet.Node) error) {
	by := time.Duration(f.By)
	switch f.Do {
	case Kill:
		return n.Kill, n.Restart
	case Reboot:
		return n.Reboot, n.Restart
	case Wipe:
		return n.Wipe, n.Restart
	case Rewind:
		return n.Rewind, n.Restart
	case Rekey:
		return n.Rekey, nil
	case Replace:
		return n.Replace, nil
	case Pause:
		return n.Pause, n.Resume
	case Isolate:
		return n.Isolate, n.Heal
	case Mute:
		return n.Mute, n.Unmute
	case Vanish:
		return n.Vanish, n.Reappear
	case Throttle:
		return with(n.Throttle, f.Mbit), with(n.Unthrottle, f.Mbit)
	case Loss:
		return with(n.AddLoss, f.Percent), with(n.RemoveLoss, f.Percent)
	case Clock:
		return with(n.ShiftClock, by), with(n.ShiftClock, -by)
	default:
		return with(n.Delay, by), with(n.Delay, -by)
	}
}

// with fixes the amount of a fault that has one.
func with[T any](change func(T, ...*devnet.Node) error, amount T) func(...*devnet.Node) error {
	return func(nodes ...*devnet.Node) error { return change(amount, nodes...) }
}

// A Target names nodes: "validators:3", "validators:0-18", "readers:0-99", "region:2" for that region's
// validators, "proposer", "next-proposer", or "proposer+2" for the proposer and the two after it.
type Target string

const (
	groupValidators   = "validators"
	groupReaders      = "readers"
	groupRegion       = "region"
	groupProposer     = "proposer"
	groupNextProposer = "next-proposer"
)

// A span is a parsed Target. For the proposers, first and last count from that validator.
// For a region, both are its number.
type span struct {
	group       string
	first, last int
}

var (
	fixedTarget  = regexp.MustCompile(`^(validators|readers):(\d{1,6})(?:-(\d{1,6}))?$`)
	regionTarget = regexp.MustCompile(`^region:(\d)$`)
	movingTarget = regexp.MustCompile(`^(proposer|next-proposer)(?:\+(\d{1,6}))?$`)
)

func (t Target) parse() (span, error) {
	number := func(digits string, otherwise int) int {
		if n, err := strconv.Atoi(digits); err == nil {
			return n
		}
		return otherwise
	}
	if match := movingTarget.FindStringSubmatch(string(t)); match != nil {
		return span{group: match[1], last: number(match[2], 0)}, nil
	}
	if match := regionTarget.FindStringSubmatch(string(t)); match != nil {
		if region := number(match[1], 0); region < netem.Regions {
			return span{group: groupRegion, first: region, last: region}, nil
		}
	}
	if match := fixedTarget.FindStringSubmatch(string(t)); match != nil {
		first := number(match[2], 0)
		if last := number(match[3], first); first <= last {
			return span{group: match[1], first: first, last: last}, nil
		}
	}
	return span{}, fmt.Errorf("%q is no target: try proposer, next-proposer, proposer+2, validators:3, readers:0-9 or region:2", t)
}

func (s span) moving() bool { return s.group == groupProposer || s.group == groupNextProposer }

// nodes returns the nodes of the span. A moving one needs the latest header.
func (s span) nodes(n *devnet.Network, header *chain.Header) []*devnet.Node {
	var from chain.Validator
	switch s.group {
	case groupReaders:
		return n.Readers[s.first : s.last+1]
	case groupRegion:
		// These are the same validators whether or not the run delays the traffic between regions.
		return slices.DeleteFunc(slices.Clone(n.Validators), func(v *devnet.Node) bool { return v.Index%netem.Regions != s.first })
	case groupProposer:
		from = header.Proposer()
	case groupNextProposer:
		from = header.Next
	}
	var nodes []*devnet.Node
	for i := s.first; i <= s.last; i++ {
		nodes = append(nodes, n.Validators[(int(from)+i)%len(n.Validators)])
	}
	return nodes
}
