package servicefile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARepositoryThatNoBuilderCouldFindIsRefused(t *testing.T) {
	for repository, refused := range map[string]bool{
		"origin.git": true, "git.example/team/web": true,
		".": false, "/srv/web.git": false, "~/web.git": false, "git@git.example:team/web": false, "https://git.example/web": false,
	} {
		path := filepath.Join(t.TempDir(), "web.yaml")
		text := "name: web\nrun: {command: ./web}\nsource: {repository: '" + repository + "', build: make, output: out}\n"
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadAll(path); (err != nil) != refused {
			t.Errorf("%s gets %v", repository, err)
		}
	}
}
