package kestrel.till;

import static kestrel.till.Bytes.hex;
import static kestrel.till.Bytes.join;
import static kestrel.till.Bytes.u32;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Follows changes of validators, by "Proving an epoch" in docs/protocol.md. An instance checks one proof. */
final class Epochs {
  private static final int OPERATORS = 5, VALIDATORS = 6, RESTART = 7, END = 8;
  private static final int ADD = 1, REMOVE = 2, REKEY = 3, MOVE = 4;
  private static final int LAST_WITH_RESTARTS = 4;

  private final Network before;
  private final Json proof;
  private final List<Header> headers;
  private final Committee previous, next = new Committee();

  /**
   * Returns the network with the epochs that an answer of kestrel_epochs adds. It never gives one up: only a restart
   * could ask for that, and a chain that takes cards has no more of those.
   */
  static Network follow(Network known, Json answer) {
    Network network = known;
    for (Json proof : answer.get("proofs").list()) {
      List<Header> headers = Network.headers(proof);
      if (Header.epochOf(headers.get(headers.size() - 1).term) < known.latest().epoch) continue;
      network = network.followedBy(new Epochs(network, proof, headers).verify());
    }
    if (network != known && network.latest().restart) { // Until it has locked something, the chain may go on without it.
      Json beginning = answer.get("beginning");
      Check.that(Header.epochOf(beginning.get("term").number()) == network.latest().epoch, "nothing shows that the restart has begun");
      network.verifyCertificate(beginning);
    }
    return network;
  }

  /** Checks that over two thirds of the operators in office have ended the chain. */
  static void verifyEnd(Network known, Json proof) {
    Epochs check = new Epochs(known, proof, null);
    try {
      check.verifySuccession();
    } catch (IllegalArgumentException e) { // The act may be drafted on another side of a fork, and still be signed by those of ours.
      check.next.operators = check.previous.operators;
    }
    Cursor act = check.open(proof.get("act").get("raw").bytes());
    act.take(8 + 4);
    Check.that(act.number(1) == END, "the act does not end the chain");
    act.take(32);
    check.verifyApproval(act, true);
  }

  private Epochs(Network before, Json proof, List<Header> headers) {
    this.before = before;
    this.proof = proof;
    this.headers = headers;
    previous = before.latest();
  }

  private Committee verify() {
    next.base = headers.get(headers.size() - 1);
    byte[] raw = proof.get("act").get("raw").bytes();
    Cursor act = open(raw);
    act.take(8 + 4); // Its version and deadline were for execution to check.
    long kind = act.number(1);
    next.restart = kind == RESTART;
    next.epoch = act.number(4);
    long oldest = act.number(2);
    next.protocol = act.number(2);
    next.oldestClient = oldest != 0 ? oldest : next.protocol == previous.protocol ? previous.oldestClient : next.protocol;
    boolean follows = Header.epochOf(next.base.term) == previous.epoch && next.epoch > previous.epoch && next.protocol >= previous.protocol;
    Check.that(follows && (next.restart || kind == VALIDATORS), "the act begins no next epoch");
    Check.that(Arrays.equals(act.take(32), verifySuccession()), "the act names another succession");
    editKeys(act);
    if (next.restart) verifyRestart(act);
    else verifyChange(act, raw);
    return next;
  }

  private Cursor open(byte[] act) {
    Cursor in = new Cursor(act);
    Check.that(Arrays.equals(in.take(32), before.chain), "the act is for another chain");
    return in;
  }

  /** Finds the next epoch's operators, and returns the hash by which its act must name them. */
  private byte[] verifySuccession() {
    next.operators = new ArrayList<>(previous.operators.subList(0, 1));
    byte[] hash = new byte[32];
    for (Json json : proof.get("succession").list()) {
      byte[] raw = json.get("raw").bytes();
      Cursor act = open(raw);
      long version = act.number(8);
      act.take(4);
      Check.that(act.number(1) == OPERATORS && version == next.operators.size() - 1, "the succession of the operators is broken");
      List<String> successors = new ArrayList<>();
      for (long left = act.number(4); left > 0; left--) successors.add(hex(act.take(32)));
      verifyApproval(act);
      next.operators.add(successors);
      hash = Tag.SUCCESSION.hash(hash, raw);
    }
    int known = previous.operators.size(); // Former operators can still sign a rival succession.
    Check.that(next.operators.size() >= known && next.operators.subList(0, known).equals(previous.operators), "those operators were replaced");
    return hash;
  }

  private byte[] verifyApproval(Cursor act) {
    return verifyApproval(act, false);
  }

  /** Reads the rest of an act, and returns its digest if over two thirds of the latest operators have signed it. */
  private byte[] verifyApproval(Cursor act, boolean passOverStrangers) {
    List<String> operators = next.operators.get(next.operators.size() - 1);
    byte[] digest = Tag.ACT.hash(act.taken());
    long count = 0;
    String last = "";
    for (long left = act.number(4); left > 0; left--) {
      String key = hex(act.take(32));
      byte[] signature = act.take(64);
      if (passOverStrangers && !operators.contains(key)) continue;
      Check.that(key.compareTo(last) > 0 && operators.contains(key) && before.signed(key, digest, signature), "an approval is forged");
      last = key;
      count++;
    }
    Check.that(act.ended() && 3 * count > 2L * operators.size(), "the operators have not approved the act");
    return digest;
  }

  private void editKeys(Cursor act) {
    next.keys = new ArrayList<>(previous.keys);
    for (long left = act.number(4); left > 0; left--) {
      long edit = act.number(1);
      int seat = (int) act.number(1);
      if (edit == ADD && seat == next.keys.size()) next.keys.add(null);
      Check.that(edit >= ADD && edit <= MOVE && seat < next.keys.size(), "the act has an impossible edit");
      if (edit == ADD || edit == REKEY) next.keys.set(seat, hex(act.take(32)));
      if (edit == ADD || edit == MOVE) act.sized();
      if (edit == REMOVE) next.keys.set(seat, null);
    }
    Check.that(!next.lanes().isEmpty(), "the act leaves no validator");
  }

  private void verifyChange(Cursor act, byte[] raw) {
    Check.that(Arrays.equals(act.take(32), previous.digest), "the act follows another epoch");
    act.take(4 + 1); // What it overrules and waives concerns only validators.
    next.digest = verifyApproval(act);
    byte[] nobody = new byte[20];
    long expiry = proof.get("expiry").number();
    byte[] id = Purchase.id(expiry, Tag.ACT_ID.hash(nobody, nobody, Bytes.u64(0), u32(expiry), Bytes.u8(0), raw));
    Receipt receipt = Receipt.verify(before, id, nobody, Json.object("lane", proof.get("lane"), "outcome", "paid"), proof);
    Check.that(receipt.level == Level.FINAL && next.base.closes && next.base.block == receipt.header.block, "the base does not close the act's block");
  }

  private void verifyRestart(Cursor act) {
    act.take(8 + 8 + 1);
    boolean namesBase = Arrays.equals(act.take(32), next.base.hash);
    act.take(8 + 48); // The term and the last certified ballot concern only validators.
    String submitter = hex(act.take(32));
    boolean forced = act.number(1) == 1;
    next.digest = verifyApproval(act);
    Check.that(namesBase && headers.size() == 1 && previous.protocol <= LAST_WITH_RESTARTS, "the restart cannot follow that base");
    Json certificate = proof.get("certificate"); // If nobody had seen the base locked, the consents take the place of its votes.
    before.verifyAnchor(headers, certificate.get("votes").list().isEmpty() ? new Json(null) : certificate);

    List<Json> consents = proof.get("consents").list();
    before.verifyMajority(next, Tag.CONSENT.hash(next.digest), consents);
    Set<Long> consenting = new HashSet<>();
    byte[] list = u32(consents.size());
    for (Json consent : consents) {
      consenting.add(consent.get("voter").number());
      list = join(list, Bytes.u8(consent.get("voter").number()), consent.get("signature").bytes(64));
    }
    int kept = 0;
    for (int seat : next.lanes()) {
      if (!next.key(seat).equals(previous.key(seat))) continue;
      Check.that(consenting.contains((long) seat), "a validator that keeps its key has not consented");
      kept++;
    }
    Check.that(forced || 2 * kept > previous.lanes().size(), "the restart keeps too few validators");
    Check.that(before.signed(submitter, Tag.SUBMISSION.hash(next.digest, list), proof.get("submission").bytes(64)), "the submission is forged");
  }
}
