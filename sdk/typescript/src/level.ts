import type { Level } from "./api.js";
import { MalformedError } from "./errors.js";

/** From the lowest. Each includes those before it. */
export const LEVELS: readonly Level[] = ["provisional", "locked", "final", "sealed"];

export function rank(level: Level): number {
  return LEVELS.indexOf(level);
}

export function checkLevel(level: Level): void {
  if (rank(level) < 0) throw new MalformedError(`a level is provisional, locked, final or sealed, not ${level}`);
}
