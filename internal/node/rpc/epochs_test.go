package rpc_test

import (
	"net/http"
	"runtime"
	"strings"
	"testing"

	"kestrel/internal/node/rpc"
)

// In JSON, three bytes can stand for a whole header. This test is not parallel, because it counts the process's allocations.
func TestARestartRequestTakesLittleMoreMemoryThanItsSize(t *testing.T) {
	f := newFixture(t, rpc.Limits{})
	request := `{"jsonrpc":"2.0","id":1,"method":"kestrel_restart","params":{"proofs":[{"headers":[{}` + strings.Repeat(",{}", 340_000) + `]}]}}`
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, answer := f.http(http.MethodPost, "/", request)
	runtime.ReadMemStats(&after)
	equal(t, strings.Contains(answer, `"error"`), true)
	if taken := after.TotalAlloc - before.TotalAlloc; taken > 32*uint64(len(request)) {
		t.Errorf("a request of %d bytes made the node allocate %d", len(request), taken)
	}
}
