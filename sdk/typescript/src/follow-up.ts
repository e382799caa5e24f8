import { RpcError } from "./errors.js";
import { sleep } from "./wait.js";

const LEAST_PAUSE_MS = 25;
/**
 * A node that is over a source's rate asks for a pause of about a second at most. This leaves room for other callers
 * to get in first, and is all that a node gains by refusing for ever.
 */
const PATIENCE_MS = 3000;

/**
 * Repeats a call that is `rate_limited`, after the pause that the node asks for. The call before it
 * may have overdrawn the rate, and would do so again each time if the step began afresh.
 */
export async function waitOutRate<T>(
  call: () => Promise<T>,
  signal?: AbortSignal,
  patienceMs = PATIENCE_MS,
): Promise<T> {
  const giveUp = performance.now() + Math.min(patienceMs, PATIENCE_MS);
  for (let least = LEAST_PAUSE_MS; ; least *= 2) {
    try {
      return await call();
    } catch (failure) {
      if (!(failure instanceof RpcError && failure.reason === "rate_limited")) throw failure;
      const pause = Math.max(failure.retryAfterMs + 1, least); // The hint was rounded down.
      if (performance.now() + pause >= giveUp) throw failure;
      await sleep(pause, signal);
    }
  }
}
