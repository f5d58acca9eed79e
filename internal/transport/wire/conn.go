package wire

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// A frame is a big-endian length, and then that many bytes.
	headerBytes = 4
	recordBytes = 16 << 10
	// maxParts bounds a message from anyone but a controller. A part takes two bytes to send, and can take a hundred to hold.
	maxParts = 1 << 20
)

// ErrTooLarge means that the peer announced a message above the reader's limit. The connection is of no further use.
var ErrTooLarge = errors.New("message too large")

// A Conn is a stream to a verified peer. Any number of goroutines may write or send at once, and each call's bytes stay
// together. One at a time may read or receive. It has no timeouts but the deadlines that its user sets, and after a
// write has failed or timed out, all later ones fail.
type Conn struct {
	net.Conn
	socket *socket

	writing  sync.Mutex
	writeErr error

	header [headerBytes]byte
}

func newConn(conn *tls.Conn) *Conn { return &Conn{Conn: conn, socket: socketOf(conn)} }

// Peer is who is at the other end, from its certificate.
func (c *Conn) Peer() *api.Node { return c.socket.peer }

// Close never blocks. It skips TLS's farewell, which would wait for a frozen peer; frames show truncation anyway.
func (c *Conn) Close() error { return c.socket.Close() }

func (c *Conn) Write(p []byte) (int, error) {
	if err := c.WriteAll(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// WriteAll writes the parts one after another, with a system call for every 256 KiB. A header and its payload need not
// be copied together first.
func (c *Conn) WriteAll(parts ...[]byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.writeErr == nil && len(parts) == 1 && len(parts[0]) <= recordBytes {
		_, c.writeErr = c.Conn.Write(parts[0])
		return c.writeErr
	}
	var rest []byte
	more := func() bool {
		for len(rest) == 0 && len(parts) > 0 {
			rest, parts = parts[0], parts[1:]
		}
		return len(rest) > 0
	}
	for c.writeErr == nil && more() {
		_, c.writeErr = c.socket.inOneWrite(true, func() error {
			for room := batchBytes; room > 0 && more(); {
				n, err := c.Conn.Write(rest[:min(room, len(rest))])
				if err != nil {
					return err
				}
				rest, room = rest[n:], room-n
			}
			return nil
		})
	}
	return c.writeErr
}

// Offer writes p without waiting for the peer. If the kernel has no room for all of it, the result is false: the rest is
// kept, and the caller is to Flush before it offers more. No other write may be waiting meanwhile.
func (c *Conn) Offer(p []byte) (sent bool, err error) { return c.writeOnce(p, false) }

// Flush waits until what Offer kept has been written.
func (c *Conn) Flush() error {
	_, err := c.writeOnce(nil, true)
	return err
}

func (c *Conn) writeOnce(p []byte, wait bool) (sent bool, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.writeErr == nil {
		sent, c.writeErr = c.socket.inOneWrite(wait, func() error {
			_, err := c.Conn.Write(p)
			return err
		})
	}
	return sent, c.writeErr
}

// ReadFull fills p. It costs less than io.ReadFull where p is large and the link is slower than the reader.
func (c *Conn) ReadFull(p []byte) error {
	defer func() { c.socket.awaited = 0 }()
	for len(p) > 0 {
		c.socket.awaited = len(p) - recordBytes // TLS may be holding part of a record.
		n, err := c.Conn.Read(p)
		if p = p[n:]; err != nil && len(p) > 0 {
			return err
		}
	}
	return nil
}

// Frame encodes a message as Send does, for writing the same one to many connections.
func Frame(m proto.Message) ([]byte, error) {
	frame := make([]byte, headerBytes, headerBytes+proto.Size(m))
	frame, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(frame, m)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-headerBytes))
	return frame, nil
}

// Send writes one message.
func (c *Conn) Send(m proto.Message) error {
	frame, err := Frame(m)
	if err != nil {
		return err
	}
	return c.WriteAll(frame)
}

// Receive reads one message of at most maxBytes into m. It returns io.EOF if the peer hung up between messages.
func (c *Conn) Receive(m proto.Message, maxBytes int) error {
	parts := maxParts
	if c.Peer().GetRole() == api.Role_ROLE_CONTROLLER {
		parts = maxBytes
	}
	return readFrame(c.Conn, &c.header, m, maxBytes, parts)
}

func readFrame(r io.Reader, header *[headerBytes]byte, m proto.Message, maxBytes, maxParts int) error {
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return err
	}
	announced := binary.BigEndian.Uint32(header[:])
	if int64(announced) > int64(maxBytes) {
		return fmt.Errorf("%w: a %s of %d bytes, where the limit is %d",
			ErrTooLarge, proto.MessageName(m).Name(), announced, maxBytes)
	}
	// The buffer grows with what arrives, so that announcing a large message costs the reader little.
	var body []byte
	for size := int(announced); len(body) < size; {
		have := len(body)
		step := min(size-have, max(have, recordBytes))
		body = slices.Grow(body, step)[:have+step]
		if _, err := io.ReadFull(r, body[have:]); err != nil {
			if err == io.EOF {
				err = io.ErrUnexpectedEOF
			}
			return fmt.Errorf("a %s of %d bytes was cut short: %w", proto.MessageName(m).Name(), size, err)
		}
	}
	if len(body) > 2*maxParts && countParts(body, m.ProtoReflect().Descriptor()) > maxParts {
		return fmt.Errorf("%w: a %s of over %d parts", ErrTooLarge, proto.MessageName(m).Name(), maxParts)
	}
	return proto.Unmarshal(body, m)
}

// countParts counts the fields of an encoded message at every depth, as far as it is well formed.
func countParts(body []byte, of protoreflect.MessageDescriptor) (parts int) {
	for ; len(body) > 0; parts++ {
		number, kind, size := protowire.ConsumeField(body)
		if size < 0 {
			break
		}
		if field := of.Fields().ByNumber(number); kind == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tag := protowire.ConsumeTag(body)
			inner, _ := protowire.ConsumeBytes(body[tag:])
			parts += countParts(inner, field.Message())
		}
		body = body[size:]
	}
	return parts
}
