package builder

import (
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// A service's command fails at its first failing line. `sh -e` sees to most of that, but goes on after `make && make test` if make fails,
// and after `make test | tee log`. This file closes those two gaps, for any sh. See journal/failing-lines.md.

const (
	// passOn fails as the command before it did. Unlike that command, it is one at which -e stops.
	passOn = `(exit $?)`
	// reportToShell goes before a command in a pipeline, which runs in a process of its own. To follow it with || would turn -e off inside it.
	reportToShell = `trap 'fleetwave_ended $?' EXIT`
	// pipelinePrelude goes before a script that has reportToShell. Status 141 means only that the reader, such as head, had read enough.
	pipelinePrelude = `trap 'echo "fleetwave: a command in a pipeline failed" >&2; exit 1' USR1; ` +
		`fleetwave_ended() { case $1:$- in 0:* | 141:*) ;; *e*) kill -s USR1 $$ ;; esac; }; `
)

// shellArgs returns the arguments that run one of a service's commands.
func shellArgs(command string) []string {
	args := func(script string) []string { return []string{"sh", "-e", "-c", script} }
	file, err := parseShell(command)
	if err != nil {
		return args(command) // The shell says what is wrong with it.
	}
	var s strictener
	if s.lines(file.Stmts); !s.changed {
		return args(command)
	}
	var script strings.Builder
	if s.hasPipeline {
		script.WriteString(pipelinePrelude)
	}
	_ = syntax.NewPrinter().Print(&script, file) // Writing to a strings.Builder cannot fail.
	return args(script.String())
}

func parseShell(script string) (*syntax.File, error) {
	file, err := syntax.NewParser(syntax.Variant(syntax.LangPOSIX)).Parse(strings.NewReader(script), "")
	if err != nil { // On some systems sh is bash.
		return syntax.NewParser().Parse(strings.NewReader(script), "")
	}
	return file, nil
}

// A strictener rewrites the statements whose failure the script does not deal with. It leaves conditions, functions and
// substitutions as they are.
type strictener struct{ changed, hasPipeline bool }

func (s *strictener) lines(lines []*syntax.Stmt) {
	for _, line := range lines {
		if line.Background {
			continue
		}
		groupAfterTest(line)
		s.statement(line)
		if line.Negated || (andList(line) != nil && !beginsWithTest(line)) {
			s.changed = true
			*line = *block(copyOf(line), statementOf(passOn))
		}
	}
}

// groupAfterTest turns `[ -d web ] && make && make test` into `[ -d web ] && { make && make test; }`, so that only the test may fail.
// All that comes before the last test is a part of the condition.
func groupAfterTest(line *syntax.Stmt) {
	list := andList(line)
	if list == nil || !beginsWithTest(line) || beginsWithTest(list.Y) {
		return
	}
	groupAfterTest(list.X)
	if before := andList(list.X); before != nil && !beginsWithTest(before.Y) {
		list.X, list.Y = before.X, block(&syntax.Stmt{Cmd: &syntax.BinaryCmd{Op: syntax.AndStmt, X: before.Y, Y: list.Y}})
	}
}

// andList returns nil unless the statement is like `a && b`.
func andList(stmt *syntax.Stmt) *syntax.BinaryCmd {
	if list, ok := stmt.Cmd.(*syntax.BinaryCmd); ok && list.Op == syntax.AndStmt {
		return list
	}
	return nil
}

func (s *strictener) statement(stmt *syntax.Stmt) {
	if stmt.Negated {
		return
	}
	switch c := stmt.Cmd.(type) {
	case *syntax.Block:
		s.lines(c.Stmts)
	case *syntax.Subshell:
		s.lines(c.Stmts)
	case *syntax.ForClause:
		s.lines(c.Do)
	case *syntax.WhileClause:
		s.lines(c.Do)
	case *syntax.IfClause:
		for ; c != nil; c = c.Else {
			s.lines(c.Then)
		}
	case *syntax.CaseClause:
		for _, item := range c.Items {
			s.lines(item.Stmts)
		}
	case *syntax.BinaryCmd:
		if c.Op == syntax.AndStmt && !beginsWithTest(c.X) {
			s.statement(c.X)
		} else if c.Op == syntax.Pipe {
			s.writer(c.X)
		}
		s.statement(c.Y)
	}
}

// writer rewrites what comes before the last command of a pipeline.
func (s *strictener) writer(stmt *syntax.Stmt) {
	if c, ok := stmt.Cmd.(*syntax.BinaryCmd); ok {
		s.writer(c.X)
		s.writer(c.Y)
		return
	}
	s.changed, s.hasPipeline = true, true
	s.statement(stmt)
	*stmt = *block(statementOf(reportToShell), copyOf(stmt))
}

// beginsWithTest reports whether a statement is like `[ -f x ] && cp x out`, which is how people write a short if.
func beginsWithTest(stmt *syntax.Stmt) bool {
	switch c := stmt.Cmd.(type) {
	case *syntax.BinaryCmd:
		return c.Op != syntax.Pipe && beginsWithTest(c.X)
	case *syntax.CallExpr:
		return len(c.Args) > 0 && (c.Args[0].Lit() == "[" || c.Args[0].Lit() == "[[" || c.Args[0].Lit() == "test")
	case *syntax.TestClause:
		return true
	}
	return false
}

func copyOf(stmt *syntax.Stmt) *syntax.Stmt { return new(*stmt) }

func block(stmts ...*syntax.Stmt) *syntax.Stmt { return &syntax.Stmt{Cmd: &syntax.Block{Stmts: stmts}} }

func statementOf(text string) *syntax.Stmt {
	file, _ := parseShell(text) // It is a constant.
	return file.Stmts[0]
}
