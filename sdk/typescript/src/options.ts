import type { Level } from "./api.js";

export interface Options {
  /** Gives up, as in `AbortSignal.timeout(30_000)`. That cannot call back a payment that has been sent. */
  signal?: AbortSignal;
}

export interface LevelOptions extends Options {
  /** The default is final. */
  level?: Level;
}
