// Code generated from version 0.1.0, by leaving out what applying an entry does not need. DO NOT EDIT.

package fleet

import (
	"time"
)

// Millis converts one of the API's _ms fields.
func Millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
