# H10. The http front cut bytes out of an upload, and the client got a 200

## How it showed

A program sent its status line before it had read the request's body. Uploads with a length failed. Chunked ones reached the program with bytes
missing and a proper end.

Comparing the front with a direct connection showed more. An upload was cut off if the program had *finished* its answer first. A request's trailers
arrived empty. The header of an early answer with a length was held back.

## Cause

When an answer begins, Go's server discards up to 256 kB of the body, while the proxy was reading it too. And `http.Transport` closes its connection
50 ms after an answer is complete, whether or not the request is.

## Fix

The server runs in full duplex. That alone would let the unread rest of an upload be taken for the next request. So an answer that begins
before its request has been read is the last on its connection.

The front already sent plain GETs by itself. It now sends every HTTP/1 request that way, except upgrades (`proxy/http1.go`). After a complete 2xx it
goes on passing the upload. If the program stops reading, its answer is still read. HTTP/2 passes trailers too.

## Cost

By reasoning: a client that is answered early must connect again, and each reuse of a connection to the program costs one more system call, to see
that it is still open. A request that asks for an upgrade and has a body is passed on without the upgrade.

## Tests

`internal/host/proxy/direct_test.go` runs each conversation directly, behind `tcp` and behind `http`, with a switch in the middle. See above all
`TestAnUploadArrivesWholeThoughTheProgramAnswersFirst` and `TestTheRestOfARefusedUploadIsNotTakenForARequest`. Behind `kernel` and `inherit`
the connection is a direct one.

## Attacked

Somebody else tried pipelined requests with early hints and a half-close (`TestInformationalAnswersAndPipelinedRequestsPassInOrder`), and, under the race detector with a switch every
20 ms, two-way streams with trailers in HTTP/1 and HTTP/2, upgraded connections, and 8,000 uploads with and without `Expect`. Nothing broke.
