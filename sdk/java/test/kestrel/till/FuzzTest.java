package kestrel.till;

import static kestrel.till.Tests.V5;
import static kestrel.till.Tests.VECTORS;
import static kestrel.till.Tests.holds;
import static kestrel.till.Tests.same;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Each parser meets damaged vectors. It may refuse one only by an IllegalArgumentException, and must believe nothing false. */
final class FuzzTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final List<String> PIECES = List.of(
      "\"", "{", "}", "[", "]", ",", ":", "\\", "\\u", "%", "&", "-", "1e9", "null", "true", "0x", "\u00e9", "\ud800", "99999999999999999999", "4294967296");
  private static final Json TAP = V5.get("cards").get("taps").list().get(1);

  private FuzzTest() {}

  private static void fuzz(Object original, int rounds, Consumer<String> parser) {
    Random random = new Random(SEED);
    parser.accept(original.toString());
    int refused = 0;
    for (int round = 0; round < rounds; round++) {
      StringBuilder text = new StringBuilder(original.toString());
      for (int edits = 1 + random.nextInt(2); edits > 0 && text.length() > 0; edits--) {
        int at = random.nextInt(text.length());
        switch (random.nextInt(6)) {
          case 0 -> text.insert(at, PIECES.get(random.nextInt(PIECES.size())));
          case 1 -> text.delete(at, at + 2 * (1 + random.nextInt(40)));
          case 2 -> text.insert(at, text.substring(at, Math.min(at + 2 * random.nextInt(40), text.length())));
          default -> text.setCharAt(at, Character.forDigit(random.nextInt(16), 16));
        }
      }
      try {
        parser.accept(text.toString());
      } catch (IllegalArgumentException e) {
        refused++;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("with the seed " + SEED + ": " + text, e);
      }
    }
    holds(refused > 0, "nothing was refused");
  }

  static void testJson() {
    fuzz("{\"a\":[1,-2.5e3,true,null,{}],\"b\\n\":\"\\u00e9\\\"\",\"c\":[[]]}", 20_000, text -> {
      String written = Json.parse(text).toString();
      if (!written.contains("Infinity")) same(Json.parse(written).toString(), written);
    });
    for (String bad : List.of("[".repeat(100_000), "{\"a\":1,\"a\":1}", "01", "[1,]", "")) Tests.refused("bad JSON", () -> Json.parse(bad));
  }

  static void testErrors() {
    fuzz("{\"code\":2001,\"data\":{\"reason\":\"overloaded\",\"retry\":\"later\",\"retry_after_ms\":120,\"as_of\":{\"stale\":true}}}", 5000,
        text -> holds(new Failure(Json.parse(text)).hintMillis <= 10_000, "the hint is unbounded"));
  }

  static void testRequests() {
    for (Json c : VECTORS.get("requests").get("marked").list()) {
      fuzz(c.get("uri").text(), 2000, text -> holds(text.equals(c.get("uri").text()) || !describe(text).equals(describe(c.get("uri").text())), "two spellings"));
    }
  }

  private static String describe(String uri) {
    Request request = Request.parse(uri);
    return Bytes.hex(Bytes.join(request.id(), request.chain));
  }

  static void testAddresses() {
    Json key = VECTORS.get("keys").get("payer");
    fuzz(key.get("checksummed").text(), 1000, text -> same(Address.parse(text), key.get("address")));
  }

  static void testSavedTaps() {
    Tap signed = Tap.restore(TAP.get("saved"), Ed25519.PORTABLE);
    Json shown = Json.object("proof", Json.object("headers", List.of(Json.object("hash", new byte[32]))));
    fuzz(signed.save(List.of(TAP.get("saved")), shown), 500, text -> {
      Tap tap = TapMachine.restore(signed.id(), null, Bytes.utf8(text), Ed25519.PORTABLE).latest();
      same(tap.payment(2, Bytes.u64(7), Ed25519.PORTABLE), TAP.get("payment").get("encoded"));
    });
  }

  static void testCardResponses() {
    Json cards = V5.get("cards");
    fuzz(cards.get("select").get("response").text() + " " + TAP.get("sign").list().get(0).get("response").text(), 300, text -> {
      byte[] selected = Bytes.unhex(text.replaceAll(" .*", "")), signed = Bytes.unhex(text.replaceAll(".* ", ""));
      try {
        CardReader reader = new CardReader(command -> command[0] == 0 ? selected : signed);
        Purchase purchase = Request.parse(TAP.get("request").text()).attempt(reader.account, BigInteger.ZERO, 0, 0, 0, null);
        Tap tap = reader.sign(purchase, cards.get("stamp").bytes(), cards.get("send_key").get("seed").bytes(), Ed25519.PORTABLE);
        same(tap.payment(2, Bytes.u64(7), Ed25519.PORTABLE), TAP.get("payment").get("encoded"));
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    });
  }

  static void testGenesis() {
    Json c = V5.get("record_limit");
    fuzz(c.get("genesis"), 3000, text -> {
      Genesis genesis = new Genesis(Json.parse(text));
      Check.that(Arrays.equals(genesis.chain, c.get("chain_id").hash()), "another chain");
      same(genesis.committee.keys, new Genesis(c.get("genesis")).committee.keys);
    });
  }

  static void testReceiptProofs() {
    Json paid = VECTORS.get("receipts").get("receipts").list().get(0), proof = VECTORS.get("receipt_proofs").get("locked");
    Network network = Tests.network();
    fuzz(proof, 600, text -> {
      Json altered = Json.parse(text);
      Receipt receipt = Receipt.verify(network, paid.get("id").bytes(), paid.get("payer").bytes(), paid, altered);
      same(receipt.header.hash, proof.get("headers").list().get(0).get("hash"));
      same(receipt.level, altered.get("certificate").exists() ? Level.LOCKED : Level.PROVISIONAL);
      if (receipt.level == Level.LOCKED) same(altered.get("certificate").toString(), proof.get("certificate").toString());
    });
  }

  static void testAbsenceProofs() {
    Json c = V5.get("absence").get("cases").list().get(0);
    Network network = Tests.network();
    fuzz(c.get("proof"), 600, text -> {
      Json altered = Json.parse(text);
      Absence.verify(network, c.get("id").bytes(), altered);
      for (String member : List.of("page", "path", "closed", "certificate")) same(altered.get(member).toString(), c.get("proof").get(member).toString());
    });
  }

  static void testEpochProofs() {
    for (String name : List.of("change", "restart")) {
      Json answer = VectorsTest.epochsAnswer(name);
      Network known = Tests.network();
      List<String> keys = Epochs.follow(known, answer).latest().keys;
      fuzz(answer, 100, text -> {
        Network network = Epochs.follow(known, Json.parse(text));
        holds(network == known || network.latest().keys.equals(keys), "other validators");
      });
    }
  }
}
