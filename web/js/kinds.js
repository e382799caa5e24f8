// What both pages call a receipt. The chain's outcome "paid" only says that it took effect, and many kinds pay nobody.

const ofHomes = "This paid nobody. It only says which small nodes follow an account.";

// Each kind has a title, a word for having taken effect, and whether it moves money into or out of an account.
const kinds = {
  payment: { title: "Payment", done: "paid", moves: true },
  refund: { title: "Refund", done: "paid", moves: true },
  capture: { title: "Capture", done: "paid", moves: true },
  hold: { title: "Hold", done: "placed", effect: "A hold pays nobody. Only its captures do." },
  release: { title: "Release", effect: "This paid nobody. What was left of the hold went back to its payer." },
  cancellation: { title: "Cancellation of a request", effect: "This paid nobody. The shop's request can no longer be paid." },
  joining: { title: "Joining a home", effect: ofHomes },
  leaving: { title: "Leaving a home", effect: ofHomes },
  admission: { title: "Admission to a home", effect: ofHomes },
  removal: { title: "Removal from a home", effect: ofHomes },
  keys: { title: "Change of keys" },
  empty: { title: "Empty transfer" },
  issue: { title: "Issue of money", moves: true },
  redemption: { title: "Redemption", moves: true },
  seizure: { title: "Seizure", moves: true },
  freeze: { title: "Freeze" },
  unfreeze: { title: "End of a freeze" },
  act: { title: "Administrative act" },
};

const keyChanges = ["authorize_key", "revoke_key", "set_guardian", "cancel_recovery", "stop_account", "resume_account", "recover_account", "keep_only_keys"];
const byDetails = { hold: "hold", capture: "capture", release: "release", cancel_request: "cancellation", admit_to_home: "admission", remove_from_home: "removal" };

export function kindOf({ act, amount, payee, is_refund, details }) {
  if (keyChanges.includes(details?.kind)) return "keys";
  if (details?.kind === "set_home") return BigInt(payee) === 0n ? "leaving" : "joining";
  if (Object.hasOwn(byDetails, details?.kind)) return byDetails[details.kind];
  if (act) return { issue: "issue", redeem: "redemption", freeze: "freeze", unfreeze: "unfreeze", seize: "seizure" }[act.kind] ?? "act";
  if (amount === "0") return "empty"; // An Ethereum wallet sends one to use up a nonce.
  return is_refund ? "refund" : "payment";
}

export const titleOf = (receipt) => kinds[kindOf(receipt)].title;
export const outcomeOf = (receipt) => (receipt.outcome === "paid" ? (kinds[kindOf(receipt)].done ?? "done") : receipt.outcome);
// effectOf returns a sentence for a receipt that could be taken for a payment, and is none.
export const effectOf = (receipt) => receipt.outcome === "paid" && kinds[kindOf(receipt)].effect;

// These two go by the kind, whatever the outcome.
export const movesMoney = (receipt) => Boolean(kinds[kindOf(receipt)].moves);
export const hasAmount = (receipt) => movesMoney(receipt) || kindOf(receipt) === "hold";
