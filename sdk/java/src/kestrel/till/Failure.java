package kestrel.till;

/** Why a call gave nothing of use: a node's error, its silence, or a false answer. */
final class Failure {
  private static final long FIRST_DENIAL = 1301, LAST_DENIAL = 1399, LONGEST_HINT = 10_000;

  final String reason, retry, message;
  final long hintMillis;
  final boolean refused, stale, denial;

  Failure(Json error) {
    Json data = error.get("data");
    long code = error.get("code").toString().startsWith("-") ? 0 : error.get("code").number(0);
    reason = data.get("reason").text("unknown");
    Check.that(reason.matches("\\w{1,64}"), "the error has no reason");
    retry = data.get("retry").text("elsewhere");
    message = error.get("message").text(reason);
    hintMillis = Math.min(data.get("retry_after_ms").number(0), LONGEST_HINT);
    refused = data.get("refused").flag();
    stale = data.get("as_of").get("stale").flag();
    denial = code >= FIRST_DENIAL && code <= LAST_DENIAL;
  }

  /** Is for all but a node's own errors. */
  static Failure of(String message) {
    return new Failure(Json.object("message", message, "data", Json.object("reason", "no_answer")));
  }

  boolean saysLater() {
    return retry.equals("later");
  }

  /** Whether the node says that it serves the till's chain no longer, or never has. */
  boolean doubtsChain() {
    return reason.equals(Payment.CHAIN_ENDED) || reason.equals("wrong_chain");
  }

  boolean saysNever() {
    return retry.equals("never");
  }
}
