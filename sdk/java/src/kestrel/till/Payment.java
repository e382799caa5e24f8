package kestrel.till;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Gets one tap settled. It takes one step at a time: a send, a question or a pause. Beginning a step abandons the one before,
 * of which only a proven receipt still counts.
 */
final class Payment {
  /** How long a node may hold a question, and how long it may go on answering without news. */
  private static final long HOLD = 500, LONGEST_STAY = 3000;
  private static final long BRIEF_HOLD = 50, LONGEST_LATE_PAUSE = 30_000;
  /**
   * A denial is believed once it has lasted this long, at one node after another. A node can lag almost a second behind an authorization
   * before it calls itself stale. And an earlier send may be executing, which takes longer to rule out.
   */
  private static final long DENIAL_LASTS = 1000, DENIAL_LASTS_AFTER_A_SEND = 2000, DENIAL_PAUSE = DENIAL_LASTS / 4;
  static final String CHAIN_ENDED = "chain_ended";

  final RetryPolicy retry;
  private final Nodes nodes;
  private final Loop loop;
  private final Till.Listener listener;
  private final Purchase purchase;
  private Tap tap;
  private int step, revocations;
  private boolean settled;

  private int sends, detours, lane = -1;
  private long sentAt, newsAt;
  /** Of the latest send that was accepted, until that is given up. */
  private Long lastSlot;
  /** Why nothing more is sent, or null. */
  private String refusal;
  /** When the present run of denials began, or null. */
  private Long deniedSince;
  /** A send may have reached a lane. */
  private boolean mayBeIn;
  /** The nodes that have refused the tap for good, for another reason than its card's authority. */
  private final Set<Integer> refusers = new HashSet<>();
  private final Set<String> toldReasons = new HashSet<>();

  /** The one that stands, and what a node needs to tell whether it still does. */
  private Receipt receipt;
  private String cursor;
  /** That receipt and its proof, as a node gave them. */
  private Json proven;

  Payment(Nodes nodes, Tap tap, Till.Listener listener) {
    this.nodes = nodes;
    this.tap = tap;
    this.listener = listener;
    loop = nodes.loop;
    purchase = tap.purchase;
    if (tap.denied) toldReasons.add(refusal = "denied");
    retry = new RetryPolicy(loop, nodes.advisor);
  }

  /** Takes a tap of the same purchase, and sends that even if another was refused. */
  void renew(Tap again) {
    tap = again;
    refusal = null;
    deniedSince = null;
    refusers.clear();
    toldReasons.clear();
    if (receipt != null) return;
    lastSlot = null;
    proceed();
  }

  /** Sends if that is called for, and otherwise asks. After the chain's end no receipt counts, since a successor may not keep it. */
  void proceed() {
    if (nodes.ended) {
      step++;
      tell(TapEvent.Kind.UNDECIDED, null, CHAIN_ENDED);
    } else if (receipt == null && lastSlot == null && refusal == null) {
      send();
    } else {
      ask(null);
    }
  }

  private void send() {
    int mine = ++step, send = ++sends, node = retry.node, laps = detours++ / nodes.advisor.count;
    lane = nodes.lane(node, nodes.lane(node, laps) == lane ? laps + 1 : laps); // Two read nodes may have the same nearest lane.
    Json params = Json.object("payment", tap.payment(lane, Bytes.random(8), nodes.ed25519));
    newsAt = sentAt = loop.now();
    loop.call(node, "kestrel_send", params, Advisor.PATIENCE, Nodes.checked((answer, failure) -> {
      mayBeIn |= failure == null || !failure.refused;
      if (step != mine) return;
      if (failure != null) refused(failure);
      else accepted(answer, send);
    }));
    Runnable hedge = () -> {
      if (step == mine && retry.hedge(false)) send();
    };
    loop.after(retry.hedgeAfter(false), hedge);
    if (nodes.advisor.count > 1) nodes.ifSilent(node, hedge);
  }

  private void accepted(Json answer, int send) {
    nodes.noteSlowness(retry.node, answer);
    deniedSince = null;
    if (!answer.get("acceptance").exists()) { // That is right only for a purchase that is settled already.
      ask(Failure.of("it gave no acceptance"));
      return;
    }
    lastSlot = answer.get("acceptance").get("last_slot").number();
    nodes.advisor.accepted(retry.node, loop.now() - sentAt);
    loop.after(sentAt + retry.hedgeAfter(true) - loop.now(), () -> {
      if (!settled && !nodes.ended && sends == send && lastSlot != null && retry.hedge(true)) send();
    });
    ask(null);
  }

  /** No refusal settles anything, since an earlier send may have got in. */
  private void refused(Failure failure) {
    boolean denied = failure.denial && !failure.stale;
    if (!denied) deniedSince = null;
    else if (deniedSince == null) deniedSince = loop.now();
    if (failure.reason.equals("bad_stamp")) nodes.doubtStamps();
    if (denied && loop.now() - deniedSince < (mayBeIn ? DENIAL_LASTS_AFTER_A_SEND : DENIAL_LASTS) && nodes.lifeOf(purchase) >= 0) {
      ask(failure); // It says nothing of the sends before it.
    } else if (denied || isForGood(failure)) {
      refusal = failure.reason;
      ask(null);
    } else if (failure.saysLater() && retry.hedges > 0 || nodes.lifeOf(purchase) < 0) {
      ask(failure); // The send before it may still be on its way, and once the time is up there may be a verdict.
    } else {
      lastSlot = null;
      fail(failure);
    }
  }

  /** A stale node judges by an old state, and a lane that calls a live purchase expired has a wrong clock. One node's word is too little. */
  private boolean isForGood(Failure failure) {
    if (failure.reason.equals("expired")) return nodes.lifeOf(purchase) <= 1000;
    if (!failure.saysNever() || failure.stale || failure.reason.equals("no_such_lane") || failure.doubtsChain()) return false;
    refusers.add(retry.node);
    return refusers.size() >= Math.min(2, nodes.advisor.count);
  }

  /** The refusal is that of a send, and is dealt with unless this brings a receipt. */
  private void ask(Failure refusedSend) {
    int mine = ++step, node = retry.node, revokedBefore = revocations;
    long grace = staleGrace(), askedAt = loop.now();
    boolean untold = refusal != null && !toldReasons.contains(refusal);
    long hold = untold || deniedSince != null && refusal == null && receipt == null ? BRIEF_HOLD : grace > 0 ? Math.min(grace, HOLD) : HOLD;
    Level wait = receipt == null ? Level.PROVISIONAL : Verdict.awaited(Level.values()[receipt.level.ordinal() + 1], receipt.reason == null);
    Json params = Json.object("id", purchase.id, "wait", wait.wireName(), "timeout_ms", hold, "proof", true, "last_slot", lastSlot,
        "cursor", cursor, "while_stale", grace > 0, "ignore_parents", true);
    callForProof(node, "kestrel_payment", params, hold + Advisor.PATIENCE, (answer, failure) -> {
      if (settled || nodes.ended || revocations != revokedBefore) return;
      if (failure == null && weighReceipt(node, answer, step == mine) || step != mine) return;
      if (failure != null) {
        if (refusedSend != null) lastSlot = null;
        fail(failure);
      } else {
        judge(answer, refusedSend, loop.now() - askedAt < hold);
      }
    });
    if (receipt == null || nodes.advisor.count == 1) return;
    loop.after(hold + nodes.advisor.receipt.limit(), () -> {
      if (step == mine) fail(Failure.of("its answer is overdue"));
    });
  }

  /** In a short halt every node is stale, while every lane still accepts. Sending again at once would put a copy into each. */
  private long staleGrace() {
    return lastSlot == null || receipt != null ? 0 : Math.max(sentAt + 2 * nodes.advisor.receipt.limit() - loop.now(), 0);
  }

  /** Calls, and first learns of any later validators that the answer's proof names. */
  private void callForProof(int node, String method, Json params, long timeout, Loop.Reply reply) {
    Loop.Reply checked = Nodes.checked(reply);
    loop.call(node, method, params, timeout, Nodes.checked((answer, failure) -> {
      long term = 0;
      if (failure == null) {
        Json proof = answer.get("proof");
        term = proof.get("certificate").get("term").number(0);
        for (Json header : proof.get("headers").list()) term = Math.max(term, header.get("term").number());
      }
      if (Header.epochOf(term) > nodes.network.latest().epoch) nodes.learnEpochs(node, () -> checked.accept(answer, null));
      else checked.accept(answer, failure);
    }));
  }

  /** Reports whether an answer has brought a revocation or a better receipt, and the next step has therefore begun. */
  private boolean weighReceipt(int node, Json answer, boolean awaited) {
    Receipt found = null;
    if (answer.get("receipt").exists()) found = Receipt.verify(nodes.network, purchase.id, purchase.payer, answer.get("receipt"), answer.get("proof"));
    nodes.noteSlowness(node, answer);
    String newCursor = answer.get("cursor").text(null);
    boolean elsewhere = found != null && receipt != null && !Arrays.equals(found.header.hash, receipt.header.hash);
    // An answer that merely lacks the receipt may be from a node that is behind, or of another chain.
    boolean saidRevoked = awaited && answer.get("revoked").flag();
    boolean revoked = receipt != null && receipt.level == Level.PROVISIONAL
        && (found != null && found.level != Level.PROVISIONAL ? elsewhere : saidRevoked);
    if (revoked) revoke();
    if (revoked && revocations > 1 && (found == null || found.level == Level.PROVISIONAL)) {
      fail(Failure.of("it may show and take back one receipt without end"));
      return true;
    }
    if (found != null && (receipt == null || !elsewhere && receipt.level.below(found.level))) {
      retry.executed(loop.now() - sentAt);
      retry.served();
      retry.node = node;
      newsAt = loop.now();
      receipt = found;
      proven = Json.object("receipt", answer.get("receipt"), "proof", answer.get("proof"));
      nodes.provenSeq = Math.max(nodes.provenSeq, found.header.seq);
      cursor = found.level == Level.PROVISIONAL ? newCursor : null;
      showPaid();
      if (!conclude(false)) ask(null);
      return true;
    }
    if (revoked && answer.get("state").text("").equals("dropped")) fail(Failure.of("the send was dropped"));
    else if (revoked) proceed();
    return revoked;
  }

  private void showPaid() {
    if (receipt.reason == null && receipt.level != Level.FINAL) tell(TapEvent.Kind.PAID, receipt.level, null);
  }

  private void revoke() {
    if (receipt.reason == null) tell(TapEvent.Kind.REVOKED, null, null);
    receipt = null;
    cursor = null;
    revocations++;
    newsAt = loop.now();
  }

  /** Settles the tap if what is proven allows that. */
  private boolean conclude(boolean provenAbsent) {
    Verdict verdict = Verdict.of(Level.FINAL, receipt == null ? null : receipt.level, receipt != null && receipt.reason == null, provenAbsent);
    if (verdict == Verdict.UNDECIDED) return false;
    settled = true;
    step++;
    if (verdict == Verdict.PAID) tell(TapEvent.Kind.PAID, Level.FINAL, null);
    else if (verdict == Verdict.DECLINED) tell(TapEvent.Kind.DECLINED, null, receipt.reason);
    else tell(TapEvent.Kind.EXPIRED, null, null);
    return true;
  }

  /** Goes on from an answer without news. */
  private void judge(Json answer, Failure refusedSend, boolean early) {
    String state = answer.get("state").text();
    boolean stale = answer.get("as_of").get("stale").flag();
    if (state.equals("expired") && (receipt == null || receipt.level == Level.PROVISIONAL)) {
      proveExpiry();
      return;
    }
    if (refusal != null) tellUndecided(refusal);
    if (refusedSend != null && deniedSince != null) {
      retry.node = (retry.node + 1) % nodes.advisor.count;
      pauseThen(sentAt + DENIAL_PAUSE - loop.now(), this::send);
    } else if (refusedSend != null) {
      lastSlot = null;
      fail(refusedSend);
    } else if (state.equals("dropped") || stale && staleGrace() == 0 || loop.now() - newsAt > LONGEST_STAY) {
      fail(Failure.of("the send was dropped, or the node has no news"));
    } else {
      retry.served();
      pauseThen(early ? RetryPolicy.LEAST_PAUSE : 0, this::proceed);
    }
  }

  private void proveExpiry() {
    int mine = ++step;
    callForProof(retry.node, "kestrel_absence", Json.object("id", purchase.id), 2 * Advisor.PATIENCE, (answer, failure) -> {
      if (step != mine) return;
      if (failure != null) {
        fail(failure.saysLater() ? Failure.of(failure.message) : failure); // Unproven, the claim must not keep the tap from being sent.
        return;
      }
      Absence.verify(nodes.network, purchase.id, answer.get("proof"));
      if (receipt != null) revoke();
      conclude(true);
    });
  }

  /** Turns to the next node. One that only puts off a question says nothing against a send that was accepted. */
  private void fail(Failure failure) {
    if (!failure.doubtsChain()) {
      moveOn(failure);
      return;
    }
    int mine = ++step; // The next node may run on unaware, so this one first gets to prove an end.
    nodes.checkEnd(retry.node, () -> {
      if (step == mine) moveOn(failure.reason.equals(CHAIN_ENDED) ? Failure.of("the node has not proven the chain's end") : failure);
    });
  }

  private void moveOn(Failure failure) {
    long life = nodes.lifeOf(purchase), pause = retry.recover(failure, life);
    if (!failure.saysLater() && receipt == null) lastSlot = null;
    if (retry.hasTriedAll()) {
      if (failure.saysNever() || failure.reason.equals("pruned") || failure.reason.equals("unauthorized")) tellUndecided(failure.reason);
      if (pause > 0) pause = Math.max(pause, Math.min(-life / 10, LONGEST_LATE_PAUSE)); // Nobody is waiting for an old tap.
    }
    newsAt = loop.now() + pause;
    pauseThen(pause, this::proceed);
  }

  private void pauseThen(long pause, Runnable next) {
    int mine = ++step;
    loop.after(pause, () -> {
      if (step == mine) next.run();
    });
  }

  private void tellUndecided(String reason) {
    if (toldReasons.add(reason) && !reason.equals("expired")) tell(TapEvent.Kind.UNDECIDED, null, reason);
  }

  private void tell(TapEvent.Kind kind, Level level, String reason) {
    listener.on(new TapEvent(kind, tap.id(), tap, level, reason, kind == TapEvent.Kind.UNDECIDED && reason.equals(refusal), proven));
  }
}
