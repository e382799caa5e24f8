package kestrel.till;

import java.io.IOException;

/** Carries calls to nodes. Several threads use it at once, and nothing that it returns is trusted. */
public interface Transport {
  /** Posts JSON to a node, and returns the body of its response, whatever the status. It should give up after the timeout. */
  byte[] post(String url, byte[] body, int timeoutMillis) throws IOException;
}
