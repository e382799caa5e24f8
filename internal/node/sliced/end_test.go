package sliced

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// cutOff restarts a node, which reaches no parent for so long.
func (n *running) cutOff(lasts time.Duration) {
	n.stop()
	back := time.Now().Add(lasts)
	n.config.Net = outage{n.net, map[string]time.Time{n.Nodes[0].URL: back, n.Nodes[1].URL: back}}
	n.run()
}

func TestANodeWithoutParentsTakesTheEndAndKeepsIt(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		n.cutOff(time.Hour)
		f.wantCode(n.call(api.MethodEnd, api.EndParams{End: f.EndProof(f.AccountKeys[stranger]).Append(nil)}, nil), api.CodeActUnauthorized)
		if err := n.call(api.MethodEnd, api.EndParams{End: f.EndProof().Append(nil)}, nil); err != nil || !n.status().Ended {
			f.Fatal("the node has not taken the end:", err)
		}
		if n.cutOff(time.Hour); !n.status().Ended {
			f.Fatal("the node has forgotten the end")
		}
	})
}

func TestAnEndByFormerOperatorsLapsesOnceAParentIsBack(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		n.cutOff(10 * time.Second)
		f.BetweenSteps(func() {
			f.Proposer.FinalizeActs(f.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{f.AccountKeys[shopper].Public()}}))
		})
		end := api.EndParams{End: f.EndProof().Append(nil)}
		if err := n.call(api.MethodEnd, end, nil); err != nil {
			f.Fatal(err)
		}
		f.eventually("the end has lapsed", func() bool { return !n.status().Ended })
		f.follow(n.current().URL).await(f.sell())
		f.wantCode(n.call(api.MethodEnd, end, nil), api.CodeActUnauthorized)
	})
}
