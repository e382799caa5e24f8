package rpc_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/santhosh-tekuri/jsonschema/v6"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// A description is the node's OpenRPC document, and a connection whose every message is checked against it.
type description struct {
	*fixture
	Methods []describedMethod

	compiler *jsonschema.Compiler
	socket   *websocket.Conn
	called   map[string]bool
	events   []api.EventType
}

type describedMethod struct {
	Name   string
	Params []struct {
		Name, Description string
		Required          bool
	}
}

type wireMessage struct {
	Result, Error, Params json.RawMessage
}

func discover(f *fixture) *description {
	_, body := f.http("POST", "/", `{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`)
	var answer wireMessage
	must(f.t, json.Unmarshal([]byte(body), &answer))
	d := &description{fixture: f, compiler: jsonschema.NewCompiler(), called: map[string]bool{}}
	must(f.t, json.Unmarshal(answer.Result, d))
	// Closing the objects makes a member that the document lacks an error.
	closed := strings.ReplaceAll(string(answer.Result), `"type":"object"`, `"type":"object","additionalProperties":false`)
	document, err := jsonschema.UnmarshalJSON(strings.NewReader(closed))
	must(f.t, err)
	must(f.t, d.compiler.AddResource("openrpc.json", document))
	d.socket, _, err = websocket.Dial(f.t.Context(), f.node.URL, &websocket.DialOptions{HTTPClient: f.web})
	must(f.t, err)
	d.socket.SetReadLimit(-1)
	f.t.Cleanup(func() { _ = d.socket.CloseNow() })
	return d
}

func (d *description) validate(pointer string, text []byte) error {
	schema, err := d.compiler.Compile("openrpc.json#" + pointer)
	must(d.t, err)
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(text))
	must(d.t, err)
	return schema.Validate(value)
}

// call checks the parameters and the answer, and returns the result, or nil after an error.
func (d *description) call(name string, params any) json.RawMessage {
	d.t.Helper()
	index := slices.IndexFunc(d.Methods, func(m describedMethod) bool { return m.Name == name })
	text, err := json.Marshal(params)
	must(d.t, err)
	d.checkParams(index, text)
	request := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, name, text)
	must(d.t, d.socket.Write(d.t.Context(), websocket.MessageText, request))
	for {
		switch message := d.read(); {
		case message.Error != nil:
			must(d.t, d.validate("/components/schemas/Error", message.Error))
			return nil
		case message.Result != nil:
			must(d.t, d.validate(fmt.Sprintf("/methods/%d/result/schema", index), message.Result))
			d.called[name] = true
			return message.Result
		}
	}
}

func (d *description) checkParams(index int, text []byte) {
	var given map[string]json.RawMessage
	must(d.t, json.Unmarshal(text, &given))
	for i, param := range d.Methods[index].Params {
		if value, ok := given[param.Name]; ok {
			must(d.t, d.validate(fmt.Sprintf("/methods/%d/params/%d/schema", index, i), value))
		} else if param.Required {
			d.t.Errorf("%s needs %s", d.Methods[index].Name, param.Name)
		}
		delete(given, param.Name)
	}
	equal(d.t, len(given), 0)
}

func (d *description) read() (message wireMessage) {
	_, text, err := d.socket.Read(d.t.Context())
	must(d.t, err)
	must(d.t, json.Unmarshal(text, &message))
	if message.Params != nil {
		must(d.t, d.validate("/components/schemas/Notification", message.Params))
		var notification api.Notification
		must(d.t, json.Unmarshal(message.Params, &notification))
		d.events = append(d.events, notification.Event.Type)
	}
	return message
}

func (d *description) hear(event api.EventType) {
	for !slices.Contains(d.events, event) {
		d.read()
	}
}

// proven asks while the chain grows, because a proof waits for a later block's state root.
func (d *description) proven(method string, params any) json.RawMessage {
	var growing sync.WaitGroup
	defer growing.Wait()
	ctx, stop := context.WithCancel(d.t.Context())
	defer stop()
	growing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			d.node.Finalize()
		}
	})
	return d.call(method, params)
}

func TestTheDescriptionListsEveryMethod(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var listed []string
		for _, method := range discover(start(t, rpc.Limits{})).Methods {
			listed = append(listed, method.Name)
			for _, param := range method.Params {
				if param.Description == "" {
					t.Errorf("%s does not describe %s", method.Name, param.Name)
				}
			}
		}
		slices.Sort(listed)
		equal(t, strings.Join(listed, " "), strings.Join(rpc.KestrelMethods(), " "))
	})
}

func TestANodesAnswersMatchItsDescription(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := discover(startIn(t, chain.FirstProtocol))
		answered := func(method string, params any) []byte {
			t.Helper()
			result := d.call(method, params)
			equal(t, result != nil, true)
			return result
		}
		var opened api.Subscription
		must(t, json.Unmarshal(answered(api.MethodSubscribe, api.SubscribeParams{Accounts: []chain.Address{d.Address(1)}, Signed: true}), &opened))
		d.node.Propose(d.Purchase(0, 1, 1))
		d.hear(api.EventPartial)
		d.node.Fork(0)
		d.hear(api.EventRevoked)
		paid := d.Purchase(0, 1, 2)
		answered(api.MethodSend, api.SendParams{Payment: d.sign(paid).Append(nil)})
		d.node.Finalize(paid)
		d.hear(api.EventFinal)
		d.hear(api.EventHeartbeat)
		answered(api.MethodSpare, api.SpareParams{})
		answered(api.MethodTrace, api.TraceParams{ID: d.ID(paid), Seq: 1})
		answered(api.MethodUnsubscribe, api.UnsubscribeParams{Subscription: opened.Subscription})

		answered(api.MethodPayment, api.PaymentParams{ID: d.ID(paid), Wait: chain.Final, Proof: true})
		answered(api.MethodRequest, api.RequestParams{Request: d.newRequest(1, 0), Proof: true})
		answered(api.MethodRecords, api.RecordsParams{Keys: []chain.RecordKey{chain.StandingTable.Key(paid.Payer[:])}})
		answered(api.MethodBalances, api.BalancesParams{Accounts: []chain.Address{paid.Payer}})
		answered(api.MethodBlock, api.BlockParams{Receipts: true})
		for _, method := range []string{api.MethodNetwork, api.MethodStatus, api.MethodEvidence, api.MethodGovernance} {
			answered(method, struct{}{})
		}
		equal(t, d.call(api.MethodSend, api.SendParams{Payment: forge(d.sign(d.Purchase(0, 1, 3))).Append(nil)}) == nil, true)

		balance := d.proven(api.MethodBalance, api.BalanceParams{Account: d.Address(1), Proof: true})
		equal(t, bytes.Contains(balance, []byte(`"proof"`)), true)
		d.node.ChangeValidators(d.Rekey(0))
		answered(api.MethodAct, api.ActParams{Subject: "validators"})
		d.node.Finalize()
		restart := d.InVersion(4, d.OrdinaryRestartProof(d.node.LatestLock(), 2))
		answered(api.MethodEpochs, api.EpochsParams{})
		must(t, d.node.Epochs.Learn(restart))
		answered(api.MethodEpochs, api.EpochsParams{})
		answered(api.MethodHandover, api.HandoverParams{Handover: d.node.Handover(2, 1).Append(nil)})
		answered(api.MethodSeal, api.SealParams{Seq: 1, Testimony: true})
		latest := discover(start(t, rpc.Limits{}))
		latest.called = d.called
		latest.node.Finalize()
		equal(t, latest.proven(api.MethodAbsence, api.AbsenceParams{ID: latest.ID(chain.Purchase{Expiry: 5})}) != nil, true)
		successor, err := json.Marshal(d.SuccessorAt(d.node.Head().Header).Genesis)
		must(t, err)
		answered(api.MethodEnd, api.EndParams{Genesis: successor})
		answered(api.MethodStatus, struct{}{})
		equal(t, strings.Join(slices.Sorted(maps.Keys(d.called)), " "), strings.Join(rpc.KestrelMethods(), " "))

		must(t, d.validate("/components/schemas/Balance", balance))
		for _, wrong := range []string{`"surplus":1,"level":"final"`, `"level":"sure"`, `"level":3`} {
			altered := bytes.Replace(balance, []byte(`"level":"final"`), []byte(wrong), 1)
			equal(t, d.validate("/components/schemas/Balance", altered) != nil, true)
		}
	})
}
