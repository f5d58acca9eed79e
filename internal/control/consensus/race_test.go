//go:build race

package consensus

import "runtime"

// Under synctest, Go 1.26's race detector crashes if two threads fire timers that are already due at the same moment.
// It finds races on one thread just as well.
func init() { runtime.GOMAXPROCS(1) }
