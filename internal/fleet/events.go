package fleet

// These bound what a host tells its relay for the timeline. A host that is cut off keeps the newest events that fit in one message.
const (
	MaxEventsInMessage  = 64
	MaxEventDetailBytes = 300
)
