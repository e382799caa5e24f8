import { MalformedError } from "./errors.js";

/**
 * Refuses an idempotency key, such as a payout's id, that may be an earlier one as another system has stored it.
 * It is only for a name under which nothing has been paid, so that every earlier call can be repeated.
 */
export function checkNewName(name: string, isUsed: (name: string) => boolean): void {
  const earlier = otherForms(name).find(isUsed);
  if (earlier)
    throw new MalformedError(`the name has been used as ${JSON.stringify(earlier)}, so repeat the call with that form`);
  if (name === name.trim().normalize("NFC") && !/[\p{Cc}\ufeff]/u.test(name)) return;
  throw new MalformedError(
    `the name ${JSON.stringify(name)} has outer spaces, control characters or decomposed accents, so it may be an earlier one in another form`,
  );
}

/** The most characters that a database may have padded a name to, and the most of any other padding. */
const [WIDEST_COLUMN, LONGEST_RUN] = [64, 8];

/**
 * Returns what files, databases and other systems make of a clean name. Version 0.2.0 took all of these.
 * The ledger keeps only their hashes, so they cannot be cleaned and compared.
 */
export function otherForms(name: string): string[] {
  const forms = new Set<string>();
  const afters = ["", " ", "\t", "\r", "\n", "\r\n", "\u00a0", "\0"];
  for (const after of afters) {
    for (const before of ["", " ", "\t", "\n", "\ufeff"])
      forms.add(before + name + after).add(before + name.normalize("NFD") + after);
    for (const more of afters) forms.add(name + after + more).add(after + more + name);
    for (let count = 3; count <= LONGEST_RUN; count++)
      forms.add(name + after.repeat(count)).add(after.repeat(count) + name);
  }
  const blanks = ["", " ", "\t", "  ", " \t", "\t ", "\t\t"];
  for (const line of blanks.flatMap((before) => blanks.map((after) => before + name + after)))
    for (const lineEnd of ["", "\r", "\n", "\r\n"]) forms.add(line + lineEnd).add("\ufeff" + line + lineEnd);
  const widest = WIDEST_COLUMN + name.length - [...name].length; // Some characters have a length of two.
  for (let width = name.length + 1; width <= widest; width++)
    forms.add(name.padEnd(width)).add(name.padEnd(width, "\0")).add(name.padStart(width));
  return [...forms].slice(1);
}
