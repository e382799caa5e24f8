// The till: a wallet that lives in this page, and a shop that it pays.
import { byId, formatAmount, isBusy, link, millis, setBusy, setText, short, whyDeclined } from "./dom.js";
import { finalAfter, pay, presentSlot, watch } from "./pay.js";
import { newRequest, parseAmount, purchaseFor, randomHex } from "./protocol.js";
import { qrCode } from "./qr.js";
import { connectionTo } from "./rpc.js";
import { openWallet } from "./wallet.js";

const levels = ["provisional", "locked", "final"];
const note = (...children) => byId("till-note").replaceChildren(...children);

export async function showTill(devnet, feed) {
  const form = byId("tap");
  const buttons = [form.querySelector("button"), byId("ask"), byId("faucet"), byId("again")];
  const wallet = await openWallet().catch(() => null);
  if (!wallet) {
    for (const button of buttons) setBusy(button, true);
    form.onsubmit = () => false;
    return note("This browser cannot sign with Ed25519. Chrome 137, Firefox 129 and Safari 17 can.");
  }
  const till = new Till(devnet, feed, wallet);
  const oneAtATime = (act) => async (event) => {
    event.preventDefault();
    if (isBusy(buttons[0])) return;
    for (const button of buttons) setBusy(button, true);
    await act().catch((error) => note(`That did not work: ${error.message}.`));
    for (const button of buttons) setBusy(button, false);
  };
  form.onsubmit = oneAtATime(() => till.ring(parseAmount(form.amount.value)));
  byId("ask").onclick = oneAtATime(async () => form.reportValidity() && till.ask(parseAmount(form.amount.value)));
  byId("again").onclick = oneAtATime(() => till.tap());
  byId("faucet").onclick = oneAtATime(() => till.topUp());
}

class Till {
  #shop = randomHex(20);
  #orders = 0;
  #funded = false;
  #request; // for the latest order
  #settled; // the id of the latest purchase that has ended
  #asking = new AbortController(); // ends the wait for another wallet

  constructor(devnet, feed, wallet) {
    Object.assign(this, { devnet, feed, wallet });
    this.#readPurses();
  }

  async topUp() {
    note("Asking the faucet…");
    // A wallet's connections are open before it reaches the till.
    this.devnet.validators.forEach(connectionTo);
    const amount = await this.devnet.control("faucet", { account: this.wallet.address });
    this.#funded = true;
    note(`The faucet gave the wallet ${formatAmount(amount)}.`);
    this.#readPurses();
  }

  async ring(amount) {
    for (const level of levels) mark(level);
    if (!this.#funded) await this.topUp();
    await this.#showRequest(amount, 10);
    await this.tap();
  }

  // ask shows a request, for long enough that a person can scan it. The till goes on watching for its payment.
  async ask(amount) {
    await this.#showRequest(amount, 50);
    setText(byId("again"), "Pay it here");
    note("Scan the code within 50 seconds, or give the request to “kestrel pay”.");
    const asking = (this.#asking = new AbortController());
    const terms = Object.fromEntries(new URL(this.#request).searchParams);
    const paysIt = (receipt) => receipt.outcome === "paid" && !receipt.details && receipt.payee === this.#shop &&
      ["amount", "reference", "expiry", "salt"].every((name) => String(receipt[name]) === terms[name]);
    const progress = (level, shown) => {
      // Each payer can pay a request once, so this wallet would pay the order a second time.
      byId("again").hidden = level !== "revoked";
      if (level === "revoked") mark("provisional");
      else mark(level, shown);
    };
    const ends = [watch(this.feed, paysIt, progress, asking.signal), finalAfter(this.feed, Number(terms.expiry), asking.signal)];
    Promise.race(ends).then((receipt) => {
      asking.abort();
      byId("again").hidden = true;
      if (!receipt) return note("The request expired unpaid.");
      mark("final", receipt);
      this.#readPurses(receipt.seq);
      note("Payment ", link("payment", receipt.id, short(receipt.id)), " came from ", link("account", receipt.payer, short(receipt.payer)), ".");
    });
  }

  async #showRequest(amount, lifetimeSeconds) {
    this.#asking.abort();
    for (const level of levels) mark(level);
    const order = { payee: this.#shop, amount, reference: `till ${++this.#orders}`, lifetimeSeconds };
    this.#request = newRequest(this.devnet.state.chain_id, await presentSlot(this.feed), order);
    byId("code").replaceChildren(qrCode(this.#request, "The shop's payment request, as a QR code"));
    setText(byId("request-uri"), this.#request);
    byId("request").hidden = byId("again").hidden = false;
  }

  // tap pays the latest request. It does the same whether or not the wallet has paid it before.
  async tap() {
    this.#asking.abort();
    if (!this.#funded) await this.topUp();
    setText(byId("again"), "Pay it again");
    note("Paying…");
    const slot = await presentSlot(this.feed);
    const began = performance.now();
    const purchase = await purchaseFor(this.#request, slot, this.wallet);
    let revoked = false;
    const receipt = await pay(this.devnet, this.feed, purchase, (level, shown) => {
      if (level !== "revoked") return mark(level, shown, performance.now() - began);
      revoked = true;
      mark("provisional");
      note("That was revoked. Sending the same purchase again…");
    });
    this.#readPurses(receipt.seq);
    if (receipt.id === this.#settled) {
      return note("The same request is the same purchase, ", link("payment", receipt.id, short(receipt.id)), ", so no money moved this time.");
    }
    this.#settled = receipt.id;
    mark("final", receipt, performance.now() - began);
    note(
      receipt.outcome === "paid" ? "Payment " : `${whyDeclined(receipt)} Payment `,
      link("payment", receipt.id, short(receipt.id)),
      `${revoked ? " was revoked, and then" : ""} went through v${receipt.lane} into `,
      link("block", receipt.block, `block ${receipt.block}`), ".",
    );
  }

  #readPurses(seq) {
    const read = (account) => this.feed.call("balance", { account, level: "provisional", not_before: seq });
    Promise.all([read(this.wallet.address), read(this.#shop)]).then(
      ([wallet, shop]) => {
        this.#funded ||= wallet.balance !== "0";
        this.#showPurses(wallet.balance, shop.balance);
      },
      () => this.#showPurses(),
    );
  }

  #showPurses(wallet, shop) {
    const figure = (balance) => ` ${balance ? formatAmount(balance) : "unknown"}`;
    byId("wallet").replaceChildren(link("account", this.wallet.address, "Wallet"), figure(wallet));
    byId("shop").replaceChildren(link("account", this.#shop, "Shop"), figure(shop));
  }
}

// mark shows that a level was reached, or without a receipt that it was not.
function mark(level, receipt, wait) {
  const step = byId(`step-${level}`);
  step.className = receipt?.outcome ?? "";
  setText(step.lastElementChild, wait === undefined ? "" : millis(wait));
  if (level === "provisional") setText(step.firstElementChild, receipt?.outcome === "declined" ? "Declined" : "Paid");
}
