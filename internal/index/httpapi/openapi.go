package httpapi

import (
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/apischema"
)

type object = map[string]any

// An operation describes a route, with a value of each of its types. Its parameters are keys of [describeParameters], with spaces between.
type operation struct {
	id, summary, parameters string
	body, answer            any
}

const (
	ofQueries = "level not_before chain_id "
	ofLists   = ofQueries + "limit page order outcome "
	ofPeriods = ofQueries + "from to tz "
	ofDays    = ofQueries + "from.day to.day tz "
)

var operations = map[string]operation{
	"GET /v1/status":                       {"status", "The index's chain and accounts, and how current it is.", ofQueries, nil, api.IndexStatus{}},
	"GET /v1/search":                       {"search", "What a text names.", ofQueries + "q", nil, api.SearchAnswer{}},
	"GET /v1/request":                      {"requestStatus", "Whether a payment request is paid.", ofQueries + "uri", nil, api.RequestStatus{}},
	"GET /v1/payments":                     {"payments", "A page of all payments.", ofLists, nil, api.PaymentPage{}},
	"GET /v1/payments/{id}":                {"payment", "One payment.", ofQueries + "id", nil, api.PaymentAnswer{}},
	"GET /v1/payments/{id}/refunds":        {"refunds", "A page of a payment's refunds.", ofLists + "id", nil, api.RefundPage{}},
	"GET /v1/payments/{id}/tally":          {"tally", "What a payee's next refund of a payment must show the ledger.", ofQueries + "id payee", nil, api.TallyAnswer{}},
	"GET /v1/holds/{id}":                   {"hold", "A hold, with its captures and release.", ofQueries + "id", nil, api.HoldAnswer{}},
	"GET /v1/accounts/{account}/payments":  {"history", "A page of an account's payments.", ofLists + "account from to tz direction reference part", nil, api.PaymentPage{}},
	"GET /v1/accounts/{account}/totals":    {"dailyTotals", "An account's final payments, added up by the day.", ofDays + "account part", nil, api.DailyTotals{}},
	"GET /v1/accounts/{account}/balance":   {"balance", "An account's balance, from a current node.", "account level chain_id", nil, api.Balance{}},
	"GET /v1/accounts/{account}/keys":      {"keys", "An account's keys and guardian, from a current node.", "account level chain_id", nil, api.Keys{}},
	"GET /v1/accounts/{account}/statement": {"statement", "An account's opening and closing balances.", ofPeriods + "account", nil, api.StatementPage{}},
	"GET /v1/accounts/{account}/entries":   {"entries", "A page of the changes to an account's balance.", ofPeriods + "account limit page", nil, api.EntryPage{}},
	"GET /v1/groups":                       {"groups", "The groups that the token is for.", ofQueries, nil, api.Groups{}},
	"GET /v1/groups/{group}/totals":        {"groupTotals", "The sums of the members' daily totals.", ofDays + "group", nil, api.DailyTotals{}},
	"GET /v1/groups/{group}/statements":    {"groupStatements", "A page of the members' statements.", ofPeriods + "group limit.members page", nil, api.StatementPage{}},
	"GET /v1/settlement":                   {"settlement", "A month's fees, flows and positions, for groups and issuers.", ofQueries + "month tz", nil, api.Settlement{}},
	"GET /v1/settlement/period":            {"settlementBetween", "The same for any period.", ofQueries + "from.given to.given tz", nil, api.Settlement{}},
	"GET /v1/blocks":                       {"blocks", "A page of blocks, the newest first.", ofQueries + "limit page", nil, api.BlockPage{}},
	"GET /v1/blocks/{number}":              {"block", "One block.", ofQueries + "number", nil, api.BlockAnswer{}},
	"GET /v1/blocks/{number}/payments":     {"blockPayments", "A page of a block's payments.", ofLists + "number", nil, api.PaymentPage{}},
	"POST /v1/requests":                    {"watchRequest", "Ask for a webhook once a request is paid or has expired.", "chain_id", api.RequestWatch{}, api.RequestWatch{}},
	"POST /v1/webhooks":                    {"createWebhook", "Add an endpoint. No later answer has its secret.", "chain_id", api.WebhookEndpoint{}, api.WebhookEndpoint{}},
	"GET /v1/webhooks":                     {"webhooks", "The token's endpoints.", "chain_id", nil, api.WebhookEndpoints{}},
	"DELETE /v1/webhooks/{id}":             {"deleteWebhook", "Remove an endpoint.", "id.endpoint chain_id", nil, struct{}{}},
	"GET /v1/webhooks/{id}/messages":       {"webhookMessages", "A page of an endpoint's messages.", "id.endpoint chain_id state limit page", nil, api.WebhookMessagePage{}},
	"POST /v1/webhooks/{id}/replay":        {"replayWebhooks", "Send messages again.", "id.endpoint chain_id", api.WebhookReplay{}, api.WebhookReplayed{}},
}

// describeParameters lists them by their names. A name with several meanings goes on after a dot.
func describeParameters(types apischema.Schemas) map[string]object {
	const required, optional = true, false
	const start, end = "The period's start: a date, a time in RFC 3339, or milliseconds since 1970.", "The period's end. A date is included, and a time is left out."
	described := map[string]object{}
	add := func(key string, isRequired bool, schema object, description string) {
		name, _, _ := strings.Cut(key, ".")
		described[key] = object{"name": name, "in": "query", "required": isRequired, "schema": schema, "description": description}
	}
	like := func(value any) object { return types.Of(reflect.TypeOf(value)) }
	oneOf := func(choices ...string) object { return object{"type": "string", "enum": choices} }
	between := func(least, most int64) object { return object{"type": "integer", "minimum": least, "maximum": most} }
	text, date := object{"type": "string"}, object{"type": "string", "format": "date"}

	add("account", required, like(chain.Address{}), "The account's address.")
	add("chain_id", optional, like(chain.Hash{}), "The chain that you expect.")
	add("direction", optional, oneOf("in", "out"), "Only what came in, or went out.")
	add("from", optional, text, start)
	add("from.given", required, text, start)
	add("from.day", required, date, "The first day.")
	add("group", required, text, "The group's name.")
	add("id", required, like(chain.ID{}), "A payment's id, or an Ethereum transaction's hash.")
	add("id.endpoint", required, text, "The endpoint's id.")
	add("level", optional, like(chain.Level(0)), "The least level to show: locked unless given. Totals and books count only final payments.")
	add("limit", optional, between(1, mostLimit), "The size of a page.")
	add("limit.members", optional, between(1, api.MaxBalances), "The most accounts on a page.")
	add("month", required, object{"type": "string", "pattern": `^\d{4}-\d\d$`}, "A month, such as 2027-01.")
	add("not_before", optional, between(0, mostNumber), "A seq that you have seen, which the answer must reflect.")
	add("number", required, between(1, mostNumber), "The block's number.")
	add("order", optional, oneOf("asc", "desc"), "The oldest first, or the newest.")
	add("outcome", optional, oneOf("paid", "declined", "any"), "Which payments to list.")
	add("page", optional, text, "The member next of the previous answer.")
	add("part", optional, object{"type": "boolean"}, "Ask for this share's part of an account that is spread over all shares.")
	add("payee", required, like(chain.Address{}), "The account that is to refund its part of the payment.")
	add("q", required, text, "A block's number, an address, a payment's id, or an Ethereum transaction's hash.")
	add("reference", optional, text, "Only the payments with exactly this reference. Any payer can write any.")
	add("state", optional, oneOf(api.MessagePending, api.MessageDelivered, api.MessageFailed, api.MessageCancelled), "Only the messages in this state.")
	add("to", optional, text, end)
	add("to.given", required, text, end)
	add("to.day", required, date, fmt.Sprintf("The last day, of at most %d.", mostDays))
	add("tz", optional, text, "The dates' time zone, such as Europe/Berlin: UTC unless given.")
	add("uri", required, text, "The request's URI.")
	return described
}

// openAPI returns the description of all routes under /v1/.
var openAPI = sync.OnceValue(func() jsontext.Value {
	types, paths := apischema.Schemas{}, map[string]object{}
	parameters := describeParameters(types)
	for pattern, op := range operations {
		method, path, _ := strings.Cut(pattern, " ")
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(method)] = op.describe(path, types, parameters)
	}
	reasons := map[int][]string{}
	for _, reason := range slices.Sorted(maps.Keys(statuses)) {
		reasons[statuses[reason]] = append(reasons[statuses[reason]], reason)
	}
	failures := object{}
	for status, reasons := range reasons {
		failures[fmt.Sprint(status)] = content(types, "The reason is "+strings.Join(reasons, " or ")+".", api.IndexFailure{})
	}
	text, err := json.Marshal(object{
		"openapi": "3.1.0",
		"info": object{
			"title": "Kestrel's index", "version": "1", "license": object{"name": "Apache-2.0", "identifier": "Apache-2.0"},
			"description": "Amounts are strings that count millionths, and times are milliseconds since 1970. " +
				"Webhooks always need a token, and at a closed index everything does.",
		},
		"servers": []object{{"url": "/"}}, "security": []object{{"token": []string{}}, {}}, "paths": paths,
		"components": object{"schemas": types, "responses": failures, "securitySchemes": object{"token": object{"type": "http", "scheme": "bearer"}}},
	}, json.Deterministic(true))
	if err != nil {
		panic(err)
	}
	return text
})

func (op operation) describe(path string, types apischema.Schemas, parameters map[string]object) object {
	var listed []object
	for key := range strings.FieldsSeq(op.parameters) {
		parameter := maps.Clone(parameters[key])
		if strings.Contains(path, fmt.Sprintf("{%s}", parameter["name"])) {
			parameter["in"] = "path"
		}
		listed = append(listed, parameter)
	}
	success := http.StatusOK
	if _, creates := op.body.(api.WebhookEndpoint); creates {
		success = http.StatusCreated
	}
	responses := object{fmt.Sprint(success): content(types, op.summary, op.answer)}
	for _, status := range statuses {
		responses[fmt.Sprint(status)] = object{"$ref": fmt.Sprint("#/components/responses/", status)}
	}
	described := object{"operationId": op.id, "summary": op.summary, "parameters": listed, "responses": responses}
	if op.body != nil {
		body := content(types, "Any other member is an error.", op.body)
		body["required"], described["requestBody"] = true, body
	}
	return described
}

func content(types apischema.Schemas, description string, value any) object {
	return object{"description": description, "content": object{"application/json": object{"schema": types.Of(reflect.TypeOf(value))}}}
}
