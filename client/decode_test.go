package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// hostileNode answers the first call on a WebSocket, or any plain request, with the text.
func hostileNode(t *testing.T, text []byte) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Upgrade") == "" {
			_, _ = w.Write(text)
			return
		}
		socket, err := websocket.Accept(w, request, nil)
		if err != nil {
			return
		}
		defer func() { _ = socket.CloseNow() }()
		_, _, _ = socket.Read(t.Context())
		_ = socket.Write(t.Context(), websocket.MessageText, text)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAShortAnswerCannotDecodeIntoMuchMemory(t *testing.T) {
	askNode := func(t *testing.T, url string) error {
		conn, err := client.Dial(t.Context(), url)
		must(t, err)
		defer conn.Close()
		return conn.Call(t.Context(), api.MethodBlock, nil, new(api.Block))
	}
	askIndex := func(t *testing.T, url string) error {
		_, err := (&client.Index{URL: url}).History(t.Context(), chain.Address{}, client.HistoryQuery{})
		return err
	}
	for name, test := range map[string]struct {
		format string
		ask    func(*testing.T, string) error
	}{
		"an event":        {`{"params":{"event":{"receipts":[%s]}}}`, askNode},
		"a result":        {`{"id":1,"result":{"partials":[{"receipts":[%s]}]}}`, askNode},
		"an index's page": {`{"payments":[%s]}`, askIndex},
	} {
		for _, element := range []string{"{}", "null", `{"amount":"1"}`} {
			t.Run(name+" of "+element, func(t *testing.T) {
				text := fmt.Appendf(nil, test.format, strings.Repeat(element+",", 3<<20/(len(element)+1))+element)
				url := hostileNode(t, text)
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				err := test.ask(t, url)
				runtime.ReadMemStats(&after)
				if taken := (after.TotalAlloc - before.TotalAlloc) >> 20; err == nil || taken > 64 {
					t.Errorf("3 MiB of text took %d MiB, and gave the error %v", taken, err)
				}
			})
		}
	}
}

// A payer chooses the reference, and must not be able to make a true event look hostile.
func TestTheLargestTrueEventsDecode(t *testing.T) {
	for _, reference := range []string{"", strings.Repeat("{", chain.MaxReference)} {
		sent := api.Event{Type: api.EventPartial, Receipts: make([]api.Receipt, chain.MaxPartialPayments)}
		for i := range sent.Receipts {
			sent.Receipts[i].Outcome, sent.Receipts[i].Reference = chain.Paid, reference
		}
		text, err := json.Marshal(sent)
		var got api.Event
		if err = errors.Join(err, client.Decode(text, &got)); err != nil || len(got.Receipts) != len(sent.Receipts) {
			t.Errorf("with the reference %q: %d receipts, %v", reference, len(got.Receipts), err)
		}
	}
}
