// The till: a wallet that lives in this page, and a shop that it pays.
import { byId, formatAmount, isBusy, link, millis, setBusy, setText, short, spell, whyDeclined } from "./dom.js";
import { qrCode } from "./qr.js";
import { Client, DeclinedError, Key, formatRequest, parseAmount } from "./sdk.js";
import { nextOrder, openWallet, shopSeed } from "./wallet.js";

const levels = ["provisional", "locked", "final"];
const purseMillis = 2000;
const note = (...children) => byId("till-note").replaceChildren(...children);

const explanations = {
  RequestExpiredError: "The request expired unpaid.",
  ExpiredError: "The request has expired, and nothing was paid.",
  ConnectionError: "That did not work: no node answers.",
  NoTimeError: "That did not work: no node is current just now.",
  TimeoutError: "That did not work: no current node answered in time.",
  UndecidedError: "No node has said whether that was paid. Paying it again is safe.",
};
const explain = (error) => explanations[error.name] ?? `That did not work: ${error.message}.`;

export async function showTill(devnet) {
  const form = byId("tap");
  const buttons = [form.querySelector("button"), byId("ask"), byId("faucet"), byId("again")];
  const wallet = await openWallet().catch(() => null);
  if (!wallet) {
    for (const button of buttons) setBusy(button, true);
    form.onsubmit = () => false;
    return note("This browser cannot sign with Ed25519. Chrome 137, Firefox 129 and Safari 17 can.");
  }
  const seed = shopSeed();
  byId("shop-key").href = `data:text/plain,${seed}`;
  const till = new Till(devnet, wallet, Key.fromSeed(seed).address);
  // The form allows a comma only before one or two digits, where it cannot separate thousands.
  const amount = () => parseAmount(`0${form.amount.value.trim().replace(",", ".").replace(/\.$/, "")}`);
  const oneAtATime = (act) => async (event) => {
    event.preventDefault();
    if (isBusy(buttons[0])) return;
    for (const button of buttons) setBusy(button, true);
    await act().catch((error) => note(explain(error)));
    for (const button of buttons) setBusy(button, false);
  };
  form.onsubmit = oneAtATime(() => till.ring(amount()));
  byId("ask").onclick = oneAtATime(async () => form.reportValidity() && till.ask(amount()));
  byId("again").onclick = oneAtATime(() => till.tap());
  byId("faucet").onclick = oneAtATime(() => till.topUp());
}

class Till {
  #connecting;
  #funded = false;
  #watches = 0; // waits for another wallet
  #request; // for the latest order
  #paid; // the latest request that this wallet has paid. A declined one can be tried again.
  #asking = new AbortController(); // ends the wait for another wallet

  constructor(devnet, wallet, shop) {
    Object.assign(this, { devnet, wallet, shop });
    this.#readPurses();
    // Money also moves without the till, as in a refund.
    setInterval(() => devnet.hasCurrentNode && this.#readPurses(), purseMillis);
    devnet.addEventListener("change", () => !devnet.reachable && this.#hangUp());
  }

  // An idle client would go on dialling, which the browser holds against the whole page once the devnet is back.
  #hangUp() {
    if (isBusy(byId("again")) || this.#watches > 0) return;
    this.#connecting?.then((client) => client.close(), () => {});
    this.#connecting = null;
  }

  #client() {
    const config = { urls: this.devnet.validators.map(({ url }) => url), chainId: this.devnet.state.chain_id };
    return (this.#connecting ??= Client.connect(config).catch((error) => {
      this.#connecting = null;
      throw error;
    }));
  }

  async topUp() {
    note("Asking the faucet…");
    const amount = await this.devnet.control("faucet", { account: this.wallet.address });
    this.#funded = true;
    note(`The faucet gave the wallet ${formatAmount(amount)}.`);
    this.#readPurses();
  }

  async ring(amount) {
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
    this.#watches++;
    this.#awaitOtherWallet(asking.signal).finally(() => this.#watches--).catch((error) => {
      if (asking.signal.aborted) return;
      byId("again").hidden = true;
      mark("provisional");
      note(explain(error));
    });
  }

  async #awaitOtherWallet(signal) {
    const [request, client] = [this.#request, await this.#client()];
    let receipt;
    for (const level of levels) {
      let waiting = true;
      if (level === "locked") recheck(client, request, () => waiting && !signal.aborted);
      receipt = await client.waitForRequest(request, { level, signal }).finally(() => (waiting = false));
      byId("again").hidden = true;
      mark(level, receipt);
    }
    this.#readPurses();
    note("Payment ", link("payment", receipt.id, short(receipt.id)), " came from ", link("account", receipt.payer, short(spell(receipt.payer))), ".");
  }

  async #showRequest(amount, lifetimeSeconds) {
    const client = await this.#client();
    await client.time({ signal: AbortSignal.timeout(10_000) });
    // Nodes refuse such an amount, but only the request's expiry would prove that to the wallet.
    const { supply } = await client.governance({ signal: AbortSignal.timeout(10_000) });
    if (BigInt(amount) > BigInt(supply)) throw new Error("the amount is more than all the money there is");
    this.#request = client.newRequest({ payee: this.shop, amount, reference: `till ${nextOrder()}`, lifetimeMs: 1000 * lifetimeSeconds });
    // Until here the earlier code stays up, so its payment must still show.
    this.#asking.abort();
    for (const level of levels) mark(level);
    const uri = formatRequest(this.#request);
    byId("code").replaceChildren(qrCode(uri, "The shop's payment request, as a QR code"));
    setText(byId("request-uri"), uri);
    byId("request").hidden = byId("again").hidden = false;
  }

  // tap pays the latest request. It does the same whether or not the wallet has paid it before.
  async tap() {
    this.#asking.abort();
    if (!this.#funded) await this.topUp();
    setText(byId("again"), "Pay it again");
    note("Paying…");
    const began = performance.now();
    const { receipt, revoked } = await this.#pay((level, shown) => this.#request === this.#paid || mark(level, shown, performance.now() - began));
    this.#readPurses();
    if (this.#request === this.#paid) {
      return note("The same request is the same purchase, ", link("payment", receipt.id, short(receipt.id)), ", so no money moved this time.");
    }
    if (receipt.outcome === "paid") this.#paid = this.#request;
    const paid = receipt.outcome === "paid";
    note(
      paid ? "Payment " : `${whyDeclined(receipt)} Payment `,
      link("payment", receipt.id, short(receipt.id)),
      `${revoked ? " was revoked, and then" : ""} ${paid ? `went through v${receipt.lane} into` : "was declined in"} `,
      link("block", receipt.block, `block ${receipt.block}`), ".",
    );
  }

  // #pay calls reached for each level, and returns the final receipt, paid or declined.
  async #pay(reached) {
    const client = await this.#client();
    let [next, revoked, receipt] = [0, false];
    const show = (shown) => {
      for (receipt = shown; next <= levels.indexOf(shown.level); next++) reached(levels[next], shown);
    };
    try {
      for await (const step of client.track(this.wallet, client.purchaseFor(this.#request, this.wallet.address))) {
        if (step.level === "revoked") {
          [next, revoked] = [0, true];
          mark("provisional");
          note("That was revoked. Sending the same purchase again…");
        } else show(step);
      }
    } catch (error) {
      if (!(error instanceof DeclinedError)) throw error;
      show(error.receipt);
    }
    return { receipt, revoked };
  }

  #readPurses() {
    const read = async (account) => (await this.#client()).balance(account, { level: "provisional", signal: AbortSignal.timeout(purseMillis) });
    Promise.all([read(this.wallet.address), read(this.shop)]).then(
      ([wallet, shop]) => {
        this.#funded ||= wallet.balance !== "0";
        this.#showPurses(wallet.balance, shop.balance);
      },
      () => this.#showPurses(),
    );
  }

  #showPurses(wallet, shop) {
    const figure = (balance) => ` ${balance ? formatAmount(balance) : "unknown"}`;
    const show = (purse, account, name, balance) => {
      if (!purse.querySelector("a")) purse.replaceChildren(link("account", account, name), ""); // The link stays, since it may have the focus.
      purse.lastChild.data = figure(balance);
    };
    show(byId("wallet"), this.wallet.address, "Wallet", wallet);
    show(byId("shop"), this.shop, "Shop", shop);
  }
}

// recheck shows "Paid" only for as long as a node says so. The wait for a lock does not tell of a revocation.
async function recheck(client, request, isWanted) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, 500));
    if (!isWanted()) return;
    const briefly = AbortSignal.timeout(1000);
    const receipt = await client.waitForRequest(request, { level: "provisional", signal: briefly }).catch(() => undefined);
    if (!isWanted()) return;
    byId("again").hidden = !!receipt;
    mark("provisional", receipt);
  }
}

// mark shows that a level was reached, or without a receipt that it was not.
function mark(level, receipt, wait) {
  const step = byId(`step-${level}`);
  step.className = receipt?.outcome ?? "";
  setText(step.lastElementChild, wait === undefined ? "" : millis(wait));
  if (level === "provisional") setText(step.firstElementChild, receipt?.outcome === "declined" ? "Declined" : "Paid");
}
