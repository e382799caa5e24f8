#!/usr/bin/env bash
# A till may refund 50 a day. Its key is stolen, and the shop loses no more than that.
#
#     kestrel devnet --dir /tmp/net
#     examples/stolen-till-key/run.sh /tmp/net
set -euo pipefail
bank=$(realpath "${1:?name the folder of a running devnet}")/keys/account-0.key
cd "$(mktemp -d)"

# pay ARGUMENT... says how a payment ended. A key without authority makes the command exit with 9.
pay() { kestrel pay --wait locked "$@" 2>&1 > /dev/null && echo paid || [ $? = 9 ]; }

refund() { kestrel refund "$1" --key till.key --from shop.key --amount "$2" --reference "$3" 2>&1 || [ $? = 9 ]; }

for name in shop till thief; do kestrel key new $name.key > /dev/null; done
sale=$(kestrel pay --key "$bank" --to shop.key --amount 200 | awk '/^Purchase/ { print $2 }')

echo "# The shop's own key stays in the safe."
kestrel key authorize till.key --key shop.key --may refund,capture --limit 50 --per 24h
refund "$sale" 20 "wrong size"

echo "# A thief has the till's key. It cannot pay, cannot raise its own limit, and can refund only what is left."
pay --key till.key --from shop.key --to thief.key --amount 180
kestrel key authorize thief.key --key till.key --from shop.key --may all 2>&1 || [ $? = 9 ]
refund "$sale" 180 theft
refund "$sale" 30 "small theft"

echo "# The owner revokes the key, and sees what it signed."
kestrel key revoke till.key --key shop.key
refund "$sale" 1 "too late"
# The index follows a moment behind the chain.
until [[ $(kestrel history shop.key --level final) == *revoke_key* ]] || ((SECONDS > 120)); do sleep 0.2; done
kestrel history shop.key
kestrel balance shop.key
