import { Webhook as Verifier } from "standardwebhooks";
import { WebhookError } from "./errors.js";
import type { Webhook } from "./index-api.js";

/** A request's headers, as `fetch` or as Node's `http` gives them. */
export type WebhookHeaders = Headers | Record<string, string | string[] | undefined>;

/**
 * Checks that a request was signed with an endpoint's secret within five minutes of now, and returns what it says.
 * Otherwise it throws a WebhookError. Pass the body exactly as it arrived, before any framework has parsed it.
 *
 * A webhook may arrive more than once, always with the same header "webhook-id".
 */
export function verifyWebhook(secret: string, headers: WebhookHeaders, body: string | Uint8Array): Webhook {
  const verifier = new Verifier(secret);
  const named: Record<string, string> = {};
  if (typeof headers.forEach === "function") headers.forEach((value, name) => (named[name] = value));
  else for (const [name, value] of Object.entries(headers)) named[name] = `${value ?? ""}`;
  try {
    return verifier.verify(body, named) as Webhook;
  } catch (cause) {
    throw new WebhookError(`the webhook is not authentic: ${(cause as Error).message}`, { cause });
  }
}
