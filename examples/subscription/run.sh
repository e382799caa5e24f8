#!/usr/bin/env bash
# Ada lets her gym collect up to 30 a month, and later cancels.
#
#     kestrel devnet --dir /tmp/net
#     examples/subscription/run.sh /tmp/net
set -euo pipefail
bank=$(realpath "${1:?name the folder of a running devnet}")/keys/account-0.key
cd "$(mktemp -d)"

# pay ARGUMENT... says how a payment ended. A key without authority makes the command exit with 9.
pay() { kestrel pay --wait locked "$@" 2>&1 > /dev/null && echo paid || [ $? = 9 ]; }

for name in ada gym friend; do kestrel key new $name.key > /dev/null; done
ada=$(kestrel key show ada.key | awk '/^address/ { print $2 }')
pay --key "$bank" --to "$ada" --amount 100

echo "# A mandate is the gym's own key, which may pay only the gym."
kestrel key authorize gym.key --key ada.key --may pay --to gym.key --limit 30 --per month

echo "# The gym collects. Its job runs twice, and the saved purchase charges once."
for _ in 1 2; do pay --key gym.key --from "$ada" --to gym.key --amount 25 --purchase this-month.json; done

echo "# It can take no more than was agreed, and can pay nobody else."
pay --key gym.key --from "$ada" --to gym.key --amount 31
pay --key gym.key --from "$ada" --to friend.key --amount 5
kestrel key list ada.key

echo "# Ada cancels, without asking the gym."
kestrel key revoke gym.key --key ada.key
pay --key gym.key --from "$ada" --to gym.key --amount 5
kestrel balance ada.key
