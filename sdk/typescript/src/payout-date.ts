// What a payout's id says, as docs/protocol.md defines it.

const DAY_MS = 86_400_000;
/** For how many days before and after its date a payout can begin. */
const [LEAD, LIFETIME] = [31, 35];
/** The first version of the protocol in which a new payout needs a date. */
export const DATED_SINCE = 5;

const isPadding = (character: string) => /[\p{White_Space}\p{Cc}\ufeff]/u.test(character);

/** Returns a name without the padding that files and databases add, and with its accents composed. */
export function cleanPayoutName(name: string): string {
  let [start, end] = [0, name.length];
  while (start < end && isPadding(name[start]!)) start++;
  while (start < end && isPadding(name[end - 1]!)) end--;
  return name.slice(start, end).normalize("NFC");
}

/** Returns the latest date in a name, in days since 1970, or 0. That is a day such as 2027-01-31, or else the last day of a month such as 2027-01. */
export function payoutDayOf(name: string): number {
  let latest = 0;
  for (const [, year, month, day] of name.matchAll(/(?<!\d)(?=(20\d\d)-(0[1-9]|1[0-2])(?!\d)(?:-(\d\d)(?!\d))?)/g)) {
    const last = new Date(Date.UTC(Number(year), Number(month), 0));
    if (Number(day) >= 1 && Number(day) <= last.getUTCDate()) last.setUTCDate(Number(day));
    latest = Math.max(latest, last.getTime() / DAY_MS);
  }
  return latest;
}

/** Says why a payout of this day cannot begin at a time, if it cannot. */
export function refusalOfDay(day: number, now: number): { reason: "closed" | "date"; message: string } | undefined {
  if (day > 0 && now >= (day + LIFETIME) * DAY_MS) {
    const message = `the payout is closed: its date is over ${LIFETIME} days ago, so the chain no longer knows whether it paid any rows`;
    return { reason: "closed", message };
  }
  if (day > 0 && now >= (day - LEAD) * DAY_MS) return undefined;
  const message = `a new payout's id needs a date that is at most ${LEAD} days ahead, as in salaries-2027-01 or wages-2027-01-15`;
  return { reason: "date", message };
}
