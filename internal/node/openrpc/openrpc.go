// Package openrpc describes the kestrel_ methods as an OpenRPC document. The schemas
// come from the types of package api, so they cannot drift from what a node sends.
package openrpc

import (
	"encoding/json"
	"reflect"
	"strings"
	"sync"

	"kestrel/api"
	"kestrel/internal/apischema"
)

// An object is any part of the document.
type object = map[string]any

// A method gives a value of each of its types.
type method struct {
	name, summary  string
	params, result any
}

type none struct{}

var methods = []method{
	{api.MethodNetwork, "Returns the genesis, whose hash is the chain id.", api.NetworkParams{}, api.Network{}},
	{api.MethodStatus, "Describes the node and its view of the chain.", none{}, api.Status{}},
	{api.MethodSend, "Hands a signed payment to its lane. Sending the same purchase again is always safe.", api.SendParams{}, api.Payment{}},
	{api.MethodPayment, "Tells what became of a purchase.", api.PaymentParams{}, api.Payment{}},
	{api.MethodRequest, "Tells whether anybody has paid a shop's request, and can wait for that.", api.RequestParams{}, api.Payment{}},
	{api.MethodAbsence, "Proves that a purchase has expired unsettled, or a request unpaid.", api.AbsenceParams{}, api.Absence{}},
	{api.MethodTrace, "Tells what this node remembers of a purchase's sends, with their refusals and times.", api.TraceParams{}, api.Trace{}},
	{api.MethodBalance, "Returns an account's balance at a level.", api.BalanceParams{}, api.Balance{}},
	{api.MethodBalances, "Returns what several accounts own, with their held money, as of one final block.", api.BalancesParams{}, api.Balances{}},
	{api.MethodRecords, "Returns records of the ledger, such as holds and keys, at a level.", api.RecordsParams{}, api.Records{}},
	{api.MethodBlock, "Returns a block, or as much of it as has been streamed.", api.BlockParams{}, api.Block{}},
	{api.MethodEvidence, "Returns the pairs of conflicting things that validators have signed, and any conflicting certificates.", none{}, api.EvidenceList{}},
	{api.MethodGovernance, "Returns the operators, the supply, the issuers and the versions that the next acts must name.", none{}, api.Governance{}},
	{api.MethodAct, "Returns the proven, final receipt of the act that used up a version of a subject.", api.ActParams{}, api.Payment{}},
	{api.MethodEpochs, "Returns the present validators, and the proofs of how they came to be.", api.EpochsParams{}, api.Epochs{}},
	{api.MethodEnd, "Tells the node that the operators have ended the chain, or which successor they have named.", api.EndParams{}, api.Epochs{}},
	{api.MethodSeal, "Proves what is sealed, and can wait for a seal.", api.SealParams{}, api.Seal{}},
	{api.MethodHandover, "Gives the node votes that let an epoch's validators seal, or the operators' waiver of some.", api.HandoverParams{}, api.Seal{}},
	{api.MethodSubscribe, "Follows the chain, over a WebSocket. Each " + api.MethodEvent + " that follows has a Notification as its params.", api.SubscribeParams{}, api.Subscription{}},
	{api.MethodUnsubscribe, "Ends a subscription.", api.UnsubscribeParams{}, true},
	{api.MethodSpare, "Says whether this connection gives way to others of its token.", api.SpareParams{}, true},
}

// parameters describes each parameter by its name, which means the same in every method.
var parameters = map[string]string{
	"account":        "The account's address.",
	"accounts":       "Whose balances are wanted, or whose receipts: those that any of them pays or is paid by. An empty list keeps none.",
	"after_end":      "Ask a node of an ended chain about the history that the successor has kept.",
	"ignore_parents": "In a successor: say expired, and not pruned, of a purchase that an ended chain may have paid.",
	"end":            "The encoded proof of the chain's end.",
	"genesis":        "The JSON text of the successor's signed genesis.",
	"spare":          "Close this connection if another of its token, which is not spare, finds no place.",
	"successor":      "You look at the genesis's parent, and so will not take a successor for the chain that it goes on from.",
	"after":          "The latest epoch that you have verified.",
	"history":        "Also say which old blocks the node holds.",
	"kept":           "The seq of a partial block, to be shown that the next forced restart has kept it.",
	"kept_in":        "The seq of a locked partial block, which takes the place of that restart's base.",
	"protocol":       "The latest version of the protocol that you implement. Proofs that lead to a later one are refused.",
	"cursor":         "From an event or an answer of any node. A subscription carries on after it, and a question about a payment also reports whether the receipt that came with it was revoked.",
	"from_seq":       "Without a cursor, start at this partial block. With neither: after the latest final block.",
	"id":             "The purchase's id.",
	"keys":           "The keys of up to 256 records.",
	"last_slot":      "From an acceptance. It also asks for the verdict on that send.",
	"level":          "Count the payments that have reached this level: final unless given.",
	"logins":         "Logins by keys of the accounts concerned, for a node whose status says limited.",
	"owner":          "The payer whose rows of payouts are asked for. Others' are left out.",
	"part":           "Add the receipts and sub-blocks of only this partial block, counted from 1.",
	"payers":         "Make the share keep the receipts that its accounts pay, too.",
	"no_receipts":    "Keep no receipts.",
	"not_before":     "A seq that you have seen. The answer reflects at least that partial block.",
	"number":         "The block's number: the latest final one unless given.",
	"payment":        "The signed payment, encoded as docs/protocol.md says.",
	"proof":          "Add a proof that can be checked against the validators' keys.",
	"quiet":          "Leave out the events that do not concern the receipts kept.",
	"local":          "Give only sub-blocks that this node holds itself.",
	"receipts":       "Add each partial block's receipts.",
	"seq":            "Wait until this partial block is sealed, and prove which is.",
	"spread":         "Accounts whose takings do not count for their share. With payers, every share keeps what they pay.",
	"slot":           "Wait until a block of this slot or a later one is sealed.",
	"testimony":      "Add the latest pledges, and the handovers that lack votes.",
	"handover":       "The encoded handover.",
	"share":          "Keep the receipts of one share of all payees.",
	"signed":         "Add each partial block's header, and each lock's certificate.",
	"sub_blocks":     "Add each partial block's signed sub-blocks.",
	"subject":        "What an act changes, such as: money of 0x52c1…",
	"subscription":   "The number that " + api.MethodSubscribe + " returned.",
	"timeout_ms":     "How long to wait: 5,000 unless given, and at most 30,000.",
	"transaction":    "In place of the id, the hash of an Ethereum transfer.",
	"version":        "The version that an act names.",
	"wait":           "Hold the answer until the purchase reaches this level, or cannot.",
	"request":        "All the fields of a shop's payment request.",
	"declines":       "Also answer with declined attempts, which leave the request open.",
	"after_decline":  "The id of the last declined attempt that the caller was told.",
	"while_stale":    "Go on waiting although the node is stale.",
}

// Document returns the description as JSON. Callers must not change it.
var Document = sync.OnceValue(func() []byte {
	types, kinds := apischema.Schemas{}, object{}
	var described []object
	for _, m := range methods {
		described = append(described, m.describe(types))
	}
	// These two are in no result.
	types.Of(reflect.TypeFor[api.Notification]())
	types.Of(reflect.TypeFor[api.Error]())
	for code, kind := range api.Kinds {
		kinds[kind.Reason] = object{"code": code, "message": strings.ReplaceAll(kind.Reason, "_", " "), "data": object{"reason": kind.Reason, "retry": kind.Retry}}
	}
	text, err := json.Marshal(object{
		"openrpc": "1.3.2",
		"info": object{
			"title": "Kestrel", "version": "1", "license": object{"name": "Apache-2.0"},
			"description": "The API of every validator and read node. Errors have the schema Error; docs/api.md says what to do about each.",
		},
		"methods":    described,
		"components": object{"schemas": types, "errors": kinds},
	})
	if err != nil {
		panic(err)
	}
	return text
})

func (m method) describe(types apischema.Schemas) object {
	params := []object{}
	// OpenRPC wants the required ones first, which is how package api orders them.
	for _, f := range apischema.Fields(reflect.TypeOf(m.params)) {
		params = append(params, object{"name": f.Name, "description": parameters[f.Name], "required": f.Required, "schema": types.Of(f.Type)})
	}
	return object{
		"name": m.name, "summary": m.summary, "paramStructure": "by-name", "params": params,
		"result": object{"name": "result", "schema": types.Of(reflect.TypeOf(m.result))},
	}
}
