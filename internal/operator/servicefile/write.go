package servicefile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file writes a service as a file. A field is written under its own name, and in the usual form for its type:
//
//	name_ms: a duration   name_bytes: a size   name_secret: {secret: NAME}   an enum: its value, in lower case with hyphens
//
// So most new keys need nothing here. irregular.go has the others, and a test tries every field of api.Service.

// Write returns the file that describes a service. It states the defaults too.
func Write(service *api.Service) ([]byte, error) {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(writeService(service)), encoder.Close())
	return text.Bytes(), err
}

// CheckReadsBack says why to apply a file would refuse it, or would change a service. One that an earlier version has stored may not pass
// today's checks.
func CheckReadsBack(text []byte, service *api.Service) error {
	read, err := ParseAll("the file", text)
	if err != nil {
		return err
	}
	want := proto.CloneOf(service)
	want.Run = fleet.WithoutVersions(want.Run)
	fleet.FillDefaults(want)
	if changed := ChangedSections(want, read[0]); len(changed) > 0 {
		return fmt.Errorf("it would change %s: this program may be older than the controllers", strings.Join(changed, ", "))
	}
	return nil
}

// An outline is a section that is being written.
type outline struct{ *yaml.Node }

func newOutline() outline { return outline{&yaml.Node{Kind: yaml.MappingNode}} }

// put adds a key. One with dots goes into sections, which are made as they are needed.
func (o outline) put(path string, value *yaml.Node) {
	key, rest, nested := strings.Cut(path, ".")
	if !nested {
		o.putAsIs(key, value)
		return
	}
	if o.get(key) == nil {
		o.putAsIs(key, newOutline().Node)
	}
	outline{o.get(key)}.put(rest, value)
}

func (o outline) putAsIs(key string, value *yaml.Node) {
	for i := 0; i < len(o.Content); i += 2 {
		if o.Content[i].Value == key {
			o.Content[i+1] = value
			return
		}
	}
	o.Content = append(o.Content, quoted(key), value)
}

func (o outline) get(key string) *yaml.Node {
	for pair := range slices.Chunk(o.Content, 2) {
		if pair[0].Value == key {
			return pair[1]
		}
	}
	return nil
}

func plain(value any) *yaml.Node { return &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(value)} }

// harmless matches the texts that mean the same without quotes, or that the library knows to quote.
var harmless = regexp.MustCompile(`^[\w./$][ -~]*$`)

func quoted(text string) *yaml.Node {
	node := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: text}
	if !harmless.MatchString(text) {
		node.Style = yaml.DoubleQuotedStyle
	}
	return node
}

func inline(key string, value *yaml.Node) *yaml.Node {
	return &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle, Content: []*yaml.Node{quoted(key), value}}
}

func listOf(items []*yaml.Node) *yaml.Node {
	list := &yaml.Node{Kind: yaml.SequenceNode, Content: items}
	if len(items) == 0 || items[0].Kind == yaml.ScalarNode {
		list.Style = yaml.FlowStyle
	}
	return list
}

func writeMessage(m protoreflect.Message) *yaml.Node {
	if node := writeAsOneValue(m.Interface()); node != nil {
		return node
	}
	section, fields := newOutline(), m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		name := string(field.FullName().Parent().Name()) + "." + string(field.Name())
		if key, isRenamed := renamed[name]; m.Has(field) && (key != "" || !isRenamed) {
			section.put(cmp.Or(key, usualKey(field)), writeField(field, m.Get(field)))
		}
	}
	writeIrregular(section, m.Interface())
	return section.Node
}

var unitSuffix = regexp.MustCompile(`_(ms|bytes|secret)$`)

func usualKey(field protoreflect.FieldDescriptor) string {
	return unitSuffix.ReplaceAllString(string(field.Name()), "")
}

func writeField(field protoreflect.FieldDescriptor, v protoreflect.Value) *yaml.Node {
	switch {
	case field.IsMap():
		entries, section := map[string]protoreflect.Value{}, newOutline()
		for key, entry := range v.Map().Range {
			entries[key.String()] = entry
		}
		for _, key := range slices.Sorted(maps.Keys(entries)) {
			section.Content = append(section.Content, quoted(key), writeValue(field.MapValue(), entries[key]))
		}
		return section.Node
	case field.IsList():
		var items []*yaml.Node
		for i := range v.List().Len() {
			items = append(items, writeValue(field, v.List().Get(i)))
		}
		return listOf(items)
	}
	return writeValue(field, v)
}

func writeValue(field protoreflect.FieldDescriptor, v protoreflect.Value) *yaml.Node {
	switch unit := unitSuffix.FindString(string(field.Name())); {
	case field.Message() != nil:
		return writeMessage(v.Message())
	case field.Enum() != nil:
		return plain(enumWord(field.Enum(), v.Enum()))
	case field.Kind() == protoreflect.StringKind && unit == "_secret":
		return inline("secret", quoted(v.String()))
	case field.Kind() == protoreflect.StringKind:
		return quoted(v.String())
	case field.Kind() == protoreflect.DoubleKind:
		return plain(decimal(v.Float()))
	case unit == "_ms":
		return plain(duration(v.Int()))
	case unit == "_bytes":
		return plain(exactSize(v.Int()))
	}
	return plain(v.Interface())
}

var wordBoundary = regexp.MustCompile(`([a-z])([A-Z])`)

func enumWord(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	value := enum.Values().ByNumber(number)
	if value == nil { // The controllers are newer.
		return fmt.Sprint(number)
	}
	prefix := strings.ToUpper(wordBoundary.ReplaceAllString(string(enum.Name()), "${1}_$2")) + "_"
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(string(value.Name()), prefix)), "_", "-")
}

func decimal(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }

var idleUnits = regexp.MustCompile(`([hm])0[ms](0s)?$`)

func duration(ms int64) string { return idleUnits.ReplaceAllString(fleet.Millis(ms).String(), "$1") }

// exactSize uses the largest unit that divides a size. Failing that, a fraction of a power of two is exact too.
func exactSize(n int64) string {
	for _, unit := range []string{"TiB", "TB", "GiB", "GB", "MiB", "MB", "KiB", "KB"} {
		if text := fmt.Sprint(n/ParseSize("1"+unit), unit); ParseSize(text) == n {
			return text
		}
	}
	for _, unit := range []string{"KiB", "MiB", "GiB"} {
		if text := decimal(float64(n)/float64(ParseSize("1"+unit))) + unit; ParseSize(text) == n {
			return text
		}
	}
	return decimal(float64(n)/(1<<40)) + "TiB"
}
