package fleet

// The stages that a commit can be in, as api.CommitState names them. Scripts read these words.
const (
	CommitWaiting    = "waiting"
	CommitBuilding   = "building"
	CommitBuilt      = "built"
	CommitOnCanaries = "canary"
	CommitStaged     = "staged"
	CommitRollingOut = "rolling_out"
	CommitAtGate     = "at_gate"
	CommitLive       = "live"
	// A held commit waits for another commit or an order, and a failed one needs a person to do something.
	CommitHeld   = "held"
	CommitFailed = "failed"
	// A withdrawn commit had set out, and an operator has taken it back. It goes out again with a later commit.
	CommitWithdrawn = "withdrawn"
	CommitReverted  = "reverted"
	CommitDropped   = "dropped"
	CommitIgnored   = "ignored"
	// CommitUnknown means that hosts may or may not be running it.
	CommitUnknown = "unknown"
	// CommitNotReached is only said of one of a service's stages.
	CommitNotReached = "not_reached"
)
