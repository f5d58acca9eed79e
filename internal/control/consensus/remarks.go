package consensus

import (
	"encoding/binary"

	"github.com/hashicorp/raft"
)

// remarks follow an entry's tag. They say what its leader knew as it proposed the entry, so that the end of a log tells without the FSM.
type remarks struct {
	// Intent means that an intent is open.
	Intent bool
	// Durable is the highest index that some leader has seen become durable, without an operator's word.
	Durable uint64
}

// lastRemarks returns those of the log's last proposal. A snapshot has none, so if it is all that is left, an intent is assumed to be open.
func (d *disk) lastRemarks() (last remarks) {
	var entry raft.Log
	for _, index := d.span(); index > 0 && d.read(index, &entry) == nil; index-- {
		var proposed tag
		if size, err := binary.Decode(entry.Extensions, binary.BigEndian, &proposed); err == nil && proposed.Term == entry.Term {
			padded := make([]byte, binary.Size(last)) // Earlier versions wrote only the first field, and only if it was set.
			copy(padded, entry.Extensions[size:])
			_, _ = binary.Decode(padded, binary.BigEndian, &last)
			return last
		}
	}
	return remarks{Intent: d.snapshot().index > 0}
}
