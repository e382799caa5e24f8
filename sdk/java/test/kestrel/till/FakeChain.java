package kestrel.till;

import static kestrel.till.Tests.VECTORS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** A till's loop on a virtual clock, whose calls wait for a test to answer them with the keys of the vectors. */
final class FakeChain implements Loop {
  private static final List<Json> VALIDATORS = VECTORS.get("keys").get("validators").list();

  final class Call {
    final int node;
    final String method;
    final Json params;
    final long at = now;
    private final Reply reply;

    Call(int node, String method, Json params, Reply reply) {
      this.node = node;
      this.method = method;
      this.params = params;
      this.reply = reply;
    }

    void answer(Object... members) {
      end(Json.parse(Json.object(members).toString()), null);
    }

    void refuse(String reason, long hint) {
      String retry = reason.matches("overloaded|rate_limited|expiry_too_far|not_found") ? "later" : reason.matches("cut_off|behind|internal|pruned") ? "elsewhere" : "never";
      Json data = Json.object("reason", reason, "retry", retry, "retry_after_ms", hint, "refused", method.equals("kestrel_send"));
      end(null, new Failure(Json.object("code", reason.equals("over_budget") ? 1305L : 1L, "data", data)));
    }

    void end(Json result, Failure failure) {
      if (open.remove(this)) after(0, () -> reply.accept(result, failure));
    }
  }

  private record Task(long at, long order, Runnable run) {}

  final List<Call> open = new ArrayList<>(), sends = new ArrayList<>();
  final List<String> events = new ArrayList<>();
  final Nodes nodes;
  double jitter;
  /** Runs whenever the loop is idle. */
  Runnable serve = () -> {};
  private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparing(Task::at).thenComparing(Task::order));
  private long now, order;

  FakeChain(int count) {
    this(count, Tests.network().chain);
  }

  FakeChain(int count, byte[] chain) {
    this(count, chain, Ed25519.PORTABLE);
  }

  FakeChain(int count, byte[] chain, Ed25519 ed25519) {
    nodes = new Nodes(this, count, chain, ed25519);
    nodes.network = Tests.network();
  }

  /** Begins to pay a tap of the vectors, ten seconds before its expiry. */
  Payment buy(Tap tap, boolean hedging) {
    nodes.sighting = nodes.new Sighting(Json.object("slot", 2 * (tap.expiry() - 10), "locked", Tests.V5.get("cards").get("locked")));
    Payment payment = new Payment(nodes, tap, event -> events.add(event.toString()));
    if (!hedging) payment.retry.hedgesLeft = 0;
    nodes.onEnd = payment::proceed;
    payment.proceed();
    return payment;
  }

  static Tap tap(int index) {
    return Tap.restore(Tests.V5.get("cards").get("taps").list().get(index).get("saved"), Ed25519.PORTABLE);
  }

  @Override
  public long now() {
    return now;
  }

  @Override
  public long wallClock() {
    return now;
  }

  @Override
  public double jitter() {
    return jitter;
  }

  @Override
  public void after(long millis, Runnable task) {
    tasks.add(new Task(now + Math.max(millis, 0), order++, task));
  }

  @Override
  public void call(int node, String method, Json params, long timeoutMillis, Reply reply) {
    Call call = new Call(node, method, params, reply);
    open.add(call);
    if (method.equals("kestrel_send")) sends.add(call);
    after(timeoutMillis, () -> call.end(null, Failure.of("no answer")));
    after(params.get("timeout_ms").number(0), () -> {}); // So that serve sees the end of its wait.
  }

  /** Lets time pass, but stops early once there are so many sends. */
  void run(long millis, int sendCount) {
    long until = now + millis;
    for (serve.run(); sends.size() < sendCount; serve.run()) {
      if (tasks.isEmpty() || tasks.peek().at > until) {
        now = until;
        return;
      }
      now = tasks.peek().at;
      tasks.poll().run.run();
    }
  }

  void run(long millis) {
    run(millis, Integer.MAX_VALUE);
  }

  Call latest() {
    return open.get(open.size() - 1);
  }

  static Json receipt(String reason) {
    return Json.object("lane", 0L, "outcome", reason == null ? "paid" : "declined", "reason", reason);
  }

  /** Proves a receipt in the partial block of that seq. */
  static Json proof(Tap tap, Json receipt, long seq, Level level) {
    return anchor(tap, receipt, seq, level, 2 * (tap.expiry() - 10), new byte[32]);
  }

  /** Proves that the fingerprints on this page are all that executed with the tap's expiry. */
  static Json absence(Tap tap, byte[] page) {
    byte[] zeros = new byte[32];
    Json closed = Json.object("from", tap.expiry(), "through", tap.expiry(), "seconds", page.length == 0 ? zeros : Tag.FINGERPRINTS.hash(page), "lasting", zeros);
    byte[] root = Tag.STATE.hash(zeros, Bytes.u64(1), zeros, zeros, zeros, Absence.closedHash(closed));
    Json anchor = anchor(tap, receipt(null), 2, Level.FINAL, 2 * tap.expiry(), root);
    return Json.object("proof", Json.object("page", page, "path", List.of(), "closed", closed, "accounts_root", zeros,
        "state", Json.object("closing", zeros, "accounts", 1L, "replay", zeros, "governance", zeros),
        "headers", anchor.get("headers"), "certificate", anchor.get("certificate")));
  }

  private static Json anchor(Tap tap, Json receipt, long seq, Level level, long slot, byte[] stateRoot) {
    byte[] chain = tap.purchase.chain, zeros = new byte[32];
    Json unsigned = Json.object("seq", seq, "block", 1L, "part", 1L, "closes", level == Level.FINAL, "slot", slot, "term", 257L,
        "index", 2L, "next", 0L, "parent", zeros, "ancestors", zeros, "contents", zeros, "count", 1L,
        "receipts", Receipt.leaf(tap.purchase.id, tap.purchase.payer, receipt), "state_block", 0L, "state_root", stateRoot);
    byte[] hash = Header.hashOf(unsigned);
    String seal = Json.object("hash", hash, "signature", sign(0, Tag.PROPOSAL.hash(chain, hash))).toString();
    List<Json> headers = List.of(Json.parse(unsigned.toString().replace("}", "," + seal.substring(1))));
    if (level == Level.PROVISIONAL) return Json.object("index", 0L, "headers", headers);
    List<Json> votes = new ArrayList<>();
    for (int voter = 0; voter < 3; voter++) {
      votes.add(Json.object("voter", (long) voter, "signature", sign(voter, Tag.VOTE.hash(chain, Bytes.u64(257), Bytes.u64(seq), hash))));
    }
    return Json.object("index", 0L, "headers", headers, "certificate", Json.object("term", 257L, "seq", seq, "hash", hash, "votes", votes));
  }

  private static byte[] sign(int validator, byte[] digest) {
    return Ed25519.PORTABLE.sign(VALIDATORS.get(validator).get("seed").bytes(), digest);
  }
}
