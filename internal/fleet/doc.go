// Package fleet gives the API's messages their meaning: which hosts a service selects, what a goal assigns to a host,
// when a permit is good, and what a proof of health is. Controllers, relays and agents all use these same functions, so
// they cannot disagree. Nothing here touches a socket, a disk or a clock.
package fleet
