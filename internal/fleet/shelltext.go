package fleet

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"github.com/fleetwave/fleetwave/api"
)

// A shell has $PORT and $DATA in its environment, so hosts leave them to it. Version 0.3.0 filled them into a shell's text too, even where
// the shell would not, and stored releases rely on that. So hosts still fill those in, and a new file that has one is refused.

var (
	variableReference = regexp.MustCompile(`\$\w+|\$\{\w+\}`)
	shells            = []string{"sh", "bash"}
	commandOption     = regexp.MustCompile(`^-[a-z]*c$`)
)

// Expand replaces $NAME and ${NAME} for the given variables. Any other $ is left alone, because it may be meant for a shell.
func Expand(text string, variables map[string]string) string {
	return variableReference.ReplaceAllStringFunc(text, func(reference string) string {
		if value := variables[strings.Trim(reference, "${}")]; value != "" {
			return value
		}
		return reference
	})
}

// ExpandCommand fills the variables into a command, except where a shell will do that.
func ExpandCommand(args []string, variables map[string]string) (expanded []string) {
	for i, arg := range args {
		if i != 2 || !runsShellText(args) {
			arg = Expand(arg, variables)
		} else {
			for _, quoted := range slices.Backward(quotedParts(arg)) {
				arg = arg[:quoted[0]] + Expand(arg[quoted[0]:quoted[1]], variables) + arg[quoted[1]:]
			}
		}
		expanded = append(expanded, arg)
	}
	return expanded
}

// checkCommand refuses a command in which a variable would not come out as its author means.
func checkCommand(key string, args []string, run *api.Run) error {
	return cmp.Or(checkShellText(key, args, filledInVariables(run)), checkWords(key, args, run))
}

// checkWords refuses a list that names a variable of run.env, which nothing would fill in. A program would take the name for its password.
// An argument that follows -c or has a space may be a script, and is left to whatever runs that.
func checkWords(key string, args []string, run *api.Run) error {
	for i, arg := range args {
		if i > 0 && commandOption.MatchString(args[i-1]) || strings.ContainsAny(arg, " \n") {
			continue
		}
		for _, reference := range variableReference.FindAllString(arg, -1) {
			name := strings.Trim(reference, "${}")
			states := func(layer *api.Override) bool {
				_, isPlain := layer.Env[name]
				return isPlain || layer.Secrets[name] != nil
			}
			if _, filledIn := filledInVariables(run)[name]; !filledIn && slices.ContainsFunc(variableLayers(run), states) {
				return fmt.Errorf("%s is a list, so the program would get the text %s and not its value: write the command as one line, "+
					"or have the program read its environment. For that very text, write it as one line with the text in single quotes", key, reference)
			}
		}
	}
	return nil
}

// checkShellText refuses a variable that a host would fill in although the shell's rules make it plain text.
func checkShellText(key string, args []string, variables map[string]string) error {
	if !runsShellText(args) {
		return nil
	}
	for _, quoted := range quotedParts(args[2]) {
		for _, reference := range variableReference.FindAllString(args[2][quoted[0]:quoted[1]], -1) {
			if _, filledIn := variables[strings.Trim(reference, "${}")]; filledIn {
				return fmt.Errorf(`%s has %s in single quotes or a quoted here-document: write "%[2]s" for its value, or "\%[2]s" for that text`, key, reference)
			}
		}
	}
	return nil
}

func runsShellText(args []string) bool {
	return len(args) > 2 && args[1] == "-c" && slices.Contains(shells, path.Base(args[0]))
}

// quotedParts returns, in order, where a shell expands nothing in its text. It leaves out what is quoted only so that a further shell or
// envsubst can expand it.
func quotedParts(text string) (parts [][2]int) {
	file, err := syntax.NewParser().Parse(strings.NewReader(text), "")
	if err != nil {
		return nil
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		switch n := node.(type) {
		case *syntax.CallExpr:
			return !expandsItsArguments(n)
		case *syntax.SglQuoted:
			parts = append(parts, [2]int{int(n.Pos().Offset()), int(n.End().Offset())})
		case *syntax.Redirect:
			if n.Hdoc != nil && (n.Word.Lit() == "" || strings.Contains(n.Word.Lit(), `\`)) {
				parts = append(parts, [2]int{int(n.Hdoc.Pos().Offset()), min(int(n.Hdoc.End().Offset()), len(text))})
			}
		}
		return true
	})
	slices.SortFunc(parts, func(a, b [2]int) int { return a[0] - b[0] })
	return parts
}

// expandsItsArguments goes only by the command itself. One such as env or sudo may run a shell that lacks the variables.
func expandsItsArguments(call *syntax.CallExpr) bool {
	args := call.Args
	if len(args) > 0 && args[0].Lit() == "exec" {
		args = args[1:]
	}
	if len(args) < 2 {
		return false
	}
	name := path.Base(args[0].Lit())
	return slices.Contains([]string{"envsubst", "eval", "trap"}, name) || slices.Contains(shells, name) && commandOption.MatchString(args[1].Lit())
}
