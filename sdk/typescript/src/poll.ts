/** How long a stale node may stand still before it is taken to have nothing more. Until then it may be catching up. */
const STALE_PATIENCE_MS = 10_000;

/** A node that has "failed" gave no useful answer, and may yet. A "stale" one has got no further than the seq. */
type Word = { kind: "failed" } | { kind: "unable"; seq: number } | { kind: "stale"; seq: number; since: number };

/**
 * Keeps what each node has last said to one question, so that the client settles for a poor answer only when no node
 * has a better one. A count of failures cannot tell that. internal/retry/poll.go is its twin.
 */
export class Poll {
  readonly #words = new Map<number, Word>();

  constructor(private readonly count: number) {}

  /** Forgets all answers, because the question has changed or has been answered. */
  clear(): void {
    this.#words.clear();
  }

  /** Notes that a node gave no useful answer. */
  failed(node: number): void {
    this.#words.set(node, { kind: "failed" });
  }

  /**
   * Notes that a node cannot help, or only after the seq. It returns whether to settle for that: every node has itself
   * said that it cannot help, and none leaves a smaller gap. A node that is out of reach has said nothing.
   */
  unable(node: number, seq: number, now: number): boolean {
    const before = this.#words.get(node);
    // Histories shrink while the nodes are asked, so each could always seem shorter than the one before.
    if (before?.kind === "unable") seq = Math.min(seq, before.seq);
    this.#note(node, { kind: "unable", seq });
    const agrees = (word: Word) =>
      word.kind === "unable" ? word.seq >= seq : word.kind === "stale" && now - word.since >= STALE_PATIENCE_MS;
    return this.allTried && [...this.#words.values()].every(agrees);
  }

  /**
   * Notes that a node is stale, and has got as far as the seq. It returns whether to settle for that:
   * all others have been tried, and none has got further.
   */
  stale(node: number, seq: number, now: number): boolean {
    const before = this.#words.get(node);
    if (before?.kind !== "stale" || before.seq !== seq) this.#note(node, { kind: "stale", seq, since: now });
    return this.allTried && ![...this.#words.values()].some((word) => word.kind === "stale" && word.seq > seq);
  }

  /** Whether every node has answered, or has failed while the others were in reach. */
  get allTried(): boolean {
    return this.#words.size === this.count;
  }

  /** If the node had not answered, the client's own network may just have come back, so those that failed get another try. */
  #note(node: number, said: Word): void {
    if ((this.#words.get(node)?.kind ?? "failed") === "failed") {
      for (const [other, { kind }] of this.#words) if (kind === "failed") this.#words.delete(other);
    }
    this.#words.set(node, said);
  }
}
