package endtoend

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"kestrel/chain"
)

// successorSteps are the steps of docs/recovery.md that lead to a successor.
var successorSteps = []string{"Draft the end", "End the chain", "Export the successor", "Announce the successor", "Start the successor", "Keep the old history"}

// Validator 1 misses the last payment, and then 2 and 3 are lost.
func TestHalfOfTheValidatorsGoOnInASuccessor(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip(err)
	}
	takeTurn(t)
	clone, book, shop := t.TempDir(), readRunbook(), chain.Address{2}
	hosts, _ := newHosts(t, clone, "v0.example.com", "v1.example.com", "v2.example.com", "v3.example.com", "r0.example.com")
	validators, reader, best, archive := hosts[:4], hosts[4], hosts[0], hosts[3]
	run := func(format string, args ...any) string {
		t.Helper()
		return reader.run(book.steps[variables] + fmt.Sprintf(format, args...))
	}
	expect := func(said, pattern string) {
		t.Helper()
		if !regexp.MustCompile(pattern).MatchString(said) {
			t.Fatalf("want %s in:\n%s", pattern, said)
		}
	}
	run(`printf 'address,balance\n%%s,100\n' "$(kestrel key new payer.key --json | jq -r .address)" > accounts.csv`)
	book.follow("Make a key", validators...)
	book.follow("Make an operator's key", validators...)
	book.follow("Assemble the genesis", hosts...)
	book.follow("Make the first tokens", reader)
	book.follow("Start the validators", validators...)
	book.follow("Begin the chain", best)
	book.follow("Start a read node", reader)
	book.follow("Wait for the network", reader)
	validators[1].stop()
	expect(run(`kestrel request --amount 7 --to %v --node %s > request.txt; kestrel pay "$(head -1 request.txt)" --key payer.key --node %[2]s`, shop, best.url), "final")
	validators[2].stop()
	validators[3].stop()

	// Only validator 0 is told of the end and of the successor. The other nodes must hear from it.
	book.steps[variables] += fmt.Sprintf("A_THIRD_IS_GONE=1 BUCKET=--no-bucket NODES=%s OTHERS=%s KEYS=$(cat v{0,1}.example.com.pub | paste -sd,)\n", best.url, validators[1].url)
	book.follow("Draft the end", reader)
	book.follow("Sign an act", validators[:3]...)
	expect(book.follow("End the chain", reader)[0], "The best folder of side 1 is that of "+best.url+"\n$")
	awaitStatus := func(h *host, text string) {
		run(`until grep -q %q <(kestrel status --node %s 2>&1); do sleep 0.1; done`, text, h.url)
	}
	awaitStatus(reader, "have ended this chain")

	expectExit(t, book, validators[1], `kestrel export worse --genesis /etc/kestrel/genesis --data /var/lib/kestrel/validator --end end.act --validators "$KEYS" --others `+best.url, "3", "would lose payments")
	validators[1].start("validator")
	awaitStatus(validators[1], "have ended this chain")
	id := regexp.MustCompile(`ended chain: (0x\w+)`).FindStringSubmatch(book.follow("Export the successor", best)[0])[1]
	expectExit(t, book, reader, "kestrel reader --genesis successor --data unsigned --seeds $SELF", "78", "0 of the 4 operators have signed")
	book.follow("Sign an act", validators[:3]...)
	awaitStatus(best, "have ended this chain")
	book.follow("Announce the successor", reader)
	awaitStatus(reader, id)

	for _, h := range validators[:2] {
		h.run(`sed -i 's/^peers.*/peers = ["v0.example.com:7500", "v1.example.com:7500"]/' /etc/kestrel/validator.toml`)
	}
	book.follow("Start the successor", validators[:2]...)
	book.follow("Begin the chain", best)
	awaitStatus(best, "  current")
	archive.run("cp -r " + best.dir + "/validator.ended /var/lib/kestrel/reader")
	book.follow("Keep the old history", archive)
	awaitStatus(archive, id)

	pay := fmt.Sprintf("kestrel pay --to %v --amount 1 --key payer.key --node ", shop)
	expect(run("! %s 2>&1", pay+reader.url), "ended")
	expect(run("! %s 2>&1", pay+best.url), "successor")
	adopted := fmt.Sprintf("%s --chain-id %s --parent-node %s", best.url, id, archive.url)
	expect(run("%s", pay+adopted), "final")
	expect(run(`kestrel receipt "$(head -1 request.txt)" --node %s`, adopted), `^final: 7\.00 `)
	run(`kestrel pay "$(head -1 request.txt)" --key payer.key --node %s || true`, adopted) // It must not be paid twice.
	expect(run("kestrel balance %v --prove --node %s", shop, adopted), `^8\.00 `)
	expect(run("kestrel verify --genesis successor --node %s", best.url), "verified")
	for _, step := range successorSteps {
		if !book.followed[step] {
			t.Errorf("nothing tests the commands under %q", step)
		}
	}
}
