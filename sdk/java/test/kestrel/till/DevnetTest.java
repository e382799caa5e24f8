package kestrel.till;

import static kestrel.till.Tests.holds;
import static kestrel.till.Tests.same;

import example.SimulatedCard;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/** A till on real processes. It waits for events, and holds nothing to a time. */
final class DevnetTest {
  private final Devnet net = new Devnet();
  private final TapStore store = net.store("till");
  private final BlockingQueue<TapEvent> events = new LinkedBlockingQueue<>();
  private Till till = open(new HttpTransport(null));

  private DevnetTest() throws Exception {}

  static void testATillsDay() throws Exception {
    DevnetTest day = new DevnetTest();
    day.sellsAsTheReadmeShows();
    day.takesATapAgainAfterADecline();
    day.takesNothingFromABadCardOrRequest();
    day.finishesSavedTapsAfterARestart();
    day.neverSendsADeniedTapAgain();
    day.paysPastAFrozenLane();
    day.followsNewValidatorsAndPaysPastADeadOne();
    day.till.close();
    same(day.store.load().keySet(), Set.of());
    day.hasBeenPaidOnceForEachSale(9_500_000);
  }

  private void hasBeenPaidOnceForEachSale(long total) throws Exception {
    long balance = 0;
    for (int tries = 0; balance < total && tries < 600; tries++, Thread.sleep(100)) { // The node that answers may be behind.
      balance = Json.parse(net.kestrel("balance", net.shop, "--json")).get("balance").amount().longValue();
    }
    same(balance, total);
  }

  private Till open(Transport transport) throws IOException {
    return Till.open(net.chain, net.urls, store, events::add, transport, Ed25519.PORTABLE);
  }

  private Request request(long amount) throws TapException {
    for (int tries = 0; ; tries++) {
      try {
        return till.newRequest(net.shop, amount, "caf\u00e9 & \"tea\"", 600);
      } catch (TapException e) { // On a busy machine a new till may find no current node at first.
        if (e.reason != TapException.Reason.OFFLINE || tries == 30) throw e;
      }
    }
  }

  private String settle(Tap tap) throws InterruptedException {
    for (; ; ) {
      TapEvent event = Devnet.next(events);
      same(event.id, tap.id());
      if (event.isSettled()) return event.toString();
    }
  }

  private void sell() throws Exception {
    same(settle(till.take(net.card(), request(1_000_000))), "PAID FINAL");
  }

  private void sellsAsTheReadmeShows() throws Exception {
    String java = System.getProperty("java.home") + "/bin/java";
    String output = net.run(List.of(java, "-cp", System.getProperty("java.class.path"), "example.Shop", net.shop, "card.key", net.account));
    holds(output.startsWith("The card may leave.") && output.endsWith("PAID FINAL\n"), output);
  }

  private void takesATapAgainAfterADecline() throws Exception {
    String own = net.newKey("empty.key", "--p256").get("address").text();
    Card card = new SimulatedCard(net.folder.resolve("empty.key"), own);
    Request lasting = request(1_000_000), brief = till.newRequest(net.shop, 1_000_000, "brief", 59);
    for (Request request : List.of(brief, brief, lasting)) same(settle(till.take(card, request)), "DECLINED insufficient_funds");
    till.close();
    till = open(new HttpTransport(null));
    request(1); // It waits for a current node.
    net.kestrel("pay", "--key", "net/keys/account-1.key", "--to", "empty.key", "--amount", "5");
    for (Request request : List.of(brief, lasting)) { // Each must name its fence, for which a till waits only so long.
      String end = "DECLINED overtaken";
      for (int taps = 0; taps < 3 && end.equals("DECLINED overtaken"); taps++) end = settle(till.take(card, request));
      same(end, "PAID FINAL");
    }
    same(settle(till.take(net.card(), lasting)), "DECLINED already_paid");
    till.close();
    for (Map.Entry<String, byte[]> left : store.load().entrySet()) {
      holds(Tap.restore(Json.parse(Bytes.text(left.getValue())), Ed25519.PORTABLE).declined, "only declined taps stay");
      store.delete(left.getKey()); // The till would take two minutes.
    }
    till = open(new HttpTransport(null));
  }

  private void takesNothingFromABadCardOrRequest() throws Exception {
    fails(TapException.Reason.REQUEST_ENDING, net.card(), till.newRequest(net.shop, 1, "", 5));
    fails(TapException.Reason.CARD, command -> new byte[] {0x6a, (byte) 0x82}, request(1));
    Card card = net.card();
    fails(TapException.Reason.REQUEST_ENDING, command -> {
      for (long until = System.nanoTime() + 2_000_000_000L; System.nanoTime() < until; ) LockSupport.parkNanos(until - System.nanoTime());
      return card.transmit(command);
    }, till.newRequest(net.shop, 1, "", 17));
    fails(TapException.Reason.CARD, command -> {
      if (command[0] != 0) throw new IOException("the card has left");
      return card.transmit(command);
    }, request(1));
    fails(TapException.Reason.CARD, command -> {
      throw new SecurityException("the tag is out of date");
    }, request(1));
  }

  private void fails(TapException.Reason reason, Card card, Request request) {
    try {
      throw new AssertionError("it took " + till.take(card, request).id());
    } catch (TapException e) {
      same(e.reason, reason);
    }
  }

  private void finishesSavedTapsAfterARestart() throws Exception {
    till.close();
    till = open((url, body, timeout) -> {
      if (Bytes.text(body).contains("kestrel_send")) throw new IOException("the line is down");
      return new HttpTransport(null).post(url, body, timeout);
    });
    Request request = request(1_000_000);
    Tap tap = till.take(net.card(), request);
    till.close();
    same(store.load().keySet(), Set.of(tap.id()));
    byte[] saved = store.load().get(tap.id());
    till = open(new HttpTransport(null));
    same(settle(tap), "PAID FINAL");
    till.close();
    store.save(tap.id(), saved);
    String byGo = net.kestrel("tap", "--taps", "till", "--json");
    holds(byGo.contains(tap.id()) && store.load().isEmpty(), byGo);

    CardReader reader = new CardReader(net.card());
    Purchase late = request.attempt(reader.account, BigInteger.ZERO, 1, 0, request.since, null);
    Tap dead = reader.sign(late, new byte[16], new byte[32], Ed25519.PORTABLE);
    store.save(dead.id(), Bytes.utf8(dead.save(null, null).toString()));
    String damaged = "0x" + "00".repeat(32);
    store.save(damaged, Bytes.utf8("{"));
    till = open(new HttpTransport(null));
    TapEvent unreadable = Devnet.next(events);
    holds(unreadable.id.equals(damaged) && unreadable.kind == TapEvent.Kind.UNDECIDED && store.load().containsKey(damaged), unreadable);
    store.delete(damaged);
    same(settle(dead), "EXPIRED");
  }

  private void neverSendsADeniedTapAgain() throws Exception {
    Tap tap = till.take(net.card(), request(51_000_000));
    same(Devnet.next(events).toString(), "UNDECIDED over_payment_limit");
    till.close();
    FakeChain later = new FakeChain(3);
    later.buy(Tap.restore(Json.parse(Bytes.text(store.load().get(tap.id()))), Ed25519.PORTABLE), true);
    later.run(5000);
    holds(later.sends.isEmpty() && !later.open.isEmpty(), "it must only ask");
    store.delete(tap.id()); // Its expiry would take a minute.
    till = open(new HttpTransport(null));
  }

  private void paysPastAFrozenLane() throws Exception {
    Request request = request(1_000_000);
    Devnet.signal("STOP", net.pid(0));
    same(settle(till.take(net.card(), request)), "PAID FINAL");
    Devnet.signal("CONT", net.pid(0));
  }

  private void followsNewValidatorsAndPaysPastADeadOne() throws Exception {
    net.kestrel("act", "draft", "validators", "--remove=0", "--give-up-history", "--allow-halt", "--out", "remove.act");
    for (int operator = 0; operator < 3; operator++) net.kestrel("act", "sign", "remove.act", "--key", "net/keys/operator-" + operator + ".key", "--yes");
    net.kestrel("act", "submit", "remove.act", "--timeout", "3m");
    sell();
    Devnet.signal("KILL", net.pid(1));
    sell();
  }
}
