// A wallet whose only key is a passkey. The page holds no secret.
import { Client, Passkey, SignerError, formatAmount, parseAmount, safeToPayAfresh } from "./sdk.js";

const $ = (selector) => document.querySelector(selector);
const say = (text) => ($("#status").textContent = text);
const load = (name) => JSON.parse(localStorage.getItem(name));
const save = (name, value) => localStorage.setItem(name, JSON.stringify(value));

const client = await Client.connect(await (await fetch("config.json")).json());
let passkey = load("passkey") && Passkey.from(load("passkey"));

// Each press saves its purchase under a name of its own, so that no tab replaces or removes what another needs.
const saved = (prefix) => Object.keys(localStorage).filter((name) => name.startsWith(prefix) && load(name));
const forget = ({ salt }) => saved("purchase").filter((name) => load(name)?.salt === salt).forEach((name) => localStorage.removeItem(name));
// The button does what it says, whatever other tabs have done since.
let unfinished;

function show() {
  [$("#create").hidden, $("form").hidden, $("#pay").disabled] = [!!passkey, !passkey, false];
  $("#address").textContent = passkey?.address;
  [unfinished] = saved("purchase").map(load);
  $("#pay").textContent = unfinished ? `Finish the payment of ${formatAmount(unfinished.amount)}` : "Pay";
  $("#pay").formNoValidate = !!unfinished;
  const unknown = saved("unknown").map(load).map(({ amount, payee }) => `${formatAmount(amount)} to ${payee}`);
  $("#unknown").textContent = unknown.length ? `The nodes no longer know whether you paid ${unknown.join(", ")}. Check your statement before you pay that again.` : "";
}

async function create() {
  passkey = await Passkey.create({ name: "My wallet" });
  save("passkey", passkey); // A real wallet also keeps this on its server, for the user's other devices.
}

async function pay({ payee, amount }) {
  // A purchase whose fate is unknown is paid again, which charges at most once. The lifetime leaves time for the prompt.
  const purchase = unfinished ?? (await client.prepare({ payer: passkey.address, payee, amount: parseAmount(amount), lifetimeMs: 50_000 }));
  const press = `purchase ${crypto.randomUUID()}`;
  save(press, purchase);
  try {
    const receipt = await client.pay(passkey, purchase, { level: "locked" });
    forget(purchase);
    say(`Paid ${formatAmount(receipt.amount)}.`);
  } catch (error) {
    const pruned = error.cause?.reason === "pruned"; // A real wallet asks an index then.
    if (pruned) save(`unknown ${purchase.salt}`, purchase);
    if (pruned || safeToPayAfresh(error)) forget(purchase);
    if (error instanceof SignerError) localStorage.removeItem(press); // This press has sent nothing.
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
