package internal

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"mvdan.cc/sh/v3/syntax"

	"github.com/fleetwave/fleetwave/internal/operator/cli"
	"github.com/fleetwave/fleetwave/internal/operator/servicefile"
)

// This file holds the manual's examples to the product. Each goes through the real parser, and each command that they show
// must be one that some test gives to real processes.

// playedPages have sh blocks, which deploy/docs_test.go runs word for word.
var playedPages = []string{"docs/GUIDE.md", "docs/WALKTHROUGH.md", "docs/API.md"}

// manualPages leaves out the reference, which is generated from the parsers.
func manualPages(t *testing.T) []string {
	return slices.DeleteFunc(glob(t, "README.md", "examples/README.md", "docs/*.md"), func(name string) bool { return name == "docs/REFERENCE.md" })
}

var fencedBlock = regexp.MustCompile("(?ms)^( *)```(\\w*)\n(.*?)^ *```$")

// blocks returns a page's fenced blocks in one language, without the indentation of a list that they are in.
func blocks(page, language string) (found []string) {
	for _, match := range fencedBlock.FindAllStringSubmatch(page, -1) {
		if match[2] == language {
			found = append(found, regexp.MustCompile("(?m)^"+match[1]).ReplaceAllString(match[3], ""))
		}
	}
	return found
}

// shellExamples returns the shell code in a page's blocks that has a fleetwave command.
func shellExamples(page string) []string {
	examples := blocks(page, "sh")
	for _, session := range blocks(page, "console") {
		examples = append(examples, captures(`(?m)^\w*[$#] +((?:.*\\\n)*.*)`, session)...)
	}
	for _, pipeline := range blocks(page, "yaml") {
		examples = append(examples, captures(`(?m)^ *- ((?:.* )?fleetwave .*)`, pipeline)...)
	}
	examples = append(examples, captures(`(?m)^    +((?:.*\\\n)*[^\x60\n]*)$`, fencedBlock.ReplaceAllString(page, ""))...)
	return slices.DeleteFunc(examples, func(code string) bool { return !regexp.MustCompile(`(^|[\s(/])fleetwave [a-z]`).MatchString(code) })
}

// commandLines returns the arguments of each fleetwave command in some shell code. Whatever the shell would expand becomes "1".
func commandLines(t *testing.T, code string) (lines [][]string) {
	file, err := syntax.NewParser().Parse(strings.NewReader(code), "")
	if err != nil {
		t.Errorf("%s: %v", code, err)
		return nil
	}
	for node := range syntax.Preorder(file) {
		call, ok := node.(*syntax.CallExpr)
		if !ok || len(call.Args) < 2 || strings.TrimPrefix(call.Args[0].Lit(), "bin/") != "fleetwave" {
			continue
		}
		if call.Args[1].Lit() == "" { // The guide starts each role through one shell function.
			continue
		}
		var line []string
		for _, word := range call.Args[1:] {
			line = append(line, textOf(word.Parts))
		}
		lines = append(lines, line)
	}
	return lines
}

func textOf(parts []syntax.WordPart) (text string) {
	for _, part := range parts {
		switch part := part.(type) {
		case *syntax.Lit:
			text += part.Value
		case *syntax.SglQuoted:
			text += part.Value
		case *syntax.DblQuoted:
			text += textOf(part.Parts)
		default:
			text += "1"
		}
	}
	return text
}

// A use is a command, such as "hosts drain", or a command with one of its flags, such as "hosts drain --wait".
type use = string

// usesIn reads words that may be only a part of a command line. It returns nothing if they name no command.
func usesIn(root *cobra.Command, words []string) (uses []use, unknownFlags []string) {
	c, _, _ := root.Find(words)
	if c == root {
		return nil, nil
	}
	name := strings.TrimPrefix(c.CommandPath(), "fleetwave ")
	uses = []use{name}
	for _, word := range words {
		if word == "--" {
			break
		}
		var flag *pflag.Flag
		switch word, _, _ = strings.Cut(word, "="); {
		case word == "--help" || !regexp.MustCompile(`^(-[a-z]|--[a-z-]+)$`).MatchString(word):
			continue
		case root.PersistentFlags().Lookup(word[2:]) != nil:
			continue
		case len(word) == 2:
			flag = c.Flags().ShorthandLookup(word[1:])
		default:
			flag = c.Flags().Lookup(word[2:])
		}
		if flag == nil {
			unknownFlags = append(unknownFlags, word)
		} else {
			uses = append(uses, name+" --"+flag.Name)
		}
	}
	return uses, unknownFlags
}

// mentions calls each with the words of every piece of code within a page's sentences, and says whether it began with "fleetwave".
// The shell's own `set -e` is left out.
func mentions(page string, each func(words []string, isFleetwave bool)) {
	for _, span := range captures("`([^`\n]+)`", fencedBlock.ReplaceAllString(page, "")) {
		rest, isFleetwave := strings.CutPrefix(span, "fleetwave ")
		if words := strings.Fields(rest); isFleetwave || len(words) > 1 && !strings.HasPrefix(span, "set -e") {
			each(words, isFleetwave)
		}
	}
}

func TestTheManualsCommandLinesParse(t *testing.T) {
	root, count := cli.Commands(), 0
	for _, name := range manualPages(t) {
		page := readFile(t, name)
		if len(blocks(page, "sh")) > 0 != slices.Contains(playedPages, name) {
			t.Errorf("%s: sh blocks are for the pages that a test plays, and other examples go in console blocks", name)
		}
		for _, example := range shellExamples(page) {
			for _, line := range commandLines(t, example) {
				count++
				if err := cli.CheckLine(line); err != nil {
					t.Errorf("%s has `fleetwave %s`: %v", name, strings.Join(line, " "), err)
				}
			}
		}
		// A sentence may leave arguments out, or have a placeholder in capitals for the command.
		mentions(page, func(words []string, isFleetwave bool) {
			uses, unknownFlags := usesIn(root, words)
			isGeneric := words[0] == "help" || words[0] == strings.ToUpper(words[0])
			if len(unknownFlags) > 0 || isFleetwave && uses == nil && !isGeneric {
				t.Errorf("%s has `%s`, with a command or a flag that does not exist", name, strings.Join(words, " "))
			}
		})
	}
	if t.Logf("parsed %d command lines", count); count < 100 {
		t.Error("most examples were not found")
	}
}

// shownUses returns each use in the manual, with a page that has it.
func shownUses(t *testing.T, root *cobra.Command) map[use]string {
	shown := map[use]string{}
	for _, name := range manualPages(t) {
		add := func(words []string, _ bool) {
			uses, _ := usesIn(root, words)
			for _, u := range uses {
				shown[u] = name
			}
		}
		page := readFile(t, name)
		mentions(page, add)
		for _, example := range shellExamples(page) {
			for _, line := range commandLines(t, example) {
				add(line, true)
			}
		}
	}
	return shown
}

// scriptedUses returns the uses in the played pages and in the scripts of cmd/fleetwave, but for lines that expect a refusal.
func scriptedUses(t *testing.T, root *cobra.Command) map[use]bool {
	var lines [][]string
	for _, name := range playedPages {
		lines = append(lines, commandLines(t, strings.Join(blocks(readFile(t, name), "sh"), ""))...)
	}
	for _, name := range glob(t, "cmd/fleetwave/testdata/*.txtar", "cmd/fleetwave/testdata/released/upgrade.txtar") {
		script, _, _ := strings.Cut(readFile(t, name), "\n-- ")
		for line := range strings.Lines(script) {
			before, arguments, found := strings.Cut(" "+line, " fleetwave ")
			if found && !regexp.MustCompile(`^ (#|exits [24]|!$|! exec|std(out|err))`).MatchString(before) {
				lines = append(lines, strings.Fields(arguments))
			}
		}
	}
	scripted := map[use]bool{}
	for _, line := range lines {
		uses, _ := usesIn(root, line)
		for _, u := range uses {
			scripted[u] = true
		}
	}
	return scripted
}

// runElsewhere has the uses that need more than a script has, such as root or an identity provider, with the test file that runs each.
var runElsewhere = map[use]string{
	"access apply":            "examples/signin_test.go",
	"access apply --sign-out": "internal/operator/web/shared_test.go",
	"approve --commit":        "examples/stages_test.go",
	"dashboard":               "internal/operator/web/realfleet_test.go",
	"dashboard serve":         "internal/operator/web/company_test.go",
	"dns":                     "cmd/fleetwave/balancer_test.go",
	"login --fleet":           "examples/signin_test.go",
	"ship --image":            "examples/container_test.go",
}

func TestEveryCommandInTheManualIsRunOnRealProcesses(t *testing.T) {
	root := cli.Commands()
	shown, scripted := shownUses(t, root), scriptedUses(t, root)
	for _, u := range slices.Sorted(maps.Keys(shown)) {
		if !scripted[u] && runElsewhere[u] == "" {
			t.Errorf("%s shows `%s`, which no script runs: add it to one in cmd/fleetwave/testdata", shown[u], u)
		}
	}
	for u, file := range runElsewhere {
		for word := range strings.FieldsSeq(u) {
			if !strings.Contains(readFile(t, file), word) {
				t.Errorf("%s no longer runs `%s`", file, u)
			}
		}
	}
	t.Logf("the manual shows %d commands and flags", len(shown))
}

// restOfAService completes an example that shows only a few keys.
const restOfAService = `
name: example
source: {repository: "https://github.com/corvane/search.git", build: make, output: out}
hosts: {}
run: {command: ./server, listen: ":8080", health: {http: /healthz}}
`

// overlay adds to a section the keys that it lacks, and does the same in the sections below it.
func overlay(section, rest map[string]any) {
	for key, value := range rest {
		inner, isSection := section[key].(map[string]any)
		if innerRest, ok := value.(map[string]any); ok && isSection {
			overlay(inner, innerRest)
		} else if section[key] == nil {
			section[key] = value
		}
	}
}

func checkYAMLExample(text string) error {
	switch has := func(pattern string) bool { return regexp.MustCompile("(?m)" + pattern).MatchString(text) }; {
	case has(`^# \.gitlab-ci\.yml`):
		return yaml.Unmarshal([]byte(text), new(any))
	case has(`^(providers|grants):`):
		_, err := servicefile.ParseAccess("example", []byte(text))
		return err
	case has(`^(name:|- )`):
		_, err := servicefile.ParseAll("example", []byte(text))
		return err
	}
	for excerpt := range strings.SplitSeq(text, "---\n") {
		var service, rest map[string]any
		if err := cmp.Or(yaml.Unmarshal([]byte(excerpt), &service), yaml.Unmarshal([]byte(restOfAService), &rest)); err != nil {
			return err
		}
		overlay(service, rest)
		whole, err := yaml.Marshal(service)
		if err == nil {
			_, err = servicefile.ParseAll("example", whole)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func TestTheManualsFilesParse(t *testing.T) {
	count := 0
	for _, name := range manualPages(t) {
		for _, example := range blocks(readFile(t, name), "yaml") {
			count++
			if err := checkYAMLExample(example); err != nil {
				t.Errorf("%s has\n%s%v", name, example, err)
			}
		}
	}
	if t.Logf("parsed %d files and excerpts", count); count < 30 {
		t.Error("most examples were not found")
	}
}

func TestMistakesInTheManualWouldBeNoticed(t *testing.T) {
	for _, page := range []string{
		"    fleetwave rolback web\n",
		"    fleetwave rollback\n",
		"```console\n$ fleetwave rollback web \\\n    --because why\n```\n",
		"```sh\nx=$(fleetwave try web fix --for ever)\n```\n",
	} {
		lines := commandLines(t, strings.Join(shellExamples(page), "\n"))
		if len(lines) != 1 || cli.CheckLine(lines[0]) == nil {
			t.Errorf("nothing is wrong with %q, in\n%s", lines, page)
		}
	}
	for _, example := range []string{"run: {comand: ./server}", "run: {data: db}", "rollout: {waves: [50]}", "name: web"} {
		if checkYAMLExample(example) == nil {
			t.Errorf("nothing is wrong with %s", example)
		}
	}
}
