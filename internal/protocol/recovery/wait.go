package recovery

import (
	"fmt"
	"strings"

	"kestrel/chain"
)

// A Reason says why a validator may not vote. Each comes into question only when those before it do not hold.
type Reason string

// The reasons. Their values are labels of a metric.
const (
	// NoMajority means that too few validators are in touch for the chain to run, whatever their disks hold.
	NoMajority Reason = "no_majority"
	// WitnessesAbsent means that too few are sure of their disks, and that some do not answer.
	WitnessesAbsent Reason = "witnesses_absent"
	// DisksLost means that a majority has no data, or copies that are known to be old.
	DisksLost Reason = "disks_lost"
	// BlocksLost means that a validator once locked more than any log has.
	BlocksLost Reason = "blocks_lost"
	// ChangeUnderWay means that the chain stopped during a change of validators, and markers on other hosts have yet to expire.
	ChangeUnderWay Reason = "change_under_way"
	// NoOrder means that only an operator's order is lacking.
	NoOrder Reason = "no_order"
)

// Reasons lists them all.
var Reasons = []Reason{NoMajority, WitnessesAbsent, DisksLost, BlocksLost, ChangeUnderWay, NoOrder}

// A Wait describes what keeps a validator from voting. The zero value means that nothing does.
type Wait struct {
	Because Reason
	// Missing is how many more validators must answer, at best.
	Missing int
	// Absent are the validators that are no witnesses: they are not in touch, or not in our epoch and near our round.
	Absent []chain.Validator
	// Stopped and Stuck are those of Absent that are in touch, but have stopped for a restart of the chain, or do not finish their syncs.
	Stopped, Stuck []chain.Validator
	// Unsure are the witnesses that cannot show that their disks are current, and Empty those of them whose disks are lost.
	Unsure, Empty []chain.Validator
	// Forgetful are those that once locked a seq beyond LongestLog.
	Forgetful  []chain.Validator
	LongestLog uint64
	// NoChain says that no witness knows of any block.
	NoChain bool
}

// Waiting reports whether anything keeps the validator from voting.
func (w Wait) Waiting() bool { return w.Because != "" }

const lossAdvice = "If the validators have been changed since, wait until the present ones are in reach. Otherwise put the lost disks back. " +
	"If they are gone, the chain cannot go on under its id: see 'Most disks are lost' in docs/recovery.md"

// Describe says whom the validator waits for, and what its operator can do.
func (w Wait) Describe(network *chain.Network) string {
	text := w.describeReason(network)
	if len(w.Stopped) > 0 {
		text += fmt.Sprintf(". Validators [%s] have stopped for a restart of the chain: finish or cancel that under release 0.3.0", List(w.Stopped))
	}
	if len(w.Stuck) > 0 {
		text += fmt.Sprintf(". Validators [%s] are running, but their disks are stuck", List(w.Stuck))
	}
	return text
}

func (w Wait) describeReason(network *chain.Network) string {
	const firstStart = "If this network has run before, wait until its present validators are in reach. Only if it has never run, run 'kestrel resume --first' at one validator"
	const lostHost = "If a host is gone for good, start its validator elsewhere, with its key and an empty disk"
	switch {
	case w.NoChain && len(w.Absent) > 0:
		return fmt.Sprintf("nobody in touch knows of any block, and validators [%s] of the genesis do not answer. %s, once all do", List(w.Absent), firstStart)
	case w.NoChain:
		return "nobody in touch knows of any block. " + firstStart
	case w.Because == NoMajority:
		return fmt.Sprintf("a majority is missing: in touch with only %d of %d validators, and the chain needs %d. Bring back validators [%s]. %s",
			network.Members()-len(w.Absent), network.Members(), network.Quorum(), List(w.Absent), lostHost)
	case w.Because == WitnessesAbsent:
		return fmt.Sprintf("waiting for validators [%s], which may hold final blocks that nobody in touch remembers: validators [%s] cannot show that their disks are current. "+
			"Bring them back, or reach the present validators if those have been changed since. %s. If a key is gone too, see 'A key is lost' in docs/recovery.md", List(w.Absent), List(w.Unsure), lostHost)
	case w.Because == DisksLost, w.Because == BlocksLost:
		return w.describeLoss()
	case w.Because == ChangeUnderWay:
		return fmt.Sprintf("the chain stopped during a change of validators. Keep them running for %v, and then run 'kestrel resume --epoch N --at-least SEQ'. Count that change only if you saw it take effect",
			network.Protocol.Rules().MarkerLifetime)
	}
	return fmt.Sprintf("this is a cold start: all validators are in touch, but validators [%s] cannot show that their disks are current. "+
		"Run 'kestrel resume --epoch N --at-least SEQ' at one validator. Take N from the operators' own record of the last change of validators, and not from a node", List(w.Unsure))
}

func (w Wait) describeLoss() string {
	var signs []string
	if w.Because == DisksLost {
		signs = append(signs, fmt.Sprintf("validators [%s] have no data, or old copies of it, and are a majority", List(w.Empty)))
	}
	if len(w.Forgetful) > 0 {
		signs = append(signs, fmt.Sprintf("the longest log ends at partial block %d, but validators [%s] had locked more, or a read node has proven more to them", w.LongestLog, List(w.Forgetful)))
	}
	return strings.Join(signs, ", and ") + ". " + lossAdvice
}

// List writes rising indexes with their runs shortened, such as "0-5, 9".
func List(validators []chain.Validator) string {
	var runs []string
	for len(validators) > 0 {
		length := 1
		for length < len(validators) && validators[length] == validators[length-1]+1 {
			length++
		}
		run := fmt.Sprint(validators[0])
		if length > 1 {
			run += fmt.Sprint("-", validators[length-1])
		}
		runs, validators = append(runs, run), validators[length:]
	}
	return strings.Join(runs, ", ")
}
