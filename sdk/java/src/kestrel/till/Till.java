package kestrel.till;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import kestrel.till.TapException.Reason;

/**
 * Takes cards, and gets each tap paid after its card has left: past failed lanes and nodes, a revocation, and its own restart.
 * It is safe for concurrent use. Its methods block, so keep them off Android's main thread.
 */
public final class Till implements Closeable {
  /** Hears of all taps, in order, on one thread of the till's. A tap is forgotten only once its last event has returned. */
  public interface Listener {
    void on(TapEvent event);
  }

  private static final long CONNECT_TIMEOUT = 10_000, FRESH = 5000, OFFLINE = 30_000;
  /** A tap's least life outlasts a change of proposer and a quick restart. A stamp may be 10 s older than its status, of the 90 s allowed. */
  private static final long LEAST_LIFE = 15_000, TAP_LIFE = 50_000, MOST_LIFE = 70_000, MOST_AFTER_STAMP = 80_000;
  private static final int MOST_DECLINES = 1024, NO_FENCE = 1, WITHDRAWAL = 2;

  private final ThreadLoop loop;
  private final Nodes nodes;
  private final SavedTaps saved;
  private final Listener listener;
  private final ThreadPoolExecutor events =
      new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<Runnable>(), ThreadLoop.DAEMONS, new ThreadPoolExecutor.DiscardPolicy());
  /** By id. Only the loop uses it. */
  private final Map<String, Payment> payments = new HashMap<>();
  /** The latest ids that a decline has used up. */
  private final Set<String> declined = Collections.synchronizedSet(new LinkedHashSet<String>());

  /** Is the other open, with HTTP and no token, and the portable Ed25519. */
  public static Till open(String chainId, List<String> urls, TapStore store, Listener listener) throws IOException {
    return open(chainId, urls, store, listener, new HttpTransport(null), Ed25519.PORTABLE);
  }

  /**
   * Connects, and goes on with the taps that the store has. The chain id is all that the till trusts. List the nearest node first.
   *
   * @throws IOException if the store cannot be read, or no node has given that chain's genesis within 10 s
   */
  public static Till open(String chainId, List<String> urls, TapStore store, Listener listener, Transport transport, Ed25519 ed25519) throws IOException {
    List<String> trimmed = new ArrayList<>();
    for (String url : urls) {
      Check.that(url.trim().matches("(?i)https?://\\S+"), "a node's URL begins with http:// or https://");
      trimmed.add(url.trim());
    }
    Check.that(!trimmed.isEmpty(), "a till needs a node");
    String chain = chainId.trim().toLowerCase(Locale.ROOT);
    Check.that(chain.matches("0x[0-9a-f]{64}"), "a chain id is 0x and 64 hexadecimal digits");
    Map<String, byte[]> saved = store.load();
    Till till = new Till(new ThreadLoop(trimmed, transport), trimmed.size(), Bytes.unhex(chain), store, listener, ed25519);
    till.connect();
    for (Map.Entry<String, byte[]> tap : saved.entrySet()) till.resume(tap.getKey(), tap.getValue());
    return till;
  }

  private Till(ThreadLoop loop, int count, byte[] chain, TapStore store, Listener listener, Ed25519 ed25519) {
    this.loop = loop;
    saved = new SavedTaps(store);
    this.listener = listener;
    nodes = new Nodes(loop, count, chain, ed25519);
  }

  private void connect() throws IOException {
    CountDownLatch connected = new CountDownLatch(1);
    loop.after(0, () -> nodes.connect(connected::countDown));
    P256.warmUp();
    try {
      if (connected.await(CONNECT_TIMEOUT, TimeUnit.MILLISECONDS)) return;
    } catch (InterruptedException e) {
      close();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    close();
    throw new IOException("no node serves the chain. In the order of their URLs: " + Arrays.toString(nodes.problems));
  }

  private void resume(String id, byte[] text) {
    try {
      Tap tap = Tap.restore(text, nodes.ed25519);
      Check.that(tap.id().equals(id), "it is saved under another id");
      Check.that(Arrays.equals(tap.purchase.chain, nodes.network.chain), "it is for another chain");
      if (tap.declined) {
        declined.add(id);
        saved.noteDeclined(tap);
      } else { // It cannot know what the shop was last shown: saving that would put a write before every 'paid'.
        deliver(new TapEvent(TapEvent.Kind.RESUMED, id, tap, null, null, false));
        pay(tap);
      }
    } catch (IllegalArgumentException e) {
      deliver(new TapEvent(TapEvent.Kind.UNDECIDED, id, null, null, "the saved tap cannot be used: " + e.getMessage(), false));
    }
  }

  /**
   * Makes the request for one order, which can be paid once. Save its URI with the order, and take every tap for that order with it.
   * With a lifetime of two minutes or more, each tap gets 50 s of its own.
   *
   * @param payee the shop's address
   * @param millionths the price, so 3.50 is 3,500,000
   * @param reference the shop's name for the order, of at most 64 bytes
   */
  public Request newRequest(String payee, long millionths, String reference, int lifetimeSeconds) throws TapException {
    return Request.create(nodes.network.chain, payee, millionths, reference, lifetimeSeconds, sighting().chainMillis());
  }

  /**
   * Has a card sign for a request, saves the tap, and begins to pay it. The card may then leave, and the listener hears the rest.
   *
   * @throws IllegalArgumentException if the request is for another chain, has no amount, or cannot be paid yet
   */
  public Tap take(Card card, Request request) throws TapException {
    Check.that(Arrays.equals(request.chain, nodes.network.chain), "the request is for another chain");
    Nodes.Sighting sighting = sighting();
    loop.after(0, nodes::refresh); // A node that has frozen is then known by the time that the card has signed.
    checkVersion();
    long left = request.expiry * 1000 - sighting.chainMillis();
    if (left < LEAST_LIFE) throw new TapException(Reason.REQUEST_ENDING, "the request expires too soon for a card", null);
    CardReader reader;
    try {
      reader = new CardReader(card);
    } catch (IOException | IllegalArgumentException e) {
      throw new TapException(Reason.CARD, "the card has not signed", e);
    }
    Purchase purchase = attempt(request, reader.account, sighting.chainMillis());
    if (purchase.expiry * 1000 - sighting.slotMillis > MOST_AFTER_STAMP) throw new TapException(Reason.OFFLINE, "the till is offline", null);
    Tap tap;
    try {
      tap = reader.sign(purchase, sighting.stamp, Bytes.random(32), nodes.ed25519);
    } catch (IOException | IllegalArgumentException e) {
      throw new TapException(Reason.CARD, "the card has not signed", e);
    }
    try {
      saved.add(tap);
    } catch (IOException e) {
      throw new TapException(Reason.STORE, "the tap could not be saved", e);
    }
    pay(tap);
    return tap;
  }

  /** Returns what a current node has said lately, and asks first if that is some seconds old. */
  private Nodes.Sighting sighting() throws TapException {
    if (events.isShutdown()) throw new IllegalStateException("the till is closed");
    long began = loop.now();
    for (long askAt = began; ; nap()) {
      Nodes.Sighting latest = nodes.sighting;
      long age = latest == null ? Long.MAX_VALUE : latest.age(), waited = loop.now() - began;
      if (age < FRESH || age < OFFLINE && waited > Advisor.PATIENCE) return latest;
      if (waited > FRESH) throw new TapException(Reason.OFFLINE, "the till is offline", null);
      if (loop.now() < askAt) continue;
      loop.after(0, nodes::refresh);
      askAt += 500;
    }
  }

  /** A till that has just connected may still be verifying the switch to version 5. */
  private void checkVersion() throws TapException {
    if (nodes.network.isOutdated() || nodes.refusedAsOld) throw new TapException(Reason.VERSION, "the chain needs a newer library", null);
    for (long began = loop.now(); nodes.network.latest().protocol < Network.PROTOCOL; nap()) {
      if (nodes.claimedEpoch <= nodes.network.latest().epoch || loop.now() - began > CONNECT_TIMEOUT) {
        throw new TapException(Reason.VERSION, "the chain runs version " + nodes.network.latest().protocol + " of the protocol, which takes no cards", null);
      }
    }
  }

  private static void nap() throws TapException {
    try {
      Thread.sleep(5);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TapException(Reason.OFFLINE, "the wait for a node was interrupted", null);
    }
  }

  /** Returns the account's next attempt. At a brief request that is the same purchase until it has been declined. */
  private Purchase attempt(Request request, byte[] payer, long now) {
    long expiry = Math.min(Math.max((now + TAP_LIFE) / 1000, request.since), request.expiry), fence = 0;
    byte[] salt = Bytes.random(8);
    salt[0] |= (byte) 0x80; // So it marks neither a refund nor a request.
    for (long retry = 0; ; retry++) {
      if (fence == 0 && request.isMarked() && (retry > 0 || !request.hasOneFirstAttempt())) fence = readFence(request.fenceKey(payer));
      long number = request.since == 0 ? retry : Math.max(Bytes.number(Bytes.random(4)), 1);
      Purchase purchase = request.attempt(payer, BigInteger.ZERO, number, fence, expiry, salt);
      Check.that(purchase.expiry * 1000 - now <= MOST_LIFE, "the request can be paid only in its last minute");
      if (!request.isMarked() || !declined.contains(Bytes.hex(purchase.id))) return purchase;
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
    loop.after(0, () -> {
      int first = nodes.advisor.best(-1), second = nodes.advisor.best(first);
      loop.call(first, "kestrel_records", params, Advisor.PATIENCE, reply);
      if (second != first) loop.call(second, "kestrel_records", params, Advisor.PATIENCE, reply); // The card is waiting.
    });
    try {
      Long found = fence.poll(Advisor.PATIENCE, TimeUnit.MILLISECONDS);
      return found == null || found <= WITHDRAWAL ? NO_FENCE : found;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return NO_FENCE;
    }
  }

  private void pay(Tap tap) {
    loop.after(0, () -> {
      Payment payment = payments.get(tap.id());
      if (payment != null) {
        payment.renew(tap);
        return;
      }
      payment = new Payment(nodes, tap, this::note);
      payments.put(tap.id(), payment);
      payment.proceed();
    });
  }

  private void note(TapEvent event) {
    if (event.isSettled()) payments.remove(event.id);
    if (event.kind == TapEvent.Kind.DECLINED && declined.add(event.id) && declined.size() > MOST_DECLINES) declined.remove(declined.iterator().next());
    deliver(event);
  }

  private void deliver(TapEvent event) {
    events.execute(() -> {
      if (event.denial && !saved.markDenied(event.tap)) return;
      listener.on(event);
      if (!event.isSettled()) return;
      if (event.kind == TapEvent.Kind.DECLINED && !event.reason.equals("already_paid")) saved.markDeclined(event.tap);
      else saved.forget(event.id);
      saved.forgetDeclinesBefore(event.tap.expiry() - MOST_LIFE / 1000);
    });
  }

  /** Stops, and returns once the last event has. So the listener must not call it. Taps that are not settled stay saved. */
  @Override
  public void close() {
    loop.close();
    events.shutdown();
    try {
      events.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
