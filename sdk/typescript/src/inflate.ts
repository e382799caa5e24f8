// Responses that a node has compressed, as package compact of the Go module describes them.

/** The size of the largest response that may be compressed. */
const MOST_DEFLATED = 64 << 10;

/** Whether the platform can read them. Node can from 20.12 on. */
export const canInflate = (() => {
  try {
    return Boolean(new DecompressionStream("deflate-raw"));
  } catch {
    return false;
  }
})();

/** Returns the JSON in a node's binary message. */
export async function inflate(message: ArrayBuffer): Promise<string> {
  if (new Uint8Array(message)[0] !== 0) throw new TypeError("that is no compressed response");
  const pieces = new Blob([message.slice(1)]).stream().pipeThrough(new DecompressionStream("deflate-raw"));
  const [reader, decoder] = [pieces.getReader(), new TextDecoder()];
  for (let text = ""; text.length <= MOST_DEFLATED;) {
    const { value, done } = await reader.read();
    text += decoder.decode(value, { stream: !done });
    if (done) return text;
  }
  await reader.cancel();
  throw new RangeError("a compressed response is too large");
}
