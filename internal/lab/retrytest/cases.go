// Package retrytest holds the recorded cases that every copy of the client's rules for
// retrying must pass, and plays them. The heads of cases.txt and histories.txt explain how to read and write one.
package retrytest

import (
	_ "embed"
	"fmt"
	"strconv"
	"strings"
	"time"

	"kestrel/api"
)

//go:embed cases.txt
var recorded string

const (
	// Lifetime is that of a case's purchases.
	Lifetime = 10 * time.Second

	anyNode = -1
)

// An Event is something that happens to a wallet, other than the answer to a send.
type Event string

// The events.
const (
	Buy     Event = "buy"
	Paid    Event = "paid"
	Revoked Event = "revoked"
	Dropped Event = "dropped"
	Stale   Event = "stale"
	Current Event = "current"
	Busy    Event = "busy"
	Idle    Event = "idle"
)

// A Case is one story of a wallet and its nodes.
type Case struct {
	Name      string
	NoHedging bool
	// Nodes is how many its client lists.
	Nodes int
	// differs names the copies that are known to fail it.
	differs map[string]bool
	steps   []step
}

type step struct {
	line        int
	verb        string
	least, most time.Duration
	node        int        // of a send
	refusal     *api.Error // of a refusal
}

// Cases returns all the cases. It panics if their file is malformed.
func Cases() (cases []*Case) {
	for i, line := range strings.Split(recorded, "\n") {
		words := strings.Fields(line)
		switch {
		case len(words) == 0 || words[0] == "#":
		case words[0] == "case":
			cases = append(cases, &Case{Name: strings.Join(words[1:], " "), Nodes: 4, differs: map[string]bool{}})
		case line == "without hedging":
			cases[len(cases)-1].NoHedging = true
		case words[0] == "nodes":
			cases[len(cases)-1].Nodes = int(numbersIn(words)[0])
		case words[0] == "differs":
			cases[len(cases)-1].differs[strings.TrimSuffix(words[1], ":")] = true
		default:
			c := cases[len(cases)-1]
			c.steps = append(c.steps, parseStep(i+1, words))
		}
	}
	return cases
}

func parseStep(line int, words []string) step {
	number := func(word string) int {
		n, err := strconv.Atoi(word)
		if err != nil {
			panic(fmt.Sprintf("cases.txt:%d: %v", line, err))
		}
		return n
	}
	millis := func(word string) time.Duration { return time.Duration(number(word)) * time.Millisecond }
	waits := strings.Split(words[0], "-")
	s := step{line: line, verb: words[1], least: millis(waits[0]), most: millis(waits[len(waits)-1]), node: anyNode}
	switch Event(s.verb) {
	case "send":
		if words[2] != "any" {
			s.node = number(words[2])
		}
	case "refused":
		if s.refusal = refusal(words[2]); len(words) > 3 {
			s.refusal = s.refusal.After(millis(words[3]))
		}
	case "accepted", "end", Buy, Paid, Revoked, Dropped, Stale, Current, Busy, Idle:
	default:
		panic(fmt.Sprintf("cases.txt:%d: there is no step %q", line, s.verb))
	}
	return s
}

func refusal(reason string) *api.Error {
	for code, kind := range api.Kinds {
		if kind.Reason == reason {
			return api.Refusef(code, "as recorded")
		}
	}
	panic("cases.txt: there is no reason " + reason)
}
