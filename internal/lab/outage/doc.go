// Package outage has only tests. They put a fleet of real processes into a degraded state that lasts, and require its
// hosts to recover, and to obey rollbacks, without that state being repaired.
package outage
