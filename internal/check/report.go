package check

import (
	"fmt"
	"strings"
)

// A Promise is one of the ten that Kestrel makes.
type Promise int

// The promises, by their published numbers.
const (
	Durable Promise = iota + 1
	WholeSubBlocks
	AtMostOnce
	SoundLedger
	Included
	HonestStream
	AnnouncedRollback
	Verdicts
	HonestRefusals
	SafeReturn
)

var promiseNames = []string{
	Durable:           "nothing final is lost",
	WholeSubBlocks:    "sub-blocks stay whole and in order",
	AtMostOnce:        "no payment executes twice",
	SoundLedger:       "only signed payments execute, and money is conserved",
	Included:          "every lane gets into the next block",
	HonestStream:      "streams have no gaps, and stale state says so",
	AnnouncedRollback: "every rollback is announced",
	Verdicts:          "every acceptance gets a true verdict",
	HonestRefusals:    "nothing valid is refused within capacity",
	SafeReturn:        "a returning node catches up before it answers",
}

func (p Promise) String() string { return fmt.Sprintf("promise %d (%s)", int(p), promiseNames[p]) }

// A Violation is one rule of a promise that was broken, perhaps many times.
type Violation struct {
	Promise Promise `json:"promise"`
	Rule    string  `json:"rule"`
	Count   int     `json:"count"`
	// Evidence describes the first few cases.
	Evidence []string `json:"evidence"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%v: %s (%d times)\n    %s", v.Promise, v.Rule, v.Count, strings.Join(v.Evidence, "\n    "))
}

// A Report is what a check found.
type Report struct {
	Violations []Violation `json:"violations"`
}

// Count returns how many times any rule was broken.
func (r *Report) Count() (n int) {
	for _, v := range r.Violations {
		n += v.Count
	}
	return n
}
