package servicefile

import (
	"fmt"
	"maps"
	"slices"

	"go.yaml.in/yaml/v4"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file writes the keys that do not follow from their fields' names and types.

// renamed has the keys of such fields, by message and field. A field with an empty key is left to the functions below.
var renamed = map[string]string{
	"Service.policy": "rollout", "Service.start_first_stated": "", "Service.drains_forever": "",

	"Source.build_command": "build", "Source.verify_command": "verify", "Source.build_timeout_ms": "timeout", "Source.without_tags": "",

	"Run.secrets": "", "Run.drain_ms": "", "Run.drain_stated": "", "Run.stop_signal": "", "Run.stop_signal_stated": "",
	"Run.signal_main_first": "", "Run.proxy_protocol": "",
	"Override.secrets": "", "Health.http_path": "http", "Resources.cpu_millis": "", "Port.http": "",

	"Policy.waves_percent": "waves", "Policy.comparisons": "compare", "Policy.max_unavailable": "max_unavailable.total",
	"Policy.max_unavailable_per_rack": "max_unavailable.per_rack", "Policy.max_unavailable_per": "max_unavailable.per",
	"Policy.never_stop_first": "", "TrafficPolicy.observe_only": "", "Comparison.pass_if_missing": "", "Comparison.header_secrets": "",

	"Service.family": "", "Read.reload": "", "Read.signal": "", "Read.request_path": "", "Read.confirm_path": "confirm.http", "Read.confirm_command": "confirm.command",

	"Window.days": "", "Window.from_minute": "", "Window.to_minute": "",
}

// writeService adds the keys under run that are stored beside it.
func writeService(s *api.Service) *yaml.Node {
	if fleet.IsDataService(s.Run) {
		return writeDataService(s)
	}
	file := outline{writeMessage(s.ProtoReflect())}
	if s.StartFirstStated {
		file.put("run.replace", plain("start-first"))
	}
	if s.DrainsForever {
		file.put("run.drain", plain("forever"))
	}
	return file.Node
}

// writeAsOneValue returns nil for a message that is a section of its fields.
func writeAsOneValue(m proto.Message) *yaml.Node {
	switch m := m.(type) {
	case *api.Selector:
		labels := newOutline()
		for _, label := range slices.Sorted(maps.Keys(m.Labels)) {
			values := m.Labels[label].ProtoReflect()
			anyOf := values.Descriptor().Fields().ByName("any_of")
			labels.putAsIs(label, writeField(anyOf, values.Get(anyOf)))
		}
		labels.Style = yaml.FlowStyle
		return labels.Node
	case *api.Amount:
		if m.Percent != 0 {
			return plain(decimal(m.Percent) + "%")
		}
		return plain(m.Hosts)
	}
	return nil
}

// writeIrregular completes a message's section.
func writeIrregular(section outline, m proto.Message) {
	putIf := func(condition bool, key string, value any) {
		if condition {
			section.put(key, plain(value))
		}
	}
	switch m := m.(type) {
	case *api.Source:
		putIf(m.WithoutTags, "tags", false)
	case *api.Run:
		writeSecrets(section, m.Secrets)
		// To state the default of one of these is itself a setting.
		putIf(m.DrainStated || m.DrainMs != 0 && fleet.Millis(m.DrainMs) != fleet.DefaultDrain, "drain", duration(m.DrainMs))
		putIf(m.StopSignalStated || m.StopSignal != "" && m.StopSignal != "SIGTERM", "stop_signal", m.StopSignal)
		putIf(m.SignalMainFirst, "stop_signal_to", "main")
		putIf(m.ProxyProtocol != 0, "proxy_protocol", fmt.Sprint("v", m.ProxyProtocol))
	case *api.Read:
		writeReload(section, m)
	case *api.Override:
		writeSecrets(section, m.Secrets)
	case *api.Resources:
		putIf(m.CpuMillis != 0, "cpu", decimal(float64(m.CpuMillis)/1000))
	case *api.Port:
		putIf(m.Http, "front", "http")
	case *api.Policy:
		putIf(m.BakeMs == 0, "bake", "0s")
		putIf(m.NeverStopFirst && !m.StopFirstOnRollback, "stop_first_on_rollback", false)
		if count, isWhole := m.MinHealthy[fleet.WholeService]; isWhole {
			section.put("min_healthy", plain(count))
		}
	case *api.TrafficPolicy:
		putIf(m.ObserveOnly, "mode", "observe")
		putIf(!m.ObserveOnly, "mode", "judge")
	case *api.Comparison:
		putIf(m.PassIfMissing, "if_missing", "pass")
		for _, header := range slices.Sorted(maps.Keys(m.HeaderSecrets)) {
			subsection(section, "headers").putAsIs(header, inline("secret", quoted(m.HeaderSecrets[header])))
		}
	case *api.Window:
		var days []*yaml.Node
		for _, day := range m.Days {
			days = append(days, plain(fleet.DayName(day)))
		}
		if days != nil {
			section.put("days", listOf(days))
		}
		section.put("from", quoted(fmt.Sprintf("%02d:%02d", m.FromMinute/60, m.FromMinute%60)))
		section.put("to", quoted(fmt.Sprintf("%02d:%02d", m.ToMinute/60, m.ToMinute%60)))
	}
}

func subsection(section outline, key string) outline {
	if section.get(key) == nil {
		section.put(key, newOutline().Node)
	}
	return outline{section.get(key)}
}

func writeSecrets(section outline, secrets map[string]*api.SecretRef) {
	for _, variable := range slices.Sorted(maps.Keys(secrets)) {
		key := "secret"
		if secrets[variable].AsFile {
			key = "secret_file"
		}
		subsection(section, "env").putAsIs(variable, inline(key, quoted(secrets[variable].Name)))
	}
}
