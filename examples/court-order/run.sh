#!/usr/bin/env bash
# A court freezes a debtor's account, seizes what is owed, and lifts its freeze. The tax office has a case of its own.
#
#     kestrel devnet --dir /tmp/net
#     examples/court-order/run.sh /tmp/net
set -euo pipefail
net=$(realpath "${1:?name the folder of a running devnet}")
cd "$(mktemp -d)"

new_key() { kestrel key new "$1.key" | awk '/^public key/ { print $3 }'; }

# enact NAME KEY... has each key sign the act in the file NAME, and submits it.
enact() {
	for key in "${@:2}"; do kestrel act sign "$1" --key "$key" --yes > /dev/null; done
	kestrel act submit "$1" 2>&1 | sed '/^the act took effect/d'
}
draft() { kestrel act draft "${@:2}" --out "$1" > /dev/null; }
pay() { kestrel pay --key "$1" --to "$2" --amount "$3" 2>&1 > /dev/null && echo "paid $3"; }
fails() { if "$@"; then exit 1; fi; }

for name in debtor friend court; do new_key "$name" > /dev/null; done
employer=$net/keys/account-0.key
pay "$employer" debtor.key 100

echo "# The operators appoint two compliance keys."
draft appoint compliance "$(new_key officer)" "$(new_key supervisor)"
enact appoint "$net"/keys/operator-{0,1,2}.key

echo "# One key is enough to freeze. The debtor can still be paid, but cannot pay."
draft freeze freeze debtor.key --case "court 17/27"
enact freeze officer.key
fails pay debtor.key friend.key 100
pay "$employer" debtor.key 20

echo "# A second case stops receiving too."
draft tax freeze debtor.key --case "tax 4" --receiving
enact tax supervisor.key
fails pay "$employer" debtor.key 20
kestrel frozen debtor.key

echo "# A seizure needs both keys, and happens once."
draft seize seize debtor.key --case "court 17/27" --amount 70 --to court.key --no-payment
fails enact seize officer.key
enact seize supervisor.key
enact seize

echo "# Closing one case leaves the other."
draft lift unfreeze debtor.key --case "court 17/27"
enact lift officer.key
fails pay debtor.key friend.key 5
draft lift-tax unfreeze debtor.key
enact lift-tax officer.key
pay debtor.key friend.key 5
kestrel frozen debtor.key

echo "# The debtor's statement has it all."
kestrel statement debtor.key | cut -d, -f6,7
