package kestrel.till;

import static kestrel.till.Bytes.NONE;
import static kestrel.till.Bytes.flag;
import static kestrel.till.Bytes.hex;
import static kestrel.till.Bytes.join;
import static kestrel.till.Bytes.sized;
import static kestrel.till.Bytes.slice;
import static kestrel.till.Bytes.u32;
import static kestrel.till.Bytes.u64;
import static kestrel.till.Bytes.u8;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A shop's request to be paid. {@link #toString} is its URI, which is also how to save it. */
public final class Request {
  private static final long DAY = 86_400;
  private static final String MARK = "0x6b7202";
  private static final int MOST_BYTES = 2048, FENCES = 13, CODE_FENCES = 15;
  private static final int HAS_PARTS = 1, HAS_HOLD = 2, HAS_REQUEST = 4, HAS_FENCE = 8, HAS_NONCE = 16;
  private static final Pattern URI = Pattern.compile(
      "kestrel:(\\w+)\\?(?:v=([23])&)?amount=(\\w+)(&open=1)?((?:&part=\\w+:\\w+){0,8})(?:&hold=([1-9][0-9]{0,9}))?&reference=([^&]*)"
          + "(?:&since=([1-9][0-9]{0,9}))?&expiry=(0|[1-9][0-9]{0,9})&salt=(\\w+)(?:&nonce=(\\w+))?&chain=(\\w+)");
  private static final Pattern PART = Pattern.compile("(\\w+):(\\w+)");

  final byte[] chain;
  final long since, expiry;
  private final String uri, reference;
  private final byte[] payee, salt, nonce;
  private final BigInteger amount;
  private final boolean open;
  private final long hold;
  /** Each part's payee and amount, and their sum. */
  private final byte[] parts;
  private final BigInteger inParts;

  /**
   * Reads a URI, such as one with a split or a hold that the back office has made.
   *
   * @throws IllegalArgumentException unless it is a request that somebody could pay, in its one spelling
   */
  public static Request parse(String uri) {
    return new Request(uri);
  }

  private Request(String uri) {
    Matcher field = URI.matcher(uri);
    Check.that(uri.length() <= MOST_BYTES && field.matches(), "this is not a payment request, or it was changed or cut short");
    this.uri = uri;
    payee = Bytes.unhex(field.group(1), 20);
    amount = Bytes.amount(field.group(3));
    open = field.group(4) != null;
    hold = field.group(6) == null ? 0 : Long.parseLong(field.group(6));
    reference = unescape(field.group(7));
    since = field.group(8) == null ? 0 : Long.parseLong(field.group(8));
    expiry = Long.parseLong(field.group(9));
    salt = Bytes.unhex(field.group(10), 8);
    nonce = field.group(11) == null ? NONE : Bytes.unhex(field.group(11), 8);
    chain = Bytes.unhex(field.group(12), 32);

    Set<String> payees = new HashSet<>();
    Check.that(!Bytes.isZero(payee) && payees.add(hex(payee)), "the payee is the zero address");
    byte[] encoded = NONE;
    BigInteger sum = BigInteger.ZERO;
    for (Matcher part = PART.matcher(field.group(5)); part.find(); ) {
      byte[] to = Bytes.unhex(part.group(1), 20);
      BigInteger share = Bytes.amount(part.group(2));
      Check.that(!Bytes.isZero(to) && payees.add(hex(to)) && share.signum() > 0, "each part needs a payee of its own, and an amount");
      encoded = join(encoded, to, u64(share));
      sum = sum.add(share);
    }
    parts = encoded;
    inParts = sum;
    check(field.group(2));
  }

  private void check(String version) {
    boolean plain = since == 0 && !isReusable() && !open && parts.length == 0 && hold == 0;
    Check.that(String.valueOf(version).equals(nonce.length > 0 ? "3" : plain ? "null" : "2"), "the request names the wrong version");
    Check.that(amount.signum() == 0 ? open : amount.compareTo(inParts) > 0, "the amount must be above zero, and above the parts");
    Check.that(!Bytes.isZero(slice(salt, 0, 4)) && (version == null || isMarked()), "the salt does not fit the request");
    Check.that(nonce.length == 0 || !Bytes.isZero(nonce) && !isReusable(), "the nonce does not fit the request");
    Check.that(expiry <= Bytes.MAX_U32 && hold <= 31 * DAY, "the expiry or the hold is out of range");
    Check.that(since == 0 || since < expiry && expiry - since <= 90 * DAY && !isReusable(), "a request lasts at most 90 days");
  }

  /** Makes a request that is paid once. The time is the chain's, in milliseconds. */
  static Request create(byte[] chain, String payee, long amount, String reference, int lifetimeSeconds, long now) {
    Check.that(amount > 0, "the amount must be above zero");
    Check.that(lifetimeSeconds > 0 && lifetimeSeconds <= 90 * DAY, "a request's lifetime must be above zero, and at most 90 days");
    long second = now / 1000;
    return parse("kestrel:" + hex(Address.parse(payee)) + "?v=3&amount=" + amount + "&reference=" + escape(reference)
        + (lifetimeSeconds >= 60 ? "&since=" + second : "") + "&expiry=" + (second + lifetimeSeconds)
        + "&salt=" + MARK + hex(Bytes.random(5)).substring(2) + "&nonce=" + hex(Bytes.random(8)) + "&chain=" + hex(chain));
  }

  private static String escape(String reference) {
    StringBuilder out = new StringBuilder();
    for (byte b : Purchase.checkReference(reference)) {
      boolean itself = b > 0 && (Character.isLetterOrDigit(b) || "-._~".indexOf(b) >= 0);
      out.append(itself ? String.valueOf((char) b) : String.format(Locale.ROOT, "%%%02X", b & 255));
    }
    return out.toString();
  }

  private static String unescape(String escaped) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (int at = 0; at < escaped.length(); at++) {
      boolean coded = escaped.charAt(at) == '%' && at + 2 < escaped.length();
      out.write(coded ? Integer.parseInt(escaped.substring(at + 1, (at += 2) + 1), 16) : escaped.charAt(at));
    }
    String reference = Bytes.text(out.toByteArray());
    Check.that(escape(reference).equals(escaped), "the request's reference is misspelt");
    return reference;
  }

  boolean isMarked() {
    return isMark(salt);
  }

  static boolean isMark(byte[] salt) {
    return hex(salt).startsWith(MARK);
  }

  boolean isReusable() {
    return expiry == Bytes.MAX_U32 && isMarked();
  }

  /** Whether each payer has just one first attempt, which names no fence. */
  boolean hasOneFirstAttempt() {
    return since == 0 && !isReusable() && !open;
  }

  byte[] id() {
    return Tag.REQUEST.hash(payee, u64(amount), u32(expiry), salt, u32(since), u32(hold), flag(open), sized(Bytes.utf8(reference)), parts, nonce);
  }

  byte[] fenceKey(byte[] payer) {
    return isReusable() ? codeFenceKey(payer, payee, reference) : join(u8(FENCES), payer, slice(id(), 4, 20));
  }

  static byte[] codeFenceKey(byte[] payer, byte[] payee, String reference) {
    return join(u8(CODE_FENCES), payer, slice(Tag.CODE.hash(payee), 0, 8), slice(Tag.CODE.hash(payee, Bytes.utf8(reference)), 0, 8));
  }

  /** Returns a payer's attempt. Only a lasting or reusable request takes its expiry, and only a reusable one its salt. */
  Purchase attempt(byte[] payer, BigInteger extra, long retry, long fence, long ownExpiry, byte[] ownSalt) {
    BigInteger price = amount.add(extra);
    Check.that(price.compareTo(inParts) > 0, "the request leaves the amount to the payer, which a card cannot choose");
    long until = since != 0 || isReusable() ? ownExpiry : expiry;
    byte[] terms = join(flag(open), u64(extra), u32(retry), u32(since), u32(since == 0 ? 0 : expiry));
    boolean hasTerms = !isReusable() && !Bytes.isZero(terms);
    int flags = (parts.length > 0 ? HAS_PARTS : 0) | (hold > 0 ? HAS_HOLD : 0) | (hasTerms ? HAS_REQUEST : 0)
        | (fence > 0 ? HAS_FENCE : 0) | (nonce.length > 0 ? HAS_NONCE : 0);
    byte[] details = flags == 0 ? NONE : join(
        u8(hold > 0 ? Purchase.HOLD : Purchase.SALE), u8(flags),
        parts.length > 0 ? join(u8(parts.length / 28), parts) : NONE,
        hold > 0 ? join(u32(until + hold), u64(price)) : NONE,
        hasTerms ? sized(terms) : NONE,
        fence > 0 ? u32(fence) : NONE,
        nonce);
    BigInteger own = hold > 0 ? BigInteger.ZERO : price.subtract(inParts);
    return new Purchase(chain, payer, payee, own, reference, until, isReusable() ? ownSalt : salt, details);
  }

  public String payee() {
    return hex(payee);
  }

  /** The whole price, in millionths. */
  public BigInteger amount() {
    return amount;
  }

  public String reference() {
    return reference;
  }

  /** In seconds since 1970, by the chain's clock. */
  public long expiry() {
    return expiry;
  }

  @Override
  public String toString() {
    return uri;
  }
}
