package slicefeed_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/omit"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
	"kestrel/internal/transport/socket"
)

// The accounts.
const keeper, rival, shop, shopper, stranger = 0, 1, 2, 3, 4

type fixture struct {
	*testing.T
	*rpctest.Cluster
	node *rpctest.Node
}

// start returns a chain in which the shop has the keeper's home. It calls prepare, if there is one, before it adds the node.
func start(t *testing.T, protocol chain.Protocol, prepare func(*rpctest.Cluster)) *fixture {
	f := &fixture{T: t, Cluster: rpctest.StartIn(protocol, memnet.New(), 0, rpc.Limits{})}
	if t.Cleanup(f.Close); prepare != nil {
		prepare(f.Cluster)
	}
	f.node = f.Serve(f.NewNode(replica.Options{CheckpointEvery: 2}), rpc.Limits{})
	f.node.Finalize(f.admit(keeper, shop), f.join(shop, keeper))
	return f
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// about returns new terms without an amount or a reference.
func (f *fixture) about(payer, payee int) chain.Purchase {
	p := f.Purchase(payer, payee, 0)
	id := f.ID(p)
	p.Salt, p.Reference = chain.Salt{0, id[4], id[5], id[6]}, ""
	return p
}

func (f *fixture) admit(by, account int) chain.Purchase {
	return must(f.about(by, account).AdmittingToHome())
}

func (f *fixture) join(account, home int) chain.Purchase {
	return must(f.about(account, home).SettingHome())
}

func (f *fixture) homeOf(account int) slicing.Set {
	return slicing.Set{slicing.Home(f.Address(account))}
}

// A child checks all that it is sent, as a sliced node would.
type child struct {
	*fixture
	*slicefeed.Conn
	set     slicing.Set
	network *chain.Network
	roster  *slicing.Roster
	// cuts follow the start, and moves has what each did to the roster.
	start     chain.Header
	cuts      []*slicing.Cut
	moves     [][]slicing.Move
	locked    uint64
	starts    int
	rollbacks int
	others    []any
}

func (f *fixture) dial(token string, request slicefeed.Request) (*child, error) {
	request.Chain = f.Genesis.Network.ID
	conn, err := slicefeed.Dial(f.Context(), f.DialContext, f.node.URL, socket.Credentials{Token: socket.Fixed(token)}, request)
	if err != nil {
		return nil, err
	}
	f.Cleanup(conn.Close)
	c := &child{fixture: f, Conn: conn, set: request.Slices, network: f.Genesis.Network}
	if request.Cursor != nil {
		c.start, c.roster = *must(f.node.Header(request.Cursor.Head())), slicing.NewRoster(c.set, maps.All(map[chain.Address]chain.Address{}))
	}
	return c, c.catchUp()
}

func (f *fixture) follow(set slicing.Set) *child {
	return must(f.dial("", slicefeed.Request{Slices: set}))
}

// catchUp reads up to the answer to a ping, which comes after all that the node has.
func (c *child) catchUp() error {
	clock := time.Duration(time.Now().UnixNano()%1e12+1e3) / 1e3 * 1e3
	time.Sleep(time.Millisecond)
	for c.Ping(clock); ; {
		message, err := c.Next()
		if err == nil {
			err = c.take(message)
		}
		if status, ok := message.(*slicefeed.Status); err != nil || ok && status.Echo == clock {
			return err
		}
	}
}

func (c *child) head() *chain.Header {
	if len(c.cuts) == 0 {
		return &c.start
	}
	return &c.cuts[len(c.cuts)-1].Header
}

func (c *child) take(message any) (err error) {
	switch m := message.(type) {
	case *slicefeed.Start:
		c.start, c.cuts, c.moves, c.starts = m.Anchor.Headers[0], nil, nil, c.starts+1
		if level, err := m.Anchor.Verify(c.network); level != chain.Final || new(m.Edge.Accumulator()).Root() != c.start.Ancestors {
			return fmt.Errorf("the start is %v, or has a false edge: %w", level, err)
		}
		c.roster, err = slicing.VerifyRoster(m.Roster, &c.start, c.set)
	case slicefeed.Partial:
		return c.takePartial(m)
	case *chain.Certificate:
		c.locked, err = m.Seq, c.network.VerifyCertificate(m)
	case *slicefeed.Epochs:
		c.network, err = c.network.Follow(m.Proofs...)
	case *slicefeed.Status:
	default:
		c.others = append(c.others, m)
	}
	return err
}

func (c *child) takePartial(data []byte) error {
	cut, err := slicing.Verify(data, c.network.ID, c.set)
	if err != nil {
		return err
	}
	for last := len(c.cuts) - 1; last >= 0 && c.head().Seq >= cut.Header.Seq; last-- {
		c.roster.Undo(c.moves[last])
		c.cuts, c.moves, c.rollbacks = c.cuts[:last], c.moves[:last], c.rollbacks+1
	}
	err = errors.Join(c.network.VerifyHeader(&cut.Header), cut.Header.Follows(c.head()))
	c.cuts, c.moves = append(c.cuts, cut), append(c.moves, c.roster.Apply(cut))
	return err
}

// expect catches up, and compares what stands since the start. Each receipt must have the proof that a till checks.
func (c *child) expect(want ...chain.Purchase) {
	c.Helper()
	if err := c.catchUp(); err != nil {
		c.Fatal(err)
	}
	var got []chain.Purchase
	for _, cut := range c.cuts {
		for i := range cut.Receipts {
			proof := chain.ReceiptProof{Index: cut.Places[i], Path: cut.Path(i), Anchor: chain.Anchor{Headers: []chain.Header{cut.Header}}}
			if err := proof.VerifyPath(c.network, &cut.Receipts[i]); err != nil {
				c.Fatal(err)
			}
			got = append(got, cut.Receipts[i].Purchase)
		}
	}
	if tips := c.node.Tips(); !slices.Equal(got, want) || c.head().Hash != tips.Shown.Hash {
		c.Fatalf("at %d of %d the child has %v, want %v", c.head().Seq, tips.Shown.Seq, got, want)
	}
}

func wantRefusal(t *testing.T, err error, code api.Code, words string) {
	t.Helper()
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != code || !strings.Contains(refusal.Message, words) {
		t.Fatalf("got %v, want code %d and %q", err, code, words)
	}
}

func TestAShopMovesBetweenHomesWithoutLosingAReceipt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		old, next := f.follow(f.homeOf(keeper)), f.follow(f.homeOf(rival))
		if !old.roster.Has(f.Address(shop)) || next.roster.Has(f.Address(shop)) {
			t.Fatal("the shop is not in its first home alone")
		}
		before, beside, after := f.Purchase(shopper, shop, 1), f.Purchase(shopper, shop, 2), f.Purchase(shopper, shop, 3)
		admission, move := f.admit(rival, shop), f.join(shop, rival)
		f.node.Propose(before, f.Purchase(shopper, stranger, 4), admission)
		f.node.Propose(move, beside)
		f.node.Finalize(after)
		old.expect(before, admission, move, beside)
		next.expect(move, after)
		if old.roster.Has(f.Address(shop)) || !next.roster.Has(f.Address(shop)) || next.locked != next.head().Seq {
			t.Fatal("the move is not complete and locked")
		}
	})
}

func TestOnlyAnAdmittedAccountJoinsAndItsKeeperCanRemoveIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		c := f.follow(f.homeOf(keeper))
		if r := f.node.Finalize(f.join(stranger, keeper)).Receipts[0]; r.Reason != chain.NotAdmitted {
			t.Fatalf("a stranger's joining is %v for %v", r.Outcome, r.Reason)
		}
		byRival, removal := must(f.about(rival, shop).RemovingFromHome()), must(f.about(keeper, shop).RemovingFromHome())
		f.node.Finalize(f.Purchase(shopper, stranger, 1), byRival)
		if c.expect(byRival); !c.roster.Has(f.Address(shop)) {
			t.Fatal("a rival has removed the shop")
		}
		f.node.Finalize(removal)
		f.node.Finalize(f.join(shop, keeper), f.Purchase(shopper, shop, 1))
		if c.expect(byRival, removal); len(maps.Collect(c.roster.Members())) > 0 {
			t.Fatal("the home still has a member")
		}
	})
}

func TestARollbackTakesAMoveBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		c, leaving, sale := f.follow(f.homeOf(keeper)), f.join(shop, shop), f.Purchase(shopper, shop, 1)
		fork := f.node.Propose().Header.Seq
		f.node.Propose(leaving)
		f.node.Propose(sale)
		c.expect(leaving)
		f.node.Fork(fork)
		f.node.Finalize(sale)
		if c.expect(sale); c.rollbacks != 2 || !c.roster.Has(f.Address(shop)) {
			t.Fatalf("%d partial blocks were taken back, or the shop has left", c.rollbacks)
		}
	})
}

func TestAChildResumesThroughMovesThatAreNoLongerInMemory(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		cursor := f.node.End()
		var want []chain.Purchase
		for i := range 60 {
			sale := f.Purchase(shopper, shop, 1)
			if f.node.Finalize(sale); i <= 20 {
				want = append(want, sale)
			}
			if i == 20 {
				want = append(want, f.join(shop, shop))
				f.node.Finalize(want[len(want)-1])
			}
		}
		resumed := must(f.dial("", slicefeed.Request{Slices: f.homeOf(keeper), Cursor: &cursor}))
		resumed.expect(want...)
		fresh := must(f.dial("", slicefeed.Request{Slices: f.homeOf(keeper), Back: 50}))
		if fresh.expect(want[11:]...); resumed.starts != 0 || fresh.starts != 1 {
			t.Fatalf("they had %d and %d starts", resumed.starts, fresh.starts)
		}
	})
}

func TestARestartedParentKnowsTheHomesAndSaysWhatItCannotServe(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		cursor := f.node.End()
		for range 30 {
			f.node.Finalize(f.Purchase(shopper, shop, 1))
		}
		f.node.Stop()
		f.node.Restart()
		f.node = f.Serve(f.node.Node, rpc.Limits{})
		c, sale := must(f.dial("", slicefeed.Request{Slices: f.homeOf(keeper), Cursor: &cursor})), f.Purchase(shopper, shop, 2)
		f.node.Finalize(sale)
		if c.expect(sale); c.starts != 1 || !c.roster.Has(f.Address(shop)) {
			t.Fatalf("the child had %d starts, or lacks the shop", c.starts)
		}
	})
}

func TestAChildHearsOfValidatorsSealsAndTheEnd(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		c, sale := f.follow(f.homeOf(keeper)), f.Purchase(shopper, shop, 1)
		f.node.ChangeValidators(f.Rekey(1))
		seal := f.node.Attest(chain.Attestation{Stage: chain.StageSeal, Header: f.node.Finalize(sale).Header}, rpctest.Lanes)
		if err := errors.Join(f.node.Seals().Handovers.Take(f.node.Handover(1, rpctest.Lanes)), f.node.Seals().Keep(seal)); err != nil {
			t.Fatal(err)
		}
		c.expect(sale)
		if err := errors.Join(f.node.EndChain(), c.catchUp()); err != nil || len(c.others) != 2 || c.network.Epoch != 1 {
			t.Fatalf("in epoch %d the child has %v: %v", c.network.Epoch, c.others, err)
		}
		told := c.others[0].(*slicefeed.Seal)
		proof := chain.SealProof{Seal: &told.Seal, Handovers: told.Handovers}
		if err := proof.Verify(c.network, seal.Header.Position()); err != nil || len(c.others[1].(*api.EndParams).End) == 0 {
			t.Fatalf("the seal or the end is no good: %v", err)
		}
	})
}

func TestAChildThatDoesNotReadHoldsUpNobodyAndMissesNothing(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		slow, prompt := f.follow(f.homeOf(keeper)), f.follow(f.homeOf(keeper))
		var want []chain.Purchase
		for range 40 {
			sales := make([]chain.Purchase, 600)
			for i := range sales {
				sales[i] = f.Purchase(shopper, shop, 1)
			}
			f.node.Finalize(sales...)
			if want = append(want, sales...); prompt.catchUp() != nil || prompt.head().Hash != f.node.Tips().Shown.Hash {
				t.Fatal("the prompt child is behind")
			}
		}
		time.Sleep(10 * time.Second)
		slow.expect(want...)
	})
}

func TestAChainInVersion4IsRefusedUntilItHasSwitched(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 4, nil)
		if r := must(f.node.Frame(1)).Receipts; r[0].Outcome != chain.Void || r[1].Outcome != chain.Void {
			t.Fatalf("version 4 has homes: %v", r)
		}
		cursor := f.node.End()
		_, err := f.dial("", slicefeed.Request{Slices: f.homeOf(keeper)})
		wantRefusal(t, err, api.CodeBehind, "version 5")
		act := f.node.ValidatorsAct()
		act.Change.(*chain.SetValidators).Protocol = 5
		f.node.FinalizeActs(f.Act(act.Version, act.Change))
		f.node.EnterEpoch()
		f.node.Finalize(f.admit(keeper, shop), f.join(shop, keeper))
		for _, request := range []slicefeed.Request{{Back: 100}, {Cursor: &cursor}} {
			request.Slices = f.homeOf(keeper)
			if c := must(f.dial("", request)); c.starts != 1 || !c.roster.Has(f.Address(shop)) {
				t.Fatalf("after the switch a child had %d starts, or lacks the shop", c.starts)
			}
		}
	})
}

func TestEachLieOfAParentIsCaught(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		fault := new(omit.Fault)
		f := start(t, 5, func(c *rpctest.Cluster) { fault.Chain, c.WrapSlices = c.Genesis.Network.ID, fault.Wrap })
		for lie := range int64(5) {
			c := f.follow(f.homeOf(keeper))
			fault.On.Store(lie > 0)
			f.node.Finalize(f.Purchase(shopper, shop, 1), f.Purchase(shopper, stranger, 1))
			if err := c.catchUp(); errors.Is(err, chain.ErrProof) != (lie > 0) || fault.Lies.Load() != lie {
				t.Fatalf("after %d lies: %v", fault.Lies.Load(), err)
			}
			c.Conn.Close()
			time.Sleep(time.Second)
		}
	})
}

// These two keep their terms in signed bytes of their own, which the generated receipts of package slicing lack.
func TestNoBitOfATransferOrAnActCanBeChanged(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		f.node.Finalize(f.Fund(0, 9))
		set := slicing.NewSet(f.homeOf(keeper)[0], slicing.ID{})
		frame := &f.node.ProposeTransfers(false, f.TransferTo(0, 0, f.Address(shop), 1), f.Wrap(f.node.ValidatorsAct(f.Rekey(1)))).Frame
		data := must(f.node.Slices.Cut(frame)).Append(nil, set)
		if cut := must(slicing.Verify(data, f.Genesis.Network.ID, set)); len(cut.Receipts) != 2 || !cut.Receipts[0].SamePayment(&frame.Receipts[0]) || !cut.Receipts[1].SamePayment(&frame.Receipts[1]) {
			t.Fatalf("the cut has %v", cut.Receipts)
		}
		for i := 8 * chain.MaxHeaderSize; i < 8*len(data); i++ {
			data[i/8] ^= 1 << (i % 8)
			if _, err := slicing.Verify(data, f.Genesis.Network.ID, set); err == nil {
				t.Fatalf("bit %d of %d bytes can be flipped", i, len(data))
			}
			data[i/8] ^= 1 << (i % 8)
		}
	})
}

func TestOnAPrivateNetworkATokenGetsOnlyItsKeepersHomes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		group := func(member chain.Address) {
			_ = os.WriteFile(filepath.Join(folder, "ours.csv"), fmt.Appendf(nil, "address\n%v\n", member), 0o600) // The refusals would show it.
		}
		var groups *access.Groups
		f := start(t, 5, func(c *rpctest.Cluster) {
			group(c.Address(keeper))
			file := filepath.Join(t.TempDir(), "access.toml")
			staff := access.Entry{Name: "staff", Hash: access.HashOf("kestrel_staff")}
			ours := access.Entry{Name: "ours", Hash: access.HashOf("kestrel_ours"), Groups: []string{"ours"}}
			_ = os.WriteFile(file, fmt.Appendf(nil, "%s%s", must(staff.Text()), must(ours.Text())), 0o600) // Open would fail.
			groups = must(access.OpenGroups(folder))
			c.Access = rpc.Access{List: must(access.Open(file, groups)), Groups: groups, OpenToPayers: true}
		})
		both := slicing.NewSet(f.homeOf(keeper)[0], f.homeOf(rival)[0])
		for _, set := range []slicing.Set{f.homeOf(rival), f.homeOf(shop), both, {slicing.ByAddress(f.Address(keeper))}} {
			for _, token := range []string{"kestrel_ours", ""} {
				_, err := f.dial(token, slicefeed.Request{Slices: set})
				wantRefusal(t, err, api.CodeForbidden, "token")
			}
			must(f.dial("kestrel_staff", slicefeed.Request{Slices: set})).expect()
		}
		_, err := f.dial("kestrel_unknown", slicefeed.Request{Slices: f.homeOf(keeper)})
		wantRefusal(t, err, api.CodeUnauthorized, "does not know the token")

		c, sale := must(f.dial("kestrel_ours", slicefeed.Request{Slices: f.homeOf(keeper)})), f.Purchase(shopper, shop, 1)
		f.node.Finalize(sale)
		c.expect(sale)
		group(f.Address(rival))
		must(groups.Reload())
		f.node.Finalize(f.Purchase(shopper, shop, 2))
		if wantRefusal(t, c.catchUp(), api.CodeForbidden, "private"); len(c.cuts) != 1 {
			t.Fatal("the child was sent a partial block after it had lost the home")
		}
	})
}

func TestAParentRefusesAnotherChainAndOneChildTooMany(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		foreign := must(slicefeed.Dial(t.Context(), f.DialContext, f.node.URL, socket.Credentials{}, slicefeed.Request{Slices: f.homeOf(keeper)}))
		_, err := foreign.Next()
		foreign.Close()
		wantRefusal(t, err, api.CodeWrongChain, f.Genesis.Network.ID.String())
		var last *child
		for range rpctest.Children {
			last = f.follow(f.homeOf(keeper))
		}
		_, err = f.dial("", slicefeed.Request{Slices: f.homeOf(keeper)})
		wantRefusal(t, err, api.CodeTooManyConnections, "no room")
		last.Conn.Close()
		time.Sleep(time.Second)
		f.follow(f.homeOf(keeper))
	})
}

// The row is part of what version 5's header commits to.
func TestKnownIssueTheStartOfAnEmptyHomeShowsANeighboursKeeper(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 5, nil)
		conn := must(slicefeed.Dial(f.Context(), f.DialContext, f.node.URL, socket.Credentials{}, slicefeed.Request{Chain: f.Genesis.Network.ID, Slices: f.homeOf(stranger)}))
		defer conn.Close()
		for neighbour := f.Address(keeper); ; {
			if start, ok := must(conn.Next()).(*slicefeed.Start); ok {
				knownissue.Expect(t, "the start of a feed names the keeper of another home", bytes.Contains(start.Roster, neighbour[:]))
				return
			}
		}
	})
}
