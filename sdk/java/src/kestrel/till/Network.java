package kestrel.till;

import static kestrel.till.Bytes.u64;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** A chain's committees from its genesis on, and what their signatures prove. It never changes: see {@link Epochs}. */
final class Network {
  /** The latest version of the protocol that this library implements, which is also the first with cards. */
  static final int PROTOCOL = 6;
  /** The first version that takes cards. */
  static final int CARDS_SINCE = 5;

  final byte[] chain;
  final List<Committee> committees;
  private final Ed25519 ed25519;

  Network(Genesis genesis, Ed25519 ed25519) {
    this(genesis.chain, Collections.singletonList(genesis.committee), ed25519);
  }

  private Network(byte[] chain, List<Committee> committees, Ed25519 ed25519) {
    this.chain = chain;
    this.committees = committees;
    this.ed25519 = ed25519;
  }

  Network followedBy(Committee next) {
    List<Committee> all = new ArrayList<>(committees);
    all.add(next);
    return new Network(chain, all, ed25519);
  }

  Committee latest() {
    return committees.get(committees.size() - 1);
  }

  boolean isOutdated() {
    return latest().oldestClient > PROTOCOL;
  }

  /** Returns the level that a proof's headers and certificate give its first header. */
  Level verifyAnchor(List<Header> headers, Json certificate) {
    Header first = headers.get(0);
    int at = committeeFor(first.term, first.seq, first.hash);
    long proposer = first.term % 256 - 1;
    String key = committees.get(at).key(proposer);
    Check.that(signed(key, Tag.PROPOSAL.hash(chain, first.hash), first.signature), "its proposer did not sign the partial block");
    Check.that(at + 1 == committees.size() || first.slot <= committees.get(at + 1).base.slot, "the partial block is dated after its epoch");
    if (!certificate.exists()) {
      Check.that(key.equals(latest().key(proposer)), "only a retired key vouches for the partial block");
      return Level.PROVISIONAL;
    }
    Header last = first;
    boolean closes = first.closes;
    for (Header child : headers.subList(1, headers.size())) {
      Check.that(Arrays.equals(child.parent, last.hash) && child.seq == last.seq + 1, "the headers are not linked");
      closes |= child.closes;
      last = child;
    }
    boolean same = Arrays.equals(certificate.get("hash").hash(), last.hash) && certificate.get("seq").number() == last.seq;
    Check.that(same, "the certificate is for another partial block");
    verifyCertificate(certificate);
    return closes ? Level.FINAL : Level.LOCKED;
  }

  void verifyCertificate(Json certificate) {
    long term = certificate.get("term").number(), seq = certificate.get("seq").number();
    byte[] hash = certificate.get("hash").hash();
    Committee committee = committees.get(committeeFor(term, seq, hash));
    byte[] scope = committee.restart && committee.protocol >= 2 ? committee.digest : chain;
    verifyMajority(committee, Tag.VOTE.hash(scope, u64(term), u64(seq), hash), certificate.get("votes").list());
  }

  void verifyMajority(Committee committee, byte[] digest, List<Json> votes) {
    Check.that(2 * votes.size() > committee.lanes().size(), "the votes are no majority");
    long previous = -1;
    for (Json vote : votes) {
      long voter = vote.get("voter").number();
      Check.that(voter > previous && signed(committee.key(voter), digest, vote.get("signature").bytes(64)), "a vote is repeated or forged");
      previous = voter;
    }
  }

  boolean signed(String key, byte[] digest, byte[] signature) {
    if (key == null) return false;
    byte[] bytes = Bytes.unhex(key);
    return ed25519.verify(bytes, digest, signature) || ed25519 != Ed25519.PORTABLE && Ed25519.PORTABLE.verify(bytes, digest, signature);
  }

  /** Returns the place of the committee that has the say on a partial block. */
  private int committeeFor(long term, long seq, byte[] hash) {
    int at = 0;
    while (at < committees.size() && committees.get(at).epoch != Header.epochOf(term)) at++;
    Check.that(at < committees.size(), "the validators of that epoch are not known");
    Header base = committees.get(at).base;
    Header last = at + 1 < committees.size() ? committees.get(at + 1).base : null;
    boolean inTime = last == null || seq < last.seq || seq == last.seq && Arrays.equals(hash, last.hash);
    Check.that(seq > (base == null ? 0 : base.seq) && inTime, "those validators had no say on the partial block");
    return at;
  }

  static List<Header> headers(Json proof) {
    List<Header> headers = new ArrayList<>();
    for (Json header : proof.get("headers").list()) headers.add(new Header(header));
    Check.that(!headers.isEmpty(), "the proof has no header");
    return headers;
  }
}
