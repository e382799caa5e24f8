package kestrel.till;

import static kestrel.till.Tests.V5;
import static kestrel.till.Tests.VECTORS;
import static kestrel.till.Tests.holds;
import static kestrel.till.Tests.refused;
import static kestrel.till.Tests.same;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** All of docs/vectors.json and internal/verdict/cases.txt that a till meets. */
final class VectorsTest {
  private static final Ed25519 ED = Ed25519.PORTABLE;

  private VectorsTest() {}

  static void testGenesis() {
    for (Json c : List.of(VECTORS.get("genesis"), VECTORS.get("successor"), V5.get("later_genesis"), V5.get("record_limit"))) {
      same(new Genesis(c.get("genesis")).chain, c.get("chain_id"));
    }
    same(new Genesis(V5.get("absence").get("successor")).chain, V5.get("absence").get("successor_id"));
  }

  static void testKeysAndAddresses() {
    for (Json key : VECTORS.get("keys").get("validators").list()) {
      same(ED.publicKey(key.get("seed").bytes()), key.get("public_key"));
      String typed = key.get("checksummed").text();
      same(Address.parse(" " + typed + "\n"), key.get("address"));
      refused("a mistyped address", () -> Address.parse(typed.substring(0, 41) + (typed.endsWith("0") ? "1" : "0")));
    }
  }

  static void testEd25519AgreesWithTheJdk() throws Exception {
    Random random = new Random(1);
    for (int i = 0; i < 30; i++) {
      byte[] seed = new byte[32], message = new byte[32];
      random.nextBytes(seed);
      random.nextBytes(message);
      Signature jdk = Signature.getInstance("Ed25519");
      jdk.initSign(KeyFactory.getInstance("Ed25519").generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed)));
      jdk.update(message);
      byte[] signature = jdk.sign();
      same(ED.sign(seed, message), Bytes.hex(signature));
      holds(ED.verify(ED.publicKey(seed), message, signature), "a good signature");
      signature[random.nextInt(64)] ^= (byte) (1 << random.nextInt(8));
      holds(!ED.verify(ED.publicKey(seed), message, signature), "an altered signature");
    }
  }

  static void testEd25519FollowsZip215() {
    String identity = "ee" + "ff".repeat(30) + "7f", orderFour = "00".repeat(32); // The first is not canonical.
    String order = "edd3f55c1a631258d69cf7a2def9de14" + "00".repeat(15) + "10";
    holds(ED.verify(Bytes.unhex("0x" + orderFour), new byte[32], Bytes.unhex("0x" + identity + "00".repeat(32))), "small points");
    holds(!ED.verify(Bytes.unhex("0x" + orderFour), new byte[32], Bytes.unhex("0x" + identity + order)), "an s that is not reduced");
  }

  static void testReferences() throws Exception {
    for (Json valid : VECTORS.get("references").get("valid").list()) {
      String reference = Bytes.text(valid.bytes());
      same(Request.create(new byte[32], "0x" + "01".repeat(20), 1, reference, 50, 1_800_000_000_000L).reference(), reference);
    }
    for (Json invalid : VECTORS.get("references").get("invalid").list()) {
      StringBuilder escaped = new StringBuilder();
      for (byte b : invalid.bytes()) escaped.append(b == 'x' ? "x" : String.format("%%%02X", b));
      refused(invalid, () -> Request.parse(VECTORS.get("requests").get("valid").list().get(0).get("uri").text().replace("order%201", escaped)));
      try {
        String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(invalid.bytes())).toString();
        refused(invalid, () -> Purchase.checkReference(text));
      } catch (CharacterCodingException e) {
        // No String has these bytes.
      }
    }
    refused("half a surrogate pair", () -> Purchase.checkReference("\ud800"));
  }

  static void testRequests() {
    Json requests = VECTORS.get("requests");
    for (Json invalid : requests.get("invalid").list()) refused(invalid, () -> Request.parse(invalid.text()));
    for (Json c : requests.get("valid").list()) {
      Request request = Request.parse(c.get("uri").text());
      same(request.reference(), c.get("request").get("reference"));
      same(request.attempt(VECTORS.get("keys").get("payer").get("address").bytes(), BigInteger.ZERO, 0, 0, 0, null).id, c.get("id"));
    }
    for (Json c : requests.get("marked").list()) {
      Request request = Request.parse(c.get("uri").text());
      same(request.id(), c.get("request_id"));
      same(attempt(request, c).id, c.get("id"));
    }
  }

  static void testFences() {
    for (Json c : V5.get("fences").list()) {
      Json r = c.get("request");
      if (!r.exists()) continue; // It is a capture's or a release's.
      StringBuilder parts = new StringBuilder();
      for (Json part : r.get("parts").list()) parts.append("&part=" + part.get("payee").text() + ":" + part.get("amount").text());
      boolean options = r.get("since").exists() || r.get("open").flag() || r.get("expiry").number() == Bytes.MAX_U32;
      Request request = Request.parse("kestrel:" + r.get("payee").text() + (r.get("nonce").exists() ? "?v=3&" : options ? "?v=2&" : "?")
          + "amount=" + r.get("amount").text() + (r.get("open").flag() ? "&open=1" : "") + parts + "&reference=" + r.get("reference").text().replace(" ", "%20")
          + (r.get("since").exists() ? "&since=" + r.get("since") : "") + "&expiry=" + r.get("expiry") + "&salt=" + r.get("salt").text()
          + (r.get("nonce").exists() ? "&nonce=" + r.get("nonce").text() : "") + "&chain=" + r.get("chain_id").text());
      same(attempt(request, c).id, c.get("id"));
      same(request.fenceKey(c.get("purchase").get("payer").bytes()), c.get("fence_key"));
    }
  }

  private static Purchase attempt(Request request, Json c) {
    Json a = c.get("attempt");
    return request.attempt(c.get("purchase").get("payer").bytes(), new BigInteger(a.get("extra").text("0")), a.get("retry").number(0),
        a.get("fence").number(0), a.get("expiry").number(), a.get("salt").bytes());
  }

  static void testCards() throws Exception {
    Json cards = V5.get("cards");
    for (Json c : cards.get("taps").list()) {
      List<Json> exchanges = new ArrayList<>(c.get("sign").list());
      exchanges.add(0, cards.get("select"));
      Iterator<Json> next = exchanges.iterator();
      CardReader reader = new CardReader(command -> {
        Json exchange = next.next();
        same(command, exchange.get("command"));
        return exchange.get("response").bytes();
      });
      Purchase purchase = Request.parse(c.get("request").text()).attempt(reader.account, BigInteger.ZERO, 0, 0, 0, null);
      Tap tap = reader.sign(purchase, cards.get("stamp").bytes(), cards.get("send_key").get("seed").bytes(), ED);
      Json payment = c.get("payment");
      for (Tap each : List.of(tap, Tap.restore(c.get("saved"), ED), Tap.restore(Json.parse(tap.save(null, null).toString()), ED))) {
        same(each.payment((int) payment.get("lane").number(), Bytes.u64(payment.get("nonce").number()), ED), payment.get("encoded"));
      }
      Json saved = Json.parse(tap.save(null, null).toString());
      for (String member : List.of("purchase", "card", "stamp", "signature", "send_seed")) same(saved.get(member).toString(), c.get("saved").get(member).toString());
    }
  }

  static void testMerkleTrees() {
    for (Json tree : VECTORS.get("merkle").list()) {
      List<Json> leaves = tree.get("leaves").list();
      for (int i = 0; i < leaves.size(); i++) {
        same(Receipt.climb(leaves.get(i).hash(), i, leaves.size(), tree.get("paths").list().get(i).list()), tree.get("root"));
      }
    }
  }

  static void testHeaders() {
    for (Json list : List.of(VECTORS.get("headers"), V5.get("headers"))) {
      for (Json c : list.list()) same(Tests.network().verifyAnchor(List.of(new Header(c.get("header"))), new Json(null)), Level.PROVISIONAL);
    }
  }

  static void testReceipts() {
    Json paid = VECTORS.get("receipts").get("receipts").list().get(0), later = V5.get("later_reason").get("receipt");
    same(Receipt.leaf(later.get("id").bytes(), later.get("payer").bytes(), later), V5.get("later_reason").get("leaf"));
    for (Level level : Level.values()) {
      Json proof = VECTORS.get("receipt_proofs").get(level.wireName());
      same(Receipt.verify(Tests.network(), paid.get("id").bytes(), paid.get("payer").bytes(), paid, proof).level, level);
    }
  }

  static void testAbsence() {
    int played = 0;
    for (Json c : V5.get("absence").get("cases").list()) {
      if (!c.get("id").exists() || c.get("after_end").flag()) continue; // A till asks only about purchases, and follows no successor.
      Runnable verify = () -> Absence.verify(Tests.network(), c.get("id").bytes(), c.get("proof"));
      if (c.get("holds").flag()) verify.run();
      else refused(c.get("name"), verify);
      played++;
    }
    holds(played >= 8, played);
  }

  static Json epochsAnswer(String name) {
    Json epochs = VECTORS.get("epochs");
    return Json.object("proofs", List.of(epochs.get(name).get("proof")), "beginning", epochs.get("beginning"));
  }

  static void testEpochs() {
    for (String name : List.of("change", "restart")) {
      Network network = Epochs.follow(Tests.network(), epochsAnswer(name));
      List<String> seats = new ArrayList<>();
      for (Json seat : VECTORS.get("epochs").get(name).get("seats").list()) seats.add(Bytes.isZero(seat.get("key").hash()) ? null : seat.get("key").text());
      same(network.latest().keys, seats);
      holds(Epochs.follow(network, epochsAnswer(name)) == network, "a proof that comes again changes nothing");
    }
    refused("a restart that has not begun", () -> Epochs.follow(Tests.network(), Json.object("proofs", epochsAnswer("restart").get("proofs"))));
    Network changed = Epochs.follow(Tests.network(), epochsAnswer("change"));
    Json late = VECTORS.get("headers").list().get(1).get("header");
    refused("a header of retired validators", () -> changed.verifyAnchor(List.of(new Header(late)), new Json(null)));
  }

  static void testVerdicts() {
    int played = 0;
    for (String line : Tests.read("internal/verdict/cases.txt").split("\n")) {
      if (line.isBlank() || line.startsWith("#") || line.matches(".*(sealed|rival|loose|others).*")) continue;
      String[] sides = line.split(" *-> ");
      List<String> words = Arrays.asList(sides[0].split(" +"));
      Level wanted = level(words.get(0)), receipt = null;
      boolean paid = false;
      for (String word : words) {
        if (!word.matches("(paid|declined)@.*")) continue;
        paid = word.startsWith("paid");
        receipt = level(word.substring(word.indexOf('@') + 1));
      }
      // Absence.verify accepts only what is final. A denial or a node's word never reaches the verdict.
      Verdict verdict = Verdict.of(wanted, receipt, paid, words.contains("absent@final"));
      String want = sides[1].startsWith("undecided") ? "undecided" : sides[1].replace("no, ", "");
      holds(verdict.name().equalsIgnoreCase(want), line);
      if (receipt != null && sides[1].contains("await")) holds(sides[1].endsWith(Verdict.awaited(wanted, paid).wireName()), line);
      played++;
    }
    holds(played >= 15, played);
  }

  private static Level level(String name) {
    return Level.valueOf(name.toUpperCase(Locale.ROOT));
  }
}
