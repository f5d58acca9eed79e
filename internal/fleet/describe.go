package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
)

// DescribeService returns what a service's file says, in words, under keys such as rollout.bake and run.env.DB. It has neither the
// logins in URLs nor the versions of secrets.
func DescribeService(s *api.Service) map[string]string { return filesWords.describeService(s) }

// DescribeForChecksums is DescribeService in the words of version 0.3.0, of which the state has checksums.
func DescribeForChecksums(s *api.Service) map[string]string { return wording{}.describeService(s) }

// A wording gives the key and value of those nested fields that a file states in another way than the API.
type wording map[protoreflect.Name]func(protoreflect.Value) string

var filesWords = wording{
	"memory_bytes":    func(v protoreflect.Value) string { return "memory: " + exactSize(v.Int()) },
	"cpu_millis":      func(v protoreflect.Value) string { return fmt.Sprint("cpu: ", float64(v.Int())/1000) },
	"pass_if_missing": func(protoreflect.Value) string { return "if_missing: pass" },
}

// exactSize rounds nothing away, so that different sizes read differently.
func exactSize(bytes int64) string {
	for _, unit := range []struct {
		name  string
		bytes int64
	}{{"GiB", 1 << 30}, {"GB", 1e9}, {"MB", 1e6}, {"MiB", 1 << 20}} {
		if bytes%unit.bytes == 0 {
			return fmt.Sprint(bytes/unit.bytes, unit.name)
		}
	}
	return strconv.FormatFloat(float64(bytes)/1e6, 'f', -1, 64) + "MB"
}

func (w wording) describeService(s *api.Service) map[string]string {
	s = SpecWithoutLogins(s)
	for _, ref := range SecretRefs(s.Run) {
		ref.Version, ref.Id = 0, ""
	}
	sections := map[string]map[string]string{"source.": w.describeFields(s.Source), "run.": w.describeSettings(s.Run), "rollout.": w.describeFields(s.Policy)}
	if s.StartFirstStated {
		sections["run."]["replace"], s.StartFirstStated = "start-first", false
	}
	if s.DrainsForever {
		sections["run."]["drain"], s.DrainsForever = "forever", false
	}
	if s.Source.GetWithoutTags() {
		delete(sections["source."], "without_tags")
		sections["source."]["tags"] = "false"
	}
	if s.Policy.GetNeverStopFirst() {
		delete(sections["rollout."], "never_stop_first")
		sections["rollout."]["stop_first_on_rollback"] = strconv.FormatBool(s.Policy.StopFirstOnRollback)
	}
	sections["try."], s.Try = w.describeFields(s.Try), nil
	hosts := DescribeSelector(s.Hosts)
	s.Source, s.Run, s.Policy, s.Hosts = nil, nil, nil, nil
	described := w.describeFields(s)
	if hosts != "" {
		described["hosts"] = hosts
	}
	for section, settings := range sections {
		for key, text := range settings {
			described[section+key] = text
		}
	}
	return described
}

// DescribeSettings returns each setting of a run section in words, under the key that ChangedSettings gives it.
func DescribeSettings(run *api.Run) map[string]string { return filesWords.describeSettings(run) }

func (w wording) describeSettings(run *api.Run) map[string]string {
	described := w.describeFields(run)
	for _, variables := range []string{"env", "secrets", "overrides"} {
		delete(described, variables)
	}
	if run.GetDrainStated() {
		described["drain"] += ", stated"
	}
	if run.GetStopSignalStated() {
		described["stop_signal"] += ", stated"
	}
	if run.GetSignalMainFirst() {
		described["stop_signal_to"] = "main"
	}
	for field := range keyOfSetting {
		delete(described, field)
	}
	maps.Copy(described, DescribeVariables(run))
	return described
}

// DifferingKeys returns the keys under which two descriptions differ, in order.
func DifferingKeys(before, after map[string]string) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return before[key] == after[key] })
}

// KeyInFile returns the service file's key for a field of the API.
func KeyInFile(field string) string {
	field = strings.TrimSuffix(field, "_ms")
	return cmp.Or(renamedFields[field], field)
}

var renamedFields = map[string]string{
	"build_command": "build", "verify_command": "verify", "build_timeout": "timeout", "token_secret": "token", "http_path": "http",
	"waves_percent": "waves", "comparisons": "compare", "max_unavailable_per_rack": "max_unavailable.per_rack",
}

func (w wording) describeFields(m proto.Message) map[string]string {
	described := map[string]string{}
	for field, value := range m.ProtoReflect().Range {
		described[KeyInFile(string(field.Name()))] = w.describeField(field, value)
	}
	return described
}

func (w wording) describeField(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	var parts []string
	switch {
	case field.IsMap():
		for key, entry := range value.Map().Range {
			parts = append(parts, key.String()+": "+w.describeValue(field.MapValue(), entry))
		}
		slices.Sort(parts)
		return "{" + strings.Join(parts, ", ") + "}"
	case field.IsList():
		for i := range value.List().Len() {
			parts = append(parts, w.describeValue(field, value.List().Get(i)))
		}
		return "[" + strings.Join(parts, ", ") + "]"
	}
	return w.describeValue(field, value)
}

func (w wording) describeValue(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch {
	case field.Message() != nil:
		var parts []string
		for i, fields := 0, field.Message().Fields(); i < fields.Len(); i++ {
			switch inner := fields.Get(i); {
			case !value.Message().Has(inner):
			case w[inner.Name()] != nil:
				parts = append(parts, w[inner.Name()](value.Message().Get(inner)))
			default:
				parts = append(parts, KeyInFile(string(inner.Name()))+": "+w.describeField(inner, value.Message().Get(inner)))
			}
		}
		return "{" + strings.Join(parts, ", ") + "}"
	case field.Enum() != nil && field.Enum().Values().ByNumber(value.Enum()) != nil:
		_, name, _ := strings.Cut(string(field.Enum().Values().ByNumber(value.Enum()).Name()), "_")
		return strings.ReplaceAll(strings.ToLower(name), "_", "-")
	case strings.HasSuffix(string(field.Name()), "_ms"):
		return Millis(value.Int()).String()
	}
	return value.String()
}
