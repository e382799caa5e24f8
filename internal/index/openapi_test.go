package index_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/httpapi"
)

// A description is an index's OpenAPI document, against which it checks each answer.
type description struct {
	*service
	Paths    map[string]map[string]*describedOperation
	compiler *jsonschema.Compiler
}

type describedOperation struct {
	OperationID string
	Parameters  []struct {
		Name, In string
		Required bool
		Schema   struct{ Enum []string }
	}
}

func describe(s *service) *description {
	_, text := s.raw("GET /v1/openapi.json", "")
	d := &description{service: s, compiler: jsonschema.NewCompiler()}
	must(0, json.Unmarshal([]byte(text), d))
	// Closing the objects makes a member that the document lacks an error.
	closed := strings.ReplaceAll(text, `"type":"object"`, `"type":"object","additionalProperties":false`)
	must(0, d.compiler.AddResource("openapi.json", must(jsonschema.UnmarshalJSON(strings.NewReader(closed)))))
	return d
}

func (d *description) validate(pointer, text string) {
	schema := must(d.compiler.Compile("openapi.json#" + pointer + "/content/application~1json/schema"))
	if err := schema.Validate(must(jsonschema.UnmarshalJSON(strings.NewReader(text)))); err != nil {
		d.f.t.Errorf("%v\nin %s", err, text)
	}
}

// call checks the body and the answer, and returns the parameter that was refused, if any.
func (d *description) call(method, path string, values map[string]string, body string) (status int, refused string) {
	pointer, query := "/paths/"+url.PathEscape(strings.ReplaceAll(path, "/", "~1"))+"/"+strings.ToLower(method), url.Values{}
	for name, value := range values {
		if filled := strings.Replace(path, "{"+name+"}", value, 1); filled != path {
			path = filled
		} else {
			query.Set(name, value)
		}
	}
	if body != "" {
		d.validate(pointer+"/requestBody", body)
	}
	var text string
	eventually(d.f.t, path+" is available", func() bool {
		status, text = d.raw(method+" "+path+"?"+query.Encode()+" "+body, token)
		return status != http.StatusServiceUnavailable
	})
	if status < http.StatusBadRequest {
		d.validate(fmt.Sprint(pointer, "/responses/", status), text)
		return status, ""
	}
	d.validate(fmt.Sprint("/components/responses/", status), text)
	var failure api.IndexFailure
	must(0, json.Unmarshal([]byte(text), &failure))
	return status, failure.Error.Parameter
}

// exercise checks that an operation takes just the parameters that it lists, and needs just those that it requires.
func (d *description) exercise(method, path string, op *describedOperation, samples map[string]string, body string) {
	t, required, unlisted := d.f.t, map[string]string{}, maps.Clone(samples)
	for _, p := range op.Parameters {
		if delete(unlisted, p.Name); p.Required {
			required[p.Name] = samples[p.Name]
		}
	}
	with := func(name, value string) (refused bool) {
		values := maps.Clone(required)
		if values[name] = value; value == "" {
			delete(values, name)
		}
		_, blamed := d.call(method, path, values, body)
		return blamed == name
	}
	if status, _ := d.call(method, path, required, body); status >= http.StatusBadRequest {
		t.Errorf("%s answers %d", op.OperationID, status)
	}
	for _, p := range op.Parameters {
		for _, value := range append(p.Schema.Enum, samples[p.Name]) {
			if value == "" || with(p.Name, value) {
				t.Errorf("%s refuses %s=%s", op.OperationID, p.Name, value)
			}
		}
		if p.Required && p.In == "query" && !with(p.Name, "") {
			t.Errorf("%s does not need %s", op.OperationID, p.Name)
		}
	}
	for name, value := range unlisted {
		if !with(name, value) {
			t.Errorf("%s takes %s, but does not list it", op.OperationID, name)
		}
	}
}

func TestTheOpenAPIDocumentDescribesEveryRouteAndItsRealAnswers(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("staff", restaurant, waiter)
		s := f.start(b.withGroups).catchUp()
		hook := func() string {
			r := f.newReceiver()
			s.addEndpoint(r, f.Address(restaurant), chain.Final)
			return r.endpoint.ID
		}
		kept, spare := hook(), hook()
		b.trade()
		hold, own := f.tab("open", 1000), f.Purchase(guest, guest, 0)
		request := chain.Request{ChainID: f.Genesis.Network.ID, Payee: hold.Payee, Amount: 7, Expiry: hold.Expiry, Salt: chain.Salt{1}}
		sale := request.Purchase(hold.Payer)
		own.Reference = ""
		f.node.Finalize(hold, f.captureOf(hold, 30, true), sale, b.refundOf(sale, restaurant, 1), must(own.WithKeyChange(chain.KeyChange{
			Action: chain.AuthorizeKey, Key: f.Address(stranger), Grant: chain.Grant{Rights: chain.MayPay, Budget: 5, Period: chain.Monthly},
		})))
		d := describe(s.catchUp())
		if len(get[api.Keys](s, "/v1/accounts/%v/keys", hold.Payer).Keys) != 2 {
			t.Fatal("the key was not authorized")
		}

		common := map[string]string{
			"account": hold.Payer.String(), "chain_id": request.ChainID.String(), "direction": "in", "from": "2020-01-09", "to": "2020-01-11", "group": "staff",
			"id": f.ID(sale).String(), "level": "final", "limit": "1", "part": "false", "month": "2020-01", "not_before": "1", "number": "2", "order": "asc", "outcome": "any",
			"page": "200000", "payee": hold.Payee.String(), "q": f.ID(hold).String(), "reference": "open", "state": "failed", "tz": "Europe/Berlin", "uri": request.String(),
		}
		particular := map[string]map[string]string{
			"hold": {"id": f.ID(hold).String()}, "groupStatements": {"page": hold.Payee.String()},
			"deleteWebhook": {"id": spare}, "webhookMessages": {"id": kept}, "replayWebhooks": {"id": kept},
		}
		bodies := map[string]string{
			"createWebhook": fmt.Sprintf(`{"url": "http://127.0.0.1:1/", "account": "%v"}`, f.Address(waiter)),
			"watchRequest":  fmt.Sprintf(`{"uri": %q}`, request.String()), "replayWebhooks": `{"from": 0}`,
		}
		for _, pattern := range httpapi.Patterns() {
			method, path, _ := strings.Cut(pattern, " ")
			op := d.Paths[path][strings.ToLower(method)]
			if delete(d.Paths[path], strings.ToLower(method)); op != nil {
				samples := maps.Clone(common)
				maps.Copy(samples, particular[op.OperationID])
				d.exercise(method, path, op, samples, bodies[op.OperationID])
			} else if strings.HasPrefix(path, "/v1/") && path != "/v1/" && path != "/v1/openapi.json" {
				t.Errorf("httpapi/openapi.go does not describe %s", pattern)
			}
		}
		for path, left := range d.Paths {
			if len(left) > 0 {
				t.Errorf("%s is described, but is no route", path)
			}
		}
	})
}
