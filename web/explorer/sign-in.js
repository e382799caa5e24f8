// What an index that keeps accounts private shows first.
import { element } from "../js/dom.js";
import { hasToken, useToken } from "./api.js";
import { notice } from "./parts.js";

const loginMillis = 12 * 3_600_000;

// signIn takes the index's refusal, which names logins if it accepts them.
export function signIn(refusal) {
  // A header can hold only some characters, and the pattern keeps out the others.
  const token = element("input", { type: "password", required: true, autocomplete: "off", ariaLabel: "Token", placeholder: "kestrel_…", pattern: "\\s*[!-~]+\\s*" });
  const form = element("form", {}, token, element("button", {}, "Open"));
  form.onsubmit = (event) => {
    event.preventDefault();
    useToken(token.value.trim());
  };
  const text = hasToken() ? `It refuses the one that you gave: ${refusal}.` : "Its operator gives them out. This tab keeps yours until you close it.";
  return notice("This index needs a token", text, element("div", {}, form, ...(refusal.includes("login") ? keyForm() : [])));
}

function keyForm() {
  const file = element("input", { type: "file", required: true, ariaLabel: "Key file" });
  const account = element("input", { autocomplete: "off", ariaLabel: "The key's account", placeholder: "Account, if the key was added to one" });
  const form = element("form", { className: "stacked" }, file, account, element("button", {}, "Open with the key"));
  form.oninput = () => file.setCustomValidity("");
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      const { Key, newLogin, onBehalfOf } = await import("../js/sdk.js");
      const key = Key.fromSeed(await file.files[0].text());
      useToken(await newLogin(onBehalfOf(account.value.trim() || key.address, key), location.href, new Date(Date.now() + loginMillis)));
    } catch (error) {
      file.setCustomValidity(`${error.message}. For a P-256 key, paste what 'kestrel token login' prints.`);
      file.reportValidity();
    }
  };
  return [element("p", {}, "Or choose the file of an account's key. It signs a login in this page, and is sent nowhere. If you do not trust this site with the key, paste what 'kestrel token login' prints."), form];
}
