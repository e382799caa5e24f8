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

/** The most bytes that a database may have padded a name to. */
const WIDEST_COLUMN = 64;

/**
 * Returns what files, databases and other systems make of a clean name. Version 0.2.0 took all of these.
 * The ledger keeps only their hashes, so they cannot be cleaned and compared.
 */
export function otherForms(name: string): string[] {
  const forms = new Set<string>();
  for (const body of [name, name.normalize("NFD")])
    for (const before of ["", " ", "\t", "\n", "\ufeff"])
      for (const after of ["", " ", "\t", "\r", "\n", "\r\n", "\u00a0", "\0"]) forms.add(before + body + after);
  for (let padded = `${name} `; padded.length <= WIDEST_COLUMN; padded += " ") forms.add(padded);
  return [...forms].slice(1);
}
