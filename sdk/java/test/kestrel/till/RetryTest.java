package kestrel.till;

import static kestrel.till.Tests.holds;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Plays every recorded case of internal/lab/retrytest/cases.txt, with the least and the most jitter. */
final class RetryTest {
  private final FakeChain chain;
  private final Map<String, Json> paid = new HashMap<>();
  private boolean hedging = true, stale, busy;
  private int sends;
  private Tap tap;
  /** Each partial block that has the purchase gets the next seq, and each drop rules out the sends so far. */
  private long seq, droppedUpTo;

  static void testRecordedCases() {
    String[] cases = Tests.read("internal/lab/retrytest/cases.txt").split("\ncase ");
    holds(cases.length > 15, "the cases are missing");
    for (int i = 1; i < cases.length; i++) {
      int nodes = cases[i].lines().filter(line -> line.startsWith("nodes ")).mapToInt(line -> Integer.parseInt(line.split(" ")[1])).findFirst().orElse(4);
      for (double jitter : new double[] {0, 0.999}) new RetryTest(nodes, jitter).play(cases[i]);
    }
  }

  static void testAHaltLeavesNoNodeWaitingLongForAProbe() {
    FakeChain chain = new FakeChain(2);
    Advisor advisor = chain.nodes.advisor;
    for (Failure cutOff = new Failure(Json.object("data", Json.object("reason", "cut_off"))); chain.now() < 40_000; chain.run(250)) {
      RetryPolicy policy = new RetryPolicy(chain, advisor);
      for (; policy.node != 1 || !policy.hasTriedAll(); chain.run(1)) policy.recover(cutOff, 10_000);
    }
    advisor.accepted(1, 10);
    advisor.served(1, 100);
    chain.run(1000);
    holds(advisor.bestOrProbe() == 0, "the nearest node is not tried again");
  }

  private RetryTest(int nodes, double jitter) {
    chain = new FakeChain(nodes);
    chain.jitter = jitter;
    chain.serve = this::serve;
  }

  private void play(String text) {
    List<String> lines = text.lines().map(String::trim).toList();
    for (String line : lines.subList(1, lines.size())) {
      if (line.equals("without hedging")) hedging = false;
      else if (line.matches("[0-9].*")) step(line.split(" +"), lines.get(0) + ", at '" + line + "'");
    }
    holds(!text.contains("  paid\n") || chain.events.get(chain.events.size() - 1).equals("PAID PROVISIONAL"), lines.get(0) + ": " + chain.events);
  }

  private void step(String[] words, String where) {
    String[] range = words[0].split("-");
    long least = Long.parseLong(range[0]), most = Long.parseLong(range[range.length - 1]), began = chain.now();
    if (words[1].equals("send")) {
      chain.run(most, ++sends);
      holds(chain.sends.size() == sends && chain.now() - began >= least, where + ": " + chain.sends.size() + " sends after " + (chain.now() - began));
      holds(words[2].equals("any") || chain.sends.get(sends - 1).node == Integer.parseInt(words[2]), where + ": another node");
      return;
    }
    chain.run(most);
    holds(chain.sends.size() == sends, where + ": a further send");
    switch (words[1]) {
      case "buy" -> {
        if (tap != null) { // The one before is settled, so that its tap can serve again.
          Json proof = FakeChain.proof(tap, FakeChain.receipt(null), ++seq, Level.FINAL);
          chain.latest().answer("state", "final", "receipt", FakeChain.receipt(null), "proof", proof);
          chain.run(0);
        }
        paid.clear();
        tap = FakeChain.tap(0);
        chain.buy(tap, hedging);
      }
      case "accepted" -> chain.sends.get(sends - 1).answer("acceptance", Json.object("last_slot", (long) sends));
      case "refused" -> chain.sends.get(sends - 1).refuse(words[2], words.length > 3 ? Long.parseLong(words[3]) : 0);
      case "paid" -> paid.put(tap.id(), FakeChain.proof(tap, FakeChain.receipt(null), ++seq, Level.PROVISIONAL));
      case "revoked", "dropped" -> {
        paid.remove(tap.id());
        if (words[1].equals("dropped")) droppedUpTo = sends;
      }
      case "stale", "current" -> stale = words[1].equals("stale");
      case "busy", "idle" -> busy = words[1].equals("busy");
      default -> holds(words[1].equals("end"), where + ": an unknown step");
    }
  }

  /** Answers the questions that a node would answer now. */
  private void serve() {
    for (FakeChain.Call call : new ArrayList<>(chain.open)) {
      if (!call.method.equals("kestrel_payment")) continue;
      Json p = call.params, proof = stale ? null : paid.get(p.get("id").text()), asOf = Json.object("stale", stale);
      boolean revoked = p.get("cursor").exists() && proof == null && !stale;
      boolean dropped = proof == null && p.get("last_slot").number(Long.MAX_VALUE) <= droppedUpTo;
      boolean reached = proof != null && p.get("wait").text().equals("provisional");
      boolean over = chain.now() >= call.at + p.get("timeout_ms").number() || stale && !p.get("while_stale").flag();
      if (busy) call.refuse("rate_limited", 100);
      else if (proof != null && (reached || over)) call.answer("state", "provisional", "receipt", FakeChain.receipt(null), "proof", proof, "cursor", "c", "as_of", asOf);
      else if (revoked || dropped || over) call.answer("state", stale ? "unknown" : dropped ? "dropped" : "pending", "revoked", revoked, "as_of", asOf);
    }
  }
}
