package kestrel.till;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import kestrel.till.TapEvent.Kind;

/**
 * Decides what a till saves and reports of one purchase. All libraries play client/testdata/taps.txt, which has the transitions.
 * What a restart must know is saved before the shop hears of it, and what a restart may forget only afterwards.
 */
final class TapMachine {
  enum State { GONE, SENDING, SHOWN, REFUSED, DECLINED }

  /** Why a till cannot tell a tap's fate. The shop hears of each once, until there is other news. */
  private enum Doubt { NONE, NODES_CANNOT_SAY, CHAIN_HAS_ENDED }

  final String id;
  private final TapStore store;
  /** The latest first, since the cards of one account can all sign the same. Only a last one that is left can be denied or declined. */
  private List<Tap> taps = Collections.emptyList();
  /** A receipt that the shop may have seen, and that is not final, with its proof and whether it is locked. */
  private Json shown;
  /** That at which the shop has last heard of it, since the till was opened. */
  private Level level;
  private Doubt doubt = Doubt.NONE;
  /** A card has signed since the latest event was made. */
  private boolean retapped;

  TapMachine(String id, TapStore store) {
    this.id = id;
    this.store = store;
  }

  static TapMachine restore(String id, TapStore store, byte[] text, Ed25519 ed25519) {
    Check.that(text.length > 0, "it cannot be read");
    Json saved = Json.parse(Bytes.text(text));
    TapMachine machine = new TapMachine(id, store);
    machine.taps = new ArrayList<>(Collections.singletonList(Tap.restore(saved, ed25519)));
    for (Json earlier : saved.get("earlier").list()) machine.taps.add(Tap.restore(earlier, ed25519));
    for (Tap tap : machine.taps) Check.that(tap.id().equals(id), "it is saved under another id");
    if (saved.get("shown").exists()) {
      machine.shown = saved.get("shown");
      partialBlockOf(machine.shown); // It must have one.
      machine.shownLevel(); // And that must be readable.
    }
    return machine;
  }

  State state() {
    if (taps.isEmpty()) return State.GONE;
    if (latest().declined) return State.DECLINED;
    if (shown != null) return State.SHOWN;
    return latest().denied ? State.REFUSED : State.SENDING;
  }

  boolean isOpen() {
    return state() != State.GONE && state() != State.DECLINED;
  }

  Tap latest() {
    return taps.get(0);
  }

  /** Makes a tap the one to send. Those of other cards stay, in case it is refused. */
  void add(Tap tap) throws IOException {
    List<Tap> all = new ArrayList<>(Collections.singletonList(tap));
    for (Tap old : taps) if (!old.denied && !old.declined && !old.hasCardOf(tap)) all.add(old);
    save(all, shown);
    doubt = Doubt.NONE;
    retapped = true;
  }

  /**
   * Returns the next event that a {@link Payment}'s news calls for, or null. Call {@link #told} once the shop has had it.
   * If that is a revocation which the news only implies, the news must then be heard again.
   */
  TapEvent hear(TapEvent news) {
    retapped = false;
    if (isRevokedBy(news)) return news.kind == Kind.REVOKED ? news : new TapEvent(Kind.REVOKED, id, latest(), null, null, false, shown);
    if (news.isSettled()) return news;
    if (news.denial) return shown == null && giveUp(news.tap) ? news : null;
    if (news.kind == Kind.UNDECIDED) return noteDoubt(news.reason) ? news : null;
    return news.kind == Kind.PAID && show(news) ? news : null;
  }

  /** If the store fails, the event comes again after a restart. */
  void told(TapEvent event) {
    if (event.kind == Kind.REVOKED) {
      shown = null;
      level = null;
      doubt = Doubt.NONE;
      trySave(taps, null);
    } else if (event.isSettled() && !retapped) { // The later tap gets a last event of its own.
      shown = null;
      if (event.kind != Kind.DECLINED || event.reason.equals("already_paid")) forget();
      else trySave(taps = Collections.singletonList(latest().asDeclined()), null);
    }
  }

  void forget() {
    taps = Collections.emptyList();
    try {
      store.delete(id);
    } catch (IOException e) {
      // The next start finds it.
    }
  }

  /** Takes a node's word against a provisional receipt, unless that is another one: the node may be on a dead branch. */
  private boolean isRevokedBy(TapEvent news) {
    if (shown == null) return false;
    if (news.kind == Kind.PAID) return news.level != Level.PROVISIONAL && !isOfShown(news);
    return news.isSettled() || shownLevel() != Level.LOCKED && (news.denial || news.kind == Kind.REVOKED && isOfShown(news));
  }

  private Level shownLevel() {
    return shown.get("locked").flag() ? Level.LOCKED : Level.PROVISIONAL;
  }

  private boolean isOfShown(TapEvent news) {
    return partialBlockOf(news.proven).equals(partialBlockOf(shown));
  }

  private static String partialBlockOf(Json proven) {
    List<Json> headers = proven.get("proof").get("headers").list();
    Check.that(!headers.isEmpty(), "its receipt has no header");
    return Bytes.hex(headers.get(0).get("hash").hash());
  }

  /** Reports whether a receipt that is not final is news. If the store fails, the shop waits for the final one. */
  private boolean show(TapEvent paid) {
    if (shown != null && (!isOfShown(paid) || paid.level.below(shownLevel()) || paid.level == level && doubt == Doubt.NONE)) return false;
    if (shown == null || paid.level != shownLevel()) {
      Json toShow = Json.object("receipt", paid.proven.get("receipt"), "proof", paid.proven.get("proof"), "locked", paid.level == Level.LOCKED);
      if (!trySave(taps, toShow)) return false;
    }
    level = paid.level;
    doubt = Doubt.NONE;
    return true;
  }

  /** Reports whether no tap is left. A shop that hears so takes another payment, so no restart may send this one. */
  private boolean giveUp(Tap refused) {
    List<Tap> left = new ArrayList<>();
    for (Tap tap : taps) if (!tap.hasSignatureOf(refused)) left.add(tap);
    if (left.isEmpty()) return trySave(Collections.singletonList(refused.asDenied()), null);
    trySave(taps = left, null); // If the store fails, a restart only tries it once more.
    return false;
  }

  private boolean noteDoubt(String reason) {
    Doubt heard = reason.equals(Payment.CHAIN_ENDED) ? Doubt.CHAIN_HAS_ENDED : Doubt.NODES_CANNOT_SAY;
    if (heard.compareTo(doubt) <= 0) return false;
    doubt = heard;
    return true;
  }

  private void save(List<Tap> all, Json proven) throws IOException {
    List<Json> earlier = new ArrayList<>();
    for (Tap tap : all.subList(1, all.size())) earlier.add(tap.save(null, null));
    store.save(id, Bytes.utf8(all.get(0).save(earlier.isEmpty() ? null : earlier, proven).toString()));
    taps = all;
    shown = proven;
  }

  private boolean trySave(List<Tap> all, Json proven) {
    try {
      save(all, proven);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
