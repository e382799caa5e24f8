package kestrel.till;

/** Takes one payment from node to node, by the rules of internal/retry/README.md. */
final class RetryPolicy {
  static final int MOST_HEDGES = 6;
  static final long LEAST_PAUSE = 25;
  /** After its first lap it tries at most so many nodes between two pauses, or what a halt costs would grow with their list. */
  private static final int LONGEST_ROUND = 4;
  private static final long LONGEST_PAUSE = 2000, QUIET_AFTER_REFUSAL = 1000;

  /** The one to use now. */
  int node;
  int hedges, hedgesLeft = MOST_HEDGES;
  private final Loop loop;
  private final Advisor advisor;
  private int failures, refusals, shutOut;
  private long failingSince;
  /** It has asked a second node at once, because one lane's "overloaded" is not enough to make a shopper wait. */
  private boolean doubted;
  /** A receipt may be owed to an earlier send, so it tells nothing about the latest. */
  private boolean resent;
  private boolean executed;

  RetryPolicy(Loop loop, Advisor advisor) {
    this.loop = loop;
    this.advisor = advisor;
    node = advisor.bestOrProbe();
  }

  void served() {
    failures = 0;
  }

  boolean hasTriedAll() {
    return failures >= advisor.count;
  }

  /** Chooses the next node, and returns how long to pause first. The life is what is left of the purchase's. */
  long recover(Failure failure, long life) {
    if (++failures == 1) failingSince = loop.now();
    long pause = failure.saysLater() ? comeBackLater(failure, life) : moveOn(failure);
    if (pause > 0 && failure.refused) pause = Math.max(pause, Math.min(Math.min((loop.now() - failingSince) / 2, life / 3), LONGEST_PAUSE));
    return pause + (long) (loop.jitter() * pause / 2);
  }

  private long comeBackLater(Failure failure, long life) {
    boolean overloaded = failure.reason.equals("overloaded");
    advisor.quietUntil = loop.now() + QUIET_AFTER_REFUSAL;
    if (overloaded) advisor.suspect(node, Advisor.REFUSING);
    node = advisor.nextOpen(node);
    if (overloaded && !doubted && !advisor.isShut(node)) {
      doubted = true;
      return 0;
    }
    long least = Math.max(failure.hintMillis, LEAST_PAUSE), pause = Math.min(least << Math.min(refusals++, 8), LONGEST_PAUSE);
    return Math.max(life > 0 ? Math.min(pause, life / 3) : pause, least);
  }

  private long moveOn(Failure failure) {
    long pause = 0;
    if (failure.reason.equals("cut_off") || failure.reason.equals("behind") && failure.refused) {
      advisor.suspect(node, Advisor.REFUSING);
      node = hasTriedAll() ? advisor.nextOpen(node) : advisor.best(node);
      if (advisor.isShut(node)) pause = LEAST_PAUSE << Math.min(shutOut++, 4);
      advisor.halted |= pause > 0;
    } else { // It visits every node in turn, so that none can hide a receipt.
      if (!failure.reason.equals("pruned")) advisor.suspect(node, Advisor.SILENT);
      node = (node + 1) % advisor.count;
    }
    resent = true;
    int round = Math.min(advisor.count, LONGEST_ROUND), beyond = failures - advisor.count;
    if (beyond >= 0 && beyond % round == 0) pause = Math.max(pause, LEAST_PAUSE << Math.min(1 + beyond / round, 4));
    return pause > 0 ? Math.max(pause, failure.hintMillis) : 0; // After a pause it returns to a node that has failed.
  }

  /** How long after a send its acceptance, or else its receipt, is overdue. Two slow lanes suggest that the whole chain is slow. */
  long hedgeAfter(boolean accepted) {
    return accepted ? advisor.receipt.limit() * (4 + hedges) / 4 : advisor.acceptance.limit();
  }

  /** Reports whether to send through another node now. Either way later payments avoid the slow one. */
  boolean hedge(boolean accepted) {
    if (hedgesLeft == 0) return false;
    advisor.suspect(node, accepted ? Advisor.SLOW : Advisor.SILENT);
    boolean free = !accepted && (hedges > 0 || !advisor.isAlive(node) && loop.now() >= advisor.quietUntil);
    if (!free && !advisor.spend(accepted)) {
      hedgesLeft = 0;
      return false;
    }
    Estimate stage = accepted ? advisor.receipt : advisor.acceptance;
    stage.add(stage.limit(), loop.now()); // Leaving it out would keep the limit too low for good.
    node = advisor.best(node);
    hedges++;
    hedgesLeft--;
    resent = true;
    return true;
  }

  /** Notes how long after the latest send a receipt came. Only the first counts, and it ends the hedging. */
  void executed(long wait) {
    if (executed) return;
    executed = true;
    hedgesLeft = 0;
    advisor.earn();
    if (!resent) advisor.served(node, wait);
  }
}
