package fleet

import "time"

// This file holds the durations that depend on each other across packages. The relations between them are asserted at
// the end, so a change that breaks one does not compile. A duration that matters to one package only stays there.

// The bounds that the product promises. A service may set shorter deadlines.
const (
	// MaxDeadline is the longest that a rollout may take to end.
	MaxDeadline = 45 * time.Minute
	// MaxRollbackDeadline is the longest that a rollback may take to reach every reachable host.
	MaxRollbackDeadline = 10 * time.Minute
	// cutOffRecovery is how soon a host that is cut off, and has nothing healthy, serves its last good build.
	cutOffRecovery = 30 * time.Second
)

// The controllers, and their links to relays and stores.
const (
	// ElectionTimeout is Raft's: how long a follower waits for its leader, and a candidate for votes. Each wait is drawn
	// at random from between one and two times this.
	ElectionTimeout = 600 * time.Millisecond
	// FailoverTime is how long the fleet may be without a leader when the first election succeeds.
	FailoverTime = 4 * ElectionTimeout
	// HeartbeatEvery is the longest gap between messages on a link to or from the leader.
	HeartbeatEvery = 500 * time.Millisecond
	// LinkTimeout is how long either end of such a link waits for a message before it closes the link.
	LinkTimeout = 4 * time.Second
	// ClientPatience is how long a client looks for a leader before it reports that there is none.
	ClientPatience = 6 * time.Second
	// While `ship` uploads a build, it registers it again every UploadNoticeEvery. After UploadNoticeLife without that, it counts as gone.
	UploadNoticeEvery = 2 * time.Second
	UploadNoticeLife  = 10 * time.Second
)

// Reports from hosts, and proofs of their health.
const (
	// ReportEvery is the longest gap between a host's reports. It is longer in a large fan-in: see ReportGap.
	ReportEvery = 2 * time.Second
	// ReportLife is how long a report counts as fresh. It is longer in a large fan-in: see ReportFresh.
	ReportLife = 6 * time.Second
	// ReportAckTimeout is how long a host waits for its relay to acknowledge a report before it moves to another relay.
	ReportAckTimeout = 3 * time.Second
	// AttestationLife is how long the leader of a small fleet collects proofs of health before it sends a new challenge.
	AttestationLife = 3 * time.Second
	// ChallengeLife is how long a relay passes a challenge to hosts, and their proofs back to the leader.
	ChallengeLife = ReportLife
)

// Permits.
const (
	// PermitLife is how long a permit lasts on the host's boot clock, counted from just before the host asked for it. The
	// leader grants it later than that, so it knows that the permit has expired PermitLife after the grant.
	PermitLife = 2 * time.Second
	// PermitMargin is the least that must be left of a permit for it to be worth using.
	PermitMargin = 100 * time.Millisecond
	// PermitDrain is how long the leader waits for a permit to expire. It allows for clock rates that differ by 2%.
	PermitDrain = PermitLife + PermitLife/50
	// ExtendedPermitLife is the life of a permit for a host whose link is too slow for an ordinary one. It is never
	// granted for a candidate, so it does not slow the rollback of a candidate.
	ExtendedPermitLife  = 5 * time.Second
	ExtendedPermitDrain = ExtendedPermitLife + ExtendedPermitLife/50
	// MaxRoundTrip is the longest with which a node can connect to another.
	MaxRoundTrip = 10 * time.Second
	// LongPermitLife is the life of a permit for a host that could not otherwise obey a rollback.
	LongPermitLife  = MaxRoundTrip + time.Second
	LongPermitDrain = LongPermitLife + LongPermitLife/50
	// ExtendPermitsAfter is how slow the answers to a host's asks must be for it to ask for extended permits.
	ExtendPermitsAfter = PermitLife * 3 / 4
)

// A host that has nothing healthy and gets no permit.
const (
	// SearchAfter is how long the host waits for a permit from its own relay before it also tries others.
	SearchAfter = 2 * time.Second
	// RelayStepTimeout is how long one of those relays has for each step: to accept the connection, to finish the
	// handshake, to send its goals, and to answer an ask. It is the longest round trip at which a host takes part in everything.
	RelayStepTimeout = 3 * time.Second
	// CutOffAfter is how long the host must ask in vain before it may start its last good build without a permit.
	CutOffAfter = 6 * time.Second
	// CutOffAtLatest bounds the further wait while the search goes on, or while the leader is about to change the goal.
	CutOffAtLatest = 18 * time.Second
	// CutOffInContactAtLatest takes its place while the search is in contact with a controller. On the slowest link it leaves time for
	// three steps with that controller, and four with a relay that it names.
	CutOffInContactAtLatest = 30 * time.Second
)

// The agent's watch on a supervisor. Each is a length of silence from the supervisor.
const (
	SupervisorPingAfter         = time.Second
	SupervisorUnresponsiveAfter = 3 * time.Second
	SupervisorKillAfter         = 10 * time.Second
)

// AskToUploadEvery is how often a builder that is waiting for its turn at the stores asks the leader again.
const AskToUploadEvery = 100 * time.Millisecond

// ProbePause is the gap between two looks at whether trouble outside a build is over, given how long it has lasted.
func ProbePause(age time.Duration) time.Duration { return min(max(age/30, time.Second), time.Minute) }

// RetryPause is the gap between two tries of a commit that keeps failing and can have no trial. It doubles each time.
func RetryPause(age time.Duration) time.Duration {
	return min(max(age, 10*time.Second), 10*time.Minute)
}

// HoldClients is how long a supervisor keeps a client waiting for a program before it turns the client away.
const HoldClients = 15 * time.Second

// UnlistedGrace is how long one leader must leave a build out of its catalogue before a store deletes the build.
const UnlistedGrace = 30 * time.Second

// Each line asserts that a difference is not negative, because a negative constant does not convert to uint64.
const (
	// A link survives several late heartbeats.
	_ = uint64(LinkTimeout - 4*HeartbeatEvery)
	// A failover does not hide an upload.
	_ = uint64(UploadNoticeLife - UploadNoticeEvery - FailoverTime)
	// A failover does not make a client give up.
	_ = uint64(ClientPatience - FailoverTime)
	// A failover does not make a host start a build without a permit. Neither does a leader that dies without closing its
	// links, which relays notice only by its silence.
	_ = uint64(CutOffAfter - FailoverTime)
	_ = uint64(CutOffAfter - LinkTimeout - HeartbeatEvery)

	// A deposed leader's links have closed long before its outdated catalogue could make a store delete a build.
	_ = uint64(UnlistedGrace - 2*(FailoverTime+LinkTimeout))

	// A host stays fresh although one of its reports is lost.
	_ = uint64(ReportLife - 2*ReportEvery)
	// A host whose relay dies has moved to another before its last report expires.
	_ = uint64(ReportLife - ReportEvery - ReportAckTimeout)
	// No success rests on a proof that is older than a report may be.
	_ = uint64(ReportLife - AttestationLife)
	// Relays pass proofs on for as long as the leader collects them.
	_ = uint64(ChallengeLife - AttestationLife)

	// A host asks for extended permits while ordinary ones are still usable.
	_ = uint64(PermitLife - ExtendPermitsAfter)
	// An extended permit is still usable after the longest round trip.
	_ = uint64(ExtendedPermitLife - RelayStepTimeout)
	// A host's first extended permit has time to arrive before the cut-off.
	_ = uint64(CutOffAfter - ExtendPermitsAfter - RelayStepTimeout)
	// The first other relay has time to respond before the cut-off.
	_ = uint64(CutOffAfter - SearchAfter - RelayStepTimeout)
	// A leader that withholds permits until the extended ones have expired does not cause a cut-off.
	_ = uint64(CutOffAtLatest - CutOffAfter - ExtendedPermitDrain)
	// The latest cut-off leaves ten seconds to verify and start the last good build.
	_ = uint64(cutOffRecovery - CutOffAtLatest - 10*time.Second)
	// Clients that are held when a program crashes are still there after an ordinary cut-off and a start.
	_ = uint64(HoldClients - CutOffAfter - PermitLife)

	// A supervisor has time to answer a ping before it is reported, and is reported before it is killed.
	_ = uint64(SupervisorUnresponsiveAfter - 2*SupervisorPingAfter)
	_ = uint64(SupervisorKillAfter - SupervisorUnresponsiveAfter)
	// A frozen supervisor is noticed no later than a dead host would be.
	_ = uint64(ReportLife - SupervisorUnresponsiveAfter)
)
