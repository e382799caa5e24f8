package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
)

// A Restart is how long a node took to come back.
type Restart struct {
	Node string `json:"node"`
	// Began counts from the start of the load, and the others from then.
	Began load.Millis `json:"began_ms"`
	// Answers is when it had loaded its disk, and its API answered. Ready is when it was current and, as a validator, voted, which takes others too.
	Answers load.Millis `json:"answers_ms"`
	Ready   load.Millis `json:"ready_ms"`
}

// restartsOf puts the slowest first.
func restartsOf(startups []devnet.Startup, start time.Time) (restarts []Restart) {
	for _, s := range startups {
		after := func(t time.Time) load.Millis {
			if t.IsZero() {
				return load.Forever
			}
			return load.InMillis(t.Sub(s.Began))
		}
		restarts = append(restarts, Restart{s.Node, load.InMillis(s.Began.Sub(start)), after(s.Answered), after(s.Ready)})
	}
	slices.SortStableFunc(restarts, func(a, b Restart) int { return cmp.Compare(b.Answers, a.Answers) })
	return restarts
}

func (r *Report) restartTable() string {
	var byRole, each []string
	for _, role := range roles {
		var answers, ready []load.Millis
		for _, restart := range r.Restarts {
			if role.has(restart.Node) {
				answers, ready = append(answers, restart.Answers), append(ready, restart.Ready)
			}
		}
		if len(answers) > 0 {
			byRole = append(byRole, fmt.Sprintf("%s answer\t%s\t%s\t%s", role.name, rank(answers, 50), rank(answers, 90), rank(answers, 100)),
				fmt.Sprintf("%s are ready\t%s\t%s\t%s", role.name, rank(ready, 50), rank(ready, 90), rank(ready, 100)))
		}
	}
	for _, restart := range r.Restarts {
		each = append(each, fmt.Sprintf("%s\t%.1f s\t%s\t%s\t%s", restart.Node, float64(restart.Began)/1000, restart.Answers, restart.Ready, percent(r.stolenAt(restart.Node))))
	}
	if len(each) == 0 {
		return ""
	}
	return table("from a restart until\thalf\t90%\tthe last", byRole) + "\n" + table("restarted\tat\tanswers after\tready after\tits host lost", each)
}
