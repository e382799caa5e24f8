package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/history"
)

// No validator is at a site with clients. Those of v0 and v1 are at site 2 with r0, and the others at site 3 with r1.
const apartMap = `{"sites": ["a", "b", "c", "d"], "jitter_ms": 2, "validators": [0, 0, 1, 1, 1], "clients": [2, 3, 2, 3],
	"round_trips_ms": [[2, 10, 40, 90], [10, 2, 90, 40], [40, 90, 2, 70], [90, 40, 70, 2]]}`

// A slow machine only lengthens an exchange, so none may be quicker than its distance.
func TestClientsPayForTheirDistanceAlsoWhenTheyMove(t *testing.T) {
	const ms = time.Millisecond
	toValidators := [][]time.Duration{2: {40 * ms, 40 * ms, 90 * ms, 90 * ms, 90 * ms}, 3: {90 * ms, 90 * ms, 40 * ms, 40 * ms, 40 * ms}}
	for _, clients := range []string{"--json-sends", "--clients shipped --go-client-percent 50"} {
		t.Run(clients, func(t *testing.T) {
			takeTurn(t)
			dir := t.TempDir()
			path := filepath.Join(dir, "history")
			// Every wallet is at site 2, and must turn to site 1 for the last two seconds. Its shop must turn to site 3.
			trace := "at_us,payer,payee,amount,validator,purchase\n"
			for i := range 100 {
				trace += fmt.Sprintf("%d,%d,%d,1,%d,%d\n", i*50_000, i, 100+i, i%2, i)
			}
			write(t, dir, "trace.csv", trace)
			scenario := write(t, dir, "scenario.json", `{"readers": 2, "accounts": 200, "trace": "trace.csv",
				"faults": [{"at": "3s", "do": "kill", "target": "region:0"}, {"at": "3s", "do": "kill", "target": "readers:0"}]}`)
			output := run(t, append(strings.Fields("bench --json "+clients), "--map", write(t, dir, "map.json", apartMap), "--scenario", scenario, "--history", path)...)
			r := soundReport(t, output)
			if got := fmt.Sprint(r.Faults[0].Nodes); got != "[v0 v1]" || len(r.Sites) != 1 || r.Sites[0].Site != 2 || r.Sites[0].Provisional.P50 == nil {
				t.Errorf("got %s", output)
			}

			file := must(os.Open(path))
			defer file.Close()
			crossed := map[time.Duration]int{}
			expect := func(e history.Exchange, distance time.Duration) {
				if !e.Far || e.Answered.Sub(e.Asked) < distance {
					t.Errorf("%+v should have crossed a distance of %s", e, distance)
				}
			}
			for record, err := range history.Read(file, history.KindSend, history.KindSubscribed) {
				switch record := must(record, err).(type) {
				case *history.Send:
					if !record.Invalid && record.Reply != nil {
						distance := toValidators[2][record.Lane]
						expect(record.Exchange, distance)
						crossed[distance]++
					}
				case *history.Subscribed:
					// After a pause of the machine, a shop may try a validator too.
					if number, ok := strings.CutPrefix(record.Node, "v"); ok {
						expect(record.Exchange, toValidators[record.ClientSite][must(strconv.Atoi(number))])
					} else if record.Far {
						expect(record.Exchange, 70*ms)
						crossed[70*ms]++
					}
				}
			}
			if len(crossed) != 3 {
				t.Errorf("some way was never taken: %v", crossed)
			}
		})
	}
}

// The validators are all at one site, and the clients and their read node at the other, which is squeezed.
// Little else leaves that site, so only the link itself can hold the wallets' sends back.
func TestWalletsBehindASqueezedLinkShareIt(t *testing.T) {
	takeTurn(t)
	dir := t.TempDir()
	places := write(t, dir, "map.json", `{"sites": ["a", "b"], "round_trips_ms": [[0, 0], [0, 0]], "validators": [0, 0, 0], "clients": [1, 1]}`)
	scenario := write(t, dir, "scenario.json", `{"readers": 1, "accounts": 1000, "rate": 300, "duration": "3s",
		"faults": [{"at": "0s", "do": "squeeze", "target": "region:1", "mbit": 0.2, "for": "3s"}]}`)
	path := filepath.Join(dir, "history")
	soundReport(t, run(t, "bench", "--json", "--seed", "1", "--map", places, "--scenario", scenario, "--history", path))

	file := must(os.Open(path))
	defer file.Close()
	var answered []time.Time
	var squeeze *history.Fault
	for record, err := range history.Read(file, history.KindSend, history.KindFault) {
		if send, ok := must(record, err).(*history.Send); !ok {
			squeeze = record.(*history.Fault)
		} else if send.Far && send.Reply != nil {
			answered = append(answered, send.Answered)
		}
	}
	through := 0
	for _, at := range answered {
		if at.After(squeeze.From.Add(500*time.Millisecond)) && at.Before(squeeze.Until) {
			through++
		}
	}
	// A payment's key, payee and signature alone take 116 bytes.
	if most := int(squeeze.Until.Sub(squeeze.From).Seconds() * 0.2e6 / 8 / 116); through > most {
		t.Errorf("%d sends crossed a link with room for %d", through, most)
	}
}

func TestAMapGivesADevnetItsValidators(t *testing.T) {
	takeTurn(t)
	places := write(t, t.TempDir(), "map.json", `{"sites": ["a", "b"], "round_trips_ms": [[2, 10], [10, 2]], "validators": [0, 1, 1], "clients": [0, 1]}`)
	d := startDevnet(t, "--map", places, "--accounts", "1000", "--no-index")
	if len(d.Validators) != 3 {
		t.Fatalf("it has the validators %v", d.Validators)
	}
	output := run(t, "load", "--map", places, "--validators", strings.Join(d.Validators, ","), "--readers", strings.Join(d.Readers, ","),
		"--rate", "50", "--duration", "1s", "--seed", "1", "--json")
	if r := soundReport(t, output); len(r.Sites) != 2 {
		t.Errorf("got %s", output)
	}
	bench := command(t, "bench", "--map", places, "--validators", "4")
	bench.Stderr = nil
	if output, err := bench.CombinedOutput(); err == nil || !strings.Contains(string(output), "the map places 3 validators") {
		t.Errorf("with another number of validators, a bench ended with %v:\n%s", err, output)
	}
}
