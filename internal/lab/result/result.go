// Package result is a run's figures: the form of result.json, how each is worked out, and the summary that people read.
// It touches no fleet, so real and simulated runs are measured by the same code.
package result

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// FileName is the result's name in a run's folder.
const FileName = "result.json"

// A Number is a figure, or null if it could not be measured or its moment never came.
type Number = *float64

// Of rounds a figure to four decimals. It returns nil for NaN and infinity.
func Of(v float64) Number {
	if math.IsNaN(v) || math.IsInf(v, 0) {
		return nil
	}
	return new(math.Round(v*1e4) / 1e4)
}

// Seconds returns a time as a figure.
func Seconds(d time.Duration) Number { return Of(d.Round(time.Millisecond).Seconds()) }

// A Result is a whole run. internal/lab/README.md defines each field.
type Result struct {
	Scenario string `json:"scenario"`
	// Mode is "real" or "sim".
	Mode string `json:"mode"`
	// System names what moved the bytes, if that was not Fleetwave.
	System     string   `json:"system,omitempty"`
	Shaped     bool     `json:"shaped"`
	Hosts      int      `json:"hosts"`
	OK         bool     `json:"ok"`
	Violations []string `json:"violations"`
	// Notes say where the run fell short of the real thing.
	Notes []string `json:"notes,omitempty"`

	FaultsApplied int   `json:"faults_applied"`
	ProbeRequests int64 `json:"probe_requests"`
	// ProbeFailures leaves out those that are excused.
	ProbeFailures        int      `json:"probe_failures"`
	ProbeFailuresExcused int      `json:"probe_failures_excused"`
	AgentPeakRSSMB       float64  `json:"agent_peak_rss_mb"`
	Readers              *Readers `json:"readers,omitempty"`
	// CPUBusyPercent is the use of all the computer's cores during the steps, by anyone. Near 100, the times measure
	// the computer and not the network.
	CPUBusyPercent Number `json:"cpu_busy_percent,omitempty"`

	Checked *Checked `json:"checked,omitempty"`

	Steps []*Step `json:"steps"`
	// Footprints are taken once a minute, to show whether anything grows.
	Footprints []Footprint `json:"footprints,omitempty"`
}

// A Footprint is, for each role, the most memory and disk that any one node is using.
type Footprint struct {
	At     Number             `json:"at_s"`
	RSSMB  map[string]float64 `json:"rss_mb"`
	DiskMB map[string]float64 `json:"disk_mb"`
}

// Checked counts what the checker examined.
type Checked struct {
	Rollouts int `json:"rollouts"`
	Faults   int `json:"faults"`
	Commits  int `json:"commits"`
	Calls    int `json:"calls"`
	Readings int `json:"readings"`
	Starts   int `json:"starts"`
	// Maintenance counts the maintenance steps, by kind.
	Maintenance map[string]int `json:"chores,omitempty"`
	// Excuses counts how often each excuse let something pass that would otherwise have broken a promise.
	Excuses map[string]int `json:"excuses,omitempty"`
}

// Readers sums up the requests of the simulated users who polled the status.
type Readers struct {
	Requests int    `json:"requests"`
	Failures int    `json:"failures"`
	Seconds  Spread `json:"seconds"`
}

// A Step holds one step's figures. The embedded parts are nil where they do not apply to its kind.
type Step struct {
	Kind    string `json:"kind"`
	Service string `json:"service,omitempty"`
	Outcome string `json:"outcome,omitempty"`
	Reason  string `json:"reason,omitempty"`
	Rollout string `json:"rollout,omitempty"`
	Floor   Number `json:"floor_s,omitempty"`
	Seconds Number `json:"seconds"`
	*Transfer
	*RoleCPU
	*Ending
	*Commits
}

// Transfer is how the bytes of a ship or a rollback moved. Copies are bytes on the wire over the payload's size.
type Transfer struct {
	SizeBytes          int64  `json:"size_bytes"`
	Staged             Number `json:"staged_s"`
	AllStaged          Number `json:"all_staged_s"`
	WANCopiesPerRegion Number `json:"wan_copies_per_region"`
	WANCopiesMax       Number `json:"wan_copies_per_region_max"`
	CopiesPerRack      Number `json:"copies_per_rack"`
	CopiesPerRackMax   Number `json:"copies_per_rack_max"`
	StoreCopies        Number `json:"store_copies"`
	StoreCopiesMax     Number `json:"store_copies_max"`
	HostCopies         Number `json:"host_copies"`
	HostCopiesMax      Number `json:"host_copies_max"`
	CPUPerGB           Number `json:"cpu_s_per_gb"`
	// Finished is when the first, the second, ... host held the build.
	Finished []float64 `json:"hosts_finished_s,omitempty"`
}

// Ending is what a step's rollouts did to the hosts.
type Ending struct {
	HostsExposed int `json:"hosts_exposed"`
	// Rollback is 0 if no host had to go back. Of several rollbacks it is the slowest.
	Rollback     Number   `json:"rollback_s"`
	MissingHosts []string `json:"missing_hosts"`
	// Undone lists the rolled-back builds from which HostsExposed and Rollback are measured.
	Undone []Undoing `json:"undone,omitempty"`
}

// CommitLimit is the promised time from a merge until the commit is healthy on the hosts.
const CommitLimit = 30 * time.Minute

// Commits is how a stream of commits fared.
type Commits struct {
	Rollouts   int   `json:"rollouts"`
	RolledBack int   `json:"rolled_back"`
	Culprits   []int `json:"culprits"`
	// Bad has the positions of the commits that really have a fault, and NeedBad of those that cannot do without one of them.
	Bad     []int `json:"bad"`
	NeedBad []int `json:"need_bad,omitempty"`
	// NeverShipped has those of the other commits that no success contains. Overtaken has those that shipped after a later one.
	NeverShipped []int `json:"never_shipped"`
	Overtaken    []int `json:"overtaken,omitempty"`
	// Builds counts the runs of the build command that began, and BuildsCutShort those of them that were stopped.
	Builds          int    `json:"builds"`
	BuildsCutShort  int    `json:"builds_cut_short"`
	BuildsPerCommit Number `json:"builds_per_commit"`
	// Held has the positions of the commits that were ever held for a failure of their own.
	Held []int `json:"held"`
	// Reverted has the positions of the culprits that Fleetwave reverted, and of the commits that went with them.
	Reverted []int `json:"reverted"`
	// Barred has those of the commits of which any build was barred, whether or not the fault was their own.
	Barred []int `json:"barred"`
	// NeverSound has those of the commits that could not ship, because the step ended before a fault that they cannot do without was fixed.
	NeverSound []int `json:"never_sound,omitempty"`
	// Late has those of the commits without a fault of their own that took longer than CommitLimit.
	Late []int `json:"late,omitempty"`
	// SwitchesPerHost and HostsOnBadBuilds leave out the canaries.
	SwitchesPerHost  Number `json:"switches_per_host"`
	HostsOnBadBuilds int    `json:"hosts_on_bad_builds"`
	BuiltToReady     Number `json:"built_to_ready_s"`
	BuilderCopies    Number `json:"builder_copies"`
	// WholeUploads counts the builds of which a builder sent more than half.
	WholeUploads Number `json:"whole_uploads"`
	// HostWrittenCopies is what the mean counted host wrote to its disk, over the build's size for each of its switches.
	// StoreWrittenCopies is the same for the mean store, and for each build.
	HostWrittenCopies  Number `json:"host_written_copies"`
	StoreWrittenCopies Number `json:"store_written_copies"`
	// MostExposed is the most hosts that any one rolled-back build started on.
	MostExposed int `json:"hosts_exposed_max"`
	// MergeToHealthy is over the commits that are neither in Bad nor in NeedBad. One that never shipped is infinitely slow.
	MergeToHealthy   Spread `json:"merge_to_healthy_s"`
	NeedBadToHealthy Spread `json:"need_bad_to_healthy_s,omitzero"`
	// WithAllCounted is MergeToHealthy as it would be if the hosts that were out of the count had been waited for.
	WithAllCounted *Spread `json:"with_all_counted_s,omitempty"`
	// EachRevert has, by position, the time from the merge of a bad commit until Fleetwave reverted it. MergeToRevert sums it up.
	EachRevert    map[int]Number `json:"each_revert_s,omitempty"`
	MergeToRevert Spread         `json:"merge_to_revert_s"`
	// Each holds, for every commit in order, the time until a success contained it, whether or not the commit was sound.
	Each []Number `json:"each_commit_s"`
}

// Costs is what was counted during a stream of commits.
type Costs struct {
	SizeBytes int64
	// Builds is how many the builders uploaded. Sent has, for those that could be measured, what was sent over the size.
	Builds int
	Sent   []float64
	// HostBytes and StoreBytes have what each counted host and each store wrote, if that could be measured.
	HostBytes, StoreBytes []int64
}

// SetCosts works out the figures for costs. It needs SwitchesPerHost.
func (c *Commits) SetCosts(costs Costs) {
	if len(costs.Sent) > 0 {
		c.WholeUploads = Of(float64(len(slices.DeleteFunc(slices.Clone(costs.Sent), func(share float64) bool { return share <= 0.5 }))))
	}
	meanCopies := func(written []int64) (copies float64) {
		for _, bytes := range written {
			copies += float64(bytes) / float64(costs.SizeBytes)
		}
		return copies / float64(len(written))
	}
	c.StoreWrittenCopies = Of(meanCopies(costs.StoreBytes) / float64(costs.Builds))
	if c.SwitchesPerHost != nil {
		c.HostWrittenCopies = Of(meanCopies(costs.HostBytes) / *c.SwitchesPerHost)
	}
}

// A Spread has percentiles by nearest rank, so the 99th of fewer than 100 is the worst.
type Spread struct {
	P50 Number `json:"p50"`
	P99 Number `json:"p99"`
	Max Number `json:"max"`
}

// SpreadOf sums up some times. A percentile that falls on Forever is nil.
func SpreadOf(times []time.Duration) Spread {
	if len(times) == 0 {
		return Spread{}
	}
	sorted := slices.Sorted(slices.Values(times))
	rank := func(percent int) Number {
		if took := sorted[(len(sorted)*percent+99)/100-1]; took != Forever {
			return Of(took.Seconds())
		}
		return nil
	}
	return Spread{rank(50), rank(99), rank(100)}
}

// Median returns the middle one of some values, or nil if there are none.
func Median(values []float64) Number {
	if len(values) == 0 {
		return nil
	}
	return Of(slices.Sorted(slices.Values(values))[(len(values)-1)/2])
}

// Write decides whether the run was ok, and saves the result in its folder.
func (r *Result) Write(dir string) error {
	r.Violations = append([]string{}, r.Violations...)
	r.Steps = append([]*Step{}, r.Steps...)
	for i, s := range r.Steps {
		if s.Commits != nil && len(s.Late) > 0 {
			r.Violations = append(r.Violations, fmt.Sprintf("P9: step %d: %d sound commits took longer than %v", i+1, len(s.Late), CommitLimit))
		}
	}
	r.OK = len(r.Violations) == 0
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, FileName), append(text, '\n'), 0o644)
}

// Read loads the result in a run's folder.
func Read(dir string) (*Result, error) {
	text, err := os.ReadFile(filepath.Join(dir, FileName))
	if err != nil {
		return nil, err
	}
	r := new(Result)
	return r, json.Unmarshal(text, r)
}
