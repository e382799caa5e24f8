package endtoend

import (
	"fmt"
	"strings"
	"testing"

	"kestrel/chain"
)

// expectExit runs a command that must end with a code, and print the words.
func expectExit(t *testing.T, book *runbook, h *host, command, code, words string) {
	t.Helper()
	output := h.run(book.steps[variables] + "code=0; " + command + ` 2>&1 || code=$?; echo "exit $code"`)
	if !strings.HasSuffix(output, "exit "+code+"\n") || !strings.Contains(output, words) {
		t.Errorf("%s printed %q, want %q and exit %s", command, output, words, code)
	}
}

// approve has the operators of these hosts sign the act that was drafted last, and submits it.
func approve(book *runbook, operators ...*host) (printed string) {
	book.follow("Sign an act", operators...)
	return book.follow("Submit an act", operators[0])[0]
}

// manageMoney takes an issuer from its first cap to the theft of its key. The operators at its end are the first three.
func manageMoney(t *testing.T, book *runbook, operators []*host, issuer *host) {
	const submit = `kestrel act submit --node "$VALIDATORS" `
	book.follow("Make an issuer's key", issuer)
	book.follow("Draft an act", issuer)
	expectExit(t, book, operators[0], "echo no | kestrel act sign change.act --key /mnt/offline/operator.key", "1", "nothing was signed")
	if shown := book.follow("Sign an act", operators[0])[0]; !strings.Contains(shown, "issue money, up to 1000000.00 EUR outstanding") {
		t.Errorf("the signer was shown %q", shown)
	}
	expectExit(t, book, issuer, submit+"signed-v0.example.com.act", "3", "1 of the 4 operators have signed it, and it needs 3")
	approve(book, operators[2:]...)
	expectExit(t, book, issuer, "cp approved-*.act first-cap.act; "+submit+"first-cap.act", "0", "had already taken effect")

	book.follow("Issue and redeem", issuer)
	expectExit(t, book, issuer, submit+"wire-1001.act", "0", "had already taken effect")
	expectExit(t, book, issuer, `kestrel act draft issue 1 --issuer /etc/kestrel/issuer.key --out wire-1001.act --node "$VALIDATORS"`, "1", "exists")

	book.follow("Replace the operators", issuer)
	approve(book, operators[1:]...)
	book.follow("A stolen issuer's key", issuer)
	book.follow("Sign an act", operators[3])
	expectExit(t, book, issuer, "mv signed-v3.example.com.act former.act; "+submit+"former.act", "3", "is not an operator's")
	expectExit(t, book, issuer, "cp first-cap.act signed-late.act; { "+book.steps["Submit an act"]+"}", "1", "two different acts")
	issuer.run("rm signed-late.act")
	supply := fmt.Sprintf("%v EUR, of which %v", tillFunds+3800*chain.Unit, tillFunds)
	if state := approve(book, operators[:3]...); !strings.Contains(state, supply) || !strings.Contains(state, "3800.00 outstanding, under a cap of 0.00") {
		t.Errorf("the state is %s", state)
	}
	expectExit(t, book, issuer, submit+"first-cap.act", "0", "had already taken effect")
	issuer.run(book.steps[variables] + `kestrel act draft issue 1 --issuer /etc/kestrel/issuer.key --out theft.act --node "$VALIDATORS"
		kestrel act sign theft.act --key /etc/kestrel/issuer.key --yes`)
	expectExit(t, book, issuer, submit+"theft.act", "3", "exceed the cap")
}

// awaitUpstream needs a read node's token on its link, and on its calls upstream, since only validators hold sub-blocks.
const awaitUpstream = `until kestrel status --node "$SELF" && curl -s --cacert "$KESTREL_CA" -H "Authorization: Bearer $(cat staff.token)" "$SELF" \
	-d '{"jsonrpc":"2.0","id":1,"method":"kestrel_block","params":{"sub_blocks":true}}' | jq -e .result; do sleep 0.2; done`

func replaceNodeToken(book *runbook, validators []*host, reader *host) {
	handOut := func(until string) {
		for _, h := range validators {
			h.run(book.steps[variables] + `cp -r groups /etc/kestrel/; cp access.toml /etc/kestrel/access.new; mv /etc/kestrel/access.new /etc/kestrel/access.toml
				until ` + until + `; do sleep 0.2; done`)
		}
	}
	const isKnown = `kestrel balance "$SHOP" --node "$SELF" --node-token `
	reader.run(`kestrel token new r0-new.token --name "r0, anew" --follower --rate 500000 >> access.toml`)
	handOut(isKnown + "r0-new.token")
	book.follow("Replace a node's token", reader)
	reader.run(`awk -v RS= -v ORS='\n\n' '!/name = .r0\.example\.com.\n/' access.toml > access.new && mv access.new access.toml`)
	handOut("{ " + isKnown + `r0.token 2>&1 || true; } | grep "does not know the token"`)
	reader.run(book.steps[variables] + awaitUpstream)
}

func keepStrangersOut(t *testing.T, book *runbook, validator, reader *host) {
	const stranger, curl = "KESTREL_NODE_TOKEN= ", `curl -s --cacert "$KESTREL_CA" `
	for _, h := range []*host{validator, reader} {
		expectExit(t, book, h, stranger+`kestrel balance "$SHOP" --node "$SELF"`, "1", "is private")
		expectExit(t, book, h, stranger+`kestrel watch "$SHOP" --node "$SELF"`, "1", "--read-key")
		expectExit(t, book, h, stranger+`kestrel balance payer.key --node "$SELF"`, "0", "final")
		expectExit(t, book, h, curl+`"$SELF/relay"`, "0", "this node needs a token")
	}
	expectExit(t, book, reader, `kestrel balance "$SHOP" --node "$SELF" --node-token shop.token`, "0", "final")
	expectExit(t, book, reader, curl+`-H "Authorization: Bearer $(cat shop.token)" "$SELF/relay"`, "0", "limited to some accounts")
	expectExit(t, book, reader, curl+`-H "Authorization: Bearer $(cat staff.token)" "$SELF/relay"`, "0", "not for a follower")
	reader.run(book.steps[variables] + awaitUpstream)
	validator.run(book.steps[variables] + `sed -i /^open-to/d /etc/kestrel/validator.toml
		cp -r access.toml groups /etc/kestrel/
		systemctl restart kestrel@validator
		until kestrel status --node "$SELF"; do sleep 0.2; done`)
	expectExit(t, book, validator, stranger+`kestrel governance --node "$SELF"`, "1", "this node needs a token")
	validator.run(book.steps[variables] + `until kestrel balance "$SHOP" --node "$SELF" --node-token shop.token; do sleep 0.2; done`)
	for _, h := range []*host{validator, reader} {
		book.follow("Withdraw a token", h)
		h.run("cmp access.toml /etc/kestrel/access.toml") // Otherwise the next file that is handed out brings the token back.
		expectExit(t, book, h, `kestrel balance "$SHOP" --node "$SELF" --node-token shop.token`, "1", "does not know the token")
		h.run(book.steps[variables] + `until kestrel balance "$SHOP" --node "$SELF"; do sleep 0.2; done`)
	}
}
