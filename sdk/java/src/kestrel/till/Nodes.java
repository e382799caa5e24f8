package kestrel.till;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a till knows of its chain and its nodes, which it keeps fresh. Other threads may read only the volatile fields. */
final class Nodes {
  private static final long POLL = 2000, HEAD_START = 100, LEAST_SILENCE = 50, EPOCHS_TIMEOUT = 10_000, CLOCK_TOLERANCE = 10_000;
  /** How long a node is taken to serve the chain that it has named, and how long a doubted stamp waits for a proven one. */
  private static final long CHECK_LASTS = 10_000, PROOF_PATIENCE = 10_000;

  /** A current node's word on the chain's time, and the stamp of its locked partial block. */
  final class Sighting {
    final long slotMillis;
    byte[] stamp;
    private final long at = loop.now(), atWall = loop.wallClock();

    Sighting(Json status) {
      slotMillis = 500 * Math.min(status.get("slot").number(), 2 * Bytes.MAX_U32);
      Json locked = status.get("locked");
      stamp = stampOf(locked.get("seq").number(), locked.get("hash").hash());
      Check.that(slotMillis > 0 && locked.get("seq").number() > 0, "the chain has not begun");
    }

    /** Android's monotonic clock stands still while the device sleeps, so the wall clock counts too. */
    long age() {
      return Math.max(loop.now() - at, loop.wallClock() - atWall);
    }

    long chainMillis() {
      return slotMillis + age();
    }
  }

  final Loop loop;
  final Advisor advisor;
  final Ed25519 ed25519;
  volatile Network network;
  volatile Sighting sighting;
  /** The latest that a node has named, without proof. */
  volatile long claimedEpoch;
  /** The latest partial block of which it has verified a receipt. */
  volatile long provenSeq;
  /** Most nodes keep their latest epoch from this library. It could then send a tap, but not verify its receipt. */
  volatile boolean refusedAsOld;
  /** The operators are proven to have ended the chain. */
  volatile boolean ended;
  Runnable onEnd = () -> {};
  /** What went wrong last at each node, while the till connects. */
  final String[] problems;
  private final byte[] chain;
  private final long[] lanes;
  /** How long each node's latest status took, and how many it has given. */
  private final long[] roundTrips, statuses;
  private final boolean[] asking, learning;
  /** A status does not name its chain, and a successor may take over a URL. So a node shows its genesis at first, after a failure, and now and then. */
  private final boolean[] unchecked;
  private final long[] checkedAt;
  /** A node's word costs nothing, and will do for a stamp until a lane has refused one. */
  private boolean stampsDoubted, stampProven;
  private final Set<Integer> refusers = new HashSet<>();
  private Runnable onConnect;
  private int polls;
  /** How far the chain's time is at least ahead of the loop's, by a final block. */
  private long provenLead = Long.MIN_VALUE;

  Nodes(Loop loop, int count, byte[] chain, Ed25519 ed25519) {
    this.loop = loop;
    this.chain = chain;
    this.ed25519 = ed25519;
    advisor = new Advisor(loop, count);
    problems = new String[count];
    Arrays.fill(problems, "it did not answer");
    asking = new boolean[count];
    learning = new boolean[count];
    unchecked = new boolean[count];
    checkedAt = new long[count];
    roundTrips = new long[count];
    statuses = new long[count];
    lanes = new long[count];
    for (int node = 0; node < count; node++) lanes[node] = node;
  }

  /** Gets the genesis and the epochs from whichever node gives them first, and then keeps asking for the status. */
  void connect(Runnable connected) {
    onConnect = connected;
    Arrays.fill(unchecked, true);
    for (int node = 0; node < advisor.count; node++) connect(node);
  }

  private void connect(int node) {
    asking[node] = true;
    checkChain(node, EPOCHS_TIMEOUT, failure -> {
      asking[node] = false;
      if (failure == null) askStatus(node);
      else if (network == null) loop.after(Math.max(500, failure.hintMillis), () -> connect(node));
    });
  }

  private interface Outcome {
    /** The failure is null if all is well. */
    void accept(Failure failure);
  }

  private void checkChain(int node, long timeout, Outcome outcome) {
    checkedAt[node] = loop.now();
    loop.call(node, "kestrel_network", Json.object("successor", true), timeout, checked((answer, failure) -> {
      if (failure == null) admit(answer.get("genesis"));
      else problems[node] = failure.message;
      unchecked[node] = failure != null;
      if (failure != null) advisor.setUnanswered(node, true);
      loop.after(0, () -> outcome.accept(failure));
    }));
  }

  private void admit(Json served) {
    Genesis genesis = new Genesis(served);
    if (network != null) hearSuccessor(served);
    Check.that(Arrays.equals(genesis.chain, chain), "it serves another chain, " + Bytes.hex(genesis.chain));
    boolean first = network == null;
    // Any genesis passes for one of version 1, with the same id, if a node leaves its version out.
    if (first || network.committees.size() == 1 && network.latest().protocol < genesis.committee.protocol) network = new Network(genesis, ed25519);
    if (!first) return;
    loop.after(POLL, this::poll);
    onConnect.run();
  }

  /** Has a node prove that the chain has ended, if it can, and then goes on. */
  void checkEnd(int node, Runnable then) {
    Json params = Json.object("after", network.latest().epoch, "protocol", (long) Network.PROTOCOL);
    loop.call(node, "kestrel_epochs", params, 2 * Advisor.PATIENCE, checked((answer, failure) -> {
      if (failure == null) hearEnd(answer.get("end"));
      if (ended) loop.after(0, then);
      else checkChain(node, Advisor.PATIENCE, ignored -> then.run());
    }));
  }

  private void hearSuccessor(Json genesis) {
    for (Json parent = genesis.get("parent"); parent.exists(); parent = parent.get("genesis").get("parent")) {
      if (Arrays.equals(parent.get("chain_id").hash(), chain)) hearEnd(parent.get("end"));
    }
  }

  private void hearEnd(Json proof) {
    if (ended || !proof.exists()) return;
    Epochs.verifyEnd(network, proof);
    ended = true;
    onEnd.run();
  }

  /** Gives a reply a failure instead, if it finds the result malformed or false. */
  static Loop.Reply checked(Loop.Reply reply) {
    return (result, failure) -> {
      try {
        reply.accept(result, failure);
      } catch (IllegalArgumentException e) {
        if (failure != null) throw e;
        reply.accept(null, Failure.of(e.getMessage()));
      }
    };
  }

  /** Asks the node in use, and one more in turn. So a node that hides a change of validators cannot do so for long. */
  private void poll() {
    if (ended) return;
    loop.after(POLL, this::poll);
    refresh();
    int node = polls++ % advisor.count;
    askStatus(node);
    if (!unchecked[node] && loop.now() - checkedAt[node] > CHECK_LASTS) checkChain(node, 2 * Advisor.PATIENCE, ignored -> {});
  }

  /** Asks the node in use for its status, and the next as well if that is not current soon. */
  void refresh() {
    refresh(advisor.best(-1), advisor.count, sighting);
  }

  private void refresh(int node, int left, Sighting old) {
    askStatus(node);
    loop.after(HEAD_START, () -> {
      if (sighting == old && left > 1) refresh((node + 1) % advisor.count, left - 1, old);
    });
  }

  /** Asks a node for its status beside a send. A lane may take its time to accept, but a node that answers neither has probably frozen. */
  void ifSilent(int node, Runnable then) {
    long heard = statuses[node];
    if (heard == 0) return;
    askStatus(node);
    loop.after(silenceLimit(node), () -> {
      if (statuses[node] == heard) then.run();
    });
  }

  private long silenceLimit(int node) {
    return statuses[node] == 0 ? advisor.acceptance.limit() : LEAST_SILENCE + 2 * roundTrips[node];
  }

  void askStatus(int node) {
    if (asking[node]) return;
    asking[node] = true;
    if (unchecked[node]) {
      checkChain(node, 2 * Advisor.PATIENCE, failure -> {
        asking[node] = false;
        if (failure == null) askStatus(node);
      });
      return;
    }
    long askedAt = loop.now(), heard = statuses[node];
    loop.after(silenceLimit(node), () -> {
      if (statuses[node] == heard) advisor.setUnanswered(node, true);
    });
    loop.call(node, "kestrel_status", Json.object(), 2 * Advisor.PATIENCE, checked((status, failure) -> {
      asking[node] = false;
      advisor.setUnanswered(node, failure != null || status.get("as_of").get("stale").flag());
      if (failure != null) unchecked[node] = true;
      else if (!unchecked[node]) noteStatus(node, status, loop.now() - askedAt);
    }));
  }

  private void noteStatus(int node, Json status, long roundTrip) {
    statuses[node]++;
    roundTrips[node] = roundTrip;
    lanes[node] = status.get("lane").number(lanes[node]);
    noteSlowness(node, status);
    claimedEpoch = Math.max(claimedEpoch, status.get("epoch").number(0));
    if (status.get("epoch").number(0) > network.latest().epoch && !learning[node]) {
      learning[node] = true;
      learnEpochs(node, () -> learning[node] = false);
    }
    if (status.get("ended").flag() && !ended) checkEnd(node, () -> {});
    if (status.get("as_of").get("stale").flag()) return;
    if (sighting == null) advisor.expect(Math.min(roundTrip, Advisor.PATIENCE));
    if (sighting == null || node == advisor.best(-1) || sighting.age() >= POLL || stampsDoubted && !stampProven) weigh(node, new Sighting(status));
  }

  void doubtStamps() {
    if (stampsDoubted) return;
    stampsDoubted = true;
    for (int node = 0; node < advisor.count; node++) askStatus(node);
  }

  private static byte[] stampOf(long seq, byte[] hash) {
    return Bytes.join(Bytes.u64(seq), Bytes.slice(hash, 0, 8));
  }

  /** A time that is too late would stretch all that the till signs. So the node must prove one that is later than expected. */
  private void weigh(int node, Sighting told) {
    if (stampsDoubted ? stampProven && sighting.age() < POLL : adopt(told)) return;
    loop.call(node, "kestrel_block", Json.object(), 2 * Advisor.PATIENCE, checked((block, failure) -> {
      if (failure != null) {
        if (sighting != null && sighting.age() > PROOF_PATIENCE && adopt(told)) stampProven = false;
        return;
      }
      List<Header> headers = Network.headers(block.get("anchor"));
      if (network.verifyAnchor(headers, block.get("anchor").get("certificate")) != Level.FINAL) return;
      Header header = headers.get(0);
      provenLead = Math.max(provenLead, 500 * header.slot - loop.now());
      if (told.slotMillis - 500 * header.slot > CLOCK_TOLERANCE) return;
      told.stamp = stampOf(header.seq, header.hash);
      if ((sighting == null || !stampProven && stampsDoubted || sighting.at <= told.at) && adopt(told)) stampProven = stampsDoubted;
    }));
  }

  private boolean adopt(Sighting told) {
    long least = told.chainMillis() - CLOCK_TOLERANCE;
    boolean expected = least < loop.wallClock() || least - loop.now() < provenLead;
    if (expected) sighting = told;
    return expected;
  }

  void noteSlowness(int node, Json answer) {
    if (answer.get("as_of").get("slow").flag()) advisor.callsItselfSlow(node);
  }

  /** Adopts the epochs that a node can prove, if any, and then goes on. */
  void learnEpochs(int node, Runnable then) {
    Json params = Json.object("after", network.latest().epoch, "protocol", (long) Network.PROTOCOL);
    loop.call(node, "kestrel_epochs", params, EPOCHS_TIMEOUT, checked((answer, failure) -> {
      if (failure == null) network = Epochs.follow(network, answer);
      if (failure != null && failure.reason.equals("invalid_request")) refusers.add(node);
      else refusers.remove(node);
      refusedAsOld = 2 * refusers.size() > advisor.count;
      loop.after(0, then);
    }));
  }

  /** Returns the lane so many after a node's nearest. Any node forwards to any lane, so even a till with one URL can leave a bad one. */
  int lane(int node, int steps) {
    List<Integer> all = network.latest().lanes();
    int at = 0;
    while (at < all.size() && all.get(at) < lanes[node]) at++;
    return all.get((at + steps) % all.size());
  }

  /** How long a purchase can still be sent, or zero if that is unknown. */
  long lifeOf(Purchase purchase) {
    Sighting latest = sighting;
    return latest == null ? 0 : purchase.expiry * 1000 - latest.chainMillis();
  }
}
