package example;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import kestrel.till.Request;
import kestrel.till.Tap;
import kestrel.till.TapEvent;
import kestrel.till.TapFolder;
import kestrel.till.Till;

/** Sells one coffee to a simulated card. */
public final class Shop {
  private Shop() {}

  public static void main(String[] args) throws Exception {
    String chain = System.getenv("KESTREL_CHAIN_ID"), nodes = System.getenv("KESTREL_NODE");
    if (args.length != 3 || chain == null || nodes == null) {
      System.err.println("usage: Shop SHOP-ADDRESS CARD-KEY-FILE CARD-ACCOUNT, with KESTREL_CHAIN_ID and KESTREL_NODE set");
      System.exit(2);
    }
    BlockingQueue<TapEvent> events = new LinkedBlockingQueue<>();
    try (Till till = Till.open(chain, List.of(nodes.split(",")), new TapFolder(new File("taps")), events::add)) {
      Request request = till.newRequest(args[0], 3_500_000, "coffee", 120);
      Tap tap = till.take(new SimulatedCard(Path.of(args[1]), args[2]), request);
      System.out.println("The card may leave.");
      for (boolean settled = false; !settled; ) {
        TapEvent event = events.take();
        boolean ours = event.id.equals(tap.id());
        System.out.println(ours ? event : "An earlier tap: " + event);
        settled = ours && event.isSettled();
      }
    }
  }
}
