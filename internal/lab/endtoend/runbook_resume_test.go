package endtoend

import (
	"strings"
	"testing"
)

// resumeAfterPowerCut reboots every validator's host, of which one loses its disk.
func resumeAfterPowerCut(t *testing.T, book *runbook, validators []*host, reader *host) {
	const step = "Resume the chain"
	epoch := strings.TrimSpace(validators[0].run(book.steps[variables] + `until kestrel status --json --node "$SELF" > status.json; do sleep 0.2; done; jq '.epoch // 0' status.json`))
	cutPower(validators...)
	for _, h := range validators {
		h.start("validator")
	}
	book.follow("Wait for the network", reader)
	cutPower(validators...)
	book.follow("Replace a lost anchor", validators[0])
	startWithoutData(book, validators[1:3]...)
	validators[3].run("rm -r /var/lib/kestrel/validator")
	for _, h := range validators {
		h.start("validator")
	}
	expectExit(t, book, validators[1], "kestrel resume --epoch 0 --data /var/lib/kestrel/validator", "1", "the disks are not of epoch 0")
	expectExit(t, book, validators[1], "kestrel resume --data /var/lib/kestrel/validator --epoch "+epoch, "1", "Add --at-least")
	locked := strings.TrimSpace(reader.run(book.steps[variables] + `kestrel status --json --node "$SELF" > status.json 2> /dev/null || true; jq -e .locked.seq status.json`))
	expectExit(t, book, validators[1], "kestrel resume --data /var/lib/kestrel/validator --at-least 0 --epoch "+epoch, "1", "the operators must sign it")
	book.steps[step] = "EPOCH=" + epoch + " LOCKED=" + locked + "\n" + book.steps[step]
	book.follow(step, validators[1])
	book.follow("Sign an act", validators[1:]...)
	if said := book.follow("Give the order", validators[1])[0]; !strings.HasSuffix(said, "\nThe chain is running.\n") {
		t.Errorf("the command says %q", said)
	}
	book.follow("Wait for the network", reader)
}

func cutPower(validators ...*host) {
	for _, h := range validators {
		h.run("systemctl stop kestrel@validator; rm -r /run/kestrel")
	}
}

// startWithoutData runs each stopped validator for a moment before its data's volume is mounted. Its anchor then no longer proves its disk.
func startWithoutData(book *runbook, validators ...*host) {
	for _, h := range validators {
		h.run(book.steps[variables] + `mv /var/lib/kestrel/validator /var/lib/kestrel/unmounted
			systemctl start kestrel@validator
			until grep -q 'majority is missing\|waiting to be added\|not among' <(kestrel status --node "$SELF" 2>&1); do sleep 0.1; done
			systemctl stop kestrel@validator
			rm -r /var/lib/kestrel/validator /run/kestrel
			mv /var/lib/kestrel/unmounted /var/lib/kestrel/validator`)
	}
}
