package endtoend

import (
	"strings"
	"testing"
)

// expectValidators waits until a host's node has verified a committee that is described with these words.
func expectValidators(book *runbook, h *host, words string) {
	h.run(book.steps[variables] + `until kestrel validators --node "$SELF" | tee validators.txt && grep -F "` + words + `" validators.txt; do sleep 0.2; done`)
}

func replaceKey(t *testing.T, book *runbook, validators []*host, reader *host) {
	if shown := book.follow("Replace a validator's key", validators[1])[0]; !strings.Contains(shown, "Replace the key of validator 1 with 0x") {
		t.Errorf("the draft says %q", shown)
	}
	expectExit(t, book, validators[1], `kestrel key retire /etc/kestrel/validator.key --node "$SELF"`, "6", "nothing was changed")
	approve(book, validators[:3]...)
	book.follow("Retire the old key", validators[1])
	expectValidators(book, reader, "$(cat next-v1.example.com.pub)")
	book.follow("Restart a validator", validators[1])
}

// changeValidators adds, removes and moves validators of the running chain. It ends with the same four.
func changeValidators(book *runbook, validators []*host, joiner, reader *host) {
	operators := validators[:3]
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

// rebuildAfterTheft removes a validator, and at once adds it again with a new key.
func rebuildAfterTheft(book *runbook, validators []*host, reader *host) {
	book.follow("Remove the stolen key", reader)
	approve(book, validators[:3]...)
	book.follow("Rebuild its host", validators[3])
	approve(book, validators[:3]...)
	book.follow("Wait for the network", reader)
	expectValidators(book, reader, "$(cat next-v3.example.com.pub)")
	reader.run(book.steps[variables] + `until kestrel verify --genesis /etc/kestrel/genesis --node https://v0.example.com:7400; do [ $? = 1 ]; sleep 0.2; done`) // 1 is for a node that is stale just then
}
