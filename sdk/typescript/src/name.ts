import { MalformedError } from "./errors.js";

/**
 * Refuses an idempotency key, such as a payout's id, that may be an earlier one as another system has stored it.
 * It is only for a name under which nothing has been paid, so that every earlier call can be repeated.
 */
export function checkNewName(name: string): void {
  if (name === name.trim().normalize("NFC") && !/[\p{Cc}\ufeff]/u.test(name)) return;
  throw new MalformedError(
    `the name ${JSON.stringify(name)} has outer spaces, control characters or decomposed accents, so it may be an earlier one in another form`,
  );
}
