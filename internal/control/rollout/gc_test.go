package rollout_test

import "runtime/debug"

// These tests allocate quickly and keep little, so by default most of their time would go to collecting a heap of a few megabytes.
func init() {
	debug.SetGCPercent(1600)
	debug.SetMemoryLimit(1 << 30)
}
