// A wallet whose only key is a passkey. The page holds no secret.
import { Client, Passkey, SignerError, formatAmount, parseAmount, safeToPayAfresh } from "./sdk.js";

const $ = (selector) => document.querySelector(selector);
const say = (text) => ($("#status").textContent = text);
const load = (name) => JSON.parse(localStorage.getItem(name));
const save = (name, value) => localStorage.setItem(name, JSON.stringify(value));

const client = await Client.connect(await (await fetch("config.json")).json());
let passkey = load("passkey") && Passkey.from(load("passkey"));

function show() {
  [$("#create").hidden, $("form").hidden, $("#pay").disabled] = [!!passkey, !passkey, false];
  $("#address").textContent = passkey?.address;
  $("#pay").textContent = load("purchase") ? `Finish the payment of ${formatAmount(load("purchase").amount)}` : "Pay";
}

async function create() {
  passkey = await Passkey.create({ name: "My wallet" });
  save("passkey", passkey); // A real wallet also keeps this on its server, for the user's other devices.
}

async function pay({ payee, amount }) {
  // A purchase whose fate is unknown is paid again, which charges at most once. The lifetime leaves time for the prompt.
  const earlier = load("purchase");
  const purchase = earlier ?? (await client.prepare({ payer: passkey.address, payee, amount: parseAmount(amount), lifetimeMs: 50_000 }));
  save("purchase", purchase);
  try {
    const receipt = await client.pay(passkey, purchase, { level: "locked" });
    save("purchase", null);
    say(`Paid ${formatAmount(receipt.amount)}.`);
  } catch (error) {
    if (safeToPayAfresh(error) || (error instanceof SignerError && !earlier)) save("purchase", null);
    throw error;
  }
}

const attempt = (work) => work.catch((error) => say(error.message)).finally(show);

$("#create").onclick = () => attempt(create());
$("form").onsubmit = (event) => {
  event.preventDefault();
  $("#pay").disabled = true;
  say("Paying…");
  attempt(pay(Object.fromEntries(new FormData(event.target))));
};
show();
