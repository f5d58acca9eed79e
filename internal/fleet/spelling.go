package fleet

import (
	"cmp"
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// A spelling says how a service file writes a field. Either part may be zero, for the usual way.
type spelling struct {
	key   string
	value func(protoreflect.Value) string
}

// spellings has the fields under api.Service that a service file writes differently.
var spellings = map[protoreflect.Name]spelling{
	"build_command":            {key: "build"},
	"build_timeout_ms":         {key: "timeout"},
	"comparisons":              {key: "compare"},
	"cpu_millis":               {"cpu", func(v protoreflect.Value) string { return fmt.Sprint(float64(v.Int()) / 1000) }},
	"days":                     {value: func(v protoreflect.Value) string { return DayName(uint32(v.Uint())) }},
	"from_minute":              {"from", spellTimeOfDay},
	"header_secrets":           {key: "headers, from secrets"},
	"http":                     {"front", spellAs("http")},
	"http_path":                {key: "http"},
	"keep_healthy":             {key: "max_unavailable.keep"},
	"max_unavailable_per":      {key: "max_unavailable.per"},
	"max_unavailable_per_rack": {key: "max_unavailable.per_rack"},
	"memory_bytes":             {"memory", spellSize},
	"observe_only":             {"mode", spellAs("observe")},
	"pass_if_missing":          {"if_missing", spellAs("pass")},
	"proxy_protocol":           {value: func(v protoreflect.Value) string { return "v" + v.String() }},
	"to_minute":                {"to", spellTimeOfDay},
	"token_secret":             {"token", func(v protoreflect.Value) string { return "{secret: " + v.String() + "}" }},
	"verify_command":           {key: "verify"},
	"waves_percent":            {key: "waves"},
	"without_tags":             {"tags", spellAs("false")},
}

// keyOf returns a field's key in a service file.
func keyOf(field protoreflect.FieldDescriptor) string {
	return cmp.Or(spellings[field.Name()].key, strings.TrimSuffix(string(field.Name()), "_ms"))
}

// spellAs is for a flag, which is described only when it is set.
func spellAs(text string) func(protoreflect.Value) string {
	return func(protoreflect.Value) string { return text }
}

func spellTimeOfDay(minutes protoreflect.Value) string {
	return fmt.Sprintf("%02d:%02d", minutes.Uint()/60, minutes.Uint()%60)
}

func spellSize(bytes protoreflect.Value) string {
	if bytes.Int()%(1<<20) == 0 {
		return fmt.Sprint(bytes.Int()>>20, "MiB")
	}
	return fmt.Sprint(float64(bytes.Int())/1e6, "MB")
}
