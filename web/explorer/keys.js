// What the explorer says of a change to an account's keys or guardian.
import { element, formatAmount, link, plural } from "../js/dom.js";
import { money, mono, time } from "./parts.js";

const changes = {
  authorize_key: "A key was authorized.",
  revoke_key: "A key was revoked.",
  set_guardian: "The guardian was changed.",
  cancel_recovery: "The owner cancelled the recovery.",
  stop_account: "The guardian stopped the account's payments.",
  resume_account: "The guardian ended the stop.",
  recover_account: "The guardian began a recovery. Unless the owner objects within the delay, this key replaces all others.",
};

const accountLink = (address) => element("div", {}, mono(link("account", address)));
const duration = (seconds) => (seconds % 3600 ? plural(seconds, "second") : plural(seconds / 3600, "hour"));
const describePeriod = (period) => (period ? ` every ${period === "month" ? period : duration(period)}` : " in all");

export function describeKeyChange({ details, key_change: { key, grant = {}, guardian } }) {
  return {
    Change: changes[details.kind],
    Key: key && mono(key),
    May: grant.rights?.join(", "),
    "Each payment": grant.max_payment && element("span", {}, "Up to ", money(formatAmount(grant.max_payment))),
    Budget: grant.budget && element("span", {}, money(formatAmount(grant.budget)), describePeriod(grant.period)),
    "Only to": grant.payees && element("div", {}, ...grant.payees.map(accountLink)),
    Until: grant.expires && time(1000 * grant.expires),
    Guardian: details.kind === "set_guardian" && (guardian ? accountLink(guardian.account) : "None"),
    Delay: guardian && duration(guardian.delay_seconds),
  };
}
