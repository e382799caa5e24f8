package kestrel.till;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;

/** A {@link Transport} on HttpURLConnection, which keeps its connections open and obeys the platform's proxy. */
public final class HttpTransport implements Transport {
  private final String token;

  /** The token is for nodes that keep strangers out, or null. */
  public HttpTransport(String token) {
    this.token = token == null ? null : token.trim();
  }

  @Override
  public byte[] post(String url, byte[] body, int timeoutMillis) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    connection.setInstanceFollowRedirects(false);
    connection.setDoOutput(true);
    connection.setRequestProperty("Content-Type", "application/json");
    if (token != null) connection.setRequestProperty("Authorization", "Bearer " + token);
    try (OutputStream out = connection.getOutputStream()) {
      out.write(body);
    }
    int status = connection.getResponseCode();
    try (InputStream in = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      byte[] response = in == null ? Bytes.NONE : Bytes.readAll(in);
      if (response.length == 0 || response[0] != '{') throw new IOException("it answered with HTTP " + status + ", and no JSON");
      return response;
    }
  }
}
