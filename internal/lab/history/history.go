// Package history is the record of a run, taken from outside the product: history.jsonl, one event a line. It holds all
// that a checker needs.
//
// Every time is in nanoseconds on the machine's boot clock, which the lab and the programs share and no fault touches.
// Lines are written as the lab learns of things, so only Read puts them in order.
package history

import (
	"encoding/json"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// An Event has a time and exactly one other field.
type Event struct {
	At time.Duration `json:"t"`

	Begin       *Begin         `json:"begin,omitempty"`
	Node        *scenario.Node `json:"node,omitempty"` // A machine was started for the first time.
	Phase       Phase          `json:"phase,omitempty"`
	Step        *Step          `json:"step,omitempty"`
	Program     *Program       `json:"program,omitempty"`
	Merge       *Merge         `json:"merge,omitempty"`
	Aside       *Aside         `json:"aside,omitempty"`
	Commit      *Commit        `json:"commit,omitempty"`
	Settings    *Settings      `json:"settings,omitempty"`
	Call        *Call          `json:"call,omitempty"`
	Reading     *Reading       `json:"reading,omitempty"`
	Fault       *Fault         `json:"fault,omitempty"`
	Maintenance *Maintenance   `json:"chore,omitempty"`
	Process     *Process       `json:"process,omitempty"`
	Probe       *Probe         `json:"probe,omitempty"`
	Last        *Probe         `json:"last,omitempty"` // A host's answer when all is over.
	Copies      *Copies        `json:"copies,omitempty"`
	Exit        *Exit          `json:"exit,omitempty"`
	Use         *Use           `json:"use,omitempty"`
}

// Begin is the first event.
type Begin struct {
	Scenario *scenario.Scenario `json:"scenario"`
	// Mode is "real" or "sim".
	Mode   string `json:"mode"`
	Shaped bool   `json:"shaped"`
	// WallUnixMs is the true time of day at this event, against which the product's stamps can be read.
	WallUnixMs int64 `json:"wall_unix_ms"`
}

// A Phase is a milestone of a lab run. It is recorded when the run reaches it.
type Phase string

const (
	// ClockStarted: every service is healthy on its first build, and the links are as the scenario says.
	ClockStarted Phase = "clock_started"
	// Healed: the steps have ended and every fault is undone.
	Healed Phase = "healed"
	// Finished: every host is on its goal, or the lab has given up waiting. Nothing later counts.
	Finished Phase = "finished"
)

// A Step is recorded when it starts, and again when it ends.
type Step struct {
	Number  int    `json:"number"`
	Ended   bool   `json:"ended,omitempty"`
	Outcome string `json:"outcome,omitempty"`
}

// A Program is a test program that the lab made, to ship or to merge. Its ID is stored in its own files, and it returns that
// ID to probes, so the product cannot influence it. Programs with the same ID have the same bytes.
type Program struct {
	ID      string `json:"id"`
	Service string `json:"service"`
	// Step is 0 for a service's first build.
	Step int `json:"step"`
	// Build is the product's ID for the program, if it was shipped by hand. A commit's build ID is in the API's answers.
	Build     string             `json:"build,omitempty"`
	Behaviour scenario.Behaviour `json:"behaviour"`
	// Hosts are those that Behaviour.HostsPercent picked.
	Hosts []string `json:"hosts,omitempty"`
}

// A Merge is a commit that became the head of its service's branch, between Began and the event's time.
type Merge struct {
	Began   time.Duration `json:"began"`
	Service string        `json:"service"`
	Step    int           `json:"step"`
	// Position counts from 1 within the step. It is 0 for a commit of Fleetwave's, and for one that only lands others again.
	Position int    `json:"position"`
	Commit   string `json:"commit"`
	Program  string `json:"program"`
	// Sound is true if its tree builds and runs, and Bad if it brings in a fault of its own.
	Sound bool `json:"sound"`
	Bad   bool `json:"bad,omitempty"`
	// HidesNeedOfAFault is true if it does not build without a bad commit, although git cannot tell. It then fails as a bad one does.
	HidesNeedOfAFault bool `json:"hides_need_of_a_fault,omitempty"`
	// ConflictsWith lists the commits whose lines it changes.
	ConflictsWith []string `json:"conflicts_with,omitempty"`
	// ByFleetwave is true if no author made it. Removes lists the commits whose changes it takes out of the tree. An
	// author's commit with Removes and no Drops is a revert by hand.
	ByFleetwave bool     `json:"by_fleetwave,omitempty"`
	Removes     []string `json:"removes,omitempty"`
	// Restores lists the reverted commits whose changes it lands again.
	Restores []string `json:"restores,omitempty"`
	// Side, in a merge commit, lists the commits of its second parent. They are never the head, and have no Merge of their own.
	Side []string `json:"side,omitempty"`
	// Drops, in a force push, lists the commits that it took off the branch. They need not ship. If their changes land
	// again, that is in a commit that Restores them.
	Drops []string `json:"drops,omitempty"`
}

// An Aside is a commit that Fleetwave pushed under a ref of its own, and not to the branch. It is recorded soon after the push.
type Aside struct {
	Service string `json:"service"`
	Commit  string `json:"commit"`
	Program string `json:"program"`
	Sound   bool   `json:"sound"`
	// Its tree is that of the branch's commit Of, less the changes of the commits in Without. Of is empty if no commit of the
	// branch has all its changes.
	Of      string   `json:"of,omitempty"`
	Without []string `json:"without,omitempty"`
}

// Settings records a change of a service's settings, or a new version of its secret, just before it is ordered. The Call that
// follows says whether it took effect.
type Settings struct {
	Service string `json:"service"`
	// Mark is unique to the change. A program that is started with the change logs it, in Process.Settings or Process.Secret.
	Mark   string `json:"mark"`
	Secret bool   `json:"secret,omitempty"`
	// Bad is true if every program that is started with the change exits as it starts.
	Bad bool `json:"bad,omitempty"`
}

// A Commit is what Fleetwave showed of a commit or of a canary run, recorded when that changes. Commits are watched only in services
// with canaries or reverts.
type Commit struct {
	Invoked time.Duration `json:"invoked"`
	Service string        `json:"service"`
	// Shown is an api.Commit, as protojson. For a run by itself it has only that run, and the id of its commit if it has one. If
	// FromStatus is set it may be out of date.
	Shown      json.RawMessage `json:"shown"`
	FromStatus bool            `json:"from_status,omitempty"`
}

// A Fate is what a caller knows, after a call, about whether it took effect.
type Fate string

const (
	OK Fate = "ok"
	// Refused: it was not carried out, and never will be.
	Refused Fate = "refused"
	// Unknown: it may have been carried out, or may yet be.
	Unknown Fate = "unknown"
)

// A Call is one attempt at one server. It returned at the event's time. A retry is another Call with the same key.
type Call struct {
	Invoked time.Duration `json:"invoked"`
	Client  string        `json:"client"`
	Server  string        `json:"server"`
	// Method is a name such as "StartRollout". Request and Response are its messages, as protojson.
	Method   string          `json:"method"`
	Request  json.RawMessage `json:"request"`
	Response json.RawMessage `json:"response,omitempty"`
	Fate     Fate            `json:"fate"`
	Error    string          `json:"error,omitempty"`
}

const (
	// WriterPrefix begins the names of the clients that run on the machine of the controller that they call.
	WriterPrefix = "writer-"
	// ThiefPrefix begins the names of the clients whose credentials are stolen.
	ThiefPrefix = "thief-"
	// MarkEnv is the variable in which writers put a new value each time that they apply a service.
	MarkEnv = "LAB_MARK"
)

// Copies records an inspection of the stores' disks, just after a build was shown as ready or, if Final, at the end of the
// run.
type Copies struct {
	Build string `json:"build"`
	// Whole lists the stores whose copy of the payload is intact.
	Whole []string `json:"whole"`
	Final bool     `json:"final,omitempty"`
}

// A Reading is what a watcher of the Status API saw of one service. It is recorded when anything but Invoked and AgeMs
// differs from that watcher's last.
type Reading struct {
	// Invoked is when the call, or the stream, began. Clients named "watcher-" sit on the controller that they watch.
	Invoked time.Duration `json:"invoked"`
	Client  string        `json:"client"`
	Server  string        `json:"server"`
	AgeMs   int64         `json:"age_ms,omitempty"`
	Error   string        `json:"error,omitempty"`

	Service     string `json:"service,omitempty"`
	Epoch       uint64 `json:"epoch,omitempty"`
	StableBuild string `json:"stable_build,omitempty"`
	Rollout     string `json:"rollout,omitempty"`
	// Outcome is empty while the rollout runs, and then scenario.Succeeded or scenario.RolledBack.
	Outcome   string `json:"outcome,omitempty"`
	Withdrawn bool   `json:"withdrawn,omitempty"`
	// Build is the build that the counts below refer to. Only the "watcher-" clients record these fields.
	Build   string `json:"build,omitempty"`
	Hosts   int    `json:"hosts,omitempty"`
	Holding int    `json:"holding,omitempty"`
	Serving int    `json:"serving,omitempty"`
	Healthy int    `json:"healthy,omitempty"`
}

// A Fault is recorded once it is in place, and again, with the same ID, once it is undone. Either change took from
// Began until the event's time.
type Fault struct {
	ID     int           `json:"id"`
	Began  time.Duration `json:"began"`
	Undone bool          `json:"undone,omitempty"`
	// Spec is what was asked for. If its target's role is "agent", a kill or pause spared supervisors and programs. If it
	// is "supervisor", it hit only the supervisors that were running then, and if "program", only the programs. An outage
	// is recorded once however often it flaps: its periods count from Began, as Spec.IsDownAfter says.
	Spec scenario.Fault `json:"spec"`
	// Nodes are those that it hit, or that joined. A partition has none, and nor has an outage.
	Nodes []string `json:"nodes,omitempty"`
	// Files are those that corrupt changed, as node/path.
	Files []string `json:"files,omitempty"`
	// Killed has, for each node on which a paused supervisor died before the fault was undone, when that was last seen alive.
	Killed map[string]time.Duration `json:"killed,omitempty"`
	// Note describes the fault's effect, or how it differed from the real failure that it imitates.
	Note string `json:"note,omitempty"`
}

// A Maintenance is one step of a maintenance task. It took effect between Began and the event's time, however many attempts
// that took. If Error is set, the step was abandoned, and may or may not have taken effect.
type Maintenance struct {
	Began time.Duration `json:"began"`
	What  string        `json:"what"`
	Nodes []string      `json:"nodes,omitempty"`
	Error string        `json:"error,omitempty"`
}

// The kinds of maintenance step.
const (
	Add      = "add"     // A controller is put in the member list.
	Promote  = "promote" // It gets its vote.
	Remove   = "remove"
	Replace  = "replace" // The first node is promoted, and then the second is removed.
	HandOver = "hand-over"
	Rotate   = "rotate"
	Retire   = "retire" // The former keys. Its nodes are the thieves who had them.
	Exclude  = "exclude"
	Include  = "include"
	Revoke   = "revoke"
	Enrol    = "enrol"   // A node whose key was revoked gets another.
	Restart  = "restart" // The main process gets SIGTERM, and is started again.
	Overrule = "overrule"
	Backup   = "backup"
	Restore  = "restore" // From the last backup: whatever was decided since is undone.
	Refound  = "refound" // A restore from the log of the last leader, which has all that was decided.
)

// What a program logs about itself.
const (
	Started    = "started"
	Ready      = "ready"
	Unhealthy  = "unhealthy"
	Crashed    = "crashed"
	Terminated = "terminated" // It got SIGTERM.
	// BadPayload: its payload is not what it was built with. It is logged right after Started, or when the lab asks for
	// a whole check at the end of the run.
	BadPayload = "bad_payload"
	// ChangedBuild: it tried to write to its own build, and could.
	ChangedBuild = "changed_build"
	// ForkedAway: it started a child, which serves and logs under its parent's PID from then on.
	ForkedAway = "forked_away"
	// Orphaned: the parent of such a child has ended.
	Orphaned = "orphaned"
)

// Alive is not logged by a program but by the lab, which has just seen one of its processes. The lab looks once a
// second, and records what it sees only while a host has more than one program of the service.
const Alive = "alive"

// A Process is a line from a program's own log, which no fault on its host can touch.
type Process struct {
	What    string `json:"what"`
	Host    string `json:"host"`
	Service string `json:"service"`
	// Program comes from its own files, and Build from $FLEETWAVE_BUILD.
	Program string `json:"program"`
	Build   string `json:"build"`
	PID     int    `json:"pid"`
	// Child is the PID of the child, in a ForkedAway.
	Child int `json:"child,omitempty"`
	// Forked is when the kernel made the process, rounded down to 10 ms. Its exec came between that and Started. A
	// process that is frozen after its exec logs Started late.
	Forked time.Duration `json:"forked"`
	Detail string        `json:"detail,omitempty"`
	// Settings and Secret are the marks of those that it was started with, if the lab has changed them.
	Settings string `json:"settings,omitempty"`
	Secret   string `json:"secret,omitempty"`
	// Outage, in a Crashed, is the kind of outage that was the cause. A program logs nothing about an outage that it outlives.
	Outage string `json:"outage,omitempty"`
	// Made is set when an unsound program starts. The lab may not know it otherwise: Fleetwave also builds trees that were
	// never on the branch.
	Made *Program `json:"made,omitempty"`
}

// A Probe is a request by the client on one host, answered or failed at the event's time. The client sends one at a
// time. Every failure is recorded, and every answer that differs from the one before. Nothing is recorded before a
// host's first answer.
type Probe struct {
	Sent    time.Duration `json:"sent"`
	Host    string        `json:"host"`
	Service string        `json:"service"`
	// Program, Build and PID are those of the process that answered, if one did, even with an error.
	Program string `json:"program,omitempty"`
	Build   string `json:"build,omitempty"`
	PID     int    `json:"pid,omitempty"`
	Error   string `json:"error,omitempty"`
	// PreviousSent is when the client sent the request before this one. That request may have no Probe of its own,
	// because repeated answers are not recorded. Its result was that of the client's previous Probe.
	PreviousSent time.Duration `json:"previous_sent,omitempty"`
}

// An Exit is the end of a node's main process that the lab did not cause. The lab starts it again, as an init system
// would.
type Exit struct {
	Node   string `json:"node"`
	Status string `json:"status"`
}
