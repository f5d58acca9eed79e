package servicefile

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// Parse reads a file that has one service.
func Parse(filename string, text []byte) (*api.Service, error) {
	services, err := ParseAll(filename, text)
	if err != nil {
		return nil, err
	} else if len(services) != 1 {
		return nil, fmt.Errorf("%d services", len(services))
	}
	return services[0], nil
}

const web = "name: web\nrun:\n  command: ./web\n  listen: :80\n  env:\n    GREETING: héllo\n"

func TestFormsOfOneFileMeanTheSame(t *testing.T) {
	want, err := Parse("f", []byte(web))
	if err != nil {
		t.Fatal(err)
	}
	littleEndian, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(web)
	bigEndian, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(web)
	for _, text := range []string{
		littleEndian, bigEndian,
		"---\n# From a template.\n---\n" + web + "---\n---\n...\n",
		"%YAML 1.2\n---\n" + web, "%YAML 1.1\n---\n" + web,
		"# A no-break\u00a0space.\n" + web,
		strings.Replace(web, "GREETING", "&first GREETING", 1),
		strings.Replace(web, "héllo", "!!str héllo", 1),
		"x-word: &word héllo\n" + strings.Replace(web, "héllo", "*word", 1),
		"x-a: &a {command: ./web, listen: :81}\nx-b: &b {command: ./b, env: {GREETING: héllo}}\nname: web\nrun: {listen: :80, <<: [*a, *b]}",
		"x-a: &a {listen: :80}\nx-b: &b {<<: *a, command: ./web}\nname: web\nrun: {<<: *b, env: {GREETING: héllo}}",
		"{\n\t\"name\": \"web\", \"run\": {\"command\": \".\\/web\", \"listen\": \":80\", \"env\": {\"GREETING\": \"h\\u00e9llo\"}}\n}",
	} {
		if got, err := Parse("f", []byte(text)); err != nil || !proto.Equal(got, want) {
			t.Errorf("%q gives {%v}, and the error %v", text, got, err)
		}
	}
}

func TestAFileMayHaveSeveralServices(t *testing.T) {
	for _, text := range []string{
		web + "---\n# This part is switched off.\n---\n" + strings.Replace(web, "web", "api", 1),
		"- &web {name: web, run: {command: ./web}}\n- {<<: *web, name: api}",
	} {
		s, err := ParseAll("f", []byte(text))
		if err != nil || len(s) != 2 || s[0].Name != "web" || s[1].Name != "api" || !proto.Equal(s[0].Run, s[1].Run) {
			t.Errorf("%q gives %v, %v", text, s, err)
		}
	}
	if s, err := ParseAll("f", []byte(web+"---\nname: api\n")); s != nil || err == nil || !strings.HasPrefix(err.Error(), "f:8: run.command is missing") {
		t.Errorf("a mistake in the second service gives %v, %v", s, err)
	}
}

func TestAFormThatIsRefusedHasItsCauseNamed(t *testing.T) {
	bomb := "x-0: &a0 [x, x, x, x, x, x, x, x]\n"
	for i := range 40 {
		bomb += fmt.Sprintf("x-%d: &a%[1]d [%s]\n", i+1, strings.Repeat(fmt.Sprintf("*a%d, ", i), 8))
	}
	for text, want := range map[string]string{
		web + "    \u00a0OTHER: x\n":                     `f:7: "\u00a0OTHER" has a no-break space`,
		web + "    OTHER:\u00a0x\n    LAST: y\n":         "f:7: this line has a no-break space",
		web + "\u00a0\u00a0user: x\n":                    "f:7: \"\\u00a0\\u00a0user\" has a no-break space",
		web + "    OTHER: x\u00a0# why\n":                "has a no-break space",
		web + "    OTHER\u200b: x\n":                     "invisible space (U+200B)",
		strings.Replace(web, "name: ", "name:\u00a0", 1): "f:1: this line has a no-break space",
		web + "# caf\xe9\n":                              "f:7: this line is not UTF-8 text: save the file as UTF-8",
		"n\x00a\x00m\x00e\x00":                           "save the file as UTF-8",
		web + "    OTHER: 'a\u2028 b'\n":                 `f:7: this line has the line separator "\u2028"`,
		"%YAML 2.0\n---\n" + web:                         "f:1: this is not YAML: the %YAML directive",
		web + "    FILES: *.py\n":                        "put a value that starts with * in quotes",
		web + "    OTHER: !secret x\n":                   "f:7: !secret is a YAML tag",
		web + "    OTHER: ! grep x\n":                    "f:7: ! is a YAML tag",
		web + "    OTHER: {{ other }}\n":                 "f:7: a key must be a single value",
		web + "    <<: x\n":                              "f:7: << must be a section",
		web + "x-loop: &loop [*loop]\n":                  "f:7: the alias *loop is inside its own anchor",
		"name:\u00a0web\n\n# Why.\nrun: {command: x}":    "f:1: this line has a no-break space",
		"```yaml\n" + web + "```\n":                      "f:1: this is not YAML: \"```yaml\" has something that starts with `",
		"run: {command: x}":                              "f:1: name is missing",
		web + web:                                        "put --- before it",
		web + "---\nname: [":                             "this is not YAML",
		web + bomb:                                       "with its aliases written out, the file is larger than",
		web + "x-deep: " + strings.Repeat("[", 100_000):  "this is not YAML",
	} {
		if _, err := ParseAll("f", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.200q\ngave %.300v\nwant %s", text, err, want)
		}
	}
}

func TestTextStaysText(t *testing.T) {
	s, err := Parse("f", []byte(web+"    A: TRUE\n    B: 'a\u00a0b'\n    C: 2026-01-02\n    D: 0x10\n    E: |\n      %YAML 1.2\n    F: <<\n"+
		"stages: [{name: a, hosts: {rack: r}}, {name: b, approval: TRUE}]\n"))
	want := map[string]string{"GREETING": "héllo", "A": "TRUE", "B": "a\u00a0b", "C": "2026-01-02", "D": "0x10", "E": "%YAML 1.2\n", "F": "<<"}
	if err != nil || !maps.Equal(s.Run.Env, want) || !s.Stages[1].Approval {
		t.Errorf("got {%v}, %v", s, err)
	}
}

func TestAHugeMistakeGetsAShortMessage(t *testing.T) {
	long := strings.Repeat("k", 100_000)
	if _, err := Parse("f", []byte(web+"  ? "+long+"\n  : x\n  drain: "+long)); err == nil || len(err.Error()) > 2000 {
		t.Errorf("%.300v", err)
	}
}
