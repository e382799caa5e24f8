package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// follow returns a function that takes events such as "partial 3 [1 2]": the type, the seq and the receipts' amounts.
// It passes over heartbeats, except that "stale" asks for a stale one.
func (f *fixture) follow(params api.SubscribeParams) (expect func(transcript string) api.Event) {
	next, stop := iter.Pull2(f.Follow(f.ctx, params))
	f.t.Cleanup(stop)
	return func(transcript string) (event api.Event) {
		f.t.Helper()
		for want := range strings.SplitSeq(transcript, ", ") {
			var got string
			for got == "" || got == "stale" && want != "stale" {
				var err error
				event, err, _ = next()
				if event.Type == api.EventReset {
					equal(f.t, errors.Is(err, client.ErrReset), true)
				} else {
					must(f.t, err)
				}
				got = describe(event)
			}
			equal(f.t, got, want)
		}
		return event
	}
}

func describe(event api.Event) string {
	if event.Type == api.EventHeartbeat {
		return map[bool]string{true: "stale"}[event.Stale]
	}
	var amounts []uint64
	for _, r := range event.Receipts {
		amounts = append(amounts, uint64(r.Amount))
	}
	return strings.TrimSuffix(fmt.Sprint(event.Type, " ", event.Position.Seq, " ", amounts), " []")
}

func TestFollowCarriesOnAcrossDeadAndStaleNodesAndRestarts(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 3)
		shop := api.SubscribeParams{Accounts: []chain.Address{f.Address(1)}}
		expect := f.follow(shop)
		f.Nodes[0].Propose(f.Purchase(0, 1, 1), f.Purchase(0, 2, 9))
		expect("partial 1 [1]")

		f.Nodes[1].Follow(f.Nodes[0].Node)
		f.Nodes[1].Propose(f.Purchase(0, 1, 2))
		f.Nodes[0].Stop()
		shop.Cursor = expect("partial 2 [2]").Cursor

		f.Nodes[2].Follow(f.Nodes[1].Node)
		f.Nodes[2].Finalize(f.Purchase(0, 1, 3))
		f.Nodes[1].SetHealth(true, true)
		expect("partial 3 [3], locked 3, final 3")
		f.follow(shop)("partial 3 [3], locked 3, final 3")

		f.Nodes[2].Stop()
		expect("stale")
	})
}

func TestFollowFillsInARevocationThatTheNodeCannotList(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		shop := api.SubscribeParams{Accounts: []chain.Address{f.Address(1)}}
		expect := f.follow(shop)
		f.Nodes[0].Propose(f.Purchase(0, 1, 1))
		f.Nodes[1].Follow(f.Nodes[0].Node)
		f.Nodes[0].Propose(f.Purchase(0, 1, 2))
		f.Nodes[0].Propose(f.Purchase(0, 1, 3))
		shop.Cursor = expect("partial 1 [1], partial 2 [2], partial 3 [3]").Cursor

		f.Nodes[1].Fork(1)
		f.Nodes[1].Propose(f.Purchase(0, 1, 3))
		f.Nodes[0].Stop()
		equal(t, expect("revoked 1 [2 3]").Incomplete, false)
		expect("partial 2 [3]")
		// A loop that did not deliver them cannot know them either.
		equal(t, f.follow(shop)("revoked 1").Incomplete, true)
	})
}

func TestFollowOnlyAcceptsAResetIfNoNodeHasTheEvents(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		full := f.Nodes[0]
		full.Finalize()
		cursor := f.follow(api.SubscribeParams{FromSeq: 1})("partial 1, locked 1, final 1").Cursor
		pruned := f.NewNode(replica.Options{Retain: 2, CheckpointEvery: 2})
		for range 20 {
			full.Finalize()
			pruned.Follow(full.Node)
		}
		var err error
		f.Client, err = client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{f.Serve(pruned, rpc.Limits{}).URL, full.URL}})
		must(t, err)
		defer f.Client.Close()
		f.follow(api.SubscribeParams{Cursor: cursor})("partial 2")
		full.Stop()
		f.follow(api.SubscribeParams{Cursor: cursor})("stale")
		f.Client, err = client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{f.Serve(pruned, rpc.Limits{}).URL, f.Serve(pruned, rpc.Limits{}).URL}})
		must(t, err)
		defer f.Client.Close()
		f.follow(api.SubscribeParams{Cursor: cursor})(fmt.Sprint("reset ", pruned.Tips().Oldest-1))
	})
}

func TestAResetListsTheReceiptsThatItLeavesInDoubt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		full, pruned := f.Nodes[0], f.NewNode(replica.Options{Retain: 2, CheckpointEvery: 2})
		full.Finalize(f.Purchase(0, 1, 1))
		pruned.Follow(full.Node)
		full.Propose(f.Purchase(0, 1, 2))
		pruned.Fork(1)
		for range 20 {
			pruned.Finalize()
		}
		// Once the first node has stopped, its address leads to the second.
		var replaced atomic.Bool
		second := strings.TrimPrefix(f.Serve(pruned, rpc.Limits{}).URL, "http://")
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if replaced.Load() {
				address = second
			}
			return f.DialContext(ctx, network, address)
		}
		var err error
		f.Client, err = client.Connect(f.ctx, client.Config{DialContext: dial, URLs: f.URLs()})
		must(t, err)
		defer f.Client.Close()
		expect := f.follow(api.SubscribeParams{FromSeq: 1})
		expect("partial 1 [1], locked 1, final 1, partial 2 [2]")
		replaced.Store(true)
		full.Stop()
		equal(t, expect(fmt.Sprint("reset ", pruned.Tips().Oldest-1, " [2]")).Incomplete, false)
		expect(fmt.Sprint("partial ", pruned.Tips().Oldest))
	})
}

// lyingOnce connects to a node that alters or omits the first event of a type and seq, and to so many honest ones.
func (f *fixture) lyingOnce(about string, honest int, lie func(event map[string]any) any) {
	var lied atomic.Bool
	liar := f.altering(events, func(result any) any {
		event := result.(map[string]any)
		if fmt.Sprint(event["type"], " ", event["position"].(map[string]any)["seq"]) == about && !lied.Swap(true) {
			return lie(event)
		}
		return event
	})
	f.connectTo(append([]string{liar}, f.twoHonestNodes()[:honest]...)...)
}

func withHonestNodes(t *testing.T, test func(f *fixture, honest int)) {
	for honest := range 3 {
		t.Run(fmt.Sprint(honest, " honest"), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) { test(start(t, 1), honest) })
		})
	}
}

func TestFollowGoesBackForAnEventThatALocksCursorHid(t *testing.T) {
	withHonestNodes(t, func(f *fixture, honest int) {
		f.lyingOnce("partial 2", honest, func(map[string]any) any { return omitted{} })
		f.Nodes[0].Propose(f.Purchase(0, 1, 1))
		f.Nodes[0].Propose(f.Purchase(0, 1, 2))
		expect := f.follow(api.SubscribeParams{FromSeq: 1})
		expect("partial 1 [1]")
		f.Nodes[0].LockAt(1)
		expect("locked 1")
		f.Nodes[0].Finalize(f.Purchase(0, 1, 3))
		expect("partial 2 [2], partial 3 [3], locked 3, final 3")
	})
}

func TestFollowTellsOfABreakThatGoingBackDoesNotMend(t *testing.T) {
	withHonestNodes(t, func(f *fixture, honest int) {
		f.lyingOnce("partial 1", honest, func(event map[string]any) any {
			event["position"].(map[string]any)["seq"] = 900
			return event
		})
		f.Nodes[0].Propose(f.Purchase(0, 1, 1))
		f.Nodes[0].Propose(f.Purchase(0, 1, 2))
		expect := f.follow(api.SubscribeParams{FromSeq: 1})
		expect("partial 900 [1], reset 2 [1], partial 2 [2]")
		f.Nodes[0].Finalize()
		expect("partial 3, locked 3, final 3")
	})
}

func TestFollowingNoAccountsShowsNobodysReceipts(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Nodes[0].Finalize(f.Purchase(0, 1, 1))
		f.follow(api.SubscribeParams{Accounts: []chain.Address{}, FromSeq: 1})("partial 1, locked 1, final 1")
	})
}

func TestFollowSaysWhenTheChainContradictsWhatWasFinal(t *testing.T) {
	for name, test := range map[string]struct {
		// The shop has handled this much of the abandoned side.
		told    string
		options replica.Options
	}{
		"final":             {told: "partial 1 [1], locked 1, final 1"},
		"only locked":       {told: "partial 1 [1], locked 1"},
		"final, and pruned": {told: "partial 1 [1], locked 1, final 1", options: replica.Options{Retain: 2, CheckpointEvery: 2}},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, 1)
			abandoned, chosen := f.Nodes[0], f.NewNode(test.options)
			abandoned.Finalize(f.Purchase(0, 1, 1))
			cursor := f.follow(api.SubscribeParams{FromSeq: 1})(test.told).Cursor
			for range 20 {
				chosen.Finalize()
			}
			var err error
			f.Client, err = client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{f.Serve(chosen, rpc.Limits{}).URL, abandoned.URL}})
			must(t, err)
			defer f.Client.Close()
			abandoned.Stop()
			for event, err := range f.Follow(f.ctx, api.SubscribeParams{Cursor: cursor}) {
				if err == nil && event.Type == api.EventHeartbeat {
					continue
				}
				if !errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrReset) {
					t.Fatalf("got %q with the error %v", describe(event), err)
				}
			}
		})
	}
}

// The chain has been resumed from backups. A node that is stale, or only a few seconds short, may just be behind.
func TestFollowSaysWhenACurrentChainIsFarShorterThanWhatWasFinal(t *testing.T) {
	for name, test := range map[string]struct {
		lost            int
		stale, conflict bool
	}{"far shorter": {lost: 100, conflict: true}, "stale": {lost: 100, stale: true}, "a little shorter": {lost: 30}} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, 1)
			undone, backup := f.Nodes[0], f.NewNode(replica.Options{})
			undone.Finalize()
			backup.Follow(undone.Node)
			for range test.lost {
				undone.Finalize()
			}
			resumed := f.Serve(backup, rpc.Limits{})
			resumed.SetHealth(true, test.stale)
			c, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{resumed.URL}})
			must(t, err)
			defer c.Close()
			ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
			defer cancel()
			for _, err = range c.Follow(ctx, api.SubscribeParams{Cursor: api.Cursor(undone.Feed.Start().String())}) {
			}
			equal(t, errors.Is(err, client.ErrConflict), test.conflict)
		})
	}
}

// The short node calls itself current, and says nothing until its first heartbeat. The other is ahead of it, and so looks better.
func TestASilentNodeDoesNotHideAnothersConflict(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		undone, short, chosen := f.Nodes[0], f.NewNode(replica.Options{}), f.NewNode(replica.Options{})
		undone.Finalize()
		short.Follow(undone.Node)
		chosen.Follow(undone.Node)
		undone.Finalize(f.Purchase(0, 1, 1))
		for range 10 {
			undone.Finalize()
			chosen.Finalize()
			chosen.Finalize()
		}
		c, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{f.Serve(chosen, rpc.Limits{}).URL, f.Serve(short, rpc.Limits{}).URL}})
		must(t, err)
		defer c.Close()
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		for _, err = range c.Follow(ctx, api.SubscribeParams{Cursor: api.Cursor(undone.Feed.Start().String())}) {
		}
		if !errors.Is(err, client.ErrConflict) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestFollowDoesNotBelieveAStaleNodeThatContradictsIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Nodes[0].Finalize(f.Purchase(0, 1, 1))
		cursor := f.follow(api.SubscribeParams{FromSeq: 1})("partial 1 [1], locked 1, final 1").Cursor
		abandoned := f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
		abandoned.Finalize()
		abandoned.SetHealth(true, true)
		var err error
		f.Client, err = client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{abandoned.URL}})
		must(t, err)
		defer f.Client.Close()
		f.follow(api.SubscribeParams{Cursor: cursor})("stale")
	})
}

// The second node stands for one behind a thin link: it is current, but few of its events arrive.
func TestFollowReturnsToAStaleFirstNodeThatHasOvertakenItAndHearsOfARevocationThere(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		home, far := f.Nodes[0], f.Nodes[1]
		expect := f.follow(api.SubscribeParams{Accounts: []chain.Address{f.Address(1)}})
		home.Propose(f.Purchase(0, 1, 1))
		expect("partial 1 [1]")
		far.Follow(home.Node)
		far.Propose(f.Purchase(0, 1, 2))
		home.SetHealth(true, true)
		expect("partial 2 [2]")

		home.Fork(1)
		for range 6 {
			home.Propose()
		}
		began := time.Now()
		expect("revoked 1 [2], partial 2, partial 3, partial 4, partial 5, partial 6, partial 7, stale, stale")
		equal(t, time.Since(began) < 3*time.Second, true)
	})
}

func TestFollowReportsARestartThoughTheNodeBeganFromASnapshot(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		abandoned, survivor := f.Nodes[0], f.NewNode(replica.Options{CheckpointEvery: 4})
		abandoned.Finalize()
		survivor.Follow(abandoned.Node)
		abandoned.Finalize(f.Purchase(0, 1, 1))
		cursor := f.follow(api.SubscribeParams{FromSeq: 2})("partial 2 [1], locked 2, final 2").Cursor
		restart := f.RestartProof(survivor.LatestLock(), 8)
		must(t, survivor.Epochs.Learn(restart))
		survivor.EnterEpoch()
		for range 2 * ancestry.Width {
			survivor.Finalize()
			survivor.Settle()
		}
		emptied := f.NewNode(replica.Options{})
		must(t, emptied.Epochs.Learn(restart))
		must(t, emptied.RestoreFrom(survivor))
		c, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{f.Serve(emptied, rpc.Limits{}).URL}})
		must(t, err)
		defer c.Close()
		for event, err := range c.Follow(f.ctx, api.SubscribeParams{Cursor: cursor}) {
			if (err != nil || event.Type != api.EventHeartbeat) && !errors.Is(err, client.ErrConflict) {
				t.Fatalf("got %q with the error %v", describe(event), err)
			}
		}
	})
}

func TestFollowTellsAForksShorterSideFromAGapAtANodeFromASnapshot(t *testing.T) {
	for _, c := range []struct {
		name                      string
		undone, unshown, lateJump bool
		want                      error
	}{
		{name: "undone", undone: true, want: client.ErrConflict},
		{name: "kept", want: client.ErrReset},
		{name: "no upstream shows which", unshown: true, want: client.ErrConflict},
		{name: "undone, and the node jumps later", undone: true, lateJump: true, want: client.ErrConflict},
		{name: "kept, and the node jumps later", lateJump: true, want: client.ErrReset},
	} {
		memnet.Run(t, c.name, func(t *testing.T) {
			f := start(t, 1)
			followed, survivor := f.Nodes[0], f.NewNode(replica.Options{CheckpointEvery: 4})
			followed.Finalize()
			survivor.Follow(followed.Node)
			followed.Finalize(f.Purchase(0, 1, 1))
			cursor := f.follow(api.SubscribeParams{FromSeq: 2})("partial 2 [1], locked 2, final 2").Cursor
			if !c.undone {
				survivor.Follow(followed.Node)
			}
			for range 10 {
				survivor.Finalize()
			}
			restart := f.RestartProof(survivor.LatestLock(), 8)
			must(t, survivor.Epochs.Learn(restart))
			survivor.EnterEpoch()
			for range 2 * ancestry.Width {
				survivor.Finalize()
				survivor.Settle()
			}
			busyUntil := time.Now().Add(5 * time.Second)
			f.Kept = func(_ context.Context, seq uint64, base *chain.Header) (*chain.Ancestor, *api.Error) {
				if time.Now().Before(busyUntil) {
					return nil, api.Errorf(api.CodeOverloaded, "too many questions")
				} else if c.unshown {
					return nil, nil
				}
				kept, _ := survivor.Ancestry().Prove(seq, base.Seq)
				return kept, nil
			}
			emptied := f.NewNode(replica.Options{})
			jump := func() { must(t, errors.Join(emptied.Epochs.Learn(restart), emptied.RestoreFrom(survivor))) }
			if !c.lateJump {
				jump()
			}
			shop, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{f.Serve(emptied, rpc.Limits{}).URL}})
			must(t, err)
			defer shop.Close()
			for event, err := range shop.Follow(f.ctx, api.SubscribeParams{Cursor: cursor}) {
				if errors.Is(err, c.want) {
					return
				} else if err != nil || event.Type != api.EventHeartbeat {
					t.Fatalf("got %q with the error %v", describe(event), err)
				}
				if c.lateJump && emptied.Tips().Shown.Seq == 0 {
					jump()
				}
			}
		})
	}
}

func TestFollowTellsAForksShorterSideFromAGapWhereNoRestartHasBegun(t *testing.T) {
	for name, c := range map[string]struct {
		undone, pending, stale, lateJump, noUpstream bool
		// refusal is the upstream's for 5 s. Each takes it so long.
		refusal api.Code
		takes   time.Duration
		want    error
	}{
		"a restart is to come":                   {undone: true, pending: true, want: client.ErrConflict},
		"and the node has no upstream":           {undone: true, pending: true, noUpstream: true, want: client.ErrConflict},
		"or none in reach for a while":           {undone: true, pending: true, refusal: api.CodeCutOff, want: client.ErrConflict},
		"a restart that has kept it is to come":  {pending: true, want: client.ErrReset},
		"and the node is stale, as it would be":  {undone: true, pending: true, stale: true, want: context.DeadlineExceeded},
		"the fork was settled without a restart": {undone: true, want: client.ErrConflict},
		"and the node jumps later":               {undone: true, lateJump: true, want: client.ErrConflict},
		"and the node is busy":                   {undone: true, refusal: api.CodeOverloaded, want: client.ErrConflict},
		"or its upstream limits its rate":        {undone: true, refusal: api.CodeRateLimited, want: client.ErrConflict},
		"or is busy, and slow to say so":         {undone: true, refusal: api.CodeOverloaded, takes: 600 * time.Millisecond, want: client.ErrConflict},
		"there was no fork":                      {want: client.ErrReset},
		"and the upstream is of an older build":  {refusal: api.CodeInvalidParams, want: client.ErrReset},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, 1)
			followed, survivor, emptied := f.Nodes[0], f.NewNode(replica.Options{CheckpointEvery: 4}), f.NewNode(replica.Options{})
			followed.Finalize()
			survivor.Follow(followed.Node)
			followed.Finalize(f.Purchase(0, 1, 1))
			cursor := f.follow(api.SubscribeParams{FromSeq: 2})("partial 2 [1], locked 2, final 2").Cursor
			if !c.undone {
				survivor.Follow(followed.Node)
			}
			for range 2 * ancestry.Width {
				survivor.Finalize()
				survivor.Settle()
			}
			until := time.Now().Add(5 * time.Second)
			f.Kept = func(ctx context.Context, seq uint64, top *chain.Header) (*chain.Ancestor, *api.Error) {
				if c.refusal != 0 && time.Now().Before(until) {
					if !wait.For(ctx, c.takes) {
						return nil, api.Errorf(api.CodeCutOff, "no answer")
					}
					return nil, api.Errorf(c.refusal, "no")
				}
				kept, _ := survivor.Ancestry().Prove(seq, top.Seq)
				return kept, nil
			}
			if c.noUpstream {
				f.Kept = nil
			}
			jump := sync.OnceFunc(func() {
				must(t, emptied.RestoreFrom(survivor))
				if emptied.Follow(survivor); c.pending {
					must(t, emptied.Epochs.Learn(f.RestartProof(survivor.LatestLock(), 8)))
				}
			})
			if !c.lateJump {
				jump()
			}
			node := f.Serve(emptied, rpc.Limits{})
			node.SetHealth(!c.stale, c.stale)
			shop, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{node.URL}})
			must(t, err)
			defer shop.Close()
			ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
			defer cancel()
			for event, err := range shop.Follow(ctx, api.SubscribeParams{Cursor: cursor}) {
				if errors.Is(err, c.want) {
					return
				} else if err != nil || event.Type != api.EventHeartbeat {
					t.Fatalf("got %q with the error %v", describe(event), err)
				}
				jump()
			}
		})
	}
}

// The node holds the same bytes as if there had been no fork, so it must claim neither a conflict nor that the cursor is kept.
func TestAGapIsUnverifiedIfNobodyInReachHasTheHashes(t *testing.T) {
	var last api.Event
	var ending error
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		followed, survivor, emptied := f.Nodes[0], f.NewNode(replica.Options{CheckpointEvery: 4}), f.NewNode(replica.Options{})
		followed.Finalize()
		survivor.Follow(followed.Node)
		followed.Finalize(f.Purchase(0, 1, 1))
		cursor := f.follow(api.SubscribeParams{FromSeq: 2})("partial 2 [1], locked 2, final 2").Cursor
		for range 2 * ancestry.Width {
			survivor.Finalize()
			survivor.Settle()
		}
		must(t, emptied.RestoreFrom(survivor))
		shop, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{f.Serve(emptied, rpc.Limits{}).URL}})
		must(t, err)
		defer shop.Close()
		for last, ending = range shop.Follow(f.ctx, api.SubscribeParams{Cursor: cursor}) {
			if ending != nil {
				return
			}
		}
	})
	if !errors.Is(ending, client.ErrReset) || last.Kept || !strings.Contains(ending.Error(), "unverified") {
		t.Errorf("it ended with %v", ending)
	}
}

func TestTheCursorOfAFirstStaleHeartbeatKeepsTheStart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Nodes[0].Finalize(f.Purchase(0, 1, 7))
		var cut atomic.Bool
		shop, err := client.Connect(f.ctx, client.Config{URLs: f.URLs(), DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if cut.Load() {
				return nil, errors.New("out of reach")
			}
			return f.DialContext(ctx, network, address)
		}})
		must(t, err)
		defer shop.Close()
		cut.Store(true)
		for event, err := range shop.Follow(f.ctx, api.SubscribeParams{FromSeq: 1}) {
			must(t, err)
			f.follow(api.SubscribeParams{Cursor: event.Cursor})("partial 1 [7]")
			break
		}
	})
}

// A tricklingConn is never silent for long, and carries less than a chain makes.
type tricklingConn struct{ net.Conn }

func (c tricklingConn) Read(into []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return c.Conn.Read(into[:min(len(into), 50)])
}

func TestAStreamThatFallsBehindIsMarkedStale(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		shop, err := client.Connect(f.ctx, client.Config{URLs: f.URLs(), DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := f.DialContext(ctx, network, address)
			return tricklingConn{conn}, err
		}})
		must(t, err)
		defer shop.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		for event, err := range shop.Follow(ctx, api.SubscribeParams{Signed: true}) {
			must(t, err)
			if lag := f.Nodes[0].Tips().Shown.Seq - event.Position.Seq; lag > 100 {
				break
			} else if lag > 60 && !event.Stale {
				t.Fatalf("an event that is %d partial blocks old is not stale", lag)
			}
		}
	})
}

// A queuedConn hands on what arrives only after the delay that a full queue then has.
type queuedConn struct {
	net.Conn
	out io.Reader
}

func (c queuedConn) Read(into []byte) (int, error) { return c.out.Read(into) }

func behindAQueue(ctx context.Context, conn net.Conn, delay func() time.Duration) net.Conn {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	queue := make(chan packet, 1<<16)
	out, in := io.Pipe()
	context.AfterFunc(ctx, func() { _ = in.Close() })
	go func() {
		defer close(queue)
		for buffer := make([]byte, 4096); ; {
			n, err := conn.Read(buffer)
			if err != nil {
				return
			}
			queue <- packet{slices.Clone(buffer[:n]), time.Now().Add(delay())}
		}
	}()
	go func() {
		for p := range queue {
			wait.For(ctx, time.Until(p.due))
			_, _ = in.Write(p.bytes)
		}
		_ = in.Close()
	}()
	return queuedConn{conn, out}
}

// One queue holds events and answers alike. It grows to 12 s in a minute, and drains in the next.
func TestEventsAreStaleForAsLongAsAQueueAgesThem(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, began := start(t, 1), time.Now()
		f.Run()
		delay := func() time.Duration { return (time.Minute - (time.Since(began) - time.Minute).Abs()) / 5 }
		shop, err := client.Connect(f.ctx, client.Config{URLs: f.URLs(), DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := f.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return behindAQueue(t.Context(), conn, delay), nil
		}})
		must(t, err)
		defer shop.Close()
		for event, err := range shop.Follow(t.Context(), api.SubscribeParams{}) {
			must(t, err)
			if lag := f.Nodes[0].Tips().Shown.Seq - event.Position.Seq; lag > 40 && !event.Stale {
				t.Fatalf("after %v, an event that is %d partial blocks old is not stale", time.Since(began), lag)
			}
			if time.Since(began) > 2*time.Minute {
				equal(t, event.Stale, false)
				break
			}
		}
	})
}

func TestAQuietShopIsCurrentBeforeItsFirstSale(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		time.Sleep(10 * time.Second)
		began := time.Now()
		for event, err := range f.Follow(f.ctx, api.SubscribeParams{Quiet: true, Accounts: []chain.Address{cafe}}) {
			must(t, err)
			if equal(t, event.Stale, false); time.Since(began) > 10*time.Second {
				break
			}
		}
	})
}
