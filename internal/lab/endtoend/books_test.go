package endtoend

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestARunningChainAdoptsASmallestUnitAndStrandsNoOddBalance(t *testing.T) {
	takeTurn(t)
	network := startDevnet(t, "--validators", "1", "--readers", "1")
	words := strings.NewReplacer("KEYS", filepath.Join(network.Dir, "keys"), "ACT", filepath.Join(t.TempDir(), "unit"), "NODE", "--node="+network.Readers[0])
	const there, back = "pay NODE --key KEYS/account-0.key --to KEYS/account-1.key --amount ", "pay NODE --key KEYS/account-1.key --to KEYS/account-0.key --amount "
	operators, _ := filepath.Glob(words.Replace("KEYS/operator-*.key"))
	steps := [][2]string{{there + "0.000003", "final"}, {"act draft unit 0.01 --out ACT NODE", "multiple of 0.01 XTS"}}
	for _, key := range operators {
		steps = append(steps, [2]string{"act sign ACT --yes --key " + key, ""})
	}
	for _, step := range append(steps, [][2]string{
		{"act submit ACT NODE", "took effect"},
		{there + "0.000001 --json", "odd_amount"},
		{there + "1 --split KEYS/account-2.key=0.005 --json", "odd_amount"},
		{there + "0.01", "final"},
		{back + "1000.010003", "final"},
		{"balance KEYS/account-0.key --prove NODE", "2000.00 XTS"},
	}...) {
		if output, err := command(t, strings.Fields(words.Replace(step[0]))...).Output(); !strings.Contains(string(output), step[1]) {
			t.Fatalf("%s: %v\n%s", step[0], err, output)
		}
	}
	const odd = "0.001 is not a multiple of the currency's smallest unit, 0.01"
	for price, want := range map[string]string{"0.01": "kestrel:", "0.001": odd, "1 --split KEYS/account-2.key=0.001": odd} {
		request := command(t, strings.Fields(words.Replace("request NODE --to KEYS/account-1.key --amount "+price))...)
		request.Stderr = nil
		if output, err := request.CombinedOutput(); !strings.Contains(string(output), want) || (err != nil) != (want == odd) {
			t.Errorf("a request for %s: %v\n%s", price, err, output)
		}
	}
}

func TestAGroupsStatementsBesideNodesOfThePreviousRelease(t *testing.T) {
	old := command(t, "devnet", "--json", "--validators", "1", "--readers", "1")
	old.Path = previousRelease(t)
	takeTurn(t)
	var network devnet
	if err := json.Unmarshal([]byte(start(t, old, "{")), &network); err != nil {
		t.Fatal(err)
	}
	dir, shop, idle := t.TempDir(), "0x"+strings.Repeat("1", 40), "0x"+strings.Repeat("2", 40)
	write(t, dir, "acme.csv", fmt.Sprintf("address\n%s\n%s\n", shop, idle))
	run(t, "pay", "--key", filepath.Join(network.Dir, "keys", "account-0.key"), "--to", shop, "--amount", "7", "--node", network.Readers[0])
	serving := command(t, "index", "--listen", "127.0.0.1:0", "--groups", dir, "--node", network.Readers[0])
	serving.Dir, serving.Path, serving.Args = dir, "/bin/sh", append([]string{"sh", "-c", `exec "$@" 2>&1`, "sh"}, serving.Args...)
	index := regexp.MustCompile(`http://\S+`).FindString(start(t, serving, "serving"))
	var rows string
	for began := time.Now(); !strings.Contains(rows, ",payment,") && time.Since(began) < 2*time.Minute; { // A current index may not have the payment as final yet.
		rows = run(t, "statement", "--group", "acme", "--index", index, "--timeout", "2m")
	}
	if !regexp.MustCompile(`(?s)opening,0.00.*payment,7.00.*closing,7.00.*opening,0.00.*closing,0.00`).MatchString(rows) {
		t.Error(rows)
	}
}
