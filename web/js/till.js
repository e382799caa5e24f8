// The till: a wallet that lives in this page, and a shop that it pays.
import { byId, isBusy, link, millis, setBusy, setText, short } from "./dom.js";
import { pay, presentSlot } from "./pay.js";
import { formatAmount, newRequest, newWallet, parseAmount, purchaseFor, randomHex } from "./protocol.js";
import { connectionTo } from "./rpc.js";

const levels = ["provisional", "locked", "final"];
const note = (...children) => byId("till-note").replaceChildren(...children);

export async function showTill(devnet, feed) {
  const form = byId("tap");
  const buttons = [form.querySelector("button"), byId("faucet"), byId("again")];
  const wallet = await newWallet().catch(() => null);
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
  byId("again").onclick = oneAtATime(() => till.tap());
  byId("faucet").onclick = oneAtATime(() => till.topUp());
}

class Till {
  #shop = randomHex(20);
  #orders = 0;
  #funded = false;
  #request; // for the latest order
  #settled; // the id of the latest purchase that has ended

  constructor(devnet, feed, wallet) {
    Object.assign(this, { devnet, feed, wallet });
    this.#showPurses("0", "0");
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
    const order = { payee: this.#shop, amount, reference: `till ${++this.#orders}` };
    this.#request = newRequest(this.devnet.state.chain_id, await presentSlot(this.feed), order);
    setText(byId("request-uri"), this.#request);
    byId("request").hidden = false;
    await this.tap();
  }

  // tap pays the latest request. It does the same whether or not the wallet has paid it before.
  async tap() {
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
      receipt.outcome === "paid" ? "Payment " : "The wallet has too little. Payment ",
      link("payment", receipt.id, short(receipt.id)),
      `${revoked ? " was revoked, and then" : ""} went through v${receipt.lane} into `,
      link("block", receipt.block, `block ${receipt.block}`), ".",
    );
  }

  #readPurses(seq) {
    const read = (account) => this.feed.call("balance", { account, level: "provisional", not_before: seq });
    Promise.all([read(this.wallet.address), read(this.#shop)]).then(
      ([wallet, shop]) => this.#showPurses(wallet.balance, shop.balance),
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
  setText(step.lastElementChild, receipt ? millis(wait) : "");
  if (level === "provisional") setText(step.firstElementChild, receipt?.outcome === "declined" ? "Declined" : "Paid");
}
