package script

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// This file answers questions about a parsed statement.

func start(stmt *syntax.Stmt) uint { return stmt.Pos().Offset() }

// afterNegation returns where a statement begins, apart from a leading !.
func afterNegation(stmt *syntax.Stmt) uint {
	offset := stmt.End().Offset()
	if cmd, ok := stmt.Cmd.(*syntax.BinaryCmd); ok {
		return afterNegation(cmd.X)
	} else if stmt.Cmd != nil {
		offset = stmt.Cmd.Pos().Offset()
	}
	for _, r := range stmt.Redirs {
		offset = min(offset, r.Pos().Offset())
	}
	return offset
}

// end returns where a statement ends, before any ; or & and the text of its here-documents.
func end(stmt *syntax.Stmt) (offset uint) {
	switch cmd := stmt.Cmd.(type) {
	case nil:
	case *syntax.BinaryCmd:
		offset = end(cmd.Y)
	case *syntax.TimeClause:
		if offset = cmd.End().Offset(); cmd.Stmt != nil {
			offset = end(cmd.Stmt)
		}
	default:
		offset = cmd.End().Offset()
	}
	for _, r := range stmt.Redirs {
		offset = max(offset, r.Word.End().Offset())
	}
	return offset
}

// binary returns nil unless a statement is two that are joined by an operator.
func binary(stmt *syntax.Stmt, op syntax.BinCmdOperator) *syntax.BinaryCmd {
	if cmd, ok := stmt.Cmd.(*syntax.BinaryCmd); ok && cmd.Op == op {
		return cmd
	}
	return nil
}

func isPipe(cmd *syntax.BinaryCmd) bool { return cmd.Op == syntax.Pipe || cmd.Op == syntax.PipeAll }

func calls(stmt *syntax.Stmt, names ...string) bool {
	call, ok := stmt.Cmd.(*syntax.CallExpr)
	return ok && len(call.Args) > 0 && slices.Contains(names, call.Args[0].Lit())
}

func isAssignment(stmt *syntax.Stmt) bool {
	call, ok := stmt.Cmd.(*syntax.CallExpr)
	return ok && len(call.Args) == 0
}

func isTest(stmt *syntax.Stmt) bool {
	switch stmt.Cmd.(type) {
	case *syntax.TestClause, *syntax.ArithmCmd:
		return true
	}
	return calls(stmt, "[", "test")
}

func onlyTests(stmt *syntax.Stmt) bool {
	if cmd, ok := stmt.Cmd.(*syntax.BinaryCmd); ok {
		return !isPipe(cmd) && onlyTests(cmd.X) && onlyTests(cmd.Y)
	}
	return isTest(stmt)
}

// shortIf returns the && that ends the condition of a line like `[ -f x ] && make && cp x out`, or nil.
func shortIf(stmt *syntax.Stmt) *syntax.BinaryCmd {
	switch and := binary(stmt, syntax.AndStmt); {
	case and == nil || onlyTests(stmt):
		return nil
	case onlyTests(and.X):
		return and
	default:
		return shortIf(and.X)
	}
}

// isTry reports whether a statement is like `fetch && break`, with one of some commands at its end.
func isTry(stmt *syntax.Stmt, jumps ...string) bool {
	if or := binary(stmt, syntax.OrStmt); or != nil && sleeps(or.Y) { // To wait for the next try does not deal with a failure.
		stmt = or.X
	}
	and := binary(stmt, syntax.AndStmt)
	return and != nil && calls(lastOf(and.Y), jumps...) && shortIf(stmt) == nil
}

func sleeps(stmt *syntax.Stmt) bool {
	switch cmd := stmt.Cmd.(type) {
	case *syntax.Block:
		return slices.ContainsFunc(cmd.Stmts, sleeps)
	case *syntax.Subshell:
		return slices.ContainsFunc(cmd.Stmts, sleeps)
	case *syntax.BinaryCmd:
		return cmd.Op == syntax.AndStmt && sleeps(cmd.Y)
	}
	return calls(stmt, "sleep")
}

// lastOf returns the last of some statements, looking inside braces.
func lastOf(stmts ...*syntax.Stmt) *syntax.Stmt {
	if len(stmts) == 0 {
		return new(syntax.Stmt)
	} else if block, ok := stmts[len(stmts)-1].Cmd.(*syntax.Block); ok {
		return lastOf(block.Stmts...)
	}
	return stmts[len(stmts)-1]
}

// retries reports whether a statement is a loop with such a line.
func retries(stmt *syntax.Stmt, jumps ...string) bool {
	// After || the shell takes a failure as dealt with. That stands if the loop has another `break`, which may be a success.
	// A `return` never comes to the loop's end, and a `continue` only once the tries have run out.
	isTry := func(line *syntax.Stmt) bool {
		or := binary(line, syntax.OrStmt)
		return isTry(line, jumps...) && (or == nil || breaksIn(stmt) == breaksIn(lastOf(binary(or.X, syntax.AndStmt).Y)))
	}
	switch loop := stmt.Cmd.(type) {
	case *syntax.ForClause:
		return slices.ContainsFunc(loop.Do, isTry)
	case *syntax.WhileClause:
		return slices.ContainsFunc(loop.Do, isTry)
	}
	return false
}

// breaksIn counts the `break`s in a statement, apart from those that only leave a loop inside it.
func breaksIn(within *syntax.Stmt) (n int) {
	var innerLoopEnds uint
	syntax.Walk(within, func(node syntax.Node) bool {
		stmt, ok := node.(*syntax.Stmt)
		if !ok {
			return true
		}
		switch cmd := stmt.Cmd.(type) {
		case *syntax.ForClause, *syntax.WhileClause:
			if stmt != within {
				innerLoopEnds = max(innerLoopEnds, cmd.End().Offset())
			}
		case *syntax.CallExpr:
			if calls(stmt, "break") && (len(cmd.Args) > 1 || start(stmt) >= innerLoopEnds) {
				n++
			}
		}
		return true
	})
	return n
}

// needsNoCheck reports whether a statement cannot fail, has its checks inside it, or deals with its own failure.
func needsNoCheck(stmt *syntax.Stmt) bool {
	if stmt.Negated || retries(stmt, "break") || len(substitutions(stmt)) > 0 {
		return false
	}
	switch cmd := stmt.Cmd.(type) {
	case *syntax.Block, *syntax.ForClause, *syntax.WhileClause, *syntax.IfClause, *syntax.CaseClause, *syntax.FuncDecl:
		return len(stmt.Redirs) == 0
	case *syntax.BinaryCmd:
		// After `try && return` or `&& continue`, the rest of the function or loop is what deals with a failure.
		return cmd.Op == syntax.OrStmt && needsNoCheck(cmd.Y) || cmd.Op == syntax.AndStmt && calls(lastOf(cmd.Y), "return", "continue")
	}
	return len(stmt.Redirs) == 0 && (isAssignment(stmt) || calls(stmt, "echo", "true", ":", "exit", "return", "break", "continue"))
}

// A substitution is the commands in $(...), `...` or <(...), and the offset of its closing mark.
type substitution struct {
	stmts []*syntax.Stmt
	end   uint
	// It reads if it is >(...), and writes if it is <(...).
	reads, writes bool
}

// substitutions returns those in a statement's own words that run a command.
func substitutions(stmt *syntax.Stmt) (found []substitution) {
	add := func(stmts []*syntax.Stmt, closing syntax.Pos, reads, writes bool) {
		if slices.ContainsFunc(stmts, func(s *syntax.Stmt) bool { return s.Cmd != nil && !listsJobs(s) }) {
			found = append(found, substitution{stmts, closing.Offset(), reads, writes})
		}
	}
	syntax.Walk(stmt, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.CmdSubst:
			add(node.Stmts, node.Right, false, false)
		case *syntax.ProcSubst:
			add(node.Stmts, node.Rparen, node.Op == syntax.CmdOut, node.Op == syntax.CmdIn)
		case *syntax.Stmt:
			return node == stmt
		}
		return true
	})
	return found
}

// askedFunctions returns the words in the conditions of `if`, after `!` and before `&& exit 1`, and in the functions that those name. The condition
// of a loop does not count, since a loop takes a failure as a reason to try again.
func askedFunctions(file *syntax.File, bodies functions) map[string]bool {
	var pending []*syntax.Stmt
	loops, asked := map[*syntax.Stmt]bool{}, map[string]bool{}
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.IfClause:
			pending = append(pending, node.Cond...)
		case *syntax.BinaryCmd:
			if node.Op == syntax.AndStmt && bodies.givesUp(node.Y) && !calls(node.Y, "return") {
				pending = append(pending, node.X)
			}
		case *syntax.WhileClause:
			for _, stmt := range node.Cond {
				loops[stmt] = true
			}
		case *syntax.Stmt:
			if node.Negated && !loops[node] {
				pending = append(pending, node)
			}
		}
		return true
	})
	for ; len(pending) > 0; pending = pending[1:] {
		syntax.Walk(pending[0], func(node syntax.Node) bool {
			if word, ok := node.(*syntax.Lit); ok && !asked[word.Value] {
				asked[word.Value], pending = true, append(pending, bodies[word.Value]...)
			}
			return true
		})
	}
	return asked
}

// functions has the bodies of a script's functions, by name.
type functions map[string][]*syntax.Stmt

func functionsOf(file *syntax.File) functions {
	bodies := functions{}
	syntax.Walk(file, func(node syntax.Node) bool {
		if function, ok := node.(*syntax.FuncDecl); ok && function.Name != nil {
			bodies[function.Name.Value] = append(bodies[function.Name.Value], function.Body)
		}
		return true
	})
	return bodies
}

// givesUp reports whether some statements end the script or their function with a failure.
func (f functions) givesUp(stmts ...*syntax.Stmt) bool {
	failsBy := func(stmt *syntax.Stmt, names ...string) bool {
		call, _ := stmt.Cmd.(*syntax.CallExpr)
		return calls(stmt, names...) && call.Args[len(call.Args)-1].Lit() != "0"
	}
	last := lastOf(stmts...)
	for name, bodies := range f {
		if calls(last, name) {
			return failsBy(lastOf(bodies...), "exit")
		}
	}
	return failsBy(last, "exit", "return", "false")
}

// endsScript reports whether a branch of an `if` ends the script with a failure. A bare `exit` there need not be one.
func (f functions) endsScript(stmts []*syntax.Stmt) bool {
	last := lastOf(stmts...)
	call, _ := last.Cmd.(*syntax.CallExpr)
	return f.givesUp(last) && !calls(last, "return") && !(calls(last, "exit") && len(call.Args) == 1)
}

// endsWell reports whether a statement is `exit 0`, or replaces the shell.
func endsWell(stmt *syntax.Stmt) bool {
	call, _ := stmt.Cmd.(*syntax.CallExpr)
	return calls(stmt, "exit", "exec") && len(call.Args) > 1 && (calls(stmt, "exec") || call.Args[1].Lit() == "0")
}

func endsInPipe(stmt *syntax.Stmt) bool {
	cmd, ok := stmt.Cmd.(*syntax.BinaryCmd)
	return ok && (isPipe(cmd) || endsInPipe(cmd.Y))
}

// killsUnseen reports whether a script may kill a job other than by the `kill` of the shell that has started it.
func killsUnseen(file *syntax.File) (found bool) {
	look := func(within syntax.Node, names ...string) {
		syntax.Walk(within, func(node syntax.Node) bool {
			word, ok := node.(*syntax.Lit)
			found = found || ok && slices.Contains(names, path.Base(word.Value))
			return true
		})
	}
	look(file, "pkill", "killall")
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.Subshell:
			look(node, "kill")
		case *syntax.BinaryCmd:
			if isPipe(node) {
				look(node, "kill")
			}
		case *syntax.CallExpr:
			if !calls(&syntax.Stmt{Cmd: node}, "kill") {
				look(node, "kill")
			}
			if stmt := (&syntax.Stmt{Cmd: node}); calls(stmt, "trap") {
				found = found || mentions(stmt, killsByAnotherProgram)
			}
		}
		return true
	})
	return found
}

var killsByAnotherProgram = regexp.MustCompile(`\b(pkill|killall|(xargs|sudo|env|command|builtin)\b.*\bkill)\b|/kill\b`)

var (
	quietOption  = regexp.MustCompile(`^(-[a-zA-Z]*q[a-zA-Z]*|--quiet|--silent)$`)
	invertOption = regexp.MustCompile(`^(-[a-zA-Z]*v[a-zA-Z]*|--invert-match)$`)
	// setsStatus matches jq's --exit-status, and a program of awk that calls exit.
	setsStatus   = regexp.MustCompile(`\bexit\b`)
	statusOption = regexp.MustCompile(`^-[a-zA-Z]*e[a-zA-Z]*$`)
)

func isGrep(stmt *syntax.Stmt) bool { return calls(stmt, "grep", "egrep", "fgrep", "zgrep", "rg") }

// mentions reports whether any text in a statement matches a pattern.
func mentions(stmt *syntax.Stmt, pattern *regexp.Regexp) (found bool) {
	syntax.Walk(stmt, func(node syntax.Node) bool {
		switch text := node.(type) {
		case *syntax.Lit:
			found = found || pattern.MatchString(text.Value)
		case *syntax.SglQuoted:
			found = found || pattern.MatchString(text.Value)
		}
		return true
	})
	return found
}

// answers reports whether a reader's status says something about its input. A filter's does not.
func answers(reader *syntax.Stmt) bool {
	if isGrep(reader) {
		return mentions(reader, quietOption) || !mentions(reader, invertOption)
	}
	return calls(reader, "awk", "jq") && mentions(reader, setsStatus) || calls(reader, "jq") && mentions(reader, statusOption)
}

// pipeline returns the commands of a pipeline, or else the statement itself.
func pipeline(stmt *syntax.Stmt) []*syntax.Stmt {
	if cmd, ok := stmt.Cmd.(*syntax.BinaryCmd); ok && isPipe(cmd) {
		return append(pipeline(cmd.X), pipeline(cmd.Y)...)
	}
	return []*syntax.Stmt{stmt}
}

// steps returns a substitution's statements, with those that && joins one by one.
func (s substitution) steps() (steps []*syntax.Stmt) {
	for _, stmt := range s.stmts {
		if and := binary(stmt, syntax.AndStmt); and != nil {
			steps = append(steps, substitution{stmts: []*syntax.Stmt{and.X, and.Y}}.steps()...)
		} else {
			steps = append(steps, stmt)
		}
	}
	return steps
}

// feedersIn returns the commands in a chain of && that save their output, in a file or a variable, for a later one of that chain.
// A search or a look-up is none, since it may well find nothing.
func (f functions) feedersIn(chain *syntax.Stmt) (feeders []*syntax.Stmt) {
	steps := substitution{stmts: []*syntax.Stmt{chain}}.steps()
	for i, step := range steps[:len(steps)-1] {
		commands := []*syntax.Stmt{step}
		if found := substitutions(step); isAssignment(step) && len(found) > 0 {
			commands = found[0].steps()
		}
		last := commands[len(commands)-1]
		mayFindNothing := step.Negated || f.looksUp(last) || f.onlySearches(last) || slices.ContainsFunc(pipeline(last), func(member *syntax.Stmt) bool {
			return isGrep(member) || answers(member)
		})
		isRead := func(name string) bool {
			return slices.ContainsFunc(steps[i+1:], func(later *syntax.Stmt) bool { return reads(later, name) })
		}
		if !mayFindNothing && slices.ContainsFunc(savesIn(step), isRead) {
			feeders = append(feeders, step)
		}
	}
	return feeders
}

// spelling returns a word as it is written, without its quotes.
func spelling(word syntax.Node) string {
	var text strings.Builder
	_ = syntax.NewPrinter().Print(&text, word)
	return strings.NewReplacer(`"`, "", `'`, "", "{", "", "}", "").Replace(text.String())
}

// savesIn returns the spellings of the files and variables to which a statement gives a command's output.
func savesIn(stmt *syntax.Stmt) (names []string) {
	for _, member := range pipeline(stmt) {
		for _, r := range member.Redirs {
			if slices.Contains([]syntax.RedirOperator{syntax.RdrOut, syntax.AppOut, syntax.RdrAll, syntax.AppAll}, r.Op) && !strings.HasPrefix(r.Word.Lit(), "/dev/") {
				names = append(names, spelling(r.Word))
			}
		}
		if call, _ := member.Cmd.(*syntax.CallExpr); calls(member, "tee") && len(call.Args) > 1 {
			names = append(names, spelling(call.Args[len(call.Args)-1]))
		} else if isAssignment(member) && len(substitutions(member)) > 0 {
			names = append(names, "$"+call.Assigns[0].Name.Value)
		}
	}
	return names
}

// reads reports whether a statement has a word with some spelling, other than as the place for its own output.
func reads(stmt *syntax.Stmt, name string) (found bool) {
	syntax.Walk(stmt, func(node syntax.Node) bool {
		word, ok := node.(*syntax.Word)
		found = found || ok && spelling(word) == name
		return true
	})
	return found && !slices.Contains(savesIn(stmt), name)
}

// onlyLine returns the statement that a call stands for, if it calls a function that has no other. Otherwise it returns the call.
func (f functions) onlyLine(call *syntax.Stmt) *syntax.Stmt {
	for name, bodies := range f {
		if block, ok := bodies[0].Cmd.(*syntax.Block); ok && len(bodies) == 1 && len(block.Stmts) == 1 && calls(call, name) {
			return block.Stmts[0]
		}
	}
	return call
}

// onlySearches reports whether a statement is a grep, or calls a function that has nothing but greps.
func (f functions) onlySearches(stmt *syntax.Stmt) bool {
	return !slices.ContainsFunc(pipeline(f.onlyLine(stmt)), func(member *syntax.Stmt) bool {
		return !isGrep(member) || member != stmt && len(substitutions(member)) > 0
	})
}

// looksUp is isProbe, for a function of one line too.
func (f functions) looksUp(stmt *syntax.Stmt) bool { return isProbe(stmt) || isProbe(f.onlyLine(stmt)) }

// mayFail reports whether all of a substitution is followed by `|| true`.
func (s substitution) mayFail() bool {
	or := binary(s.stmts[0], syntax.OrStmt)
	return len(s.stmts) == 1 && or != nil && calls(or.Y, "true", ":")
}

// isProbe reports whether a substitution asks for something that may well not be there.
func (s substitution) isProbe() bool {
	steps := slices.DeleteFunc(s.steps(), func(step *syntax.Stmt) bool { return calls(step, "cd") })
	return len(steps) == 1 && isProbe(steps[0])
}

var (
	execOption    = regexp.MustCompile(`^-exec(dir)?$`)
	lookUpCommand = regexp.MustCompile(`^([efz]?grep|rg|basename|dirname)$`)
)

// isProbe reports whether a pipeline only filters what a command has looked up. One whose errors it discards counts as such.
func isProbe(stmt *syntax.Stmt) bool {
	first, rest := pipeline(stmt)[0], pipeline(stmt)[1:]
	runsMore := func(member *syntax.Stmt) bool {
		call, _ := member.Cmd.(*syntax.CallExpr)
		isOwn := call != nil && len(call.Args) > 0 && strings.Contains(call.Args[0].Lit(), "/")
		runsAFile := calls(member, "sh", "bash", "python", "python3", "node", "ruby", "perl", "php") && len(call.Args) > 1 && !strings.HasPrefix(spelling(call.Args[1]), "-")
		return (isOwn || runsAFile || calls(member, "xargs") && len(call.Args) > 1) && !mentions(member, lookUpCommand)
	}
	discardsErrors := func(r *syntax.Redirect) bool { return r.N != nil && r.N.Value == "2" && r.Word.Lit() == "/dev/null" }
	looksUp := calls(first, "command", "which", "type", "ls", "cat", "find", "stat", "readlink", "pgrep", "pidof", "lsof", "fuser", "printenv", "getent", "id", "git", "diff", "cmp", "expr", "pwd")
	return !slices.ContainsFunc(rest, runsMore) && (slices.ContainsFunc(first.Redirs, discardsErrors) || looksUp && (!mentions(first, execOption) || mentions(first, lookUpCommand)))
}

// listsJobs reports whether a statement begins with `jobs`, which would find none in a further subshell.
func listsJobs(stmt *syntax.Stmt) bool { return calls(pipeline(stmt)[0], "jobs") }

// abandonsJob returns a statement that starts a job in a subshell, and does not wait for it there, or nil.
func abandonsJob(file *syntax.File) (found *syntax.Stmt) {
	var starters, waiters []string // functions
	look := func(within syntax.Node) (starts, waits bool) {
		syntax.Walk(within, func(node syntax.Node) bool {
			if stmt, ok := node.(*syntax.Stmt); ok {
				starts = starts || stmt.Background || calls(stmt, starters...)
				waits = waits || calls(stmt, "wait", "trap") || calls(stmt, waiters...)
			}
			return true
		})
		return starts, waits
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		if function, ok := node.(*syntax.FuncDecl); ok && function.Name != nil {
			if starts, waits := look(function.Body); waits {
				waiters = append(waiters, function.Name.Value)
			} else if starts {
				starters = append(starters, function.Name.Value)
			}
		}
		stmt, ok := node.(*syntax.Stmt)
		if !ok {
			return true
		}
		for _, member := range pipeline(stmt) {
			if _, isSubshell := member.Cmd.(*syntax.Subshell); member.Cmd != nil && (isSubshell || member != stmt) {
				if starts, waits := look(&syntax.Stmt{Cmd: member.Cmd}); starts && !waits && found == nil {
					found = member
				}
			}
		}
		return true
	})
	return found
}
