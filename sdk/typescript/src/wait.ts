// Waits that a signal can end, and that leave no timer or listener behind.

/** The waits on each signal. They share one listener, since Node warns of a leak at the eleventh. */
const waits = new WeakMap<AbortSignal, Set<() => void>>();

function abortWaits(this: AbortSignal): void {
  for (const abort of [...waits.get(this)!]) abort();
}

/** Calls `abort` once the signal has aborted, unless the function that it returns is called first. */
export function onAbort(signal: AbortSignal | undefined, abort: () => void): () => void {
  if (signal?.aborted) abort();
  if (!signal || signal.aborted) return () => {};
  const all = waits.get(signal) ?? new Set();
  waits.set(signal, all);
  if (all.add(abort).size === 1) signal.addEventListener("abort", abortWaits);
  return () => void (all.delete(abort) && all.size === 0 && signal.removeEventListener("abort", abortWaits));
}

/** Settles as the promise does, unless the signal aborts first. */
export async function abortable<T>(promise: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  if (!signal) return promise;
  let leave = () => {};
  const aborted = new Promise<never>((_, reject) => (leave = onAbort(signal, () => reject(signal.reason))));
  try {
    return await Promise.race([aborted, promise]);
  } finally {
    leave();
  }
}

export async function sleep(ms: number, signal: AbortSignal | undefined): Promise<void> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  try {
    await abortable(new Promise((resolve) => (timer = setTimeout(resolve, ms))), signal);
  } finally {
    clearTimeout(timer);
  }
}

/** Whether the promise is fulfilled or rejected within so long. */
export function settlesWithin(promise: Promise<unknown>, ms: number): Promise<boolean> {
  return new Promise((resolve) => {
    const timer = setTimeout(() => resolve(false), ms);
    const settled = () => (clearTimeout(timer), resolve(true));
    promise.then(settled, settled);
  });
}

/** Passes a signal's abort on to a controller for as long as some work lasts. */
export async function within<T>(
  signal: AbortSignal | undefined,
  inner: AbortController,
  work: () => Promise<T>,
): Promise<T> {
  const leave = onAbort(signal, () => inner.abort(signal?.reason));
  try {
    return await work();
  } finally {
    leave();
  }
}

/** Gives some work a signal that also aborts after so long. */
export function withTimeout<T>(
  ms: number,
  signal: AbortSignal | undefined,
  work: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  const inner = new AbortController();
  const timer = setTimeout(() => inner.abort(new Error(`no answer came in ${ms} ms`)), ms);
  return within(signal, inner, () => work(inner.signal)).finally(() => clearTimeout(timer));
}

/** The answer to one caller's question, such as a passkey's prompt, and the signal by which that caller withdraws it. */
export interface SharedAnswer<T> {
  answer: Promise<T>;
  signal: AbortSignal | undefined;
}

/** Waits for a shared answer, and asks again if another caller has withdrawn the question. */
export function share<T>(shared: SharedAnswer<T>, own: AbortSignal | undefined, ask: () => Promise<T>): Promise<T> {
  return shared.answer.catch((failure) => (shared.signal?.aborted && !own?.aborted ? ask() : Promise.reject(failure)));
}
