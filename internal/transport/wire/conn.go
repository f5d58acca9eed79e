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
	// maxFields bounds the fields in a message from anyone but a controller. A field can take two bytes on the wire and
	// a hundred in memory, so a limit on bytes alone would not bound the reader's memory.
	maxFields = 1 << 20
)

// ErrTooLarge means that the peer announced a message above the reader's limit. The connection is of no further use.
var ErrTooLarge = errors.New("message too large")

// A Conn is a stream to a verified peer. Any number of goroutines may write or send at once, and each call's bytes stay
// together. One at a time may read or receive. It has no timeouts but the deadlines that its user sets, and after a
// write has failed or timed out, all later ones fail.
type Conn struct {
	net.Conn
	socket *socket

	writing sync.Mutex // keeps the parts of one WriteAll together
	header  [headerBytes]byte
}

func newConn(conn *tls.Conn) *Conn {
	retransmitSooner(socketOf(conn).Conn, conn.ConnectionState().NegotiatedProtocol)
	return &Conn{Conn: conn, socket: socketOf(conn)}
}

// Peer returns the node at the other end, as its certificate describes it.
func (c *Conn) Peer() *api.Node { return c.socket.peer }

// PeerCertificate returns that certificate, in DER.
func (c *Conn) PeerCertificate() []byte {
	return c.Conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Raw
}

// Close never blocks. It skips TLS's close_notify alert, which could wait on a frozen peer. The length in each frame
// reveals truncation without it.
func (c *Conn) Close() error { return c.socket.Close() }

func (c *Conn) Write(p []byte) (int, error) {
	if err := c.WriteAll(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// WriteAll writes the parts one after another, with no other goroutine's bytes between them.
func (c *Conn) WriteAll(parts ...[]byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	for _, part := range parts {
		if _, err := c.Conn.Write(part); err != nil {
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
	parts := maxFields
	if c.Peer().GetRole() == api.Role_ROLE_CONTROLLER {
		parts = maxBytes
	}
	return readFrame(c.Conn, &c.header, m, maxBytes, parts)
}

func readFrame(r io.Reader, header *[headerBytes]byte, m proto.Message, maxBytes, maxFields int) error {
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
	if len(body) > 2*maxFields && countFields(body, m.ProtoReflect().Descriptor()) > maxFields {
		return fmt.Errorf("%w: a %s of over %d fields", ErrTooLarge, proto.MessageName(m).Name(), maxFields)
	}
	return proto.Unmarshal(body, m)
}

// countFields counts the fields of an encoded message at every depth, as far as it is well formed.
func countFields(body []byte, of protoreflect.MessageDescriptor) (parts int) {
	for ; len(body) > 0; parts++ {
		number, kind, size := protowire.ConsumeField(body)
		if size < 0 {
			break
		}
		if field := of.Fields().ByNumber(number); kind == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tag := protowire.ConsumeTag(body)
			inner, _ := protowire.ConsumeBytes(body[tag:])
			parts += countFields(inner, field.Message())
		}
		body = body[size:]
	}
	return parts
}
