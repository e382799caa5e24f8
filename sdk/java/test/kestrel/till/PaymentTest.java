package kestrel.till;

import static kestrel.till.Tests.holds;
import static kestrel.till.Tests.same;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a till tells its shop when nodes revoke, refuse or lie. */
final class PaymentTest {
  private static final Json PAID = FakeChain.receipt(null), DECLINED = FakeChain.receipt("insufficient_funds");

  private final FakeChain chain = new FakeChain(3);
  private final Tap tap = FakeChain.tap(1);
  private final Payment payment = chain.buy(tap, false);

  private PaymentTest answer(Object... members) {
    chain.latest().answer(members);
    chain.run(0);
    return this;
  }

  private PaymentTest accept() {
    same(chain.latest().method, "kestrel_send");
    return answer("acceptance", Json.object("last_slot", 1L));
  }

  private PaymentTest prove(Json receipt, long seq, Level level) {
    return answer("state", level.wireName(), "receipt", receipt, "proof", FakeChain.proof(tap, receipt, seq, level), "cursor", "c");
  }

  private PaymentTest refuse(String reason) {
    chain.latest().refuse(reason, 0);
    chain.run(50);
    return this;
  }

  private PaymentTest told(String... events) {
    same(chain.events, List.of(events));
    return this;
  }

  static void testARevokedTapIsSentThroughAnotherLane() {
    PaymentTest t = new PaymentTest().accept().prove(PAID, 1, Level.PROVISIONAL).answer("state", "dropped", "revoked", true);
    t.chain.run(25);
    t.accept().prove(PAID, 2, Level.FINAL).told("PAID PROVISIONAL", "REVOKED", "PAID FINAL");
    holds(t.chain.sends.get(0).params.get("payment").bytes()[32] != t.chain.sends.get(1).params.get("payment").bytes()[32], "the same lane");
    holds(t.chain.open.isEmpty(), "it goes on asking");
  }

  static void testASecondRevocationMovesItOn() {
    PaymentTest t = new PaymentTest().accept();
    for (int i = 0; i < 2; i++) {
      same(t.chain.latest().node, 0);
      t.prove(PAID, 1, Level.PROVISIONAL).answer("state", "pending", "revoked", true);
    }
    same(t.chain.latest().node, 1);
    t.accept().prove(PAID, 1, Level.FINAL).told("PAID PROVISIONAL", "REVOKED", "PAID PROVISIONAL", "REVOKED", "PAID FINAL");
  }

  static void testALockElsewhereRevokes() {
    new PaymentTest().accept().prove(PAID, 1, Level.PROVISIONAL).prove(DECLINED, 2, Level.FINAL).told("PAID PROVISIONAL", "REVOKED", "DECLINED insufficient_funds");
  }

  static void testANodeThatIsBehindRevokesNothing() {
    new PaymentTest().accept().prove(PAID, 1, Level.PROVISIONAL).answer("state", "pending").told("PAID PROVISIONAL");
  }

  static void testNoWordUndoesALock() {
    new PaymentTest().accept().prove(PAID, 1, Level.LOCKED).answer("state", "expired", "revoked", true).told("PAID LOCKED");
  }

  static void testADeclineCountsOnlyOnceItIsFinal() {
    PaymentTest t = new PaymentTest().accept().prove(DECLINED, 1, Level.PROVISIONAL).told().answer("state", "pending", "revoked", true);
    t.prove(PAID, 2, Level.FINAL).told("PAID FINAL");
    new PaymentTest().accept().prove(DECLINED, 1, Level.LOCKED).told();
  }

  static void testAFalseReceiptMovesItOn() {
    Tap other = FakeChain.tap(0), tap = FakeChain.tap(1);
    Json good = FakeChain.proof(tap, PAID, 1, Level.FINAL);
    for (Object[] lie : new Object[][] {
        {"state", "final", "receipt", PAID},
        {"state", "final", "receipt", DECLINED, "proof", good},
        {"state", "final", "receipt", PAID, "proof", FakeChain.proof(other, PAID, 1, Level.FINAL)},
        {"state", "final", "receipt", PAID, "proof", Json.parse(good.toString().replace("\"voter\":2", "\"voter\":3"))},
        {"state", 7L}}) {
      same(new PaymentTest().accept().answer(lie).told().accept().chain.latest().node, 1);
    }
  }

  static void testTheLevelIsTheProofs() {
    PaymentTest t = new PaymentTest().accept();
    t.answer("state", "final", "receipt", PAID, "proof", FakeChain.proof(t.tap, PAID, 1, Level.PROVISIONAL)).told("PAID PROVISIONAL");
  }

  static void testAnExpiryNeedsItsProof() {
    PaymentTest t = new PaymentTest().accept().answer("state", "expired");
    same(t.chain.latest().method, "kestrel_absence");
    t.answer("proof", Tests.V5.get("absence").get("cases").list().get(0).get("proof")).told();
    t.accept().answer("state", "expired").refuse("not_found").told().accept().prove(PAID, 1, Level.FINAL).told("PAID FINAL");
  }

  private PaymentTest deny(int times) {
    for (int i = 0; i < times; i++) {
      if (i > 0) answer("state", "pending").chain.run(200);
      same(chain.latest().method, "kestrel_send");
      refuse("over_budget");
    }
    return this;
  }

  static void testADenialMustLastASecondAndDecidesNothing() {
    PaymentTest t = new PaymentTest().deny(5).told().answer("state", "pending").told("UNDECIDED over_budget");
    t.chain.run(25);
    t.prove(PAID, 1, Level.FINAL).told("UNDECIDED over_budget", "PAID FINAL");
    same(t.chain.sends.stream().map(send -> send.node).toList(), List.of(0, 1, 2, 0, 1));
  }

  static void testACardThatTheNodesLearnOfLateIsPaid() {
    PaymentTest t = new PaymentTest().deny(4).answer("state", "pending");
    t.chain.run(200);
    t.accept().prove(PAID, 1, Level.FINAL).told("PAID FINAL");
  }

  /** A node that has yet to see an earlier payment accepts what it would then deny. */
  static void testADenialTakesTwoSecondsAfterAnAcceptedSend() {
    PaymentTest t = new PaymentTest().accept().answer("state", "dropped");
    t.chain.run(25);
    t.deny(9).told().answer("state", "pending").told("UNDECIDED over_budget");
  }

  static void testARefusalTakesTwoNodesAndASecondTapLiftsIt() {
    new PaymentTest().refuse("malformed").accept().prove(PAID, 1, Level.FINAL).told("PAID FINAL");
    PaymentTest t = new PaymentTest().refuse("malformed").refuse("malformed").answer("state", "pending").told("UNDECIDED malformed");
    t.payment.renew(t.tap);
    t.accept().prove(PAID, 1, Level.FINAL).told("UNDECIDED malformed", "PAID FINAL");
  }

  static void testAfterABadStampTheNextIsOfAFinalBlock() {
    PaymentTest t = new PaymentTest();
    Json anchor = FakeChain.proof(t.tap, PAID, 7, Level.FINAL), header = anchor.get("headers").list().get(0);
    t.chain.serve = () -> new ArrayList<>(t.chain.open).forEach(call -> {
      if (call.method.equals("kestrel_status")) call.answer("slot", header.get("slot"), "locked", Json.object("seq", 9L, "hash", new byte[32]));
      if (call.method.equals("kestrel_block")) call.answer("anchor", anchor);
    });
    t.refuse("bad_stamp");
    same(t.chain.nodes.sighting.stamp, Bytes.hex(Bytes.join(Bytes.u64(7), Bytes.slice(header.get("hash").hash(), 0, 8))));
  }

  static void testADeclineAtAPrintedCodeGivesItsFence() {
    Purchase first = FakeChain.tap(0).purchase;
    Purchase use = new Purchase(first.chain, first.payer, first.payee, first.amount, "code", first.expiry, new byte[8], Bytes.unhex("0x010800000001"));
    byte[] key = Request.codeFenceKey(use.payer, use.payee, "code");
    Attempts attempts = new Attempts(null);
    attempts.noteDeclined(use, "overtaken", 20);
    same(attempts.ownFence(key, 10_000), 1L);
    attempts.noteDeclined(use, "insufficient_funds", 20);
    same(attempts.ownFence(key, 99_999), Bytes.number(Bytes.slice(use.id, 4, 8)));
    same(attempts.ownFence(key, 100_000), 1L);
  }

  static void testOnlyANodeThatAnswersNothingIsLeftEarly() {
    Object[] status = {"slot", 3_600_000_000L, "locked", Tests.V5.get("cards").get("locked")};
    for (boolean frozen : new boolean[] {true, false}) {
      FakeChain chain = new FakeChain(3);
      chain.nodes.askStatus(0);
      chain.run(10);
      chain.latest().answer(status);
      chain.run(0);
      chain.buy(FakeChain.tap(0), true);
      if (!frozen) chain.latest().answer(status);
      chain.run(1000, 2);
      same(chain.sends.get(1).at - chain.sends.get(0).at, frozen ? 70L : 260L);
    }
  }

  /** The device's clock is decades behind the chain's. */
  static void testATimeAheadOfTheDevicesNeedsAFinalBlock() {
    Tap tap = FakeChain.tap(1);
    long slot = 2 * (tap.expiry() - 10);
    for (Level level : List.of(Level.PROVISIONAL, Level.FINAL)) {
      for (long lead : new long[] {1, 400}) {
        FakeChain chain = new FakeChain(3);
        chain.nodes.askStatus(0);
        chain.latest().answer("slot", slot + lead, "locked", Tests.V5.get("cards").get("locked"));
        chain.run(0);
        holds(chain.nodes.sighting == null, "it takes the node's word");
        chain.latest().answer("anchor", FakeChain.proof(tap, PAID, 1, level));
        chain.run(0);
        same(chain.nodes.sighting != null, level == Level.FINAL && lead == 1);
        chain.nodes.askStatus(0);
        chain.latest().answer("slot", slot + 2, "locked", Tests.V5.get("cards").get("locked"));
        chain.run(0);
        same(chain.open.isEmpty(), level == Level.FINAL); // One proof will do.
      }
    }
  }

  static void testANodeThatNeverHasNewsIsLeft() {
    PaymentTest t = new PaymentTest().accept();
    t.chain.serve = () -> new ArrayList<>(t.chain.open).stream().filter(call -> call.method.equals("kestrel_payment")).forEach(call -> call.answer("state", "pending"));
    t.chain.run(4000, 2);
    same(t.chain.sends.get(1).node, 1);
  }

  static void testANodeThatFreezesAfterTheReceiptIsLeft() {
    PaymentTest t = new PaymentTest().accept().prove(PAID, 1, Level.PROVISIONAL);
    t.chain.run(1000);
    same(t.chain.latest().node, 1);
    t.prove(PAID, 1, Level.LOCKED).told("PAID PROVISIONAL", "PAID LOCKED");
    same(t.chain.sends.size(), 1);
  }

  private static final Json SUCCESSOR = Tests.VECTORS.get("successor").get("genesis"), END = SUCCESSOR.get("parent").get("end");

  static void testOneNodesProofOfTheEndPutsAReceiptInDoubt() {
    PaymentTest t = new PaymentTest().accept().prove(PAID, 1, Level.LOCKED).refuse("chain_ended").answer("end", END);
    t.chain.run(5000);
    holds(t.chain.events.get(1).equals("UNDECIDED chain_ended") && t.chain.open.isEmpty(), t.chain.events);
  }

  static void testAnUnprovenEndStopsNothing() {
    String raw = END.get("act").get("raw").text();
    for (Json end : List.of(Json.object(), Json.object("act", Json.object("raw", raw.replace("8509470d", "8509470e"))), Json.object("act", SUCCESSOR.get("parent").get("act")))) {
      PaymentTest t = new PaymentTest().refuse("chain_ended").answer("end", end).answer("genesis", Tests.VECTORS.get("genesis").get("genesis"));
      t.accept().prove(PAID, 1, Level.FINAL).told("PAID FINAL");
    }
  }

  /** Each of the two nodes serves a genesis, and is current. The second's is the till's chain. */
  private static FakeChain connect(Json... served) {
    FakeChain chain = new FakeChain(2, new Genesis(served[1]).chain);
    chain.nodes.network = null;
    chain.serve = () -> new ArrayList<>(chain.open).forEach(call -> {
      if (call.method.equals("kestrel_network")) call.answer("genesis", served[call.node]);
      else call.answer("slot", 1L + call.node, "locked", Tests.V5.get("cards").get("locked"));
    });
    chain.nodes.connect(() -> {});
    chain.run(5000);
    return chain;
  }

  static void testANodeOfAnotherChainGivesNoStamp() {
    Json ours = Tests.VECTORS.get("genesis").get("genesis");
    FakeChain chain = connect(Json.parse(ours.toString().replace("\"vectors\"", "\"other\"")), ours);
    same(chain.nodes.sighting.slotMillis, 1000L);
    same(chain.nodes.advisor.best(-1), 1);
    new PaymentTest().refuse("wrong_chain").answer().answer("genesis", ours).accept().prove(PAID, 1, Level.FINAL).told("PAID FINAL");
  }

  static void testANodeThatHidesTheVersionDoesNotChooseIt() {
    Json whole = Tests.V5.get("record_limit").get("genesis");
    FakeChain chain = connect(Json.parse(whole.toString().replaceFirst("\"protocol\":5,", "")), whole);
    same(chain.nodes.network.latest().protocol, 5L);
  }

  static void testASuccessorAtTheOldUrlShowsTheEnd() {
    Json ours = Tests.VECTORS.get("genesis").get("genesis");
    Json[] served = {ours, ours};
    FakeChain chain = connect(served);
    holds(!chain.nodes.ended, "too soon");
    served[1] = SUCCESSOR;
    chain.run(15_000);
    holds(chain.nodes.ended, "it has not heard");
  }

  static void testAnUnprovenExpiryRevokesNothing() {
    new PaymentTest().accept().prove(PAID, 1, Level.PROVISIONAL).answer("state", "expired").told("PAID PROVISIONAL");
  }

  static void testItTakesMostNodesToCallTheLibraryTooOld() {
    FakeChain chain = new FakeChain(3);
    for (int node = 0; node < 2; node++) {
      holds(!chain.nodes.refusedAsOld, "too soon");
      chain.nodes.learnEpochs(node, () -> {});
      chain.latest().refuse("invalid_request", 0);
      chain.run(0);
    }
    holds(chain.nodes.refusedAsOld, "it would take taps that it cannot verify");
  }

  static void testADenialBesidePrunedHidesNoExpiry() {
    PaymentTest t = new PaymentTest();
    Set<String> asked = new HashSet<>();
    t.chain.serve = () -> new ArrayList<>(t.chain.open).forEach(call -> {
      asked.add(call.method);
      if (call.node != 0) call.refuse("pruned", 0);
      else if (call.method.equals("kestrel_payment")) call.answer("state", "expired");
      else call.refuse("over_budget", 0);
    });
    t.chain.run(5000);
    holds(asked.contains("kestrel_absence"), "it never asked for the proof");
  }

  static void testPrunedIsNoVerdict() {
    PaymentTest t = new PaymentTest().refuse("expired");
    t.chain.run(20_000);
    t.chain.serve = () -> new ArrayList<>(t.chain.open).forEach(call -> call.refuse(call.method.equals("kestrel_send") ? "expired" : "pruned", 0));
    t.chain.run(60_000);
    t.told("UNDECIDED pruned");
  }
}
