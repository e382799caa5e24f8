package kestrel.till;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/** Has a {@link TapMachine} for each id in the store, and lets threads take turns at them. No turn lasts through an event. */
final class SavedTaps {
  private final TapStore store;
  private final Map<String, TapMachine> machines = new HashMap<>();

  SavedTaps(TapStore store) {
    this.store = store;
  }

  synchronized void keep(TapMachine machine) {
    machines.put(machine.id, machine);
  }

  synchronized void add(Tap tap) throws IOException {
    TapMachine machine = machines.containsKey(tap.id()) ? machines.get(tap.id()) : new TapMachine(tap.id(), store);
    machine.add(tap);
    keep(machine);
  }

  /** Returns the tap to go on with, or null if the purchase is settled. */
  synchronized Tap open(String id) {
    TapMachine machine = machines.get(id);
    return machine != null && machine.isOpen() ? machine.latest() : null;
  }

  /** Gives the listener the events that a {@link Payment}'s news calls for. */
  void report(TapEvent news, Till.Listener listener) {
    for (TapEvent event = null; event != news; ) {
      if ((event = hear(news)) == null) return;
      listener.on(event);
      told(event);
    }
  }

  private synchronized TapEvent hear(TapEvent news) {
    return open(news.id) == null ? null : machines.get(news.id).hear(news);
  }

  private synchronized void told(TapEvent event) {
    TapMachine machine = machines.get(event.id);
    machine.told(event);
    if (machine.state() == TapMachine.State.GONE) machines.remove(event.id);
  }

  /** Takes a time that has passed. No tap can repeat an attempt that has expired. */
  synchronized void forgetDeclinesBefore(long past) {
    for (TapMachine machine : new ArrayList<>(machines.values())) {
      if (machine.state() == TapMachine.State.DECLINED && machine.latest().expiry() < past) machines.remove(machine.id).forget();
    }
  }
}
