package rpc_test

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// An order is a purchase or a request, with the seq that settled or paid it, or zero.
type order struct {
	api.AbsenceParams
	seq uint64
}

func (o order) claim() chain.Absence {
	claim, _ := o.ID.Absence()
	if o.Request != nil {
		claim, _ = o.Request.Absence()
	}
	return claim
}

// A market makes orders of every kind on the fixture's node, and sends only some.
type market struct {
	*fixture
	random *rand.Rand
	orders []order
}

func newMarket(t *testing.T, version chain.Protocol, limits rpc.Limits) *market {
	return &market{fixture: onCluster(t, rpctest.StartIn(version, memnet.New(), 1, limits)).connected(), random: rand.New(rand.NewPCG(1, 0))}
}

// offer returns the purchases to send in the next partial block. A few of them are declined.
func (m *market) offer(count int) (sent []chain.Purchase) {
	for range count {
		p := m.Purchase(0, 1, []chain.Amount{1, 1, 1, 1 << 60}[m.random.IntN(4)])
		p.Expiry = m.Slot.Second() + 2 + chain.Expiry(m.random.IntN(20))
		binary.LittleEndian.PutUint64(p.Salt[:], m.random.Uint64()|1)
		request := chain.Request{ChainID: m.Genesis.Network.ID, Payee: p.Payee, Amount: p.Amount, Expiry: p.Expiry, Salt: p.Salt}
		copy(request.Salt[:], chain.RequestMark)
		kind, seq := m.random.IntN(3), uint64(m.random.IntN(2))*(m.node.Head().Header.Seq+1)
		if kind == 2 {
			request.Since, request.Expiry = m.Slot.Second(), p.Expiry+5
		}
		if kind > 0 {
			p, _ = request.Attempt(chain.Attempt{Payer: p.Payer, Expiry: p.Expiry})
			m.orders = append(m.orders, order{api.AbsenceParams{Request: &request}, seq * uint64(2-min(p.Amount, 2))})
		}
		if m.orders = append(m.orders, order{api.AbsenceParams{ID: m.ID(p)}, seq}); seq != 0 {
			sent = append(sent, p)
		}
	}
	return sent
}

// trade adds blocks, each after a revoked one, and some after a halt.
func (m *market) trade(blocks int) {
	for range blocks {
		m.Slot = m.node.Head().Header.Slot + []chain.Slot{1, 1, 2, 9}[m.random.IntN(4)]
		m.Slot = max(m.Slot, 1000)
		before := len(m.orders)
		m.node.Propose(m.offer(1)...)
		m.node.Fork(m.node.Locked().Header.Seq)
		for i := range m.orders[before:] {
			m.orders[before+i].seq = 0
		}
		m.node.Finalize(m.offer(3)...)
	}
}

// prove asks a node about an order while the chain grows, and verifies what it answers.
func (m *market) prove(node *rpctest.Node, conn *client.Conn, o order) error {
	done := make(chan error, 1)
	var answer api.Absence
	go func() { done <- conn.Call(m.t.Context(), api.MethodAbsence, o.AbsenceParams, &answer) }()
	for synctest.Wait(); len(done) == 0; synctest.Wait() {
		if node.Settle(); node.Ending().End() == nil {
			m.node.Finalize()
			node.Follow(m.node.Node)
		}
		time.Sleep(10 * time.Millisecond)
	}
	if err := <-done; err != nil {
		return err
	}
	must(m.t, answer.Proof.Verify(node.Network(), o.claim()))
	return nil
}

// audit wants a proof for just those orders that are absent up to a seq. The node may say pruned of those that are excused.
func (m *market) audit(node *rpctest.Node, base uint64, excused func(chain.Absence) bool) (proven, pruned int) {
	m.t.Helper()
	conn := m.dial(node)
	for _, o := range m.orders {
		o.AfterEnd = true
		present := o.seq != 0 && o.seq <= base
		switch refusal, _ := errors.AsType[*api.Error](m.prove(node, conn, o)); {
		case refusal == nil && !present:
			proven++
		case refusal != nil && refusal.Code == api.CodePruned && excused(o.claim()):
			pruned++
		case refusal == nil || refusal.Code != api.CodeNotFound || !present:
			m.t.Fatalf("%+v, settled at %d, gives %v", o.claim(), o.seq, refusal)
		}
	}
	return proven, pruned
}

func (m *market) outwait() {
	m.Slot = m.node.Head().Header.Slot + 60
	m.node.Finalize()
}

const always = 1 << 60

var unlimited = rpc.Limits{SourceRate: 1 << 30}

func never(chain.Absence) bool { return false }

func TestAnyNodeProvesJustWhatIsAbsent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		m := newMarket(t, chain.LatestProtocol, unlimited)
		lazy := m.NewNode(replica.Options{LazyRoots: true, CheckpointEvery: 7})
		for range 4 {
			m.trade(10)
			lazy.Follow(m.node.Node)
			lazy.Restart()
		}
		wantError(t, m.prove(m.node, m.conn, order{AbsenceParams: api.AbsenceParams{ID: m.ID(m.Purchase(0, 1, 1))}}), api.CodeNotFound, "")
		m.outwait()
		lazy.Follow(m.node.Node)
		for _, node := range []*rpctest.Node{m.node, m.Serve(lazy, unlimited)} {
			if proven, _ := m.audit(node, always, never); proven < 100 {
				t.Errorf("only %d orders are proven absent", proven)
			}
		}
	})
}

func TestANodeThatLacksASecondNeverSaysNo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		m := newMarket(t, chain.LatestProtocol, unlimited)
		skipper, pruner := m.NewNode(replica.Options{}), m.NewNode(replica.Options{CheckpointEvery: 4, Retain: 150})
		m.trade(10)
		skipper.Follow(m.node.Node)
		m.trade(60)
		must(t, skipper.RestoreFrom(m.node.Node))
		whole := skipper.Final().Header.Slot.ClosedThrough()
		m.trade(20)
		m.outwait()
		for node, lost := range map[*chaintest.Node]func() chain.Expiry{
			skipper: func() chain.Expiry { return whole },
			pruner: func() chain.Expiry {
				oldest, err := pruner.Header(pruner.Tips().Oldest)
				must(t, err)
				return oldest.Slot.Second()
			},
		} {
			node.Follow(m.node.Node)
			proven, pruned := m.audit(m.Serve(node, unlimited), always, func(a chain.Absence) bool { return a.ForgottenAt == 0 && a.Expiry <= lost() })
			if proven < 50 || pruned < 50 {
				t.Errorf("%d orders are proven absent, and %d pruned", proven, pruned)
			}
		}
	})
}

func TestProofsCoverAllThatOutlastsTheSwitchFromVersion4(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		m := newMarket(t, 4, unlimited)
		m.trade(20)
		wantError(t, m.prove(m.node, m.conn, m.orders[0]), api.CodePruned, "")
		act := m.node.ValidatorsAct()
		act.Change.(*chain.SetValidators).Protocol = 5
		last := m.node.FinalizeActs(m.Act(act.Version, act.Change)).Header.Slot
		m.node.EnterEpoch()
		m.trade(10)
		m.outwait()
		_, pruned := m.audit(m.node, always, func(a chain.Absence) bool { return a.ForgottenAt == 0 && a.Expiry.LastSlot() <= last })
		equal(t, pruned > 20, true)
	})
}

func TestAnEndedNodeProvesWhatItsSuccessorLacks(t *testing.T) {
	for name, after := range map[string]int{"it has only voted for the base": 0, "it has locked more": 12} {
		for _, slots := range []chain.Slot{1, 2} { // The base may be in the last slot of a second.
			memnet.Run(t, name, func(t *testing.T) {
				m := newMarket(t, chain.LatestProtocol, unlimited)
				m.trade(20)
				m.Slot = m.node.Head().Header.Slot + slots
				base := m.node.Propose(m.offer(20)...).Header
				successor := m.node.Successor().Genesis.Network
				if after > 0 {
					closing := m.Purchase(0, 1, 1)
					closing.Expiry = m.Slot.Second() + 1
					m.orders = append(m.orders, order{api.AbsenceParams{ID: m.ID(closing)}, base.Seq + 1})
					m.node.Finalize(append(m.offer(5), closing)...)
					m.trade(after)
				}
				must(t, m.node.Succeed(successor))
				wantError(t, m.prove(m.node, m.conn, m.orders[0]), api.CodeEnded, "")
				m.audit(m.node, successor.Parent.Base.Seq, never)
			})
		}
	}
}

func TestASuccessorProvesAbsenceFromItsStart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		parent := newMarket(t, chain.LatestProtocol, unlimited)
		parent.trade(10)
		m := &market{fixture: onCluster(t, parent.Successor(parent.node.Node)).connected(), random: rand.New(rand.NewPCG(2, 0))}
		m.node.Finalize()
		m.trade(3)
		m.outwait()
		m.audit(m.node, always, never)
	})
}

func TestAHaltedChainProvesWhatItHadClosed(t *testing.T) {
	for name, options := range map[string]replica.Options{"by a recent root": {CheckpointEvery: 1000}, "by a checkpoint": {LazyRoots: true, CheckpointEvery: 2}} {
		memnet.Run(t, name, func(t *testing.T) {
			m := newMarket(t, chain.LatestProtocol, unlimited)
			m.trade(3)
			unsent := m.ID(m.Purchase(0, 1, 1))
			m.outwait()
			m.trade(5)
			node := m.Serve(m.NewNode(options), unlimited)
			node.Follow(m.node.Node)
			var answer api.Absence
			must(t, m.dial(node).Call(t.Context(), api.MethodAbsence, api.AbsenceParams{ID: unsent}, &answer))
			must(t, answer.Proof.VerifyPurchase(node.Network(), unsent))
		})
	}
}

func TestAPrivateNodeProvesAbsenceToAStranger(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		m := &market{fixture: startPrivate(t, false).fixture, random: rand.New(rand.NewPCG(3, 0))}
		m.trade(3)
		m.outwait()
		wantForbidden(t, m.conn.Call(t.Context(), api.MethodBalance, api.BalanceParams{Account: m.Address(0)}, nil))
		m.audit(m.node, always, never)
	})
}

// A caller who wants the level sealed waits for the proof's header, so a later one than need be would outlast a pause in the sealing.
func TestACheckpointThatIsNotSealedDoesNotPutOffAProofOfAbsence(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		m := newMarket(t, chain.LatestProtocol, unlimited)
		m.trade(3)
		unsent := m.ID(m.Purchase(0, 1, 1))
		m.outwait()
		m.trade(3)
		sealable := m.node.Head().Header.Seq
		m.trade(12)
		node := m.Serve(m.NewNode(replica.Options{CheckpointEvery: 2}), unlimited)
		node.Follow(m.node.Node)
		synctest.Wait()
		var answer api.Absence
		must(t, m.dial(node).Call(t.Context(), api.MethodAbsence, api.AbsenceParams{ID: unsent}, &answer))
		must(t, answer.Proof.VerifyPurchase(node.Network(), unsent))
		if seq := answer.Proof.Headers[0].Seq; seq > sealable {
			t.Errorf("the proof rests on seq %d, although %d would do", seq, sealable)
		}
	})
}
