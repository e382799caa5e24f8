// The index's HTTP API, which docs/index.md describes. Paths are relative, so a proxy may serve the page under a prefix.

// This is longer than an index waits for its database, so that its own error arrives first.
const patienceMillis = 15_000;

// The token lasts as long as the tab, and never enters a URL. The path keeps apart the indexes behind one proxy.
const tokenKey = `token for ${location.pathname}`;
export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;

// useToken starts the page afresh, so that nothing stays of what another token was shown.
export function useToken(token) {
  if (token) sessionStorage.setItem(tokenKey, token);
  else sessionStorage.removeItem(tokenKey);
  location.reload();
}

// What the latest status said of the index and of the token.
export const known = { currency: "", limited: false, accounts: [], someAccounts: false, since: undefined, heard: false };

export async function askStatus() {
  const status = await ask("status");
  const { currency = "", limited = false, scope: { accounts = [], share }, as_of: { since } } = status;
  Object.assign(known, { currency, limited, accounts, someAccounts: limited || accounts.length > 0 || Boolean(share), since, heard: true });
  return status;
}

// What the index has called malformed stays so, and is not asked again when a view is renewed.
const malformed = new Map();

// ask returns an answer that includes provisional payments. It throws an error with the
// index's reason, such as "not_found", or with "unreachable" if there was no answer.
export async function ask(path, parameters = {}) {
  const given = Object.entries({ level: "provisional", ...parameters }).filter(([, value]) => value);
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` } : {};
  const url = `v1/${path}?${new URLSearchParams(given)}`;
  const answer = malformed.get(url) ?? await fetch(url, { headers, signal: AbortSignal.timeout(patienceMillis) })
    .then((response) => response.json())
    .catch(() => ({ error: { reason: "unreachable", message: "the index did not answer" } }));
  if (answer.error?.reason === "invalid_request") malformed.set(url, answer);
  if (answer.error) throw Object.assign(new Error(answer.error.message), { reason: answer.error.reason, asOf: answer.as_of });
  return answer;
}
