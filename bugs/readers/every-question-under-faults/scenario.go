// A validator and a read node are paused, cut off, restarted, and started on an empty disk. Meanwhile clients ask them every method that
// reads the chain, and hold every kind of subscription. Each answer is compared with the final chain, and with what a healthy validator
// had shown over a second before the question. CONTROL=1 leaves the faults out.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/chain"
	"kestrel/internal/node/eth"
	"kestrel/internal/state/ethtx"
)

// slack is how old a current node's view may be: it calls itself stale after half a second, and the healthy one may be ahead of it.
const slack = time.Second

var (
	mu sync.Mutex
	// shown holds, by level, when the healthy validator reached each seq. partials are those that stand.
	shown    = map[string][]sighting{}
	partials = map[uint64]*event{}
	seqOf    = map[string]uint64{} // by a payment's id
	// sales were sent through the healthy validator.
	sales []sale
	// checks run once the chain that they speak of is final. Each returns what is wrong, if anything.
	checks []func() string
	counts = map[string]int{}

	wallet, _ = crypto.GenerateKey()
	payer     = crypto.PubkeyToAddress(wallet.PublicKey)
)

type sighting struct {
	at  time.Time
	seq uint64
}

// A sale is a purchase and an Ethereum transfer.
type sale struct{ id, payment, transferID, hash, raw string }

func locked[T any](do func() T) T { mu.Lock(); defer mu.Unlock(); return do() }

func later(kind string, check func() string) {
	locked(func() int { checks = append(checks, check); counts[kind]++; return 0 })
}

// before returns the seq that had been shown at a level, well before a moment.
func before(level string, moment time.Time) uint64 {
	s := shown[level]
	if i := sort.Search(len(s), func(i int) bool { return s[i].at.After(moment.Add(-slack)) }); i > 0 {
		return s[i-1].seq
	}
	return 0
}

func witness(n *node) {
	s, err := n.dial()
	must(err)
	for s.ask("kestrel_subscribe", M{"from_seq": 1}); ; {
		m, err := s.next(10)
		must(err)
		if e := m.Params.Event; e != nil {
			mu.Lock()
			shown[e.Type] = append(shown[e.Type], sighting{time.Now(), e.Position.Seq})
			if e.Type == "partial" {
				partials[e.Position.Seq] = e
			}
			mu.Unlock()
		}
	}
}

func sell(through *node) {
	for nonce, shop := uint64(0), common.Address(addresses[0]); ; sleep(0.2) {
		p := purchase(addresses[0], 1+rand.IntN(1000), 20)
		payment := p.Sign(chainID, 0, rand.Uint64(), keys[1])
		tx := types.MustSignNewTx(wallet, ethtx.Signer(chainID), &types.DynamicFeeTx{Nonce: nonce, To: &shop, Gas: chain.TransferGas, Value: big.NewInt(1e12)})
		raw, _ := tx.MarshalBinary()
		s := sale{payment.ID.String(), fmt.Sprintf("%#x", payment.Append(nil)), chain.TransferID(chain.Hash(tx.Hash())).String(), tx.Hash().Hex(), fmt.Sprintf("%#x", raw)}
		through.call("kestrel_send", M{"payment": s.payment}, nil)
		if a, _ := through.pose("eth_sendRawTransaction", []any{s.raw}); a.Error == nil && a.Result != nil {
			nonce++
			locked(func() int { sales = append(sales, s); return 0 })
		}
	}
}

type answer struct {
	Result json.RawMessage
	Error  *struct {
		Code    int
		Message string
		Data    json.RawMessage
	}
}

func (n *node) pose(method string, params any) (a answer, ok bool) {
	body, _ := json.Marshal(M{"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
	response, err := web.Post(n.url(), "application/json", bytes.NewReader(body))
	if err != nil {
		return a, false
	}
	defer response.Body.Close()
	return a, json.NewDecoder(response.Body).Decode(&a) == nil
}

// A question's level is the one that its as_of must have reached. judge, if any, compares the result with the final chain.
type question struct {
	method string
	params any
	level  string
	judge  func(result json.RawMessage, asOf position, asked time.Time) bool
}

func into[T any](data json.RawMessage) (value T) { _ = json.Unmarshal(data, &value); return value }

func quantity(data json.RawMessage) *big.Int {
	n, _ := new(big.Int).SetString(into[string](data), 0)
	return n
}

func balanceAt(seq uint64) int64 {
	balance, shop := int64(1000_000_000), strings.ToLower(addresses[0].String())
	for s := uint64(1); s <= seq; s++ {
		for _, r := range partials[s].Receipts {
			amount, _ := strconv.ParseInt(r.Amount, 10, 64)
			if r.Outcome == "paid" && r.Payee == shop {
				balance += amount
			}
			if r.Outcome == "paid" && r.Payer == shop {
				balance -= amount
			}
		}
	}
	return balance
}

func transfersIn(first, last uint64) (count int64) {
	for s := first; s <= last; s++ {
		for _, r := range partials[s].Receipts {
			if strings.EqualFold(r.Payer, payer.Hex()) && r.Outcome == "paid" {
				count++
			}
		}
	}
	return count
}

func ethereumHash(seq uint64) string {
	return fmt.Sprintf("%s%016x", partials[seq].Position.Hash[:50], seq)
}

// questions are about a recent sale, and a recent locked partial block.
func questions(s sale, seq uint64, hash string) []question {
	type result = json.RawMessage
	fate := func(r result, asOf position, _ time.Time) bool {
		p := into[struct {
			State   string
			Receipt *receipt
		}](r)
		id := into[struct{ ID string }](r).ID
		switch at := seqOf[id]; p.State {
		case "locked", "final":
			return p.Receipt.Seq == at && slices.Contains(partials[at].Receipts, *p.Receipt)
		case "expired":
			return at == 0
		case "pending", "dropped":
			return !asOf.Stale && (at == 0 || at > asOf.Seq)
		}
		return true
	}
	balance := func(r result, asOf position, _ time.Time) bool {
		return partials[asOf.Seq] == nil || partials[asOf.Seq].Position.Hash != asOf.Hash || into[struct{ Balance string }](r).Balance == fmt.Sprint(balanceAt(asOf.Seq))
	}
	block := func(r result, _ position, _ time.Time) bool {
		b := into[struct {
			Level    string
			Partials []struct{ Header position }
		}](r)
		return b.Level != "final" || !slices.ContainsFunc(b.Partials, func(p struct{ Header position }) bool { return partials[p.Header.Seq].Position.Hash != p.Header.Hash })
	}
	// Ethereum's answers cannot say stale, so each must be of the final chain, and recent.
	placed := func(r result, _ position, asked time.Time) bool {
		at := seqOf[s.transferID]
		if in := into[struct{ BlockHash *string }](r).BlockHash; in != nil {
			return at != 0 && *in == ethereumHash(at)
		}
		return at == 0 || at > before("locked", asked)
	}
	head := func(r result, _ position, asked time.Time) bool {
		b := into[struct {
			Number result
			Hash   string
		}](r)
		return quantity(b.Number).Uint64() >= before("locked", asked) && b.Hash == ethereumHash(quantity(b.Number).Uint64())
	}
	ofBlock := func(right func(result) bool) func(result, position, time.Time) bool {
		return func(r result, _ position, asked time.Time) bool {
			return string(r) == "null" && seq > before("locked", asked) || right(r)
		}
	}
	named := ofBlock(func(r result) bool { return into[struct{ Hash string }](r).Hash == hash })
	counted := ofBlock(func(r result) bool { return string(r) != "null" && quantity(r).Int64() == transfersIn(seq, seq) })
	first := ofBlock(func(r result) bool {
		return transfersIn(seq, seq) == 0 || into[struct{ BlockHash string }](r).BlockHash == hash
	})
	nonce := func(level string) func(result, position, time.Time) bool {
		return func(r result, _ position, asked time.Time) bool {
			return quantity(r).Int64() >= transfersIn(1, before(level, asked))
		}
	}
	shop, number, none := addresses[0], fmt.Sprintf("%#x", seq), M{}
	return []question{
		{"kestrel_network", none, "partial", nil}, {"kestrel_status", none, "partial", nil}, {"kestrel_evidence", none, "partial", nil},
		{"kestrel_epochs", none, "partial", nil}, {"kestrel_governance", none, "final", nil}, {"kestrel_act", M{"subject": "validators"}, "final", nil},
		{"kestrel_consent", M{"proof": "0x"}, "partial", nil}, {"kestrel_withdraw", M{"act": "0x"}, "partial", nil}, {"kestrel_restart", M{"proofs": "0x00000000"}, "partial", nil},
		{"kestrel_payment", M{"id": s.id}, "partial", fate}, {"kestrel_payment", M{"id": s.id, "wait": "final", "proof": true, "while_stale": true}, "partial", fate},
		{"kestrel_payment", M{"transaction": s.hash, "wait": "locked"}, "partial", fate}, {"kestrel_send", M{"payment": s.payment, "wait": "final"}, "partial", fate},
		{"kestrel_balance", M{"account": shop, "level": "provisional"}, "partial", balance}, {"kestrel_balance", M{"account": shop, "level": "locked", "not_before": seq}, "locked", balance},
		{"kestrel_balance", M{"account": shop, "proof": true}, "final", balance},
		{"kestrel_block", none, "final", block}, {"kestrel_block", M{"receipts": true, "sub_blocks": true}, "final", block},
		{"eth_blockNumber", []any{}, "", func(r result, _ position, asked time.Time) bool {
			return quantity(r).Uint64() >= before("locked", asked)
		}},
		{"eth_feeHistory", []any{1, "latest"}, "", func(r result, _ position, asked time.Time) bool {
			return quantity(into[struct{ OldestBlock result }](r).OldestBlock).Uint64() >= before("locked", asked)
		}},
		{"eth_estimateGas", []any{M{"from": payer, "to": shop, "value": "0xe8d4a51000"}}, "", nil},
		{"eth_getBalance", []any{shop, number}, "", func(r result, _ position, _ time.Time) bool {
			return quantity(r).Cmp(chain.Amount(balanceAt(seq)).Wei()) == 0
		}},
		{"eth_getBalance", []any{payer, "latest"}, "", func(r result, _ position, asked time.Time) bool {
			return quantity(r).Cmp(chain.Amount(1000_000_000-transfersIn(1, before("locked", asked))).Wei()) <= 0
		}},
		{"eth_getTransactionCount", []any{payer, "pending"}, "", nonce("locked")}, {"eth_getTransactionCount", []any{payer, "finalized"}, "", nonce("final")},
		{"eth_getTransactionByHash", []any{s.hash}, "", placed}, {"eth_getTransactionReceipt", []any{s.hash}, "", placed},
		{"eth_sendRawTransaction", []any{s.raw}, "", nil}, {"eth_sendRawTransactionSync", []any{s.raw, 2000}, "", placed},
		{"eth_getBlockByNumber", []any{"latest"}, "", head}, {"eth_getBlockByNumber", []any{number}, "", named}, {"eth_getBlockByHash", []any{hash}, "", named},
		{"eth_getBlockReceipts", []any{number}, "", ofBlock(func(r result) bool { return string(r) != "null" && int64(len(into[[]any](r))) == transfersIn(seq, seq) })},
		{"eth_getBlockTransactionCountByNumber", []any{number}, "", counted}, {"eth_getBlockTransactionCountByHash", []any{hash}, "", counted},
		{"eth_getTransactionByBlockNumberAndIndex", []any{number, "0x0"}, "", first}, {"eth_getTransactionByBlockHashAndIndex", []any{hash, "0x0"}, "", first},
	}
}

func recentQuestions() []question {
	return locked(func() []question {
		seq := shown["locked"][len(shown["locked"])-1].seq - rand.Uint64N(30)
		return questions(sales[len(sales)-1-rand.IntN(15)], seq, ethereumHash(seq))
	})
}

func keepAsking(n *node, which int) {
	for ; ; sleep(0.1 + 0.2*rand.Float64()) {
		q, asked := recentQuestions()[which], time.Now()
		a, ok := n.pose(q.method, q.params)
		if !ok {
			continue
		}
		body, kind := a.Result, "answers"
		if a.Error != nil {
			body, kind = a.Error.Data, "errors"
		}
		asOf := into[struct {
			AsOf position `json:"as_of"`
		}](body).AsOf
		if asOf.Stale {
			kind = "stale " + kind
		}
		later(kind, func() string {
			what := fmt.Sprintf("%s, asked %s %.150s at %.2f, gave %.400s %+v", n.name, q.method, fmt.Sprint(q.params), asked.Sub(began).Seconds(), a.Result, a.Error)
			switch {
			case q.level != "" && !asOf.Stale && asOf.Seq < before(q.level, asked):
				return fmt.Sprintf("%s, although %d had been shown", what, before(q.level, asked))
			case a.Error == nil && q.judge != nil && !q.judge(a.Result, asOf, asked):
				return what + ", which the chain contradicts"
			}
			return ""
		})
	}
}

// keepFollowing resumes from its cursor, and requires partial blocks without gaps, the final chain's locks, and heartbeats that are recent or stale.
func keepFollowing(n *node, params M) {
	for last := uint64(0); ; sleep(0.2) {
		s, err := n.dial()
		if err != nil {
			continue
		}
		s.ask("kestrel_subscribe", params)
		backlog := true
		for m, err := s.next(10); err == nil && m.Error == nil; m, err = s.next(10) {
			e, at := m.Params.Event, time.Now()
			if e == nil {
				continue
			}
			previous, live := last, !backlog || e.Type == "heartbeat"
			backlog = backlog && locked(func() bool { return e.Position.Seq < before("partial", at.Add(slack/2)) })
			later("events", func() string {
				what := fmt.Sprintf("%s sent %s %+v at %.2f", n.name, e.Type, e.Position, at.Sub(began).Seconds())
				switch {
				case e.Type == "partial" && previous != 0 && e.Position.Seq != previous+1+e.Skipped:
					return fmt.Sprint(what, " after ", previous)
				case (e.Type == "locked" || e.Type == "final") && e.Position.Hash != partials[e.Position.Seq].Position.Hash:
					return what + ", which the chain contradicts"
				case live && !e.Stale && (e.Type == "partial" || e.Type == "heartbeat") && e.Position.Seq+chain.PartialsPerBlock < before("partial", at):
					return fmt.Sprintf("%s as current, although %d had been shown", what, before("partial", at))
				}
				return ""
			})
			if last += e.Skipped; e.Type == "partial" || e.Type == "revoked" || e.Type == "reset" {
				last = e.Position.Seq
			} else if previous == 0 {
				last = 0
			}
			delete(params, "from_seq")
			if params["cursor"] = e.Cursor; e.Type == "ended" {
				break
			}
		}
		s.CloseNow()
	}
}

// keepWatchingHeads requires the final chain's blocks, without a gap on any one connection.
func keepWatchingHeads(n *node) {
	for ; ; sleep(0.2) {
		s, err := n.dial()
		if err != nil {
			continue
		}
		s.ask("eth_subscribe", []any{"newHeads"})
		var last uint64
		for m, err := s.next(10); err == nil && m.Error == nil; m, err = s.next(10) {
			if m.Params.Result == nil {
				continue
			}
			head := into[struct {
				Number json.RawMessage
				Hash   string
			}](m.Params.Result)
			previous, seq := last, quantity(head.Number).Uint64()
			later("heads", func() string {
				if previous != 0 && seq != previous+1 || head.Hash != ethereumHash(seq) {
					return fmt.Sprintf("%s announced the head %d, %s, after %d", n.name, seq, head.Hash, previous)
				}
				return ""
			})
			last = seq
		}
		s.CloseNow()
	}
}

// requireEveryMethod leaves out those whose answers do not depend on the chain, and the subscriptions.
func requireEveryMethod(n *node) {
	var document struct{ Methods []struct{ Name string } }
	n.call("rpc.discover", M{}, &document)
	var names []string
	for _, m := range document.Methods {
		names = append(names, m.Name)
	}
	for name, m := range eth.Methods {
		if !m.Early {
			names = append(names, name)
		}
	}
	for _, name := range names {
		if !strings.HasSuffix(name, "subscribe") && name != "rpc.discover" && !slices.ContainsFunc(recentQuestions(), func(q question) bool { return q.method == name }) {
			finish(2, "%s is never asked", name)
		}
	}
}

func injectFaults(healthy []*node, troubled ...*node) {
	each := func(what string, do func(*node), seconds float64) {
		say("%s", what)
		for _, n := range troubled {
			do(n)
		}
		sleep(seconds)
	}
	start := func(n *node) { n.start() }
	each("paused", (*node).pause, 4)
	each("resumed", (*node).resume, 4)
	each("cut off", func(n *node) { cut([]*node{n}, healthy) }, 5)
	each("healed", func(*node) { heal() }, 6)
	each("killed", (*node).kill, 5)
	each("catching up", start, 6)
	each("emptied", func(n *node) { n.kill(); must(os.RemoveAll(n.name)) }, 1)
	each("loading a snapshot", start, 10)
	for _, n := range troubled {
		if mustBeReady(30, n); sh("grep -c 'loaded a snapshot' %s.log || true", n.name) == "0" {
			finish(2, "%s loaded no snapshot", n.name)
		}
	}
}

func main() {
	routed, alsoFunded = true, []string{payer.Hex()}
	genesis(3, 10)
	startValidators("--retain", "30s")
	reader := newReader("r", validators...).start()
	mustBeReady(20, reader)
	go witness(validators[0])
	go sell(validators[0])
	load(60)
	if !within(30, func() bool { return locked(func() bool { return len(sales) > 20 && len(shown["locked"]) > 30 }) }) {
		finish(2, "nothing was paid")
	}
	requireEveryMethod(reader)
	troubled := []*node{validators[2], reader}
	for _, n := range troubled {
		for which := range recentQuestions() {
			go keepAsking(n, which)
		}
		for _, params := range []M{{}, {"signed": true}, {"no_receipts": true}, {"share": M{"of": 2}}, {"quiet": true, "accounts": addresses[:1]}, {"from_seq": 1}} {
			go keepFollowing(n, params)
		}
		go keepWatchingHeads(n)
	}
	if sleep(3); control {
		sleep(20)
	} else {
		injectFaults(validators[:2], troubled...)
	}
	due := locked(func() []func() string { return checks })
	sleep(4) // for all that to become final
	mu.Lock()
	for seq, e := range partials {
		for _, r := range e.Receipts {
			if r.Outcome == "paid" || r.Outcome == "declined" {
				seqOf[r.ID] = seq
			}
		}
	}
	wrong := 0
	for _, check := range due {
		if problem := check(); problem != "" {
			if wrong++; wrong <= 10 {
				say("%s", problem)
			}
		}
	}
	if say("%v", counts); wrong > 0 {
		finish(1, "%d of %d answers and events were wrong", wrong, len(due))
	}
	finish(0, "all %d answers and events were right", len(due))
}
