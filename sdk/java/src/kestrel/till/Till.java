package kestrel.till;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
  private static final long LEAST_LIFE = 15_000, MOST_AFTER_STAMP = 80_000;

  private final ThreadLoop loop;
  private final Nodes nodes;
  private final SavedTaps saved;
  private final Attempts attempts;
  private final Listener listener;
  private final ThreadPoolExecutor events =
      new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<Runnable>(), ThreadLoop.DAEMONS, new ThreadPoolExecutor.DiscardPolicy());
  /** By id. Only the loop uses it. */
  private final Map<String, Payment> payments = new HashMap<>();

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
    for (Map.Entry<String, byte[]> tap : saved.entrySet()) till.resume(tap.getKey(), tap.getValue(), store);
    return till;
  }

  private Till(ThreadLoop loop, int count, byte[] chain, TapStore store, Listener listener, Ed25519 ed25519) {
    this.loop = loop;
    saved = new SavedTaps(store);
    this.listener = listener;
    nodes = new Nodes(loop, count, chain, ed25519);
    nodes.onEnd = this::stopAtTheEnd;
    attempts = new Attempts(nodes);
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

  private void resume(String id, byte[] text, TapStore store) {
    try {
      TapMachine machine = TapMachine.restore(id, store, text, nodes.ed25519);
      Check.that(Arrays.equals(machine.latest().purchase.chain, nodes.network.chain), "it is for another chain");
      saved.keep(machine);
      if (machine.isOpen()) pay(machine.latest());
      else attempts.noteDeclined(id);
    } catch (IllegalArgumentException e) {
      String reason = "the saved tap cannot be used: " + e.getMessage();
      events.execute(() -> listener.on(new TapEvent(TapEvent.Kind.UNDECIDED, id, null, null, reason, false, null)));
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
    checkVersion(sighting);
    long left = request.expiry * 1000 - sighting.chainMillis();
    if (left < LEAST_LIFE) throw new TapException(Reason.REQUEST_ENDING, "the request expires too soon for a card", null);
    CardReader reader;
    try {
      reader = new CardReader(card);
    } catch (IOException | IllegalArgumentException e) {
      throw new TapException(Reason.CARD, "the card has not signed", e);
    }
    Purchase purchase = attempts.next(request, reader.account, sighting.chainMillis());
    if (purchase.expiry * 1000 - sighting.slotMillis > MOST_AFTER_STAMP) throw new TapException(Reason.OFFLINE, "the till is offline", null);
    Tap tap;
    try {
      tap = reader.sign(purchase, sighting.stamp, Bytes.random(32), nodes.ed25519);
    } catch (IOException | IllegalArgumentException e) {
      throw new TapException(Reason.CARD, "the card has not signed", e);
    }
    if (purchase.expiry * 1000 - sighting.chainMillis() < LEAST_LIFE) throw new TapException(Reason.REQUEST_ENDING, "the card took too long for the request", null);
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
      if (nodes.ended) throw new TapException(Reason.OFFLINE, "the operators have ended the chain", null);
      Nodes.Sighting latest = nodes.sighting;
      long age = latest == null ? Long.MAX_VALUE : latest.age(), waited = loop.now() - began;
      if (age < FRESH || age < OFFLINE && waited > Advisor.PATIENCE) return latest;
      if (waited > FRESH) throw new TapException(Reason.OFFLINE, "the till is offline", null);
      if (loop.now() < askAt) continue;
      loop.after(0, nodes::refresh);
      askAt += 500;
    }
  }

  /** The switch to version 5 may be later than the sighting, or the till may still be verifying it. */
  private void checkVersion(Nodes.Sighting old) throws TapException {
    if (nodes.network.isOutdated() || nodes.refusedAsOld) throw new TapException(Reason.VERSION, "the chain needs a newer library", null);
    for (long began = loop.now(); nodes.network.latest().protocol < Network.CARDS_SINCE; nap()) {
      boolean asked = nodes.sighting != old || loop.now() - began > Advisor.PATIENCE;
      Committee latest = nodes.network.latest();
      if (latest.protocol < Network.CARDS_SINCE && (asked && nodes.claimedEpoch <= latest.epoch || loop.now() - began > CONNECT_TIMEOUT)) {
        throw new TapException(Reason.VERSION, "the chain runs version " + latest.protocol + " of the protocol, which takes no cards", null);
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

  /** Has the purchase's Payment go on with the tap that is now the one to send. */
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

  private void note(TapEvent news) {
    if (news.isSettled()) payments.remove(news.id);
    if (news.kind == TapEvent.Kind.DECLINED) {
      attempts.noteDeclined(news.tap.purchase, news.reason, Network.headers(news.proven.get("proof")).get(0).slot);
    }
    events.execute(() -> {
      saved.report(news, listener);
      Tap next = saved.open(news.id);
      if (next != null && (news.isSettled() || news.denial && !next.denied)) pay(next);
      if (news.isSettled()) saved.forgetDeclinesBefore(news.tap.expiry() - Attempts.MOST_LIFE / 1000);
    });
  }

  private void stopAtTheEnd() {
    for (Payment payment : payments.values()) payment.proceed();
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
