// One purchase, from its first send to its end, as a wallet and a shop see it together.
import { isCurrent } from "./devnet.js";
import { settles, slotMillis } from "./protocol.js";
import { connectionTo, sleep } from "./rpc.js";

const resendMillis = 800;
const slotPatienceMillis = 10_000;

// presentSlot asks a current node for the chain's time, which may be minutes away from this computer's.
export async function presentSlot(feed) {
  for (const began = performance.now(); performance.now() - began < slotPatienceMillis; await sleep(50)) {
    const status = await feed.call("status", {}, resendMillis).catch(() => null);
    if (status && !status.as_of.stale && status.slot > 0) return status.slot;
  }
  throw new Error("no current node has told the chain's time, so nothing was sent");
}

// watch follows the first receipt that isWanted accepts. It calls progress with "provisional", "locked"
// or "revoked" and that receipt, and returns it once it is final.
export function watch(feed, isWanted, progress, signal) {
  let receipt = null;
  let locked = false;
  return new Promise((resolve) => {
    feed.addEventListener("event", ({ detail: { type, position, receipts = [] } }) => {
      if (type === "partial" && !receipt) {
        receipt = receipts.find(isWanted);
        if (receipt) progress("provisional", receipt);
      } else if (type === "revoked" && receipt?.seq > position.seq) {
        progress("revoked", receipt);
        receipt = null;
      } else if ((type === "locked" || type === "final") && receipt?.seq <= position.seq) {
        if (!locked) progress("locked", receipt);
        locked = true;
        if (type === "final") resolve(receipt);
      }
    }, { signal });
  });
}

// finalAfter returns once a block is final whose time is at or after an expiry.
export function finalAfter(feed, expiry, signal) {
  let block = Infinity;
  return new Promise((resolve) => {
    feed.addEventListener("event", ({ detail: { type, position, header } }) => {
      if (type === "revoked") block = Infinity;
      if (type === "partial" && header.slot * slotMillis >= expiry * 1000) block = Math.min(block, position.block);
      if (type === "final" && position.block >= block) resolve();
    }, { signal });
  });
}

// pay calls progress with "provisional", "locked" or "revoked" and the receipt, and returns the
// final receipt. It throws if the purchase is refused for good or expires.
export async function pay(devnet, feed, purchase, progress) {
  const done = new AbortController();
  let shown = false;
  const final = watch(feed, (one) => one.id === purchase.id && settles(one), (level, receipt) => {
    shown = level !== "revoked";
    progress(level, receipt);
  }, done.signal);

  // Sending the same purchase again is always safe, so it needs no verdict on the last send.
  async function insist() {
    for (let turn = Math.floor(Math.random() * 128); !done.signal.aborted && performance.now() < purchase.sendUntil; turn++) {
      const answer = await (shown ? sleep(50) : send(devnet, purchase, turn));
      // A purchase that was settled before this call causes no event, so the lane's answer is all there is.
      if (answer?.state === "final") return answer.receipt;
    }
    return verdict(feed, purchase.id, done.signal);
  }
  return Promise.race([final, insist()]).finally(() => done.abort());
}

async function send(devnet, purchase, turn) {
  const { validators } = devnet;
  const choices = validators.some(isCurrent) ? validators.filter(isCurrent) : validators;
  const validator = choices[turn % choices.length];
  const payment = await purchase.sign(validators.indexOf(validator));
  try {
    const answer = await connectionTo(validator).call("send", { payment }, resendMillis);
    if (answer.state !== "final") await sleep(resendMillis);
    return answer;
  } catch (error) {
    // After "expired", an earlier send may still have got in.
    if (error.data?.retry === "never" && error.data.reason !== "expired") throw error;
    await sleep(error.data?.retry_after_ms ?? 20);
  }
}

// Only a node can say that a purchase never happened.
async function verdict(feed, id, signal) {
  for (; !signal.aborted; await sleep(500)) {
    const answer = await feed.call("payment", { id }).catch(() => null);
    if (answer?.state === "final") return answer.receipt;
    if (answer?.state === "expired") throw new Error("it expired, and will never be paid");
  }
}
