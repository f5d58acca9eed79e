package internal

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fleetwave/fleetwave/internal/operator/cli"
)

var rewrite = flag.Bool("rewrite", false, "generate docs/REFERENCE.md again")

const referenceLayout = `# Reference

'make docs' generates this page from the code, so do not edit it.

## The service file

[Services](SERVICE-FILE.md) says how the keys fit together.

%s
## The access file

[Production](PRODUCTION.md#sign-in-and-rights) has an example.

%s
## Commands

'fleetwave COMMAND --help' explains each flag. Every command takes %s.
[Scripts and the API](API.md) has the exit codes.
%s
## Metrics

A node serves these at '--metrics-listen'. Every name begins with 'fleetwave_'. Figures about the fleet come from the leader alone, and its counters
start again with each term, so sum their rates over the controllers. [deploy/alerts.yml](../deploy/alerts.yml) has rules.

%s`

func TestTheReferenceIsCurrent(t *testing.T) {
	root := cli.Commands()
	want := fmt.Sprintf(strings.ReplaceAll(referenceLayout, "'", "`"),
		keyTable(t, "serviceFields"), keyTable(t, "ParseAccess"), flagNames(root.PersistentFlags()), commandLists(t, root), metricTable(t))
	if *rewrite {
		if err := os.WriteFile("../docs/REFERENCE.md", []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if readFile(t, "docs/REFERENCE.md") != want {
		t.Error("docs/REFERENCE.md is stale: run `make docs`")
	}
}

func tableRow(cells ...string) string {
	for i, cell := range cells {
		cells[i] = strings.ReplaceAll(cell, "|", `\|`)
	}
	return "| " + strings.Join(cells, " | ") + " |\n"
}

func parseSource(t *testing.T, positions *token.FileSet, name string) *ast.File {
	file, err := parser.ParseFile(positions, name, readFile(t, name), parser.ParseComments)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// stringIn returns the text of a string literal, or of a constant that the same file declares as one.
func stringIn(file *ast.File, e ast.Expr) (text string) {
	switch e := e.(type) {
	case *ast.BasicLit:
		text, _ = strconv.Unquote(e.Value)
	case *ast.Ident:
		for node := range ast.Preorder(file) {
			spec, ok := node.(*ast.ValueSpec)
			if ok && spec.Pos() < e.Pos() && spec.Names[0].Name == e.Name && len(spec.Values) > 0 {
				text = stringIn(file, spec.Values[0]) // The nearest declaration before the use comes last.
			}
		}
	}
	return text
}

// A keyReader finds the keys in the source of package servicefile, where each section is a literal of the type fields.
type keyReader struct {
	t         *testing.T
	positions *token.FileSet
	functions map[string]*ast.FuncDecl
	comments  map[string]string // by the file and the line that follows the comment
	rows      []string
}

// keyTable describes every key that can be reached from the function root.
func keyTable(t *testing.T, root string) string {
	r := &keyReader{t: t, positions: token.NewFileSet(), functions: map[string]*ast.FuncDecl{}, comments: map[string]string{}}
	for _, name := range glob(t, "internal/operator/servicefile/*.go") {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file := parseSource(t, r.positions, name)
		for _, comment := range file.Comments {
			r.comments[r.line(comment.End(), 1)] = strings.Join(strings.Fields(comment.Text()), " ")
		}
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Recv == nil {
				r.functions[function.Name.Name] = function
			}
		}
	}
	r.walk(ast.NewIdent(root), "", nil)
	if len(r.rows) < 10 {
		t.Fatalf("found only %d keys under %s", len(r.rows), root)
	}
	return "| Key | Default | Meaning |\n|---|---|---|\n" + strings.Join(r.rows, "")
}

func (r *keyReader) line(at token.Pos, offset int) string {
	position := r.positions.Position(at)
	return fmt.Sprintf("%s:%d", position.Filename, position.Line+offset)
}

// walk follows the functions that code names, but for those that it is already inside.
func (r *keyReader) walk(code ast.Node, prefix string, inside []string) {
	ast.Inspect(code, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.SelectorExpr: // The name of a method or a field may also be that of a function.
			r.walk(node.X, prefix, inside)
			return false
		case *ast.Ident:
			if function := r.functions[node.Name]; function != nil && !slices.Contains(inside, node.Name) {
				r.walk(function.Body, prefix, append(slices.Clip(inside), node.Name))
			}
		case *ast.CompositeLit:
			if kind, ok := node.Type.(*ast.Ident); ok && kind.Name == "fields" {
				r.addSection(node, prefix, inside)
				return false
			}
		}
		return true
	})
}

func (r *keyReader) addSection(section *ast.CompositeLit, prefix string, inside []string) {
	for _, element := range section.Elts {
		entry := element.(*ast.KeyValueExpr)
		key := stringIn(nil, entry.Key)
		if key == "secret" || key == "secret_file" {
			continue // These are ways to write a value, which the key above them describes.
		}
		description := r.comments[r.line(entry.Pos(), 0)]
		if description == "" {
			r.t.Errorf("%s: describe the key %s%s in a comment on the line above it", r.line(entry.Pos(), 0), prefix, key)
		}
		meaning, byDefault, _ := strings.Cut(description, " Default: ")
		r.rows = append(r.rows, tableRow("`"+prefix+key+"`", strings.TrimSuffix(byDefault, "."), meaning))
		r.walk(entry.Value, prefix+key+".", inside)
	}
}

func flagNames(flags *pflag.FlagSet) string {
	var names []string
	flags.VisitAll(func(f *pflag.Flag) {
		if !f.Hidden && f.Deprecated == "" {
			names = append(names, "`--"+f.Name+"`")
		}
	})
	return strings.Join(names, " ")
}

// commandLists has a list for each of the groups that --help shows.
func commandLists(t *testing.T, root *cobra.Command) string {
	var out strings.Builder
	var list func(*cobra.Command)
	list = func(c *cobra.Command) {
		if c.Hidden {
			return
		}
		if c.Short == "" {
			t.Errorf("%s has no description", c.CommandPath())
		}
		use := strings.TrimPrefix(c.Parent().CommandPath()+" "+c.Use, "fleetwave ")
		fmt.Fprintln(&out, strings.TrimSpace(fmt.Sprintf("- **`%s`**: %s. %s", use, c.Short, flagNames(c.LocalFlags()))))
		for _, child := range c.Commands() {
			list(child)
		}
	}
	for _, group := range slices.Concat(root.Groups(), []*cobra.Group{{Title: "Other"}}) {
		fmt.Fprintf(&out, "\n### %s\n\n", strings.TrimSuffix(group.Title, ":"))
		for _, c := range root.Commands() {
			if c.GroupID == group.ID {
				list(c)
			}
		}
	}
	return out.String()
}

// metricTable reads the source, since a node reports many of its metrics only in some states.
func metricTable(t *testing.T) string {
	rows := map[string]string{} // by the metric's name
	for _, name := range sourcePaths(t) {
		isProduct := strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") && !strings.HasPrefix(name, "internal/lab/")
		if !isProduct {
			continue
		}
		if text := readFile(t, name); !strings.Contains(text, "/support/metrics\"") && path.Dir(name) != "internal/support/metrics" {
			continue
		}
		file := parseSource(t, token.NewFileSet(), name)
		for node := range ast.Preorder(file) {
			metric, help, labels := metricIn(file, node)
			if metric == "" {
				continue
			}
			if help == "" {
				t.Errorf("%s: the help of the metric %s must be a string literal, or a constant of that file", name, metric)
			}
			if len(labels) > 0 {
				metric += "{" + strings.Join(labels, ",") + "}"
			}
			rows[metric] = tableRow("`"+metric+"`", roleOfMetrics(name), help)
		}
	}
	if len(rows) < 30 {
		t.Fatalf("found only %d metrics", len(rows))
	}
	table := "| Metric | From | Meaning |\n|---|---|---|\n"
	for _, metric := range slices.Sorted(maps.Keys(rows)) {
		table += rows[metric]
	}
	return table
}

func roleOfMetrics(file string) string {
	if folder := path.Base(path.Dir(file)); folder != "cli" && folder != "metrics" {
		return folder
	}
	return "all"
}

// metricIn recognises a call of Scrape.Gauge or Scrape.Counter, and the options of a metric that keeps its own state.
func metricIn(file *ast.File, node ast.Node) (name, help string, labels []string) {
	switch node := node.(type) {
	case *ast.CallExpr:
		method, ok := node.Fun.(*ast.SelectorExpr)
		if !ok || !slices.Contains([]string{"Gauge", "Counter"}, method.Sel.Name) || len(node.Args) < 3 {
			return "", "", nil
		}
		pairs := node.Args[3:]
		if node.Ellipsis.IsValid() {
			// The controller's helper "of" puts the service before the other labels.
			if helper, ok := pairs[0].(*ast.CallExpr); ok {
				labels, pairs = []string{"service"}, helper.Args
			}
		}
		for pair := range slices.Chunk(pairs, 2) {
			labels = append(labels, stringIn(file, pair[0]))
		}
		return stringIn(file, node.Args[0]), stringIn(file, node.Args[1]), labels
	case *ast.CompositeLit:
		if kind, ok := node.Type.(*ast.SelectorExpr); !ok || kind.Sel.Name != "HistogramOpts" {
			return "", "", nil
		}
		for _, element := range node.Elts {
			switch option := element.(*ast.KeyValueExpr); option.Key.(*ast.Ident).Name {
			case "Name": // metrics.Prefix + "name"
				name = stringIn(file, option.Value.(*ast.BinaryExpr).Y)
			case "Help":
				help = stringIn(file, option.Value)
			case "ConstLabels":
				for _, label := range option.Value.(*ast.CompositeLit).Elts {
					labels = append(labels, stringIn(file, label.(*ast.KeyValueExpr).Key))
				}
			}
		}
	}
	return name, help, labels
}
