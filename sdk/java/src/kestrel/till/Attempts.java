package kestrel.till;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** Makes the purchase that a card signs, which must be none that a decline has used up or ruled out. Any thread may use it. */
final class Attempts {
  static final long MOST_LIFE = 70_000;
  private static final long TAP_LIFE = 50_000, FENCE_LIFE = 90_000;
  private static final int MOST_DECLINES = 1024, NO_FENCE = 1, WITHDRAWAL = 2;

  private static final class Fence {
    long value, until;
  }

  private final Nodes nodes;
  /** The latest ids that a decline has used up. */
  private final Set<String> declined = new LinkedHashSet<>();
  /** Those that its declines have put up at printed codes, by their key. A private network shows them only to the payer's keys. */
  private final Map<String, Fence> codeFences = new HashMap<>();

  Attempts(Nodes nodes) {
    this.nodes = nodes;
  }

  synchronized void noteDeclined(String id) {
    if (declined.add(id) && declined.size() > MOST_DECLINES) declined.remove(declined.iterator().next());
  }

  synchronized void noteDeclined(Purchase purchase, String reason, long slot) {
    noteDeclined(Bytes.hex(purchase.id));
    if (Request.isMark(purchase.salt) || purchase.details.length == 0 || reason.equals("overtaken")) return;
    long at = slot / 2 * 1000;
    for (String key : new ArrayList<>(codeFences.keySet())) if (codeFences.get(key).until < at) codeFences.remove(key);
    Fence fence = new Fence();
    fence.value = Math.max(Bytes.number(Bytes.slice(purchase.id, 4, 8)), WITHDRAWAL + 1);
    fence.until = at + FENCE_LIFE;
    codeFences.put(Bytes.hex(Request.codeFenceKey(purchase.payer, purchase.payee, purchase.reference)), fence);
  }

  private synchronized boolean isDeclined(Purchase purchase) {
    return declined.contains(Bytes.hex(purchase.id));
  }

  synchronized long ownFence(byte[] key, long now) {
    Fence fence = codeFences.get(Bytes.hex(key));
    return fence != null && now < fence.until ? fence.value : NO_FENCE;
  }

  /** Returns the account's next attempt. At a brief request that is the same purchase until it has been declined. */
  Purchase next(Request request, byte[] payer, long now) {
    long expiry = Math.min(Math.max((now + TAP_LIFE) / 1000, request.since), request.expiry), fence = 0;
    byte[] salt = Bytes.random(8);
    salt[0] |= (byte) 0x80; // So it marks neither a refund nor a request.
    for (long retry = 0; ; retry++) {
      if (fence == 0 && request.isMarked() && (retry > 0 || !request.hasOneFirstAttempt())) {
        fence = readFence(request.fenceKey(payer));
        if (fence == NO_FENCE) fence = ownFence(request.fenceKey(payer), now);
      }
      long number = request.since == 0 ? retry : Math.max(Bytes.number(Bytes.random(4)), 1);
      Purchase purchase = request.attempt(payer, BigInteger.ZERO, number, fence, expiry, salt);
      Check.that(purchase.expiry * 1000 - now <= MOST_LIFE, "the request can be paid only in its last minute");
      if (!request.isMarked() || !isDeclined(purchase)) return purchase;
    }
  }

  /** A node's word will do, and so will its silence, since a wrong fence only gets the tap declined as overtaken. */
  private long readFence(byte[] key) {
    BlockingQueue<Long> fence = new ArrayBlockingQueue<>(1);
    Json params = Json.object("keys", Collections.singletonList(new Json(Bytes.hex(key))), "level", Level.PROVISIONAL.wireName(),
        "not_before", nodes.provenSeq);
    Loop.Reply reply = Nodes.checked((answer, failure) -> {
      if (failure != null && !failure.saysNever()) return;
      List<Json> records = failure == null ? answer.get("records").list() : Collections.<Json>emptyList();
      fence.offer(records.isEmpty() ? NO_FENCE : Bytes.number(records.get(0).get("value").bytes(4)));
    });
    nodes.loop.after(0, () -> {
      int first = nodes.advisor.best(-1), second = nodes.advisor.best(first);
      nodes.loop.call(first, "kestrel_records", params, Advisor.PATIENCE, reply);
      if (second != first) nodes.loop.call(second, "kestrel_records", params, Advisor.PATIENCE, reply); // The card is waiting.
    });
    try {
      Long found = fence.poll(Advisor.PATIENCE, TimeUnit.MILLISECONDS);
      return found == null || found <= WITHDRAWAL ? NO_FENCE : found;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return NO_FENCE;
    }
  }
}
