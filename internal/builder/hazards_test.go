package builder

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

// files are the contents of a commit, by path. A text may begin with a mode of git's and a space. The default is that of a plain file.
type files map[string]string

// with returns changed files. An empty text deletes one.
func (f files) with(changes files) files {
	changed := maps.Clone(f)
	maps.Copy(changed, changes)
	maps.DeleteFunc(changed, func(_, text string) bool { return text == "" })
	return changed
}

// commitFiles adds a commit that has exactly these files.
func (w *world) commitFiles(f files) string {
	var input strings.Builder
	input.WriteString("commit refs/heads/main\nmark :1\ncommitter Ada <ada@example.com> 0 +0000\ndata 0\nfrom refs/heads/main^0\ndeleteall\n")
	for _, name := range slices.Sorted(maps.Keys(f)) {
		switch mode, text, _ := strings.Cut(f[name], " "); mode {
		case submoduleMode:
			fmt.Fprintf(&input, "M %s %s %q\n", mode, text, name)
		case "100755", "120000":
			fmt.Fprintf(&input, "M %s inline %q\ndata %d\n%s\n", mode, name, len(text), text)
		default:
			fmt.Fprintf(&input, "M 100644 inline %q\ndata %d\n%s\n", name, len(f[name]), f[name])
		}
	}
	importer := exec.Command("git", "-C", w.repo, "fast-import", "--quiet")
	importer.Stdin = strings.NewReader(input.String() + "\nget-mark :1\n")
	id, err := importer.CombinedOutput()
	if err != nil {
		w.t.Fatalf("%v: %s", err, id)
	}
	return strings.TrimSpace(string(id))
}

// Each of these gives a wrong program if make finds what an earlier build has left.
func TestNoEarlierBuildMisleadsMake(t *testing.T) {
	w := newWorld(t)
	for _, tool := range []string{"make", "cc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip("needs " + tool)
		}
	}
	const makefile = `OBJ := $(patsubst src/%.c,obj/%.o,$(sort $(wildcard src/*.c)))
out: $(OBJ); cat $(OBJ) | xargs > $@
obj/%.o: src/%.c | obj/config.h; cc -E -P -MMD -MP -MT $@ -Iinclude -Iobj -DFLAG=flag1 -o $@ $<
obj/config.h: ; mkdir -p obj && printf '\043define HIDDEN %s\n' $$(cat hidden.txt) > $@
-include $(OBJ:.o=.d)
`
	base := files{
		"Makefile": makefile, "include/shared.h": "#define SHARED shared1\n", "hidden.txt": "hidden1",
		"src/main.c": "#include \"shared.h\"\n#include \"config.h\"\nSHARED FLAG HIDDEN\n", "src/plugin.c": "plugin\n",
	}
	edit, added := files{"src/plugin.c": "edited\n"}, files{"src/added.c": "added\n"}
	b := w.builder(Config{})
	w.commit("root")
	for _, c := range []struct {
		name           string
		before, target files
		command, want  string // The command is that of the build before.
	}{
		{"an edit", nil, edit, "make", "shared1 flag1 hidden1 edited"},
		{"a shared header", nil, files{"include/shared.h": "#define SHARED shared2\n"}, "make", "shared2 flag1 hidden1 plugin"},
		{"a deletion", nil, files{"src/plugin.c": ""}, "make", "shared1 flag1 hidden1"},
		{"a rename", nil, files{"src/plugin.c": "", "src/a.c": "plugin\n"}, "make", "plugin shared1 flag1 hidden1"},
		{"a flag", nil, files{"Makefile": strings.Replace(makefile, "flag1", "flag2", 1)}, "make", "shared1 flag2 hidden1 plugin"},
		{"the revert of an added file", added, nil, "make", "shared1 flag1 hidden1 plugin"},
		{"an older commit", edit.with(added), edit, "make", "shared1 flag1 hidden1 edited"},
		{"a failed build", added.with(files{"src/z.c": "#error\n"}), edit, "make", "shared1 flag1 hidden1 edited"},
		{"a killed build", edit, edit, "make; : > obj/plugin.o; kill -s KILL $$", "shared1 flag1 hidden1 edited"},
		{"an input that no rule names", nil, files{"hidden.txt": "hidden2"}, "make", "shared1 flag1 hidden2 plugin"},
		{"a header that hides another", nil, files{"src/shared.h": "#define SHARED near\n"}, "make", "near flag1 hidden1 plugin"},
	} {
		w.service.Source.BuildCommand = c.command
		w.outcome(b, w.commitFiles(base.with(c.before)))
		w.service.Source.BuildCommand = "make"
		if got := w.outcome(b, w.commitFiles(base.with(c.target))); got != "built: "+c.want {
			t.Errorf("after %s it gave %q, want %q", c.name, got, c.want)
		}
	}
}

// Files turn into folders, links and submodules, attributes come and go, commits are built in any order, and each build wrecks its tree.
func TestEveryCheckoutIsLikeANewClone(t *testing.T) {
	w := newWorld(t)
	const list = `git diff-index --name-only HEAD; git rev-parse HEAD
		find . -path ./.git -prune -o -printf '%p %y %m %l\n' | LC_ALL=C sort; find . -path ./.git -prune -o -type f -exec cksum {} + | LC_ALL=C sort
		find . ! -user $(id -u) -o ! -group $(id -g)`
	w.service.Source.Paths = []string{"nothing"}
	w.service.Source.BuildCommand = "found=$(" + list + `)
		find . -type f -exec sh -c 'chmod 700 "$@"; echo wrecked | tee "$@"' sh {} +; rm -rf a .git; echo "$found" > out`
	w.commit("root")

	pick := func(from ...string) string { return from[rand.IntN(len(from))] }
	tree, commits, trees := files{"kept": "text\n"}, []string{}, map[string]files{}
	for range 12 {
		for range 3 {
			name := path.Join(pick("", "a", "a/a", "b", " odd\n*"), pick("a", "b"))
			text := pick("", "one\n", "two\n", "100755 one\n", "120000 b", "120000 ..", submoduleMode+" "+strings.Repeat("1", 40))
			if rand.IntN(12) == 0 {
				name, text = path.Join(path.Dir(name), ".gitattributes"), pick("", "* eol=crlf\n")
			}
			tree = tree.with(files{name: text})
			maps.DeleteFunc(tree, func(other, _ string) bool { return other != name && (isUnder(other, name) || isUnder(name, other)) })
		}
		commit := w.commitFiles(tree)
		commits, trees[commit] = append(commits, commit), tree
	}
	b := w.strictestBuilder()
	for range 12 {
		commit, clone := pick(commits...), t.TempDir()
		t.Logf("%q", trees[commit])
		want, err := exec.Command("sh", "-ec", `git clone -qn "$0" "$1"; cd "$1"; chmod 755 .; git checkout -q "$2"; `+list, w.repo, clone, commit).Output()
		if got := w.buildAs(b, pick("web", "api"), commit); err != nil || got != strings.TrimSpace(string(want)) {
			t.Fatalf("the build saw\n%s\nand a clone has\n%s(%v)", got, want, err)
		}
	}
}
