import { redact } from "./url.js";

/**
 * Collects the nodes' word for what nothing can prove, such as that a purchase never executed.
 * Nodes are known by their names, so one that is listed twice does not second itself.
 */
export class Testimony {
  readonly #said = new Set<string>();
  /** Those that lack the history or the method to tell. */
  readonly #unable = new Set<string>();

  constructor(private readonly urls: readonly string[]) {}

  /** Whether any node has said so. */
  get suspected(): boolean {
    return this.#said.size > 0;
  }

  /**
   * Takes a node's word, and returns whether to believe it now. That takes another
   * node's too, unless no other can tell. One that is out of reach may be able to.
   */
  confirmedBy(node: number, allCanTell = false): boolean {
    this.#said.add(redact(this.urls[node]!));
    const answered = (name: string) => this.#said.has(name) || (!allCanTell && this.#unable.has(name));
    return this.#said.size > 1 || this.urls.map(redact).every(answered);
  }

  unable(node: number): void {
    this.#unable.add(redact(this.urls[node]!));
  }

  clear(): void {
    this.#said.clear();
    this.#unable.clear();
  }
}
