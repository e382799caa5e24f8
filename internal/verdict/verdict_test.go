package verdict

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"

	"kestrel/chain"
)

//go:embed cases.txt
var cases string

func TestTheRecordedCases(t *testing.T) {
	for line := range strings.Lines(cases) {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		given, want, _ := strings.Cut(line, " -> ")
		if got := describe(Decide(parse(t, strings.Fields(given)))); got != want {
			t.Errorf("%s: got %s", line, got)
		}
	}
}

func parse(t *testing.T, words []string) Evidence {
	level := func(name string) (level chain.Level) {
		if err := level.UnmarshalText([]byte(name)); err != nil {
			t.Fatal(err)
		}
		return level
	}
	e := Evidence{Wanted: level(words[0])}
	for _, word := range words[1:] {
		switch fact, at, _ := strings.Cut(word, "@"); fact {
		case "paid":
			e.Outcome, e.Level = chain.Paid, level(at)
		case "declined":
			e.Outcome, e.Level = chain.Declined, level(at)
		case "absent":
			e.Absent = level(at)
		default:
			*map[string]*bool{"rival": &e.Rival, "loose": &e.LooseID, "denied": &e.Denied, "said": &e.SaidExpired, "others": &e.OthersOpen}[fact] = true
		}
	}
	return e
}

func describe(v Verdict) string {
	switch {
	case v.Why != "":
		return fmt.Sprintf("%s, %s", v.Answer, v.Why)
	case v.Await != 0:
		return fmt.Sprintf("%s, await %v", v.Answer, v.Await)
	}
	return string(v.Answer)
}
