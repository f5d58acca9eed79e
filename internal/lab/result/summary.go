package result

import (
	"fmt"
	"strings"
)

// Summary is the result for people. Its figures go by their names in result.json.
func (r *Result) Summary() string {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	network := "shaped"
	if !r.Shaped {
		network = "NOT SHAPED, so no time counts as a result"
	}
	line("%s: %d hosts, %s, %s", strings.TrimSpace(r.Scenario+" "+r.System), r.Hosts, r.Mode, network)
	for i, s := range r.Steps {
		line("step %d: %s", i+1, strings.Join(strings.Fields(s.Kind+" "+s.Service+" "+s.Outcome+s.times()), " "))
		if s.Reason != "" {
			line("    %s", s.Reason)
		}
		if t := s.Transfer; t != nil {
			line("    wan_copies_per_region=%s copies_per_rack=%s store_copies=%s host_copies=%s cpu_s_per_gb=%s",
				show(t.WANCopiesPerRegion), show(t.CopiesPerRack), show(t.StoreCopies), show(t.HostCopies), show(t.CPUPerGB))
		}
		if c := s.RoleCPU; c != nil {
			line("    agent_cpu_s_per_gb=%s store_cpu_s_per_gb=%s builder_cpu_s_per_gb=%s",
				show(c.AgentCPUPerGB), show(c.StoreCPUPerGB), show(c.BuilderCPUPerGB))
		}
		if c := s.Commits; c != nil {
			m := c.MergeToHealthy
			line("    merge_to_healthy_s p50=%s p99=%s max=%s rollouts=%d culprits=%v held=%v",
				show(m.P50), show(m.P99), show(m.Max), c.Rollouts, c.Culprits, c.Held)
			if all := c.WithAllCounted; all != nil {
				line("    with_all_counted_s p50=%s p99=%s max=%s", show(all.P50), show(all.P99), show(all.Max))
			}
			line("    reverted=%v barred=%v switches_per_host=%s hosts_on_bad_builds=%d built_to_ready_s=%s builder_copies=%s",
				c.Reverted, c.Barred, show(c.SwitchesPerHost), c.HostsOnBadBuilds, show(c.BuiltToReady), show(c.BuilderCopies))
			line("    whole_uploads=%s host_written_copies=%s store_written_copies=%s",
				show(c.WholeUploads), show(c.HostWrittenCopies), show(c.StoreWrittenCopies))
			line("    builds=%d builds_cut_short=%d builds_per_commit=%s merge_to_revert_s p50=%s max=%s overtaken=%v",
				c.Builds, c.BuildsCutShort, show(c.BuildsPerCommit), show(c.MergeToRevert.P50), show(c.MergeToRevert.Max), c.Overtaken)
			if len(c.NeverShipped) > 0 {
				line("    never shipped, and so infinitely slow: %v", c.NeverShipped)
			}
			if len(c.NeedBad) > 0 {
				line("    counted apart, since they need a bad commit: %v max=%s", c.NeedBad, show(c.NeedBadToHealthy.Max))
			}
		}
		if e := s.Ending; e != nil && (e.HostsExposed > 0 || len(e.MissingHosts) > 0) {
			line("    hosts_exposed=%d rollback_s=%s missing_hosts=%d", e.HostsExposed, show(e.Rollback), len(e.MissingHosts))
		}
	}
	if p := r.Readers; p != nil {
		line("readers: requests=%d failures=%d p99_s=%s", p.Requests, p.Failures, show(p.Seconds.P99))
	}
	line("faults_applied=%d probe_requests=%d probe_failures=%d (and %d excused) agent_peak_rss_mb=%.0f cpu_busy_percent=%s",
		r.FaultsApplied, r.ProbeRequests, r.ProbeFailures, r.ProbeFailuresExcused, r.AgentPeakRSSMB, show(r.CPUBusyPercent))
	return b.String() + r.Verdict()
}

// Verdict is the end of the summary: what was checked, and what came of it.
func (r *Result) Verdict() string {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	if c := r.Checked; c != nil {
		line("checked: rollouts=%d faults=%d commits=%d calls=%d readings=%d starts=%d",
			c.Rollouts, c.Faults, c.Commits, c.Calls, c.Readings, c.Starts)
		counts := func(of string, byName map[string]int) {
			if len(byName) > 0 {
				line("%s: %s", of, strings.TrimSuffix(strings.TrimPrefix(fmt.Sprint(byName), "map["), "]"))
			}
		}
		counts("chores", c.Maintenance)
		counts("excuses", c.Excuses)
	}
	for _, note := range r.Notes {
		line("note: %s", note)
	}
	for _, violation := range r.Violations {
		line("VIOLATION: %s", violation)
	}
	line("ok=%t", r.OK)
	return b.String()
}

func (s *Step) times() string {
	text := ""
	if s.Floor != nil {
		text += " floor_s=" + show(s.Floor)
	}
	if s.Kind == "ship" && s.Transfer != nil {
		text += " staged_s=" + show(s.Staged)
		if s.Staged != nil && s.Floor != nil && *s.Floor > 0 {
			text += fmt.Sprintf(" (%.2fx)", *s.Staged / *s.Floor)
		}
		text += " all_staged_s=" + show(s.AllStaged)
	}
	return text + " seconds=" + show(s.Seconds)
}

func show(n Number) string {
	switch {
	case n == nil:
		return "-"
	case *n < 1:
		return fmt.Sprintf("%.3f", *n)
	}
	return fmt.Sprintf("%.2f", *n)
}
