package swarm

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
)

// Kind is what a Note says.
type Kind byte

const (
	// Watch asks to hear of a build, under a slot number of the watcher's choosing. Its Bits are the watcher's
	// standing. It is repeated when that or the base changes.
	Watch Kind = iota + 1
	// Unwatch ends that.
	Unwatch
	// Hunger has a bit for each lane of which the watcher wants news at once. At first that is all of them.
	Hunger
	// Each of these three is answered on the data connection, piece by piece and in order, if only by a refusal.
	AskManifest
	Ask
	AskPlain // as Ask, but never for a delta

	// Have tells a watcher of pieces that are held, and that the manifest is. Its span may be empty.
	Have
	// Lost takes that back.
	Lost
	// Claim tells a watcher of pieces that have been asked for from outside the rack or region that both are in.
	Claim

	// Progress tells a watcher outside the rack how many pieces the hosts of the rack have, on average, in its Bits.
	Progress
	// Spent tells the region's other importers of bytes, in its Bits, that count against the operator's cap on the link
	// from another region. Its Slot is a hash of that region's name. The bytes are negative in a refund.
	Spent

	// Ping is answered by a Pong with the same Bits. They measure the round trip, and show that the peer lives.
	Ping
	Pong
)

// A watcher's standing with a build.
const (
	isRackGateway = 1 << iota // it may import into its rack
	isGateway                 // it may import into its region
	isReady                   // it has the manifest, and room for the build
	hasBase                   // it can take deltas
)

// A Note is one message on a control connection.
type Note struct {
	Kind Kind
	Slot uint32
	Span
	Subject *Subject // of a Watch
}

// A Subject names a build, and the build against which the watcher can take deltas, if any.
type Subject struct{ Build, Base string }

const (
	// NoteBytes is the length of every note but a Watch, which two hashes follow.
	NoteBytes = 17
	hashBytes = 32
)

// Append encodes the note.
func (n Note) Append(b []byte) []byte {
	b = append(b, byte(n.Kind))
	b = binary.BigEndian.AppendUint32(b, n.Slot)
	b = binary.BigEndian.AppendUint32(b, n.Word)
	b = binary.BigEndian.AppendUint64(b, n.Bits)
	if n.Kind == Watch {
		b = appendHash(appendHash(b, n.Subject.Build), n.Subject.Base)
	}
	return b
}

// ParseNote decodes the note that b starts with, and returns the rest of b. If b is too short the error is
// io.ErrUnexpectedEOF.
func ParseNote(b []byte) (Note, []byte, error) {
	if len(b) < NoteBytes {
		return Note{}, b, io.ErrUnexpectedEOF
	}
	n := Note{
		Kind: Kind(b[0]),
		Slot: binary.BigEndian.Uint32(b[1:]),
		Span: Span{binary.BigEndian.Uint32(b[5:]), binary.BigEndian.Uint64(b[9:])},
	}
	rest := b[NoteBytes:]
	switch {
	case n.Kind < Watch || n.Kind > Pong:
		return Note{}, b, fmt.Errorf("a note is of unknown kind %d", n.Kind)
	case n.Word >= MaxPieces/64:
		return Note{}, b, fmt.Errorf("a note names a piece beyond the limit of %d", MaxPieces)
	case n.Kind != Watch:
		return n, rest, nil
	case len(rest) < 2*hashBytes:
		return Note{}, b, io.ErrUnexpectedEOF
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
