package servicefile

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
)

// notInFiles has the fields that only the controllers fill in, and one that no single key sets. data_test.go tries that.
var notInFiles = []string{"Service.family", "SecretRef.version", "SecretRef.id"}

// samples has values for the fields that a file cannot give any value of their type.
var samples = map[string]any{
	"Forge.kind": "gitea", "Forge.auto_merge": "squash", "Run.stop_signal": "SIGINT", "Run.proxy_protocol": uint32(2), "Window.days": uint32(3),
}

// complete adds what a file cannot leave out beside a field that has been set, or what stating it sets too.
func complete(m proto.Message) {
	switch m := m.(type) {
	case *api.Service:
		if m.Policy == nil {
			m.Policy = &api.Policy{}
		}
		if m.Run == nil && (m.StartFirstStated || m.DrainsForever) {
			m.Run = &api.Run{}
		}
	case *api.Run:
		if m.DrainStated || m.DrainMs != 0 {
			m.DrainStated, m.DrainMs = true, 90_000
		}
		if m.StopSignalStated || m.StopSignal != "" {
			m.StopSignalStated, m.StopSignal = true, "SIGINT"
		}
	case *api.Read:
		if m.Reload == api.Read_RELOAD_SIGNAL || m.Signal != "" {
			m.Reload, m.Signal = api.Read_RELOAD_SIGNAL, "SIGHUP"
		} else if m.Reload == api.Read_RELOAD_REQUEST || m.RequestPath != "" {
			m.Reload, m.RequestPath = api.Read_RELOAD_REQUEST, "/reload"
		}
	case *api.SecretRef:
		m.Name = "db"
	}
}

// variants returns, by its path, a message for each field under a type and each value of an enum. It has only that field set.
func variants(of protoreflect.Message) map[string]protoreflect.Message {
	all, fields := map[string]protoreflect.Message{}, of.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		name := fmt.Sprint(of.Descriptor().Name(), ".", field.Name())
		if slices.Contains(notInFiles, name) {
			continue
		}
		for path, value := range valuesFor(of, field, name) {
			m := of.New()
			switch {
			case field.IsMap():
				m.Mutable(field).Map().Set(protoreflect.ValueOfString("a.key").MapKey(), value)
			case field.IsList():
				m.Mutable(field).List().Append(value)
			default:
				m.Set(field, value)
			}
			complete(m.Interface())
			all[name+path] = m
		}
	}
	return all
}

func valuesFor(of protoreflect.Message, field protoreflect.FieldDescriptor, name string) map[string]protoreflect.Value {
	zero := of.NewField(field)
	if field.IsMap() {
		zero, field = zero.Map().NewValue(), field.MapValue()
	} else if field.IsList() {
		zero = zero.List().NewElement()
	}
	values := map[string]protoreflect.Value{}
	switch {
	case samples[name] != nil:
		values[""] = protoreflect.ValueOf(samples[name])
	case field.Message() != nil:
		for path, m := range variants(zero.Message()) {
			values["/"+path] = protoreflect.ValueOfMessage(m)
		}
		if field.Message().Fields().Len() == 0 {
			values[""] = zero
		}
	case field.Enum() != nil:
		for i := 1; i < field.Enum().Values().Len(); i++ {
			value := field.Enum().Values().Get(i)
			values["="+string(value.Name())] = protoreflect.ValueOfEnum(value.Number())
		}
	default:
		byKind := map[protoreflect.Kind]any{
			protoreflect.StringKind: "text", protoreflect.BoolKind: true, protoreflect.DoubleKind: 12.5, protoreflect.Int64Kind: int64(90_001), protoreflect.Uint32Kind: uint32(77),
		}
		values[""] = protoreflect.ValueOf(byKind[field.Kind()])
	}
	return values
}

// wantReadBack reads a service's file with the tables of keys alone, so the service need not be complete.
func wantReadBack(t *testing.T, what string, want *api.Service) {
	t.Helper()
	text, err := Write(want)
	if err != nil {
		t.Fatal(what, err)
	}
	r, got := &reader{lines: map[string]int{}}, &api.Service{Policy: &api.Policy{}}
	for _, document := range r.documents(text) {
		document.fields(serviceFields(got))
	}
	if err := r.errorIn("the file"); err != nil || !proto.Equal(got, want) {
		t.Errorf("%s is not read back: see irregular.go.\nwrote: %v\n%sread: %v\n%v", what, want, text, got, err)
	}
}

func TestEveryFieldOfAServiceIsReadBackAsItWasWritten(t *testing.T) {
	all := variants(new(api.Service).ProtoReflect())
	for path, service := range all {
		wantReadBack(t, path, service.Interface().(*api.Service))
	}
	if len(all) < 120 {
		t.Errorf("only %d fields were tried", len(all))
	}
}

func TestEveryExampleIsReadBackAsItWasWritten(t *testing.T) {
	tried := 0
	filepath.WalkDir("../../../examples", func(path string, _ fs.DirEntry, _ error) error {
		if !strings.HasSuffix(path, ".yaml") {
			return nil
		}
		original, _ := os.ReadFile(path)
		services, _ := ParseAll(path, original) // Not every file is a service's.
		for _, service := range services {
			tried++
			if text, err := Write(service); err != nil || CheckReadsBack(text, service) != nil {
				t.Errorf("%s: %v, %v\n%s", path, err, CheckReadsBack(text, service), text)
			}
		}
		return nil
	})
	if tried < 3 {
		t.Errorf("only %d services were tried", tried)
	}
}

func FuzzTextsAndNumbersAreReadBack(f *testing.F) {
	for i, text := range []string{
		"", " ", "a ", "007", "1.10", "null", "~", "True", "<<", "&a", "*a", "!a", "a: b", "a #b", "a, b", "a]", "- a", "---", "...", "$A", "'", `"`, `\`, "a\nb\n", "\t",
		"a\u00a0b", "a\u2028b", "\u0085", "\ufeff", "\x01", "é", "2030-01-31", strings.Repeat("a word ", 100),
	} {
		f.Add(text, int64(1)<<(10+i)+int64(i%3))
	}
	f.Fuzz(func(t *testing.T, text string, n int64) {
		if text != strings.ToValidUTF8(text, "") || strings.Contains(text, "\x00") || n < 1024 || n > 1<<43 {
			t.Skip()
		}
		run := &api.Run{Command: []string{text}, Env: map[string]string{"A": text}, Limits: &api.Resources{MemoryBytes: n}}
		if text != "" && !strings.Contains(text, "=") {
			run.Env[text] = "a"
		}
		wantReadBack(t, fmt.Sprintf("%q", text), &api.Service{Run: run, Policy: &api.Policy{BakeMs: n / 1000 * 1000}})
	})
}
