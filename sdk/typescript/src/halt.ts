/** The longest silence that a subscriber waits out at its nearest node, which may have been cut off with the proposer. */
export const SHORT_HALT_MS = 750;
/** How long nodes may be stale, or ahead of each other, after a halt was seen. */
const AFTERMATH_MS = 1000;

/**
 * A subscriber's evidence that the whole chain has stood still, as it does while a proposer is replaced. Large partial
 * blocks then come in quick succession. Some node is briefly ahead, but fetching them from afar takes longer than waiting.
 */
export class Halt {
  until = 0;
  /** Who has answered the present round of questions with nothing new. */
  #ownLevel = false;
  #otherLevel = false;

  noteLevel(own: boolean): void {
    if (own) this.#ownLevel = true;
    else this.#otherLevel = true;
  }

  /** Judges the last round only now. Nodes that are cut off with the subscriber's own answer sooner than those ahead. */
  beginRound(now: number): void {
    if (this.#ownLevel && this.#otherLevel) this.until = now + AFTERMATH_MS;
    this.forgetRound();
  }

  forgetRound(): void {
    [this.#ownLevel, this.#otherLevel] = [false, false];
  }
}
