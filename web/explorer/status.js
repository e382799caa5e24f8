// The page's word on how far to trust what it shows: the state in the header, the banner, and the footer.
import { byId, count, plural, setText } from "../js/dom.js";
import { askStatus, known } from "./api.js";
import { formatTime } from "./parts.js";

// The page says "Live" only while the index's latest answer, and the view on show, are younger than these.
const [silenceMillis, oldViewMillis] = [2500, 5000];

export class StatusLine {
  #status;
  #reason; // why there is no status
  #heardAt = 0;
  #doubtedAt = 0; // when the index was last found not to be current

  async poll() {
    [this.#status, this.#reason] = await askStatus().then((status) => [status], (error) => [undefined, error.reason]);
    this.#heardAt = performance.now();
    if (!this.#status || this.#status.conflict || this.#status.as_of.stale) this.#doubtedAt = this.#heardAt;
    byId("lists").hidden = known.limited || this.#isRefused();
    if (this.#status) setText(byId("coverage"), describeCoverage(this.#status));
  }

  // doubts says whether a view may have come from an index that was behind.
  doubts(view) {
    return view.askedAt < this.#doubtedAt;
  }

  show(view, held) {
    const [text, tone, alarm = ""] = this.#judgeIndex() ?? this.#judgeView(view, held);
    setText(byId("connection"), text);
    byId("connection").className = `state ${tone}`;
    byId("paused").hidden = !held;
    setText(byId("banner"), alarm);
    byId("banner").className = tone;
    document.body.classList.toggle("disconnected", tone === "bad");
  }

  // A login whose key may not read its account is forbidden even the status.
  #isRefused() {
    return ["unauthorized", "forbidden"].includes(this.#reason);
  }

  #judgeIndex() {
    const status = this.#status;
    if (this.#isRefused()) return ["No access", "warn"];
    if (this.#reason) return ["Disconnected", "bad", "The index does not answer. What you see may be out of date. Trying again…"];
    if (status?.ended) return ["Ended", "bad", "The operators have ended this chain. Even its final payments may be lost."];
    if (status?.conflict) return ["In doubt", "bad", "The chain has abandoned what this index holds. Even its final payments may have been undone."];
    if (performance.now() - this.#heardAt > silenceMillis) return ["Waiting", "warn", "Waiting for the index. What you see may be out of date."];
    if (!status) return ["Connecting", ""];
    const reached = status.as_of.final_time ? ` It has the payments up to ${formatTime(status.as_of.final_time)}.` : "";
    return status.as_of.stale ? ["Behind", "warn", `The index is behind the chain.${reached}`] : null;
  }

  #judgeView(view, held) {
    if (!view) return ["Loading", ""];
    if (held) return ["Paused", "warn"];
    const age = performance.now() - view.askedAt;
    if (age > oldViewMillis) return ["Updating", "warn", `What you see is ${count(age / 1000)} s old. Asking again…`];
    return this.doubts(view) || view.outage ? ["Updating", "warn"] : ["Live", "good"];
  }
}

function describeCoverage({ chain_id, limited, scope: { accounts, share }, as_of: { since } }) {
  // The status does not name the members of a token's groups.
  if (limited) return `Your token shows only the payments of its own accounts${since ? ` since ${formatTime(since)}` : ""}, on chain ${chain_id}.`;
  let whose = "all accounts";
  if (accounts) whose = `only ${plural(accounts.length, "account")}`;
  if (share) whose = `only share ${share.index} of ${count(share.of)} of the accounts`;
  return `This index holds the payments of ${whose}${since ? ` since ${formatTime(since)}` : ""}, on chain ${chain_id}.`;
}
