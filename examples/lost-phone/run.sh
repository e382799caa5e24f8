#!/usr/bin/env bash
# Ada loses the phone that has her only key. Her processor stops the account, and gives it a new key.
#
#     kestrel devnet --dir /tmp/net
#     examples/lost-phone/run.sh /tmp/net
set -euo pipefail
bank=$(realpath "${1:?name the folder of a running devnet}")/keys/account-0.key
cd "$(mktemp -d)"

# pay ARGUMENT... says how a payment ended. A key without authority makes the command exit with 9.
pay() { kestrel pay --wait locked "$@" 2>&1 > /dev/null && echo paid || [ $? = 9 ]; }

for name in old-phone new-phone processor cafe; do kestrel key new $name.key > /dev/null; done
ada=$(kestrel key show old-phone.key | awk '/^address/ { print $2 }')
pay --key "$bank" --to "$ada" --amount 100

echo "# Ada names her processor as her guardian. A real delay would be days."
kestrel key guardian processor.key --delay 3s --key old-phone.key

echo "# She reports the phone lost. Whoever finds it can pay nothing."
kestrel key stop "$ada" --key processor.key
pay --key old-phone.key --to cafe.key --amount 100

echo "# The processor checks who she is, and names the key of her new phone."
kestrel key recover "$ada" new-phone.key --key processor.key
sleep 4 # The delay runs on the chain's time, which a node may show a little late.

echo "# Nobody has objected. She has the same address, and all her money."
pay --key new-phone.key --from "$ada" --to cafe.key --amount 4
pay --key old-phone.key --to cafe.key --amount 96
kestrel balance "$ada" --read-key new-phone.key --level locked
