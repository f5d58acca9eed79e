package cli

import (
	"fmt"
	"sync"
	"testing"
)

func TestContextsThatAreSavedAtOnceAreAllKept(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	var jobs sync.WaitGroup
	for i := range 20 {
		jobs.Go(func() {
			if err := makeCurrent(fmt.Sprint("job", i), "/keys"); err != nil {
				t.Error(err)
			}
		})
	}
	jobs.Wait()
	if saved, err := loadContexts(); err != nil || len(saved.Folders) != 20 {
		t.Errorf("the contexts are %v (%v)", saved, err)
	}
}
