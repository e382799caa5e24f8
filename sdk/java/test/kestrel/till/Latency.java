package kestrel.till;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Measures from a card's signature to a proven 'paid', with the save. It asserts no time. */
final class Latency {
  private final Devnet net = new Devnet();
  private final BlockingQueue<TapEvent> events = new LinkedBlockingQueue<>();
  private final Random random = new Random();
  private long first;
  private long signedAt;

  private Latency() throws Exception {}

  public static void main(String[] args) throws Exception {
    Latency run = new Latency();
    List<Long> well = new ArrayList<>(), frozen = new ArrayList<>(), fresh = new ArrayList<>();
    for (int round = 0; round <= 20; round++) { // A validator that has lately frozen may not propose, so these take turns.
      try (Till till = run.open(round % 5)) {
        if (round == 0) System.out.println("the program's first tap: " + run.tap(till, false));
        else fresh.add(run.tap(till, true));
      }
    }
    try (Till till = run.open(0)) {
      for (int round = 0; round < 20; round++) {
        for (int i = 0; i < 4; i++) well.add(run.tap(till, false));
        frozen.add(run.tap(till, true));
      }
    }
    for (List<Long> times : List.of(well, frozen, fresh)) Collections.sort(times);
    System.out.println("all is well: " + well + "\nthe first node has just frozen: " + frozen + "\nthe same at a till's first tap, for each validator in turn: " + fresh);
    System.exit(0);
  }

  private Till open(int nearest) throws Exception {
    List<String> urls = new ArrayList<>(net.urls);
    Collections.rotate(urls, -nearest);
    first = net.pid(nearest);
    return Till.open(net.chain, urls, net.store("till"), events::add);
  }

  private long tap(Till till, boolean freeze) throws Exception {
    Thread.sleep(random.nextInt(500)); // So it meets every moment of a block.
    Card card = net.card();
    Tap tap = till.take(command -> {
      byte[] response = card.transmit(command);
      try {
        if (freeze && command[0] != 0) Devnet.signal("STOP", first);
      } catch (Exception e) {
        throw new AssertionError(e);
      }
      signedAt = System.nanoTime();
      return response;
    }, till.newRequest(net.shop, 1_000_000, "coffee", 50));
    TapEvent event = Devnet.next(events);
    long millis = (System.nanoTime() - signedAt) / 1_000_000;
    Tests.holds(event.kind == TapEvent.Kind.PAID && event.id.equals(tap.id()), event);
    while (!event.isSettled()) event = Devnet.next(events);
    if (freeze) {
      Devnet.signal("CONT", first);
      Thread.sleep(3000); // The till returns to it.
    }
    return millis;
  }
}
