package relay

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/monitor"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
)

func (r *rig) awaitTwoParents(reader *reader) {
	r.Helper()
	r.await("a second parent", true, func() bool { return reader.server.outlook.Load().Second != "" })
	r.awaitCurrent(reader)
}

func TestEitherParentMayFallSilent(t *testing.T) {
	const moment = 5 * time.Millisecond // shorter than any of the tree's timers
	for name, upstream := range map[string]bool{"the upstream": true, "the second": false} {
		memnet.Run(t, name, func(t *testing.T) {
			r := newRig(t, replica.Options{})
			one, other := rpctest.NewCord(t.Context(), r.net, r.validator().url), rpctest.NewCord(t.Context(), r.net, r.validator().url)
			reader := r.reader(one.URL, other.URL)
			r.awaitTwoParents(reader)
			if (reader.Health().Upstream == one.URL) != upstream {
				one, other = other, one
			}
			one.Silence()
			for range 10 {
				r.grow()
				time.Sleep(moment)
				if got, want := reader.node.Tips().Locked.Seq, r.source.Tips().Locked.Seq; got != want || reader.Health().Stale {
					t.Fatalf("it has locked %d of %d, and its health is %+v", got, want, reader.Health())
				}
				time.Sleep(chain.PartialInterval - moment)
			}
			if health := reader.Health(); health.Upstream != other.URL || count(reader.lies) > 0 {
				t.Errorf("after %v lies its health is %+v", count(reader.lies), health)
			}
		})
	}
}

func TestARevocationFromTwoParentsCostsNeitherItsLink(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		reader := r.reader(r.validator().url, r.validator().url)
		r.awaitTwoParents(reader)
		shows := func(link *replica.Executed) func() bool {
			return func() bool { return reader.node.Tips().Shown == link.Header }
		}
		from, locked := reader.upstream.Load(), r.source.Locked().Header.Seq
		r.source.Propose(r.network.Purchase(2, 3, 7))
		doomed := r.source.Propose()
		r.await("the doomed branch", false, shows(doomed))
		r.source.Fork(locked)
		r.await("its replacement", false, shows(r.source.Propose()))
		// A parent that lags still sends the old branch.
		reader.stream <- event{from: from, message: frame{Decoded: replica.Decoded{Frame: &doomed.Frame}}}
		r.awaitCurrent(reader)
		if balance, _ := reader.node.Balance(r.network.Address(3), chain.Provisional); balance != chaintest.Funds || reader.upstream.Load() != from {
			t.Errorf("the revoked payment left a balance of %v, and the upstream is %s", balance, reader.Health().Upstream)
		}
	})
}

func TestAReadNodeWithABacklogSaysThatItIsSlowAndKeepsItsUpstream(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		var work atomic.Int64
		r.trace = func(monitor.Step, chain.Validator, uint64, time.Duration) { time.Sleep(time.Duration(work.Load())) }
		reader := r.reader(r.validator().url, r.validator().url, r.validator().url)
		r.awaitTwoParents(reader)
		moves := count(reader.moves)
		work.Store(int64(3 * chain.PartialInterval / 2))
		r.await("a backlog of five seconds", true, func() bool { return reader.node.Tips().Shown.Seq+50 < r.source.Tips().Shown.Seq })
		if health := reader.Health(); !health.Slow || !health.Stale {
			t.Errorf("far behind, its health is %+v", health)
		}
		work.Store(int64(2 * chain.PartialInterval / 5))
		r.await("the read node recover", true, func() bool { return !reader.Health().Slow && !reader.Health().Stale })
		if moves = count(reader.moves) - moves; moves > 0 {
			t.Errorf("it has moved %v times", moves)
		}
	})
}

type countingDecoder struct {
	frameDecoder
	calls int
}

func (d *countingDecoder) DecodeFrame(data []byte) (replica.Decoded, error) {
	d.calls++
	return d.frameDecoder.DecodeFrame(data)
}

func TestOnlyATrueCopySparesTheNextItsDecoding(t *testing.T) {
	h := newHostile(true)
	link := h.source.Propose(h.network.Purchase(0, 1, 1))
	genuine := encodeFrame(&link.Frame, h.network)
	spoilt := slices.Clone(genuine[:len(genuine)-1])
	decoder, copies := &countingDecoder{frameDecoder: h.follower.config.Replica.Reader}, new(decodings)
	for i, encoded := range [][]byte{spoilt, genuine, genuine, spoilt} {
		got, err := copies.decode(&undecoded{header: link.Header, encoded: encoded}, decoder)
		if (err != nil) != (i == 0) || err == nil && !slices.Equal(got.encoded, genuine) || decoder.calls != min(i+1, 2) {
			t.Errorf("copy %d: %d bytes to pass on after %d decodings, and the error %v", i, len(got.encoded), decoder.calls, err)
		}
	}
}

func TestOnlyFollowersThatKnowThemGetTheNewBitsOfAStatus(t *testing.T) {
	for _, version := range []chain.Protocol{bitsSince - 1, bitsSince} {
		memnet.Run(t, fmt.Sprint("version ", version), func(t *testing.T) {
			r := newRig(t, replica.Options{})
			v := r.validator()
			v.slow.Store(true)
			socket, _, err := websocket.Dial(t.Context(), v.url+Path, &websocket.DialOptions{ //nolint:bodyclose // The library closes it.
				HTTPClient: (&dialler{net: r.net, seeds: []string{v.url}}).client(v.url), Subprotocols: []string{protocol},
				HTTPHeader: http.Header{headerChain: {r.network.Network.ID.String()}, headerProtocol: {fmt.Sprint(version)}},
			})
			if err != nil {
				t.Fatal(err)
			}
			opened, _ := open(socket, r.net, "", followerLimits)
			var got *tree.Status
			_ = opened.Run(t.Context(), func(data []byte) error {
				if data[0] != kindStatus {
					return nil
				}
				got = new(readStatus(chain.NewDecoder(data[1:])).Status)
				return io.EOF
			})
			if got == nil || got.Slow != (version == bitsSince) || got.Spare != got.Slow || got.Room != tree.Open {
				t.Errorf("a follower of version %d was told %+v", version, got)
			}
		})
	}
}
