package rpc_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport/socket"
)

func TestAGreetingIsAnsweredOnceAndBeforeItIsSent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		limits := socket.Limits{Message: 1 << 20, Backlog: 1 << 20, ReadPatience: time.Minute, WritePatience: time.Minute}
		conn, err := socket.Dial(t.Context(), f.DialContext, f.node.URL, socket.Credentials{}, limits, socket.TextOnly, api.GreetingSubprotocol)
		must(t, err)
		defer conn.Close()
		defer time.AfterFunc(time.Second, conn.Close).Stop()
		expect := func(id int) {
			must(t, conn.Read(func(answer []byte, _ bool) {
				if !strings.Contains(string(answer), fmt.Sprintf(`"id":%d,"result"`, id)) {
					t.Errorf("got %s in place of answer %d", answer, id)
				}
			}))
		}
		expect(1)
		expect(2)
		for _, call := range append(api.Greeting[:], `{"jsonrpc":"2.0","id":3,"method":"kestrel_status"}`) {
			conn.Send(nil, []byte(call))
		}
		expect(3)
	})
}
