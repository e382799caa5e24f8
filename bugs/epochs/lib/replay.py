"""A node that answers one method with whatever it is given."""
import json, socket, struct, threading


def read_frame(stream):
    """Returns a WebSocket frame as it came, and its text."""
    head = stream.read(2)
    if len(head) < 2: raise EOFError
    size = stream.read({126: 2, 127: 8}.get(head[1] & 127, 0))
    mask = stream.read(4) if head[1] & 128 else b""
    body = stream.read(int.from_bytes(size, "big") if size else head[1] & 127)
    return head + size + mask + body, bytes(b ^ mask[k % 4] for k, b in enumerate(body)) if mask else body


def proxy(n, node, answer, method="kestrel_payment"):
    """Passes all on to a node, except that method, whose result is answer(params)."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink):
        stream = source.makefile("rb")
        try:
            for line in stream:
                if not line.lower().startswith(b"sec-websocket-extensions"): sink.sendall(line)
                if line == b"\r\n": break
            while True:
                frame, text = read_frame(stream)
                if f'"{method}"'.encode() not in text: sink.sendall(frame); continue
                call = json.loads(text)
                reply = json.dumps({"jsonrpc": "2.0", "id": call["id"], "result": answer(call.get("params"))}).encode()
                source.sendall(b"\x81\x7e" + struct.pack("!H", len(reply)) + reply)
        except (OSError, EOFError): pass

    def serve():
        while True:
            ends = listener.accept()[0], socket.create_connection((n.ip(node), 7400))
            for pair in (ends, ends[::-1]): threading.Thread(target=pump, args=pair, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"
