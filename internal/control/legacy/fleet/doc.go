// Package fleet is frozen as it was in version 0.1.0. Package legacy says why.
package fleet
