package kestrel.till;

import static kestrel.till.Tests.holds;
import static kestrel.till.Tests.same;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import kestrel.till.TapEvent.Kind;

/** Plays every recorded case of client/testdata/taps.txt, on a store of one tap. */
final class TapsTest implements TapStore {
  private static final Json CARDS = Json.parse(Tests.read("client/testdata/two-taps.json"));
  private static final Tap A = Tap.restore(CARDS.get("a"), Ed25519.PORTABLE), B = Tap.restore(CARDS.get("b"), Ed25519.PORTABLE);

  private byte[] text;
  private boolean fails;
  private TapMachine machine;
  private SavedTaps saved;

  static void testRecordedCases() {
    String[] cases = Tests.read("client/testdata/taps.txt").split("\ncase ");
    holds(cases.length > 20, "the cases are missing");
    for (int i = 1; i < cases.length; i++) {
      List<String> lines = cases[i].trim().lines().toList();
      TapsTest till = new TapsTest();
      till.restart();
      for (String line : lines.subList(1, lines.size())) {
        String[] columns = line.trim().split(" *\\| *");
        String heard = String.join(" ", till.play(columns[0].split(" ")));
        holds(heard.equals(columns[1]) && till.state().equals(columns[2]), lines.get(0) + ", at '" + line + "': " + heard + " | " + till.state());
      }
    }
  }

  static void testAFolderOutlastsAnUnreadableTapAndACrashInAReplacement() throws IOException {
    File folder = new File(System.getProperty("work"), "folder"), file = new File(folder, A.id() + ".tap"), draft = new File(folder, "draft");
    TapFolder store = new TapFolder(folder);
    String unreadable = Bytes.hex(new byte[32]);
    new File(folder, unreadable + ".tap").mkdirs();
    store.save(A.id(), new byte[] {1});
    holds(!TapFolder.replace(file, draft) && file.renameTo(new File(file + ".old")), "a replacement that fails loses the tap");
    same(store.load().get(A.id()), "0x01");
    holds(draft.createNewFile() && TapFolder.replace(file, draft), "it replaces nothing");
    same(store.load().get(A.id()), "0x");
    same(store.load().get(unreadable), "0x");
    store.delete(A.id());
    same(folder.list().length, 1);
  }

  @Override
  public void save(String id, byte[] tap) throws IOException {
    if (fails) throw new IOException("the disk is full");
    text = tap;
  }

  @Override
  public void delete(String id) throws IOException {
    save(id, null);
  }

  @Override
  public Map<String, byte[]> load() {
    throw new UnsupportedOperationException();
  }

  private void restart() {
    machine = text == null ? new TapMachine(A.id(), this) : TapMachine.restore(A.id(), this, text, Ed25519.PORTABLE);
    saved = new SavedTaps(this);
    saved.keep(machine);
  }

  private String state() {
    String state = machine.state().name().toLowerCase(Locale.ROOT);
    return !state.equals("sending") ? state : machine.latest().hasCardOf(A) ? "sending a" : "sending b";
  }

  private List<String> play(String[] words) {
    List<String> heard = new ArrayList<>();
    String last = words[words.length - 1];
    switch (words[0]) {
      case "card" -> {
        try {
          saved.add(last.equals("a") ? A : B);
        } catch (IOException e) {
          heard.add("error");
        }
      }
      case "store" -> fails = last.equals("fails");
      case "restart" -> restart();
      case "crash" -> {
        heard.add(nameOf(machine.hear(news(words[1], last))));
        restart();
      }
      default -> saved.report(news(words[0], last), event -> heard.add(nameOf(event)));
    }
    return heard;
  }

  private static TapEvent news(String what, String which) {
    Json proven = Json.object("proof", Json.object("headers", List.of(Json.object("hash", Tag.HEADER.hash(Bytes.utf8(which))))));
    return switch (what) {
      case "revoked" -> new TapEvent(Kind.REVOKED, A.id(), A, null, null, false, proven);
      case "refused" -> new TapEvent(Kind.UNDECIDED, A.id(), which.equals("a") ? A : B, null, "refused", true, null);
      case "declined" -> new TapEvent(Kind.DECLINED, A.id(), A, null, "declined", false, proven);
      case "expired" -> new TapEvent(Kind.EXPIRED, A.id(), A, null, null, false, null);
      case "unknown" -> new TapEvent(Kind.UNDECIDED, A.id(), A, null, "unknown", false, null);
      case "ended" -> new TapEvent(Kind.UNDECIDED, A.id(), A, null, "chain_ended", false, null);
      default -> new TapEvent(Kind.PAID, A.id(), A, Level.valueOf(what.toUpperCase(Locale.ROOT)), null, false, proven);
    };
  }

  private static String nameOf(TapEvent event) {
    if (event.reason != null) return event.reason.replace("chain_", "");
    return (event.level == null ? event.kind.name() : event.level.name()).toLowerCase(Locale.ROOT);
  }
}
