package kestrel.till;

import static kestrel.till.Tests.VECTORS;
import static kestrel.till.Tests.holds;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node keeps to one lie about one member of one answer. Alone, it gets nothing false believed. Beside an honest node, the tap is settled. */
final class LiarTest {
  private static final Tap TAP = FakeChain.tap(1);
  private static final long SLOT = 2 * (TAP.expiry() - 10);
  private static final List<String> ERRORS = List.of("forbidden", "no_method", "chain_ended", "wrong_chain", "pruned", "behind", "overloaded", "over_budget");
  private static final Pattern MEMBER = Pattern.compile("\"(\\w+)\": ?");

  /** Most signatures are checked thousands of times. */
  private static final Ed25519 REMEMBERING = new Ed25519() {
    private final Map<String, Boolean> verified = new HashMap<>();

    @Override
    public byte[] publicKey(byte[] seed) {
      return PORTABLE.publicKey(seed);
    }

    @Override
    public byte[] sign(byte[] seed, byte[] message) {
      return new byte[64]; // No node here looks at a send.
    }

    @Override
    public boolean verify(byte[] key, byte[] message, byte[] signature) {
      return verified.computeIfAbsent(Bytes.hex(Bytes.join(key, message, signature)), all -> PORTABLE.verify(key, message, signature));
    }
  };

  private LiarTest() {}

  static void testAPaidTap() {
    Map<String, Json> truth = answers(settled(null));
    tellLies("PAID FINAL", truth, truth, "kestrel_network", "kestrel_status", "kestrel_block", "kestrel_send", "kestrel_payment");
  }

  static void testADeclinedTap() {
    Map<String, Json> truth = answers(settled("insufficient_funds"));
    tellLies("DECLINED insufficient_funds", truth, truth, "kestrel_payment");
  }

  static void testAnExpiredTap() {
    Map<String, Json> truth = answers(Json.object("state", "expired"));
    truth.put("kestrel_absence", FakeChain.absence(TAP, Bytes.NONE));
    tellLies("EXPIRED", truth, truth, "kestrel_payment", "kestrel_absence");
  }

  /** The only proof that the liar has is the page that lists the tap. */
  static void testAPaidTapThatIsCalledExpired() {
    Map<String, Json> story = answers(Json.object("state", "expired"));
    story.put("kestrel_absence", FakeChain.absence(TAP, Bytes.slice(TAP.purchase.id, 4, 12)));
    tellLies("PAID FINAL", answers(settled(null)), story, "kestrel_absence");
  }

  static void testADeclinedTapThatIsCalledPaid() {
    Json decline = settled("insufficient_funds");
    Json forged = Json.object("state", "final", "receipt", FakeChain.receipt(null), "proof", decline.get("proof"));
    tellLies("DECLINED insufficient_funds", answers(decline), answers(forged), "kestrel_payment");
  }

  static void testAPaidTapBesideFalseEpochs() {
    Map<String, Json> truth = answers(settled(null)), story = answers(settled(null));
    story.put("kestrel_status", Json.object("slot", SLOT, "locked", Tests.V5.get("cards").get("locked"), "epoch", 9L, "ended", true));
    story.put("kestrel_epochs", Json.object("proofs", VectorsTest.epochsAnswer("restart").get("proofs"), "end", Json.object()));
    tellLies("PAID FINAL", truth, story, "kestrel_epochs");
  }

  private static Json settled(String reason) {
    Json receipt = FakeChain.receipt(reason);
    return Json.object("state", "final", "receipt", receipt, "proof", FakeChain.proof(TAP, receipt, 1, Level.FINAL), "as_of", Json.object("stale", false));
  }

  private static Map<String, Json> answers(Json payment) {
    Map<String, Json> all = new HashMap<>();
    all.put("kestrel_network", Json.object("genesis", VECTORS.get("genesis").get("genesis")));
    all.put("kestrel_status", Json.object("slot", SLOT, "locked", Tests.V5.get("cards").get("locked"), "lane", 0L, "epoch", 1L, "ended", false,
        "as_of", Json.object("stale", false, "slow", false)));
    all.put("kestrel_block", Json.object("anchor", settled(null).get("proof")));
    all.put("kestrel_epochs", Json.object());
    all.put("kestrel_send", Json.object("acceptance", Json.object("last_slot", SLOT)));
    all.put("kestrel_payment", payment);
    return all;
  }

  private static void tellLies(String fate, Map<String, Json> truth, Map<String, Json> story, String... methods) {
    Random random = new Random(Long.getLong("seed", 1));
    List<String> wrong = new ArrayList<>();
    for (String method : methods) {
      Map<String, Json> lies = alterations(story.get(method).toString(), random);
      for (String reason : ERRORS) lies.put(reason, new Json(reason));
      lies.forEach((how, lie) -> {
        Map<String, Json> told = new HashMap<>(story);
        told.put(method, lie);
        List<String> alone = pay(List.of(told), 1000), beside = pay(List.of(told, truth), 30_000);
        if (!isTrue(alone, fate)) wrong.add(method + " alone, " + how + ": " + alone);
        if (!isTrue(beside, fate) || !beside.contains(fate)) wrong.add(method + " beside an honest node, " + how + ": " + beside);
      });
    }
    holds(wrong.isEmpty(), String.join("\n", wrong));
  }

  private static boolean isTrue(List<String> events, String fate) {
    return events.stream().allMatch(event -> event.equals(fate) || event.startsWith("PAID") && fate.startsWith("PAID")
        || event.startsWith("UNDECIDED") && !event.endsWith(Payment.CHAIN_ENDED));
  }

  /** Returns the events of a new till whose nodes give these answers. A string is the reason of an error. */
  private static List<String> pay(List<Map<String, Json>> nodes, long millis) {
    FakeChain chain = new FakeChain(nodes.size(), TAP.purchase.chain, REMEMBERING);
    chain.nodes.network = null;
    chain.serve = () -> new ArrayList<>(chain.open).forEach(call -> {
      Json answer = nodes.get(call.node).get(call.method);
      if (answer == null || ERRORS.contains(answer.toString().replace("\"", ""))) call.refuse(answer == null ? "not_found" : answer.text(), 0);
      else call.end(Json.parse(answer.toString()), null);
    });
    chain.nodes.connect(() -> {
      Payment payment = new Payment(chain.nodes, TAP, event -> chain.events.add(event.toString()));
      chain.nodes.onEnd = payment::proceed;
      chain.after(10, payment::proceed);
    });
    while (chain.now() < millis && chain.events.stream().noneMatch(event -> event.matches("PAID FINAL|DECLINED.*|EXPIRED"))) chain.run(100);
    return chain.events;
  }

  /** Leaves each member out in turn, and alters it in one more way. */
  private static Map<String, Json> alterations(String text, Random random) {
    Map<String, Json> all = new LinkedHashMap<>();
    for (Matcher member = MEMBER.matcher(text); member.find(); ) {
      int end = endOfValue(text, member.end());
      String value = text.substring(member.end(), end), name = member.group(1) + " at " + member.start();
      String near = value.matches("\\d+") ? Long.toString(Long.parseLong(value) + 1) : value.equals("false") ? "true"
          : value.replaceFirst("[^1]\"$", "1\"").equals(value) ? value.replaceFirst("1\"$", "2\"") : value.replaceFirst(".\"$", "1\"");
      List<String> others = List.of(near, near, near, "{}", "[]", "\"\"", "1125899906842624");
      for (String other : List.of("null", others.get(random.nextInt(others.size())))) {
        all.put(name + " as " + other, Json.parse(text.substring(0, member.end()) + other + text.substring(end)));
      }
    }
    return all;
  }

  /** No string in these answers has a comma or a bracket. */
  private static int endOfValue(String text, int at) {
    for (int depth = 0; depth > 0 || ",]}".indexOf(text.charAt(at)) < 0; at++) {
      if ("[{".indexOf(text.charAt(at)) >= 0) depth++;
      if ("]}".indexOf(text.charAt(at)) >= 0) depth--;
    }
    return at;
  }
}
