package kestrel.till;

/** Which nodes have failed, how long payments take, and how many hedges the till can afford. It is internal/retry without the rules for gateways. */
final class Advisor {
  /** How long a node may keep silent. */
  static final long PATIENCE = 1500;
  /** How long a node is taken to accept nothing after each kind of failure. */
  static final long SLOW = 0, REFUSING = 500, SILENT = 2000;
  private static final long FIRST_PROBE = 1000, LAST_PROBE = 32_000, SLOW_FOR = 5000;
  private static final double HEDGE_SHARE = 0.1, IDLE_REFILL = 10_000, BURST = 2;

  private static final class Suspicion {
    long failedAt, probeAt, interval, shutUntil, slowUntil, aliveUntil;
    /** It has left a question about its status open, or is stale. */
    boolean unanswered;
  }

  final int count;
  Estimate acceptance, receipt;
  /** No hedges until then, since a node has said to come back later. */
  long quietUntil;
  /** A tap has found every node shut. That says nothing against any, so the next acceptance begins their probes afresh. */
  boolean halted;
  private final Loop loop;
  private final Suspicion[] nodes;
  private double spent;
  private long spentAt;

  Advisor(Loop loop, int count) {
    this.loop = loop;
    this.count = count;
    nodes = new Suspicion[count];
    for (int node = 0; node < count; node++) nodes[node] = new Suspicion();
    expect(0);
  }

  void expect(long roundTrip) {
    acceptance = new Estimate(50 + roundTrip, 100);
    receipt = new Estimate(150 + 2 * roundTrip, 200);
  }

  void suspect(int node, long shutFor) {
    Suspicion s = nodes[node];
    s.failedAt = loop.now();
    if (shutFor != SLOW) s.shutUntil = s.failedAt + shutFor;
    if (s.interval == 0) {
      s.interval = FIRST_PROBE;
      s.probeAt = s.failedAt + FIRST_PROBE;
    }
  }

  void setUnanswered(int node, boolean unanswered) {
    nodes[node].unanswered = unanswered;
  }

  void callsItselfSlow(int node) {
    nodes[node].slowUntil = loop.now() + SLOW_FOR;
  }

  void accepted(int node, long wait) {
    acceptance.add(wait, loop.now());
    nodes[node].aliveUntil = loop.now() + acceptance.limit();
    nodes[node].shutUntil = 0;
    if (!halted) return;
    halted = false;
    for (Suspicion s : nodes) {
      s.interval = Math.min(s.interval, FIRST_PROBE);
      s.probeAt = Math.min(s.probeAt, loop.now() + FIRST_PROBE);
    }
  }

  /** Notes how long a purchase that was sent once waited for its receipt. */
  void served(int node, long wait) {
    if (wait <= receipt.limit()) nodes[node].interval = nodes[node].failedAt = nodes[node].shutUntil = 0;
    receipt.add(wait, loop.now());
  }

  boolean isShut(int node) {
    return loop.now() < nodes[node].shutUntil;
  }

  boolean isAlive(int node) {
    return loop.now() < nodes[node].aliveUntil;
  }

  /** Returns the nearest node that is not suspected, or else the one with the mildest failure. */
  int best(int except) {
    int best = -1;
    for (int node = 0; node < count; node++) {
      Suspicion s = nodes[node];
      if (node == except) continue;
      if (s.interval == 0 && !s.unanswered && loop.now() >= s.slowUntil) return node;
      if (best < 0 || milder(s, nodes[best])) best = node;
    }
    return Math.max(best, 0);
  }

  private static boolean milder(Suspicion s, Suspicion other) {
    if (s.unanswered != other.unanswered) return other.unanswered;
    return s.shutUntil != other.shutUntil ? s.shutUntil < other.shutUntil : s.failedAt < other.failedAt;
  }

  /** Is the best, unless a nearer node is due another chance. */
  int bestOrProbe() {
    int best = best(-1);
    for (int node = 0; node < best; node++) {
      Suspicion s = nodes[node];
      if (s.unanswered || loop.now() < Math.max(s.probeAt, s.slowUntil)) continue;
      s.interval = Math.min(2 * s.interval, LAST_PROBE);
      s.probeAt = loop.now() + s.interval;
      return node;
    }
    return best;
  }

  int nextOpen(int after) {
    for (int step = 1; step < count; step++) {
      if (!isShut((after + step) % count)) return (after + step) % count;
    }
    return best(after);
  }

  /** Takes a hedge from the budget, if there is one. Slow receipts may use only half, which leaves some for sends that no node accepts. */
  boolean spend(boolean accepted) {
    spent = Math.max(spent - (loop.now() - spentAt) / IDLE_REFILL, 0);
    spentAt = loop.now();
    if (spentAt < quietUntil || spent + 1 > (accepted ? BURST : 2 * BURST)) return false;
    spent++;
    return true;
  }

  void earn() {
    spent = Math.max(spent - HEDGE_SHARE, 0);
  }
}
