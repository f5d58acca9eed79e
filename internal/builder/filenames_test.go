package builder

import (
	"os/exec"
	"testing"
)

func TestCcacheNoticesANewHeaderThatHidesAnother(t *testing.T) {
	w := newWorld(t)
	if _, err := exec.LookPath("ccache"); err != nil {
		t.Skip("needs ccache")
	}
	b := w.builder(Config{})
	// Files that are as new as these would keep ccache from its direct mode.
	w.service.Source.BuildCommand = `export CCACHE_DIR=` + t.TempDir() + ` CCACHE_STATSLOG=log CCACHE_SLOPPINESS=include_file_mtime,include_file_ctime
		ccache cc -Iinclude -c src/main.c; cc main.o; ./a.out || echo $? $(grep -x -e cache_miss -e direct_cache_hit -e preprocessed_cache_hit log) > out`
	for _, step := range []struct {
		files []string
		want  string
	}{
		{[]string{"src/main.c", "#include \"n.h\"\nint main(void) { return N; }\n", "include/n.h", "#define N 1\n", "README", "a"}, "1 cache_miss"},
		{[]string{"README", "b"}, "1 direct_cache_hit"},
		{[]string{"NEWS", "c"}, "1 preprocessed_cache_hit"},
		{[]string{"src/n.h", "#define N 2\n"}, "2 cache_miss"},
		{[]string{"src/n.h", ""}, "1 direct_cache_hit"},
	} {
		w.expectOutcome(b, w.commitFiles(step.files...), "built: "+step.want)
	}
}

func TestEveryBuilderNamesACommitsFilesAlike(t *testing.T) {
	w := newWorld(t)
	w.service.Source.Paths, w.service.Source.BuildCommand = []string{"app"}, "echo $"+fileNamesVariable+" > out"
	commits := []string{w.commitFiles("app/a", "1"), w.commitFiles("app/b", "2", "app/link", "->a"), w.commitFiles("app/link", "->b")}
	foreign, b, seen := w.commitFiles("other/c", "3"), w.builder(Config{}), map[string]bool{}
	for _, commit := range commits {
		seen[w.outcome(b, commit)] = true
	}
	if got := w.outcome(w.builder(Config{}), foreign); len(seen) != len(commits) || got != w.outcome(b, commits[2]) {
		t.Errorf("one builder has had %v, and another %q", seen, got)
	}
}
