// The index's HTTP API, which docs/index.md describes. Paths are relative, so a proxy may serve the page under a prefix.

// This is longer than an index waits for its database, so that its own error arrives first.
const patienceMillis = 15_000;

// ask returns an answer that includes provisional payments. It throws an error with the
// index's reason, such as "not_found", or with "unreachable" if there was no answer.
export async function ask(path, parameters = {}) {
  const given = Object.entries({ level: "provisional", ...parameters }).filter(([, value]) => value);
  const answer = await fetch(`v1/${path}?${new URLSearchParams(given)}`, { signal: AbortSignal.timeout(patienceMillis) })
    .then((response) => response.json())
    .catch(() => ({ error: { reason: "unreachable", message: "the index did not answer" } }));
  if (answer.error) throw Object.assign(new Error(answer.error.message), { reason: answer.error.reason });
  return answer;
}
