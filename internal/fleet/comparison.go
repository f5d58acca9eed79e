package fleet

import (
	"cmp"
	"regexp"
)

// queryVariable matches $build, ${build} and Grafana's ${build:regex}, and the same for the others.
var queryVariable = regexp.MustCompile(`\$(?:(build|hosts|window)|\{(build|hosts|window)(?::\w+)?\})`)

// FillInQuery replaces the variables in a comparison's query.
func FillInQuery(query string, values map[string]string) string {
	return queryVariable.ReplaceAllStringFunc(query, func(variable string) string {
		names := queryVariable.FindStringSubmatch(variable)
		return values[cmp.Or(names[1], names[2])]
	})
}

// tellsBuildsApart reports whether a query is not the same for the new hosts as for the old.
func tellsBuildsApart(query string) bool {
	return hasVariable(query, "build") || hasVariable(query, "hosts")
}

func hasVariable(query, name string) bool {
	return FillInQuery(query, nil) != FillInQuery(query, map[string]string{name: name})
}
