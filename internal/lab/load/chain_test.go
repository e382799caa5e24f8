package load

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/realclock"
)

// archiveRefusing is a validator with four final blocks, which answers the first request for the second with an error.
func archiveRefusing(t *testing.T, code api.Code) Endpoint {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(w, request, nil)
		if err != nil {
			return
		}
		defer func() { _ = socket.CloseNow() }()
		for refused := false; ; {
			var call struct {
				ID     uint64          `json:"id"`
				Method string          `json:"method"`
				Params api.BlockParams `json:"params"`
			}
			if wsjson.Read(t.Context(), socket, &call) != nil {
				return
			}
			answer := map[string]any{"id": call.ID}
			switch {
			case call.Method == api.MethodStatus:
				answer["result"] = map[string]any{"final": chain.Position{Block: 4}}
			case call.Params.Number == 2 && !refused:
				answer["error"], refused = api.Errorf(code, "not this one"), true
			default:
				answer["result"] = map[string]any{"level": chain.Final}
			}
			_ = wsjson.Write(t.Context(), socket, answer)
		}
	}))
	t.Cleanup(server.Close)
	return Endpoint{Name: "v0", URL: server.URL}
}

func TestACopyOfTheChainGoesOnPastBlocksThatTheValidatorLacks(t *testing.T) {
	realclock.Need()
	network := chaintest.NewNetwork(1, 1, 0).Genesis.Network
	for code, want := range map[api.Code][]uint64{api.CodePruned: {1, 3, 4}, api.CodeRateLimited: {1, 2, 3, 4}, api.CodeInternal: {1}} {
		blocks, err := SaveChain(t.Context(), io.Discard, network, nil, archiveRefusing(t, code))
		if !slices.Equal(blocks, want) || (err != nil) != (code == api.CodeInternal) {
			t.Errorf("after error %d it has blocks %v, and says %v", code, blocks, err)
		}
	}
}
