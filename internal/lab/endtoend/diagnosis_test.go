package endtoend

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	lab "kestrel/internal/lab/devnet"
)

// Only real processes can be killed and frozen, and the two differ only in what the kernel does with their sockets.
func TestAHaltCanBeDiagnosedFromLogsAndMetrics(t *testing.T) {
	takeTurn(t)
	network := must(lab.Start(t.Context(), lab.Config{Program: program, Dir: t.TempDir(), Validators: 5, Readers: 1, Accounts: 2, Balance: chain.Unit}))
	defer network.Halt()
	v, reader := network.Validators, network.Readers[0]
	logOf := func(node *lab.Node) func() string {
		return func() string { return string(must(os.ReadFile(network.Path("logs/" + node.Name + ".log")))) }
	}
	metrics := func() string { return get(t, http.DefaultClient, v[2].URL+"/metrics") }
	expect := func(read func() string, patterns ...string) {
		t.Helper()
		for _, pattern := range patterns {
			for deadline := time.Now().Add(time.Minute); !regexp.MustCompile(pattern).MatchString(read()); time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("nothing matches %q in\n%s", pattern, read())
				}
			}
		}
	}

	if err := errors.Join(network.Kill(v[0]), network.Pause(v[3]), network.Isolate(v[4])); err != nil {
		t.Fatal(err)
	}
	expect(logOf(v[2]), `ERROR msg="no new final block.*in touch with only 2 of 5 validators, and the chain needs 3 \(.*0`,
		`validators are down.* peers="0 at 127`, `validators are frozen.* peers="3 at 127`, `validators are silent.*4 at 127`)
	expect(logOf(reader), `ERROR msg="no new final block.* linked_to=`)
	expect(metrics, `peer="0",state="down"} 1`, `peer="1",state="healthy"} 1`, `peer="3",state="frozen"} 1`, `peer="4",state="silent"} 1`,
		`kestrel_peer_up{peer="3"} 0`, `kestrel_peer_round_trip_seconds{peer="1"}`)
	if strings.Contains(metrics(), `kestrel_peer_round_trip_seconds{peer="3"}`) {
		t.Error("a frozen validator still has a round trip")
	}

	if err := errors.Join(network.Resume(v[3]), network.Heal(v[4])); err != nil {
		t.Fatal(err)
	}
	expect(logOf(v[2]), `blocks become final again`, `validators are healthy again.*3 at 127`, `validators are healthy again.*4 at 127`)
	expect(logOf(reader), `blocks become final again`)
	expect(logOf(v[3]), `this process did not run`)
}
