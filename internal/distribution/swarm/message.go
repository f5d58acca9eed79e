package swarm

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
)

// Kind is the type of a Message.
type Kind byte

const (
	// Watch subscribes to announcements about a build. The watcher chooses a Slot, which stands for the build in later
	// messages. Bits holds the watcher's flags. It is sent again when the flags or the base change.
	Watch Kind = iota + 1
	// Unwatch ends the subscription.
	Unwatch
	// Interested has a bit for each stripe that the watcher wants announced promptly. Initially that is all of them.
	Interested
	// Requests are answered on a data connection, piece by piece, with the bytes or with a refusal.
	RequestManifest // Bits is hasBase if the answer may be a delta against the manifest of the watcher's base
	Request
	RequestPlain // like Request, but the answer must not be a delta

	// Have announces pieces that the sender holds. It implies that the sender has the manifest, so its span may be
	// empty.
	Have
	// Lost announces that the sender no longer holds these pieces.
	Lost
	// Claim announces pieces that the sender has requested from outside the rack or region that it shares with the
	// watcher.
	Claim

	// Progress tells a watcher in another rack, in Bits, how many pieces the hosts of the sender's rack have on
	// average.
	Progress
	// Spent tells the region's other importers, in Bits, how many bytes to charge to the cap on the link from another
	// region. Slot is a hash of that region's name. The number is negative if a piece was smaller than expected.
	Spent

	// Ping is answered by a Pong with the same Bits. They measure the round trip, and show that the peer lives.
	Ping
	Pong
)

// The flags of a Watch message, which describe the watcher.
const (
	isRackGateway = 1 << iota // it may import into its rack
	isGateway                 // it may import into its region
	isReady                   // it has the manifest, and room for the build
	hasBase                   // it can take deltas
)

// A Message is one message on a control connection. Its Kind says what Slot and Span mean.
type Message struct {
	Kind Kind
	Slot uint32
	Span
	Subject *Subject // of a Watch
}

// A Subject names a build, and the build against which the watcher can take deltas, if any.
type Subject struct{ Build, Base string }

const (
	// MessageBytes is the length of every message but a Watch, which two hashes follow.
	MessageBytes = 17
	hashBytes    = 32
)

// Append encodes the message.
func (n Message) Append(b []byte) []byte {
	b = append(b, byte(n.Kind))
	b = binary.BigEndian.AppendUint32(b, n.Slot)
	b = binary.BigEndian.AppendUint32(b, n.Word)
	b = binary.BigEndian.AppendUint64(b, n.Bits)
	if n.Kind == Watch {
		b = appendHash(appendHash(b, n.Subject.Build), n.Subject.Base)
	}
	return b
}

// ParseMessage decodes the message that b starts with, and returns the rest of b. If b is too short the error is
// io.ErrUnexpectedEOF.
func ParseMessage(b []byte) (Message, []byte, error) {
	if len(b) < MessageBytes {
		return Message{}, b, io.ErrUnexpectedEOF
	}
	n := Message{
		Kind: Kind(b[0]),
		Slot: binary.BigEndian.Uint32(b[1:]),
		Span: Span{binary.BigEndian.Uint32(b[5:]), binary.BigEndian.Uint64(b[9:])},
	}
	rest := b[MessageBytes:]
	switch {
	case n.Kind < Watch || n.Kind > Pong:
		return Message{}, b, fmt.Errorf("a message is of unknown kind %d", n.Kind)
	case n.Word >= MaxPieces/64:
		return Message{}, b, fmt.Errorf("a message names a piece beyond the limit of %d", MaxPieces)
	case n.Kind != Watch:
		return n, rest, nil
	case len(rest) < 2*hashBytes:
		return Message{}, b, io.ErrUnexpectedEOF
	}
	n.Subject = &Subject{Build: parseHash(rest), Base: parseHash(rest[hashBytes:])}
	return n, rest[2*hashBytes:], nil
}

// appendHash writes zeros for no hash, or for a name that is not one and so names no build.
func appendHash(b []byte, id string) []byte {
	raw, err := hex.DecodeString(id)
	if err != nil || len(raw) != hashBytes {
		raw = make([]byte, hashBytes)
	}
	return append(b, raw...)
}

func parseHash(b []byte) string {
	if [hashBytes]byte(b) == [hashBytes]byte{} {
		return ""
	}
	return hex.EncodeToString(b[:hashBytes])
}
