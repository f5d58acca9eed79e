package cli

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func eachCommand(c *cobra.Command, visit func(*cobra.Command)) {
	for _, child := range c.Commands() {
		visit(child)
		eachCommand(child, visit)
	}
}

// refusalOf returns why a command line is refused, or "" if its command would have run.
func refusalOf(line ...string) string {
	root := new(app).commandFor(line)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	eachCommand(root, func(c *cobra.Command) { c.RunE = func(*cobra.Command, []string) error { return nil } })
	if err := root.Execute(); err != nil {
		return err.Error()
	}
	return ""
}

func TestEveryCommandRefusesEmptyAndRepeatedValues(t *testing.T) {
	twoValues := map[string][2]string{"bool": {"true", "false"}, "duration": {"1s", "2s"}, "size": {"1GB", "2GB"}, "stringToString": {"a=1", "a=2"}}
	tried := 0
	expect := func(want string, line ...string) {
		tried++
		if got := refusalOf(line...); !strings.Contains(got, want) {
			t.Errorf("%q gets %q, want %q", line, got, want)
		}
	}
	eachCommand(Commands(), func(c *cobra.Command) {
		path, args := strings.Fields(c.CommandPath())[1:], strings.Fields(c.Use)[1:]
		line := slices.Clip(slices.Concat(path, args))
		for _, empty := range []string{"", " "} {
			for i := range args {
				expect("is empty", slices.Concat(path, args[:i], []string{empty}, args[i+1:])...)
			}
		}
		c.InheritedFlags() // This adds them to the command's own.
		c.Flags().VisitAll(func(f *pflag.Flag) {
			flag := "--" + f.Name
			expect(flag, append(line, flag+"=")...)
			expect(flag, append(line, flag+"= ")...)
			if _, isList := f.Value.(pflag.SliceValue); !isList && !(c.GroupID == nodeGroup && slices.Contains(setByUnits, f.Name)) {
				values, special := twoValues[f.Value.Type()]
				if !special {
					values = [2]string{"1", "2"}
				}
				expect("takes one value", append(line, flag+"="+values[0], flag+"="+values[1])...)
			}
		})
	})
	if tried < 500 {
		t.Errorf("only %d command lines were tried", tried)
	}
}

func TestValuesThatWouldBeTakenForNoneAreRefused(t *testing.T) {
	for line, want := range map[string]string{
		"where abcd --wait 0s":                             "at least 1ms",
		"where abcd --wait -5s":                            "negative",
		"where abcd -s api --service web":                  "takes one value",
		"apply f --if-version 4294967297":                  "out of range",
		"apply f --if-version -1":                          "negative",
		"token create --role view --ttl 5us":               "at least 1ms",
		"token create --role view --service a,":            "empty",
		"token create --role view --service a\nb":          "several lines",
		"token create --role view --service a --service b": "",
		"status --json --json":                             "",
		"upgrade f --bake 0s":                              "",
		"agent --identity a --data a --data b":             "",
		"agent --data a --label a=1 --label b=2":           "",
		"agent --data a --label a=1,a=2":                   "takes one value",
		"__complete context ":                              "",
	} {
		if got := refusalOf(strings.Split(line, " ")...); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%q gets %q, want %q", line, got, want)
		}
	}
}

func TestAnEmptyIdentityVariableDoesNotMeanTheCurrentContext(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	if err := makeCurrent("production", "/keys"); err != nil {
		t.Fatal(err)
	}
	t.Setenv(identityEnv, "")
	if dir, err := new(app).findIdentity(); err == nil {
		t.Errorf("the credentials in %s are used", dir)
	}
}

func TestLoginPutsCredentialsWhereCommandsLookForThem(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv(identityEnv, "/private")
	if dir, _, err := (&login{app: new(app)}).chooseFolder(); dir != "/private" {
		t.Errorf("they go to %q (%v)", dir, err)
	}
}

func TestALabelFlagHasOneLabel(t *testing.T) {
	for _, pair := range []string{"tier=web,region=us-east", "tier=", "=web", "tier=web,", "tier=web, db"} {
		if s, err := parseSelector([]string{pair}); err == nil {
			t.Errorf("%q is read as %v", pair, s)
		}
	}
}
