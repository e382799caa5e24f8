package kestrel.till;

/** One thread, on which all of a till's decisions are made, with its clock and its calls. Tests replace it with a virtual one. */
interface Loop {
  /** Gets either a result or a failure, once, on the loop. */
  interface Reply {
    void accept(Json result, Failure failure);
  }

  /** Milliseconds since any fixed moment. */
  long now();

  /** Milliseconds by a clock that can jump, but goes on while the device sleeps. */
  long wallClock();

  /** From 0 to 1. */
  double jitter();

  /** Any thread may call this one. */
  void after(long millis, Runnable task);

  void call(int node, String method, Json params, long timeoutMillis, Reply reply);
}
