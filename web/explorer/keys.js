// What the explorer says of an account's keys and guardian, and of changes to them.
import { element, formatAmount, link, plural, spell } from "../js/dom.js";
import { ask } from "./api.js";
import { card, facts, money, mono, time, warning } from "./parts.js";

const changes = {
  authorize_key: "A key was authorized.",
  revoke_key: "A key was revoked.",
  set_guardian: "The guardian was changed.",
  cancel_recovery: "The owner cancelled the recovery.",
  stop_account: "The guardian stopped the account's payments.",
  resume_account: "The guardian ended the stop.",
  recover_account: "The guardian began a recovery. Unless the owner objects within the delay, this key replaces all others.",
  keep_only_keys: "The owner named the keys and the guardian to keep. All others were removed.",
};

const accountLink = (address) => element("div", {}, mono(link("account", address)));
const duration = (seconds) => (seconds % 3600 ? plural(seconds, "second") : plural(seconds / 3600, "hour"));
const describePeriod = (period) => (period ? ` every ${period === "month" ? period : duration(period)}` : " in all");

function describeKey(key, grant) {
  return {
    Key: key && mono(spell(key)),
    May: grant.rights?.join(", "),
    "Each payment": grant.max_payment && element("span", {}, "Up to ", money(formatAmount(grant.max_payment))),
    Budget: grant.budget && element("span", {}, money(formatAmount(grant.budget)), describePeriod(grant.period)),
    "Only to": grant.payees && element("div", {}, ...grant.payees.map(accountLink)),
    Until: grant.expires && time(1000 * grant.expires),
  };
}

// An account with only its first key has no card. Like the balance, this comes from a node and can be missing.
export async function keysCard(address) {
  const found = await ask(`accounts/${address}/keys`, { level: "locked" }).catch(() => null);
  if (!found?.version) return new Text();
  const { keys, guardian, stopped, recovery_key, recovery_due } = found;
  return card("Keys", "",
    stopped ? warning(changes.stop_account) : "",
    recovery_due ? warning("Unless the owner objects, a new key replaces all others at ", time(1000 * recovery_due), ".") : "",
    facts({ Guardian: guardian && accountLink(guardian.account), Delay: guardian && duration(guardian.delay_seconds), "New key": recovery_key && mono(spell(recovery_key)) }),
    element("details", { id: "keys", open: document.getElementById("keys")?.open }, element("summary", {}, plural(keys.length, "key")),
      ...keys.map((key) => facts({ ...describeKey(key.key, key), Spent: key.budget && money(formatAmount(key.spent ?? "0")) }))));
}

export function describeKeyChange({ details, key_change: { key, grant = {}, guardian } }) {
  return {
    Change: changes[details.kind],
    ...describeKey(key, grant),
    Guardian: details.kind === "set_guardian" && (guardian ? accountLink(guardian.account) : "None"),
    Delay: guardian && duration(guardian.delay_seconds),
  };
}
