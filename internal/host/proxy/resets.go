package proxy

import (
	"encoding/binary"
	"net"
	"sync/atomic"
)

// These are from RFC 9113. A frame's header has three bytes of length and then its type, and a reset has only its code.
const (
	frameHeaderBytes = 9
	resetFrameBytes  = frameHeaderBytes + 4
	resetFrame       = 3
	protocolError    = 1
)

// A resetCounter is an HTTP/2 connection to a program. It counts the streams that are reset with PROTOCOL_ERROR, before the transport hears
// of them. That does not say why it wants to repeat a request.
type resetCounter struct {
	net.Conn
	protocolErrors *atomic.Int64

	frame []byte // what has come of a frame's header, or of a reset
	skip  int    // the bytes that are left of any other frame
}

func (c *resetCounter) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for rest := p[:n]; len(rest) > 0; {
		if skipped := min(c.skip, len(rest)); skipped > 0 {
			c.skip, rest = c.skip-skipped, rest[skipped:]
			continue
		}
		switch c.frame, rest = append(c.frame, rest[0]), rest[1:]; {
		case len(c.frame) == frameHeaderBytes && c.frame[3] != resetFrame:
			c.skip, c.frame = int(binary.BigEndian.Uint32(c.frame)>>8), c.frame[:0]
		case len(c.frame) == resetFrameBytes:
			if binary.BigEndian.Uint32(c.frame[frameHeaderBytes:]) == protocolError {
				c.protocolErrors.Add(1)
			}
			c.frame = c.frame[:0]
		}
	}
	return n, err
}
