package cli

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// aim completes the target of the order that a command is about to send. It looks that up once and prints it, so every try of the order
// acts on the same thing.
//
// An operator who gives a key may be repeating a try that was lost, and the target may have changed since that one. So a key that has no
// answer yet is refused without a target.
func (a *app) aim(ctx context.Context, order proto.Message) error {
	if isFullyAimed(order) {
		a.repeatCommand = wholeCommand(a.running, order)
		return nil
	}
	found, err := a.client.FindTarget(ctx, fleet.AskForTarget(order))
	if connect.CodeOf(err) == connect.CodeUnimplemented { // During an upgrade, a leader of version 0.4.0 finds the target by itself.
		return nil
	} else if err != nil {
		return refusedError(err)
	}
	fleet.FillTarget(order, found.Target)
	a.repeatCommand = wholeCommand(a.running, order)
	switch {
	case found.KeyUsed:
	case a.keyGiven && !found.Named:
		return refusedError(fmt.Errorf("with --key an order must name its target, so that a repeat cannot hit a newer one. "+
			"Its target now would be %s. If that is the one, run:\n  %s --key %s", found.Description, a.repeatCommand, shellWord(a.key)))
	case found.Description != "":
		a.notef("The target is %s.", found.Description)
	}
	return nil
}

// isFullyAimed reports whether a lookup could add nothing to an order.
func isFullyAimed(order proto.Message) bool {
	switch o := order.(type) {
	case *api.SteerRequest: // Only the fleet can tell a rollout's id from a service's name.
		return false
	case *api.ApproveRequest:
		return o.Rollout != ""
	}
	return fleet.MissingTarget(order) == ""
}

// wholeCommand returns the command line that gives an order with its target, but for its key.
func wholeCommand(c *cobra.Command, order proto.Message) string {
	words, target := slices.Concat(strings.Fields(c.CommandPath()), c.Flags().Args()), fleet.TargetOf(order)
	if _, steers := order.(*api.SteerRequest); steers && target.Rollout != "" {
		words[len(words)-1], target.Rollout = target.Rollout, ""
	}
	named := map[string]string{
		"rollout": target.Rollout, "wave": fmt.Sprint(target.Wave), "pause": target.Pause,
		"version": fmt.Sprint(target.SecretVersion), "freeze": target.Freeze, "bar": target.Bar,
	}
	c.Flags().VisitAll(func(flag *pflag.Flag) {
		switch value := named[flag.Name]; {
		case value != "" && value != "0":
			words = append(words, "--"+flag.Name, value)
		case !flag.Changed || flag.Name == "key" || flag.Value.String() == flag.DefValue:
		case flag.Value.Type() == "bool":
			words = append(words, "--"+flag.Name)
		default:
			words = append(words, "--"+flag.Name, flag.Value.String())
		}
	})
	for i, word := range words {
		words[i] = shellWord(word)
	}
	return strings.Join(words, " ")
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// shellWord quotes a word if a shell would otherwise split or expand it.
func shellWord(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
