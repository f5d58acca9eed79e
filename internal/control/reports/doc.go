// Package reports answers the question: what have the relays and the stores told this leader? Relays merges what the relays say about the
// hosts, and Stores knows which store holds which build. Both live for one term.
//
// Relays are not trusted. A lie can delay a rollout or roll it back, but package rollout needs the hosts' own proofs for a success or a bar.
package reports
