package kestrel.till;

/** No tap was taken, and nothing has been sent. */
public final class TapException extends Exception {
  private static final long serialVersionUID = 1;

  public enum Reason {
    /** The card left too soon, refused, or gave a wrong answer. The customer may tap again. */
    CARD,
    /** Under 15 s of the request are left. */
    REQUEST_ENDING,
    /** No current node has answered for about 30 s, or the operators have ended the chain. */
    OFFLINE,
    /** The chain runs a version of the protocol before 5, or needs a newer library. */
    VERSION,
    /** The store failed. If it kept the tap all the same, that is paid when the till is next opened. */
    STORE,
  }

  public final Reason reason;

  TapException(Reason reason, String message, Throwable cause) {
    super(cause == null ? message : message + ": " + cause.getMessage(), cause);
    this.reason = reason;
  }
}
