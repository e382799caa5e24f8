package endtoend

import (
	"strings"
	"testing"
	"time"
)

// expectValidators waits until a host's node has verified a committee that is described with these words.
func expectValidators(book *runbook, h *host, words string) {
	h.run(book.steps[variables] + `until kestrel validators --node "$SELF" | tee validators.txt && grep -F "` + words + `" validators.txt; do sleep 0.2; done`)
}

// changeValidators re-keys, adds, removes and moves validators of the running chain. It ends with the same four.
func changeValidators(t *testing.T, book *runbook, validators []*host, joiner, reader *host) {
	operators := validators[:3]
	if shown := book.follow("Replace a validator's key", validators[1])[0]; !strings.Contains(shown, "Replace the key of validator 1 with 0x") {
		t.Errorf("the draft says %q", shown)
	}
	expectExit(t, book, validators[1], `kestrel key retire /etc/kestrel/validator.key --node "$SELF"`, "6", "nothing was changed")
	approve(book, operators...)
	book.follow("Retire the old key", validators[1])
	expectValidators(book, reader, "$(cat next-v1.example.com.pub)")
	book.follow("Restart a validator", validators[1])

	book.follow("Make a key", joiner)
	book.follow("Assemble the genesis", joiner)
	book.follow("Add a validator", joiner)
	joiner.run(book.steps[variables] + `until grep "waiting to be added" <(kestrel status --node "$SELF"); do sleep 0.2; done`)
	approve(book, operators...)
	book.follow("Wait for the new validator", joiner)
	expectValidators(book, reader, "5 validators")

	book.follow("Remove a validator", joiner)
	approve(book, operators...)
	book.follow("Shut a removed validator down", joiner)
	expectValidators(book, reader, "4 validators")

	book.follow("Change a validator's address", reader)
	approve(book, operators...)
	validators[3].run(`sed -i 's/^peer-listen.*/peer-listen = "v4.example.com:7500"/' /etc/kestrel/validator.toml`)
	book.follow("Restart a validator", validators[3])
	book.follow("Wait for the network", reader)
}

// restartAfterTheft removes a validator from a chain that stands still, and adds it again with a new key.
func restartAfterTheft(t *testing.T, book *runbook, validators []*host, reader *host) {
	book.follow("Make new keys for the stolen ones", validators[3])
	cutPower(validators[:3]...)
	startWithoutData(book, validators[:3]...) // The chain then waits for that seat.
	for _, h := range validators {
		h.markerLifetime = 5 * time.Second
	}
	for _, h := range validators[:3] {
		h.start("validator")
	}
	time.Sleep(validators[0].markerLifetime + 2*time.Second)
	book.steps["Draft a restart"] = "EPOCH=4 GIVE_UP_HISTORY=1\n" + book.steps["Draft a restart"]
	book.follow("Draft a restart", reader)
	if shown := book.follow("Sign an act", validators[:3]...)[0]; !strings.Contains(shown, "RESTART THE CHAIN after partial block") {
		t.Errorf("the signer was shown %q", shown)
	}
	book.follow("Submit a restart", reader)
	validators[3].run(`sed -i 's/^peer-listen.*/peer-listen = "v3.example.com:7500"/' /etc/kestrel/validator.toml`) // it had moved
	book.follow("Start the rebuilt validators", validators[3])
	time.Sleep(validators[3].markerLifetime + 2*time.Second) // No change is taken for so long after a cold start.
	book.follow("Add the removed validator again", reader)
	approve(book, validators[:3]...)
	book.follow("Wait for the network", reader)
	if status := reader.run(book.steps[variables] + `until kestrel status --node "$SELF"; do sleep 0.2; done`); !strings.Contains(status, "the operators restarted the chain in epoch 12") {
		t.Errorf("the read node's status is %q", status)
	}
	if log := validators[0].log(); !strings.Contains(log, "the operators have restarted the chain") {
		t.Error("a validator did not log the restart")
	}
	reader.run(book.steps[variables] + `until kestrel verify --genesis /etc/kestrel/genesis --node https://v0.example.com:7400; do [ $? = 1 ]; sleep 0.2; done`) // 1 is for a node that is stale just then
	for _, h := range validators {
		h.markerLifetime = 0
	}
}
