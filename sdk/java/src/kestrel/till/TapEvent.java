package kestrel.till;

/** News of a tap. It can come again after a restart or a second tap, so hand over goods once for each id. */
public final class TapEvent {
  public enum Kind {
    /** Proven at the event's level. A level may be skipped. */
    PAID,
    /** The provisional payment has been taken back. Stop showing it as paid. The till goes on paying. */
    REVOKED,
    /** Proven and final. */
    DECLINED,
    /** Proven and final: the tap was never paid, and never will be. */
    EXPIRED,
    /** Nodes refuse the tap or cannot say, or a saved one cannot be read. That is not a no, and the tap stays saved. */
    UNDECIDED,
  }

  public final Kind kind;
  public final String id;
  /** Null if the saved tap cannot be read. */
  public final Tap tap;
  /** Null unless it is PAID. */
  public final Level level;
  /** Why it is DECLINED or UNDECIDED, such as insufficient_funds or over_budget. Otherwise null. */
  public final String reason;
  /** The nodes refuse the tap. */
  final boolean denial;
  /** The receipt that the event is about, with its proof, or null. */
  final Json proven;

  TapEvent(Kind kind, String id, Tap tap, Level level, String reason, boolean denial, Json proven) {
    this.proven = proven;
    this.denial = denial;
    this.kind = kind;
    this.id = id;
    this.tap = tap;
    this.level = level;
    this.reason = reason;
  }

  /** Whether this is the tap's last event. */
  public boolean isSettled() {
    return level == Level.FINAL || kind == Kind.DECLINED || kind == Kind.EXPIRED;
  }

  @Override
  public String toString() {
    return kind + (level == null ? "" : " " + level) + (reason == null ? "" : " " + reason);
  }
}
