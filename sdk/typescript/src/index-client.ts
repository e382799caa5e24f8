import type { Hex, Level, PaymentRequest } from "./api.js";
import type { EntryPage, PeriodQuery, Settlement, StatementPage } from "./books.js";
import { bytes32, toHex } from "./bytes.js";
import {
  ConflictError,
  ConnectionError,
  EndedError,
  IndexError,
  LostError,
  MalformedError,
  ProofError,
  WrongChainError,
} from "./errors.js";
import type {
  DailyTotals,
  Days,
  HistoryQuery,
  HoldAnswer,
  IndexAsOf,
  IndexStatus,
  IndexedPayment,
  PaymentPage,
  Query,
  RefundPage,
  RequestStatus,
  TallyAnswer,
  WebhookEndpoint,
  WebhookMessage,
  WebhookReplay,
} from "./index-api.js";
import { isForbidden, sessionLogin } from "./login.js";
import { parseAddress } from "./money.js";
import { type Members, OPTIONS, type Options, checkMembers } from "./options.js";
import { formatRequest, paysRequest } from "./request.js";
import { type Signer, accountOf } from "./signer.js";
import { redact, splitUrl } from "./url.js";
import { abortable, onAbort } from "./wait.js";

/** This is longer than an index waits for its database, so that its own error arrives first. */
const PATIENCE_MS = 15_000;

const PLACE = { level: 1, not_before: 1 } as const;
const QUERY: Members<Query> = { ...PLACE, outcome: 1, limit: 1, page: 1 };
const DAYS: Members<Days> = { from: 1, to: 1, tz: 1 };
const PERIOD: Members<PeriodQuery> = { ...DAYS, not_before: 1, limit: 1, page: 1 };
const HISTORY: Members<HistoryQuery> = {
  ...QUERY,
  from: 1,
  to: 1,
  tz: 1,
  direction: 1,
  reference: 1,
  order: 1,
  part: 1,
};

/**
 * Asks a `kestrel index` service about past payments, and manages its webhooks.
 *
 * Its answers have no proofs, so use an index that you run or trust. Each says how current it is in its `as_of`.
 * A call throws an IndexError if the index refuses it, and a ConnectionError if the index does not answer.
 * While it knows that its chain was undone, every question about payments throws a ConflictError.
 */
export class Index {
  /** It has no token. */
  readonly url: string;
  /** It is not set if the URL is malformed. */
  readonly #base: string | undefined;
  readonly #chainId: Hex | undefined;
  readonly #token: string | undefined;
  readonly #keys: readonly Signer[];
  /** The date of the index's latest answer, or NaN. A login expires by that clock. */
  #answeredAt = NaN;

  /**
   * With a `chainId`, every call throws a WrongChainError if the index follows another chain.
   * The token is shown with every call. Managing webhooks needs one, and so does everything at an index that keeps strangers out.
   * Whoever has it can manage its accounts' webhooks, so keep it out of pages that customers load.
   * In its place, `keys` read their own accounts at an index that is open to keys.
   */
  constructor(config: { url: string; chainId?: string; token?: string; keys?: readonly Signer[] }) {
    const { url, chainId, token, keys = [] } = checkMembers(config, { url: 1, chainId: 1, token: 1, keys: 1 });
    this.#keys = [...keys];
    this.#chainId = chainId === undefined ? undefined : toHex(bytes32(chainId));
    this.url = redact(url).replace(/\/$/, "");
    // fetch refuses a URL with a password, and quotes it. A page may name its own index by a path.
    const parts = splitUrl(url);
    this.#base = (parts?.bare ?? (/^(?:[./]|$)/.test(url) && redact(url) === url ? url : undefined))?.replace(
      /\/$/,
      "",
    );
    this.#token = token?.trim() ?? parts?.password;
  }

  /** Returns a client of the same index that reads with this key, unless it has a token. */
  readAs(key: Signer): Index {
    if (this.#token || this.#base === undefined) return this;
    return new Index({ url: this.#base, chainId: this.#chainId, keys: [key] });
  }

  /** Returns the index's chain, the accounts that it holds, and how current it is. */
  status(options?: Options): Promise<IndexStatus> {
    return this.#get("status", {}, options);
  }

  /**
   * Says whether a payment request is paid at the level or higher, still open, or expired unpaid. The default level is locked.
   * It answers at once, however old the request is. Other payments to the shop change neither the answer nor the time that it takes.
   *
   * It throws if the index cannot know, because it is stale, began too late, or holds other accounts or another chain.
   * So make a new request for the order only if the state is "expired".
   */
  async requestStatus(
    request: PaymentRequest,
    query: Pick<Query, "level" | "not_before"> = {},
    options?: Options,
  ): Promise<RequestStatus> {
    const status = await this.#get<RequestStatus>(
      "request",
      { ...checkMembers(query, PLACE), uri: formatRequest(request) },
      options,
    );
    const payments = [status.payment, ...(status.extra ?? [])];
    if (status.state === "paid" && !payments.every((payment) => payment && paysRequest(payment, request))) {
      throw new ProofError("the index gave a payment that does not pay the request");
    }
    return status;
  }

  /** Returns a payment, paid or declined, if it has reached the level. */
  async payment(
    id: Hex,
    query: Pick<Query, "level" | "not_before"> = {},
    options?: Options,
  ): Promise<{ payment: IndexedPayment; as_of: IndexAsOf }> {
    return this.#get(`payments/${toHex(bytes32(id))}`, checkMembers(query, PLACE), options);
  }

  /** Returns one page of an account's payments, the newest first. */
  async history(account: string, query: HistoryQuery = {}, options?: Options): Promise<PaymentPage> {
    checkMembers(query, HISTORY);
    // Leaving the filter out would pass other orders' payments off as this one's.
    if ("reference" in query && typeof query.reference !== "string")
      throw new MalformedError("the reference to look for is not a string");
    return this.#get(`accounts/${parseAddress(account)}/payments`, query, options);
  }

  /**
   * Yields the payments of every page of `history` in turn. The list is complete as far as the index that gave the first
   * page had got; `not_before` demands a place for that. If a later page comes from one that has less, such as another
   * behind the same proxy, it throws.
   */
  async *allHistory(
    account: string,
    query: HistoryQuery = {},
    options?: Options,
  ): AsyncGenerator<IndexedPayment, void> {
    let { page, not_before } = checkMembers(query, HISTORY);
    let first: IndexAsOf | undefined;
    do {
      const { payments, next, as_of } = await this.history(account, { ...query, page, not_before }, options);
      if ((as_of.since ?? 0) > ((first ??= as_of).since ?? 0)) {
        const message = "a page came from an index that begins later than that of the first";
        throw new IndexError({ reason: "not_held", message });
      }
      const reached = first[query.level === "final" || query.level === "sealed" ? query.level : "locked"];
      not_before = Math.max(not_before ?? 0, reached ?? 0);
      yield* payments;
      page = next;
    } while (page);
  }

  /** Returns a payment, the sum that its payee has given back, and one page of those refunds, the oldest first. */
  async refunds(id: Hex, query: Query = {}, options?: Options): Promise<RefundPage> {
    return this.#get(`payments/${toHex(bytes32(id))}/refunds`, checkMembers(query, QUERY), options);
  }

  /** Returns what a payee's next refund of a payment must show the ledger. */
  async tally(
    id: Hex,
    payee: string,
    query: Pick<Query, "level" | "not_before"> = {},
    options?: Options,
  ): Promise<TallyAnswer> {
    const asked = { ...checkMembers(query, PLACE), payee: parseAddress(payee) };
    return this.#get(`payments/${toHex(bytes32(id))}/tally`, asked, options);
  }

  /** Returns what has become of a hold, with its captures. Unlike a node, an index also knows those that are closed. */
  async hold(id: Hex, query: Pick<Query, "level" | "not_before"> = {}, options?: Options): Promise<HoldAnswer> {
    return this.#get(`holds/${toHex(bytes32(id))}`, checkMembers(query, PLACE), options);
  }

  /** Adds up an account's final payments for each day. A day's totals can still grow until it is `complete`. */
  async dailyTotals(account: string, days: Days & Pick<HistoryQuery, "part">, options?: Options): Promise<DailyTotals> {
    return this.#get(`accounts/${parseAddress(account)}/totals`, checkMembers(days, { ...DAYS, part: 1 }), options);
  }

  /** Returns an account's opening and closing balances. For its balance at one time, give that as both `from` and `to`. */
  async statement(
    account: string,
    period: Omit<PeriodQuery, "limit" | "page"> = {},
    options?: Options,
  ): Promise<StatementPage> {
    return this.#get(
      `accounts/${parseAddress(account)}/statement`,
      checkMembers(period, { ...DAYS, not_before: 1 }),
      options,
    );
  }

  /** Returns one page of the changes that lead from a statement's opening balance to its closing one. */
  async entries(account: string, query: PeriodQuery = {}, options?: Options): Promise<EntryPage> {
    return this.#get(`accounts/${parseAddress(account)}/entries`, checkMembers(query, PERIOD), options);
  }

  /** Lists the groups of accounts that the token is for. */
  async groups(options?: Options): Promise<{ name: string; members: number }[]> {
    return (await this.#get<{ groups: { name: string; members: number }[] }>("groups", {}, options)).groups;
  }

  /** Adds up `dailyTotals` for a group's present members. */
  async groupTotals(group: string, days: Days, options?: Options): Promise<DailyTotals> {
    return this.#get(`${groupPath(group)}/totals`, checkMembers(days, DAYS), options);
  }

  /** Is `statement` for one page of a group's members. */
  async groupStatements(group: string, query: PeriodQuery = {}, options?: Options): Promise<StatementPage> {
    return this.#get(`${groupPath(group)}/statements`, checkMembers(query, PERIOD), options);
  }

  /** Reports the fees, flows and positions of the token's groups, for a month such as "2027-01" or else `from` and `to`. */
  async settlement(
    query: { month?: string } & Pick<PeriodQuery, "from" | "to" | "tz">,
    options?: Options,
  ): Promise<Settlement> {
    const { month } = checkMembers(query, { ...DAYS, month: 1 });
    return this.#get(month === undefined ? "settlement/period" : "settlement", query, options);
  }

  /**
   * Has the index tell a URL of an account's or a group's payments from now on, once they reach the level,
   * which is final by default. Save the `secret` of the result, because no later answer has it.
   */
  async createWebhook(
    endpoint: { url: string; account?: string; group?: string; level?: Level },
    options?: Options,
  ): Promise<WebhookEndpoint & { secret: string }> {
    return this.#ask("POST", "webhooks", checkMembers(endpoint, { url: 1, account: 1, group: 1, level: 1 }), options);
  }

  async webhooks(options?: Options): Promise<WebhookEndpoint[]> {
    return (await this.#get<{ endpoints: WebhookEndpoint[] }>("webhooks", {}, options)).endpoints;
  }

  /** Removes an endpoint, and the messages that it has not been sent yet. */
  async deleteWebhook(id: string, options?: Options): Promise<void> {
    await this.#ask("DELETE", webhookPath(id), undefined, options);
  }

  /** Returns one page of an endpoint's messages, the newest first. */
  async webhookMessages(
    id: string,
    query: { state?: WebhookMessage["state"]; limit?: number; page?: string } = {},
    options?: Options,
  ): Promise<{ messages: WebhookMessage[]; next?: string }> {
    return this.#get(`${webhookPath(id)}/messages`, checkMembers(query, { state: 1, limit: 1, page: 1 }), options);
  }

  /** Sends some of an endpoint's messages again, under their old ids, and returns how many. */
  async replayWebhooks(id: string, which: WebhookReplay, options?: Options): Promise<number> {
    checkMembers<object>(which, { message: 1, from: 1, only_failed: 1 });
    return (await this.#ask<{ messages: number }>("POST", `${webhookPath(id)}/replay`, which, options)).messages;
  }

  /** Has the payee's endpoints sent a webhook once the request is paid or has expired, even if that has happened already. */
  async watchRequest(request: PaymentRequest, options?: Options): Promise<void> {
    await this.#ask("POST", "requests", { uri: formatRequest(request) }, options);
  }

  #get<T>(path: string, query: object, options: Options | undefined): Promise<T> {
    const given = Object.entries(query).filter(([, value]) => value !== undefined);
    const texts = given.map(([name, value]) => [name, value instanceof Date ? value.toISOString() : `${value}`]);
    const target = `${path}?${new URLSearchParams(texts)}`;
    return this.#ask<T>("GET", target, undefined, options).catch(async (failure) => {
      if (this.#token || !(failure instanceof IndexError && failure.reason === "unauthorized")) throw failure;
      const named = this.#keys.filter((key) => target.includes(accountOf(key)));
      for (const key of named.length > 0 ? named : this.#keys) {
        const signing = sessionLogin(key, this.#base!, this.#answeredAt || Date.now(), options?.signal);
        try {
          return await this.#ask<T>("GET", target, undefined, options, await abortable(signing, options?.signal));
        } catch (refusal) {
          if (!isForbidden(refusal)) throw refusal;
          failure = refusal;
        }
      }
      throw failure;
    });
  }

  async #ask<T>(
    method: string,
    path: string,
    body: object | undefined,
    options: Options = {},
    token = this.#token,
  ): Promise<T> {
    const { signal } = checkMembers(options, OPTIONS);
    // The errors of fetch would quote either.
    if (this.#base === undefined) throw new MalformedError(`an index's URL cannot be ${this.url}`);
    if (/[^ -~]/.test(token ?? "")) throw new MalformedError("a token is one line of ASCII");
    const headers: Record<string, string> = body ? { "Content-Type": "application/json" } : {};
    if (token) headers.Authorization = `Bearer ${token}`;
    if (this.#chainId) path += `${path.includes("?") ? "&" : "?"}chain_id=${this.#chainId}`;
    const stop = new AbortController();
    const abort = () => stop.abort();
    const timer = setTimeout(abort, PATIENCE_MS);
    const leave = onAbort(signal, abort);
    let response, answer;
    try {
      signal?.throwIfAborted();
      response = await fetch(`${this.#base}/v1/${path}`, {
        method,
        headers,
        body: JSON.stringify(body),
        signal: stop.signal,
      });
      answer = await response.json();
    } catch (cause) {
      signal?.throwIfAborted();
      throw new ConnectionError(`no index answered at ${this.url}: ${cause}`, { cause });
    } finally {
      clearTimeout(timer);
      leave();
    }
    this.#answeredAt = Date.parse(response.headers.get("Date") ?? "");
    if (response.ok) return answer;
    if (answer?.error?.reason === "wrong_chain") throw new WrongChainError(answer.error.message);
    if (answer?.error?.reason === "chain_ended") throw new EndedError();
    if (answer?.error?.reason === "lost") throw new LostError(/0x\w+/.exec(path)?.[0] as Hex);
    if (answer?.error?.reason === "conflict") throw new ConflictError();
    if (answer?.error?.reason) throw new IndexError(answer.error, answer.as_of);
    throw new ConnectionError(`${this.url} answered ${response.status}, and not as an index does`);
  }
}

const groupPath = (group: string) => `groups/${encodeURIComponent(group)}`;
const webhookPath = (id: string) => `webhooks/${encodeURIComponent(id)}`;
