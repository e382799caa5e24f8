package kestrel.till;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The real {@link Loop}. Each call blocks a thread of its own, so that a frozen node holds up nothing else. */
final class ThreadLoop implements Loop {
  static final ThreadFactory DAEMONS = task -> {
    Thread thread = new Thread(task, "kestrel-till");
    thread.setDaemon(true);
    return thread;
  };

  private final ScheduledThreadPoolExecutor loop = new ScheduledThreadPoolExecutor(1, DAEMONS, new ThreadPoolExecutor.DiscardPolicy());
  private final ExecutorService callers = Executors.newCachedThreadPool(DAEMONS);
  private final long start = System.nanoTime();
  private final List<String> urls;
  private final Transport transport;

  ThreadLoop(List<String> urls, Transport transport) {
    this.urls = urls;
    this.transport = transport;
  }

  @Override
  public long now() {
    return (System.nanoTime() - start) / 1_000_000;
  }

  @Override
  public long wallClock() {
    return System.currentTimeMillis();
  }

  @Override
  public double jitter() {
    return Math.random();
  }

  @Override
  public void after(long millis, Runnable task) {
    loop.schedule(() -> {
      try {
        task.run();
      } catch (RuntimeException | Error bug) { // The executor would hide it.
        if (!loop.isShutdown()) Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), bug);
      }
    }, millis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void call(int node, String method, Json params, long timeoutMillis, Reply reply) {
    AtomicBoolean open = new AtomicBoolean(true);
    Reply once = (result, failure) -> {
      if (open.getAndSet(false)) after(0, () -> reply.accept(result, failure));
    };
    after(timeoutMillis, () -> once.accept(null, Failure.of("it did not answer in time")));
    byte[] body = Bytes.utf8(Json.object("jsonrpc", "2.0", "id", 1L, "method", method, "params", params).toString());
    callers.execute(() -> {
      try {
        Json response = Json.parse(Bytes.text(transport.post(urls.get(node), body, (int) timeoutMillis)));
        if (response.get("result").exists()) once.accept(response.get("result"), null);
        else once.accept(null, new Failure(response.get("error")));
      } catch (IOException | RuntimeException e) {
        once.accept(null, Failure.of(e.toString()));
      }
    });
  }

  void close() {
    loop.shutdownNow();
    callers.shutdownNow();
  }
}
