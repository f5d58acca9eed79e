package result

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// Shippers stands, among the names of nodes, for all the processes that have shipped a build.
const Shippers = "shippers"

// CPUTimes has the user and system time of Fleetwave's processes, by the name of their node.
type CPUTimes map[string]time.Duration

// Since returns what has been added to an earlier reading.
func (c CPUTimes) Since(earlier CPUTimes) CPUTimes {
	added := CPUTimes{}
	for name, cpu := range c {
		added[name] = cpu - earlier[name]
	}
	return added
}

// Total is the time of all nodes.
func (c CPUTimes) Total() (total time.Duration) {
	for _, cpu := range c {
		total += cpu
	}
	return total
}

func (c CPUTimes) of(nodes []scenario.Node) (total time.Duration) {
	for _, n := range nodes {
		total += c[n.Name]
	}
	return total
}

// RoleCPU is the CPU time that one node of each role takes for a GB of builds.
type RoleCPU struct {
	// AgentCPUPerGB includes the host's supervisors.
	AgentCPUPerGB Number `json:"agent_cpu_s_per_gb"`
	StoreCPUPerGB Number `json:"store_cpu_s_per_gb"`
	// BuilderCPUPerGB includes whoever ships, and leaves out the build command.
	BuilderCPUPerGB Number `json:"builder_cpu_s_per_gb"`
}

// Work is what a step gave the nodes to do.
type Work struct {
	SizeBytes int64
	// Builds is how many were uploaded. Deliveries counts each time that one of the hosts took a build.
	Builds, Deliveries      float64
	Hosts, Stores, Builders []scenario.Node
}

// ByRole divides each role's time by its work. A role that had none gets no figure.
func (c CPUTimes) ByRole(w Work) *RoleCPU {
	perGB := func(cpu time.Duration, copies float64) Number {
		return Of(cpu.Seconds() / (copies * float64(w.SizeBytes) / 1e9))
	}
	return &RoleCPU{
		AgentCPUPerGB:   perGB(c.of(w.Hosts), w.Deliveries),
		StoreCPUPerGB:   perGB(c.of(w.Stores), w.Builds*float64(len(w.Stores))),
		BuilderCPUPerGB: perGB(c.of(w.Builders)+c[Shippers], w.Builds),
	}
}
