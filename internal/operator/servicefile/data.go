package servicefile

import (
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A family is what for_each says.
type family struct {
	label  string
	values []string
}

var numberRange = regexp.MustCompile(`^(\d{1,9})\.\.(\d{1,9})$`)

// readFamily reads one label with its values. A range such as 00..11 keeps the leading zeros of its first number.
func readFamily(v value) (f family) {
	for label, entry := range v.entries() {
		if f.label != "" {
			v.complain("has several labels: keep one")
		} else if err := fleet.CheckName("the label", label); err != nil {
			v.complain("cannot match: %v", err)
		}
		f.label = label
		for _, text := range entry.texts() {
			ends := numberRange.FindStringSubmatch(text)
			if ends == nil {
				f.values = append(f.values, text)
				continue
			}
			first, _ := strconv.Atoi(ends[1])
			last, _ := strconv.Atoi(ends[2])
			if last < first {
				entry.complain("has %s, which runs backwards", text)
			}
			for n := first; n <= last && len(f.values) <= fleet.MaxFamily; n++ {
				digits := strconv.Itoa(n)
				if strings.HasPrefix(ends[1], "0") {
					digits = strings.Repeat("0", max(0, len(ends[1])-len(digits))) + digits
				}
				f.values = append(f.values, digits)
			}
		}
		if len(f.values) > fleet.MaxFamily {
			entry.complain("may have %d values at most", fleet.MaxFamily)
		} else if len(slices.Compact(slices.Sorted(slices.Values(f.values)))) < len(f.values) {
			entry.complain("has a value twice")
		}
	}
	if f.label == "" {
		v.complain("must have a label and its values, as in {shard: 0..11}")
	}
	return f
}

// members returns the services that a declaration stands for. They have yet to be completed and checked.
func members(v value, declared *api.Service) []*api.Service {
	f := v.family
	switch line := v.lines["for_each"]; {
	case v.lines["readers"] > 0 && v.lines["run"] > 0:
		v.note(v.lines["readers"], "readers makes this a data service, which has no program: leave out run, or else readers")
	case v.lines["readers"] == 0 && line > 0:
		v.note(line, "for_each is only for data services, which have readers and no run")
	case line > 0 && declared.GetHosts().GetLabels()[f.label] != nil:
		v.note(line, "for_each gives each service the hosts with its own value of %s: leave that label out of hosts", f.label)
	case line > 0 && declared.GetSource().GetBuildCommand() != "":
		v.note(line, "for_each cannot be used with source.build, since every service would get the same files: give only source.output")
	}
	if f.label == "" || declared.Name == "" || len(v.problems) > 0 {
		return []*api.Service{declared}
	}
	var services []*api.Service
	for _, value := range f.values {
		services = append(services, fleet.FamilyMember(declared, f.label, value))
	}
	return services
}

// dataFirst puts data services before the others, because a program can name only data that has been applied.
func dataFirst(services []*api.Service) {
	rank := func(s *api.Service) int {
		if fleet.IsDataService(s.Run) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(services, func(a, b *api.Service) int { return rank(a) - rank(b) })
}

func reads(v value) map[string]*api.Read {
	all := map[string]*api.Read{}
	if !v.isSection() { // Names alone have all the defaults.
		for _, name := range v.texts() {
			all[name] = &api.Read{}
		}
		return all
	}
	for name, entry := range v.entries() {
		if all[name] = (&api.Read{}); !entry.isNull() {
			entry.fields(readFields(all[name]))
		}
	}
	return all
}

func reload(r *api.Read) func(value) {
	return func(v value) {
		switch text := v.text(); {
		case text == "restart":
		case text == "watch":
			r.Reload = api.Read_RELOAD_WATCH
		case strings.HasPrefix(text, "/"):
			r.Reload, r.RequestPath = api.Read_RELOAD_REQUEST, text
		default:
			r.Reload, r.Signal = api.Read_RELOAD_SIGNAL, text
		}
	}
}

// writeDataService writes a member of a family as a declaration with that one value.
func writeDataService(s *api.Service) *yaml.Node {
	readers, f := s.Run.ProtoReflect().Descriptor().Fields().ByName("readers"), s.Family
	declared := proto.CloneOf(s)
	declared.Run = nil
	if src := declared.Source; src.GetBuildCommand() == fleet.NothingToBuild {
		if src.BuildCommand = ""; f != nil {
			src.Output = path.Dir(src.Output)
		}
	}
	if f != nil {
		declared.Name = f.Name
		delete(declared.GetHosts().GetLabels(), f.Label)
	}
	file := outline{writeMessage(declared.ProtoReflect())}
	file.put("readers", writeField(readers, s.Run.ProtoReflect().Get(readers)))
	if f != nil {
		file.put("for_each", inline(f.Label, quoted(f.Value)))
	}
	return file.Node
}

func writeReload(section outline, r *api.Read) {
	if how := map[api.Read_Reload]string{api.Read_RELOAD_SIGNAL: r.Signal, api.Read_RELOAD_REQUEST: r.RequestPath, api.Read_RELOAD_WATCH: "watch"}[r.Reload]; how != "" {
		section.put("reload", quoted(how))
	}
}
