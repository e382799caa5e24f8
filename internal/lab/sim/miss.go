package sim

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"

	"kestrel/chain"
)

// A Miss is a kind of broken promise. Most kinds let a run go on, so that one cannot hide another.
type Miss string

// The kinds of miss. ../scorecard/README.md gives the rule for each.
const (
	// Safety is a wrong answer, or a node that stops or panics. It ends the run.
	Safety Miss = "safety"
	// NoRecovery is a network that is not well again long after its last fault. It ends the run too.
	NoRecovery Miss = "no recovery"
	// LateVerdict is timed when a majority has signed, and UnheardVerdict at each node that calls itself current.
	LateVerdict        Miss = "late verdict"
	UnheardVerdict     Miss = "no verdict at a current node"
	Dropped            Miss = "drop"
	LateInclusion      Miss = "late inclusion"
	NeedlessRefusal    Miss = "needless refusal"
	WrongCode          Miss = "wrong refusal code"
	TooLittle          Miss = "too little carried"
	Unfair             Miss = "unfair"
	NeedlessTakeover   Miss = "needless takeover"
	NeedlessRevocation Miss = "needless revocation"
)

// A Figure names something that a run measures, with its unit, such as "slowest verdict, ms".
type Figure string

// The figures that the judge measures.
const (
	SlowestVerdict  Figure = "slowest verdict, ms"
	CarriedShare    Figure = "carried, % of capacity"
	ExcusedDrops    Figure = "excused drops"
	UnknownVerdicts Figure = "verdicts unknown at their own validator"
)

// MoreIsBetter is true of throughput. Every other figure is a cost.
func (f Figure) MoreIsBetter() bool { return strings.HasPrefix(string(f), "carried") }

// findings are what the judge has found in a run so far.
type findings struct {
	misses map[Miss]int
	// firstMisses describes the first miss of each kind, in order of time.
	firstMisses []string
	// unexplained has the same for the misses without a known cause, whose kinds are in unexplainedKinds. explained counts the others.
	unexplained      []string
	unexplainedKinds []Miss
	explained        map[Cause]int
	figures          map[Figure]float64
}

// A violation ends a run, as a panic.
type violation string

// fail reports a violation of safety, and ends the run.
func (w *world) fail(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// miss reports a broken promise, and lets the run go on.
func (w *world) miss(kind Miss, format string, args ...any) { w.missMany(kind, 1, format, args...) }

// missMany reports a promise that was broken for several payments at once.
func (w *world) missMany(kind Miss, count int, format string, args ...any) {
	w.missBy("", kind, count, format, args...)
}

// missAt is missMany for a promise that one validator has broken, perhaps for a known cause.
func (w *world) missAt(v chain.Validator, kind Miss, count int, format string, args ...any) {
	w.missBy(w.causeAt(v, kind), kind, count, format, args...)
}

func (w *world) missBy(cause Cause, kind Miss, count int, format string, args ...any) {
	f := &w.findings
	if f.misses == nil {
		f.misses, f.explained = map[Miss]int{}, map[Cause]int{}
	}
	describe := func() string { return fmt.Sprintf("at %v: ", w.now.Round(ms)) + fmt.Sprintf(format, args...) }
	if f.misses[kind] == 0 {
		w.say("MISS: %s: %s", kind, fmt.Sprintf(format, args...))
		f.firstMisses = append(f.firstMisses, describe())
	}
	if f.misses[kind] += max(count, 1); cause != "" {
		f.explained[cause] += max(count, 1)
	} else if !slices.Contains(f.unexplainedKinds, kind) {
		f.unexplainedKinds, f.unexplained = append(f.unexplainedKinds, kind), append(f.unexplained, describe())
	}
}

// measure sets a figure of the run's result.
func (w *world) measure(figure Figure, value float64) {
	if w.findings.figures == nil {
		w.findings.figures = map[Figure]float64{}
	}
	w.findings.figures[figure] = value
}

// play calls run, which may end in a violation or a node's panic, and returns what the judge has found.
func (w *world) play(seed uint64, run func()) (result Result) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			w.miss(Safety, "%s", cause)
		default:
			w.miss(Safety, "a node panicked: %v", cause)
			w.say("%s", debug.Stack())
		}
		join := func(misses []string) error {
			var broken []error
			for _, first := range misses {
				broken = append(broken, fmt.Errorf("seed %d %s", seed, first))
			}
			return errors.Join(broken...)
		}
		result = Result{
			Seed: seed, Violation: join(w.findings.firstMisses), Unexplained: join(w.findings.unexplained), Explained: w.findings.explained,
			Misses: w.findings.misses, Figures: w.findings.figures,
			Reached: w.reached, Simulated: w.now, Recovery: w.calm.recovery, Trace: w.trace,
		}
	}()
	run()
	return result
}
