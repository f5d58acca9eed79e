package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// nodeGroup has the commands that start a role.
const nodeGroup = "Run a node:"

// setByUnits are the flags that the packages' units give to a role, and that a later one in their $FLAGS replaces.
var setByUnits = []string{"identity", "data", "build-user"}

// checkCommandLine refuses what a command would take for something else. Commands read an empty or zero value as a flag that was
// left out, which mostly means "all" or "the usual one", and a script gives such a value when one of its variables is not set.
// Line is the whole command line, and args are its words that are no flags.
func checkCommandLine(c *cobra.Command, line, args []string) error {
	if c.DisableFlagParsing { // A shell asks for completions with an empty word.
		return nil
	}
	if i := slices.IndexFunc(args, isBlank); i >= 0 {
		return fmt.Errorf("argument %d is empty: is a variable not set?", i+1)
	}
	given := map[string]string{}
	once := func(what, value string) error {
		if earlier, repeated := given[what]; repeated && earlier != value {
			return fmt.Errorf("--%s takes one value, and was given several", what)
		}
		given[what] = value
		return nil
	}
	flags := pflag.NewFlagSet(c.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(c.Flags())
	return flags.ParseAll(line, func(flag *pflag.Flag, value string) error {
		if err := checkFlagValue(flag, value); err != nil {
			return err
		}
		if _, isList := flag.Value.(pflag.SliceValue); isList || c.GroupID == nodeGroup && slices.Contains(setByUnits, flag.Name) {
			return nil
		}
		if flag.Value.Type() != "stringToString" {
			return once(flag.Name, value)
		}
		for pair := range strings.SplitSeq(value, ",") {
			key, value, _ := strings.Cut(pair, "=")
			if err := once(flag.Name+" "+key, value); err != nil {
				return err
			}
		}
		return nil
	})
}

func checkFlagValue(flag *pflag.Flag, value string) error {
	kind := flag.Value.Type()
	switch {
	case isBlank(value), kind == "stringSlice" && slices.ContainsFunc(strings.Split(value, ","), isBlank):
		return fmt.Errorf("--%s has an empty value: give it one, or leave the flag out", flag.Name)
	case (kind == "stringSlice" || kind == "stringToString") && strings.ContainsAny(value, "\r\n"): // Only the first line would be read.
		return fmt.Errorf("--%s has several lines: repeat the flag for each value", flag.Name)
	case slices.Contains([]string{"int", "int32", "int64", "duration"}, kind) && strings.HasPrefix(value, "-"):
		return fmt.Errorf("--%s cannot be negative", flag.Name)
	case kind == "duration" && flag.Name != "bake": // A bake of zero is taken at its word.
		if d, _ := time.ParseDuration(value); d < time.Millisecond {
			return fmt.Errorf("--%s must be at least 1ms", flag.Name)
		}
	}
	return nil
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }
