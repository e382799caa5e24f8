// Thousands of calls of `pay` at once would spend the one thread on questions and proofs, while their purchases expired unsent.

/** How many steps may begin before the event loop gets to read the nodes' answers. */
const STEPS_PER_TURN = 64;

/**
 * Lets a client's payments take their steps in order, a few in each turn of the event loop. Sends go first, because a
 * receipt keeps and an unsent purchase does not. It never waits for a node, so a silent one holds nothing up.
 */
export class PayQueue {
  readonly #waiting = { send: new Set<() => void>(), ask: new Set<() => void>() };
  #left = STEPS_PER_TURN;

  /** Returns what to wait for, unless the step may begin now. */
  turn(step: "send" | "ask"): Promise<void> | undefined {
    if (this.#left === 0) return new Promise((admit) => this.#waiting[step].add(admit));
    return void this.#take();
  }

  #take(): void {
    if (--this.#left === 0) setTimeout(() => this.#nextTurn(), 0);
  }

  #nextTurn(): void {
    this.#left = STEPS_PER_TURN;
    for (const line of [this.#waiting.send, this.#waiting.ask]) {
      for (const admit of line) {
        if (this.#left === 0) return;
        line.delete(admit);
        admit();
        this.#take();
      }
    }
  }
}
