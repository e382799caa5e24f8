"""client.py PORT TOKEN SECONDS: asks for the status as fast as it can, over four ordinary HTTP connections."""
import http.client, multiprocessing, sys, time

port, token, seconds = int(sys.argv[1]), sys.argv[2], float(sys.argv[3])

def ask(_):
    connection, end, refused = http.client.HTTPConnection("127.0.0.1", port), time.time() + seconds, 0
    while time.time() < end:
        connection.request("POST", "/", b'{"jsonrpc":"2.0","id":1,"method":"kestrel_status"}', {"Authorization": "Bearer " + token})
        refused += b"rate_limited" in connection.getresponse().read()
    return refused

with multiprocessing.get_context("fork").Pool(4) as pool:
    print(sum(pool.map(ask, range(4))))
