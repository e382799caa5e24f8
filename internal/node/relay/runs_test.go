package relay

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/replica"
)

// letArrive lets what has been sent pass a few links, on the virtual clock.
func letArrive() {
	time.Sleep(20 * memnet.Latency)
	synctest.Wait()
}

// plan has the validator execute so many new purchases ahead, and returns them.
func (r *rig) plan(count int) []chain.Purchase {
	purchases, sub := make([]chain.Purchase, count), new(chain.SubBlock)
	for i := range purchases {
		purchases[i] = r.network.Purchase(0, 3, 1)
		sub.Payments = append(sub.Payments, chain.Payment{Purchase: purchases[i], ID: r.network.ID(purchases[i])})
	}
	r.source.Expect(0, max(r.source.Head().Header.Child().Slot, r.network.Slot), []*chain.SubBlock{sub}, make([]replica.Prepared, 1))
	r.source.Speculator.Step()
	return purchases
}

// runsAhead returns how many runs of its head's child a read node has executed.
func (n *reader) runsAhead() int {
	if ahead := n.node.Ahead.Latest(); ahead.Parent == n.node.Tips().Shown.Hash {
		return len(ahead.Runs)
	}
	return 0
}

func (n *reader) balance(r *rig) chain.Amount {
	balance, _ := n.node.Balance(r.network.Address(3), chain.Provisional)
	return balance
}

// confirm signs a partial block, and fails unless the read nodes show it at once.
func (r *rig) confirm(purchases []chain.Purchase, readers ...*reader) *replica.Executed {
	r.Helper()
	signed := r.source.Propose(purchases...)
	letArrive()
	want, _ := r.source.Balance(r.network.Address(3), chain.Provisional)
	for _, n := range readers {
		if n.node.Tips().Shown.Hash != signed.Header.Hash || n.balance(r) != want || count(n.lies) > 0 {
			r.Fatalf("a read node shows partial block %d of %d, after %v lies", n.node.Tips().Shown.Seq, signed.Header.Seq, count(n.lies))
		}
	}
	r.source.LockAt(signed.Header.Seq)
	return signed
}

func TestReceiptsGoDownTheTreeBeforeTheirHeaderAndOnlyOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		middle, leaf := r.line()
		r.awaitCurrent(middle, leaf)
		for _, planned := range []int{1100, 1024} {
			sent, before := count(middle.server.sent.WithLabelValues("partial")), leaf.balance(r)
			purchases := r.plan(planned)
			letArrive()
			for _, n := range []*reader{middle, leaf} {
				if n.runsAhead() != 4 || n.balance(r) != before {
					t.Fatalf("a read node has executed %d runs ahead, and shows a balance of %v", n.runsAhead(), n.balance(r))
				}
			}
			whole := len(r.source.AppendFrame(nil, &r.confirm(purchases, middle, leaf).Frame))
			if sent = count(middle.server.sent.WithLabelValues("partial")) - sent; int(sent) > whole+100 {
				t.Errorf("%v bytes were sent for a partial block of %d", sent, whole)
			}
		}
	})
}

func TestAPlanThatIsDroppedCostsNoRelayItsFollowers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		middle, leaf := r.line()
		r.awaitCurrent(middle, leaf)
		purchases := r.plan(600)
		if letArrive(); leaf.runsAhead() == 0 {
			t.Fatal("nothing was executed ahead")
		}
		r.confirm(purchases[1:], middle, leaf)
		r.confirm(r.plan(600), middle, leaf)
	})
}

func TestRunsComeFromEitherParent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		n := r.reader(r.validator().url, r.validator().url)
		r.awaitTwoParents(n)
		for range 3 {
			purchases := r.plan(1100)
			if letArrive(); n.runsAhead() != 4 {
				t.Fatalf("%d runs were executed ahead", n.runsAhead())
			}
			r.confirm(purchases, n)
		}
	})
}

func TestAnEarlierBuildGetsOnlyWholePartialBlocks(t *testing.T) {
	for version, want := range map[chain.Protocol][]byte{4: {kindFrame}, 5: {kindRuns, kindRest}} {
		memnet.Run(t, fmt.Sprint(version), func(t *testing.T) {
			r := newRig(t, replica.Options{})
			v := r.validator()
			socket, _, err := websocket.Dial(t.Context(), v.url+Path, &websocket.DialOptions{ //nolint:bodyclose // The library closes it.
				HTTPClient: (&dialler{net: r.net, seeds: []string{v.url}}).client(v.url), Subprotocols: []string{protocol},
				HTTPHeader: http.Header{headerChain: {r.network.Network.ID.String()}, headerProtocol: {fmt.Sprint(version)}},
			})
			if err != nil {
				t.Fatal(err)
			}
			opened, _ := open(socket, r.net, "", followerLimits)
			opened.Send((&follow{cursor: r.source.End()}).encode())
			var got []byte
			go func() {
				_ = opened.Run(t.Context(), func(data []byte) error {
					if slices.Contains([]byte{kindFrame, kindRuns, kindRest}, data[0]) {
						got = append(got, data[0])
					}
					return nil
				})
			}()
			letArrive()
			purchases := r.plan(600)
			letArrive()
			r.confirm(purchases)
			if letArrive(); !bytes.Equal(got, want) {
				t.Errorf("a follower of version %d got messages of the kinds %v", version, got)
			}
		})
	}
}

func fakeRuns(count, size int) []receiptblock.Run {
	return slices.Repeat([]receiptblock.Run{{Bytes: make([]byte, size)}}, count)
}

func TestRunsThatNobodyHasSignedAreBounded(t *testing.T) {
	runs := func(count, size int) []byte {
		return new(beginning).appendNew(append(append([]byte{kindRuns}, make([]byte, 32)...), 0), fakeRuns(count, size))
	}
	for name, test := range map[string]struct {
		messages [][]byte
		refused  bool
	}{
		"as many as allowed":       {messages: [][]byte{runs(replica.MostRuns-1, 10), runs(1, maxEarlyRun)}},
		"one more":                 {messages: [][]byte{runs(replica.MostRuns, 10), runs(1, 10)}, refused: true},
		"a large one":              {messages: [][]byte{runs(1, maxEarlyRun+1)}, refused: true},
		"a rest with no beginning": {messages: [][]byte{chain.AppendCount(new(newHostile(true).source.Propose().Header).Append([]byte{kindRest}), 0)}, refused: true},
	} {
		h := newHostile(true)
		h.askedToFollow.Store(true)
		var err error
		for _, message := range test.messages {
			err = h.take(t.Context(), message)
		}
		if (err != nil) != test.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALargeRunWaitsForItsHeader(t *testing.T) {
	var sender, receiver beginning
	header, runs := &chain.Header{Parent: chain.Hash{1}}, slices.Concat(fakeRuns(2, 10), fakeRuns(1, maxEarlyRun+1), fakeRuns(1, 10))
	receiver.readRuns(chain.NewDecoder(sender.encodeRuns(&replica.Beginning{Parent: header.Parent, Runs: runs})[1:]))
	early, rest := len(receiver.runs), chain.NewDecoder(sender.encodeRest(header, func() []receiptblock.Run { return runs })[1:])
	rest.Take(len(header.Append(nil)))
	if all := receiver.readRest(rest, header); early != 2 || len(all) != len(runs) || rest.Finish() != nil {
		t.Errorf("%d runs came early, and %d in all: %v", early, len(all), rest.Finish())
	}
}

// FuzzRuns gives a read node two messages, and then the true partial block.
func FuzzRuns(f *testing.F) {
	seed := newHostile(true)
	purchases := make([]chain.Purchase, 520)
	for i := range purchases {
		purchases[i] = seed.network.Purchase(0, 1, 1)
	}
	signed := seed.source.Propose(purchases...)
	runs, sender := seed.source.Runs(&signed.Frame), new(beginning)
	f.Add(
		sender.encodeRuns(&replica.Beginning{Parent: signed.Header.Parent, Slot: signed.Header.Slot, Runs: runs[:2]}),
		sender.encodeRest(&signed.Header, func() []receiptblock.Run { return runs }),
	)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		h := newHostile(true)
		h.askedToFollow.Store(true)
		for _, data := range [][]byte{first, second, seed.source.AppendFrame([]byte{kindFrame}, &signed.Frame)} {
			if len(data) == 0 || !slices.Contains([]byte{kindFrame, kindRuns, kindRest}, data[0]) || h.take(t.Context(), data) != nil || len(h.inbox.parcels) == 0 {
				continue
			}
			switch message := h.open((<-h.inbox.parcels).message).(type) {
			case beginning, frame:
				_ = h.follower.apply(h.uplink, message)
			}
		}
		r := h.follower.config.Replica
		if balance, _ := r.Balance(h.network.Address(1), chain.Provisional); r.Head().Header != signed.Header || balance != chaintest.Funds+520 {
			t.Fatalf("it has partial block %d, and a balance of %v", r.Head().Header.Seq, balance)
		}
	})
}
