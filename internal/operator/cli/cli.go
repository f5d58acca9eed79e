// Package cli is the fleetwave command: the operator's subcommands, and those that start each role.
// docs/REFERENCE.md is the reference.
//
// Answers go to stdout, and progress and errors to stderr. With --json, stdout has one JSON object on each line.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// Exit codes. Scripts rely on them, and docs/API.md says what each means.
const (
	ExitSucceeded  = 0
	ExitFailed     = 1
	ExitUsage      = 2
	ExitRolledBack = 3
	ExitRefused    = 4
	ExitUnknown    = 5
)

// An app is one run of the command.
type app struct {
	stdout, stderr io.Writer

	identityDir, contextName string
	json                     bool

	// running is the command, once its line has been read.
	running *cobra.Command
	// givesOrder means that the command changes the fleet, so that exit code 1 would deny what it has done.
	givesOrder bool
	// key is that of the command's order, and keyGiven means that the operator chose it, perhaps not for the first time.
	key      string
	keyGiven bool
	// repeatCommand gives the order again with its target, if it is of a kind that has one. It lacks the key.
	repeatCommand string
	// preparations counts the orders so far that change nothing for hosts, so that the command as a whole can still be refused.
	preparations int64

	// started, if set, is told of the rollout that ship has ordered, and says whether to follow it.
	started func(*api.Rollout) (follow bool)

	// Set by connect.
	id     *identity.Identity
	client *client.Client
}

// Main runs the command line in os.Args, and returns the exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	stdout := &checkedOutput{file: os.Stdout}
	a := &app{stdout: stdout, stderr: os.Stderr}
	cmd, err := a.commandFor(os.Args[1:]).ExecuteContextC(ctx)
	if failure := stdout.failure.Load(); err == nil && failure != nil && a.givesOrder {
		err = &exitError{ExitUnknown, fmt.Errorf("the order was carried out, but its answer could not be printed: %w", *failure)}
	} else if err == nil && failure != nil {
		err = &exitError{ExitFailed, *failure}
	}
	if err == nil {
		return ExitSucceeded
	}

	exit, ran := errors.AsType[*exitError](err)
	if !ran {
		a.json = a.json || slices.Contains(os.Args, "--json") // The mistake may have come before that flag was read.
		exit = &exitError{ExitUsage, fmt.Errorf("%w\nSee `%s --help`", err, cmd.CommandPath())}
	}
	if exit.code == ExitUnknown && a.key != "" && !strings.Contains(fmt.Sprint(exit.err), "--key "+a.key) {
		exit.err = errors.Join(exit.err, fmt.Errorf("a repeat with --key %s gives the answer, and will not run twice", a.key))
	}
	if exit.code == ExitUnknown && a.repeatCommand != "" {
		exit.err = errors.Join(exit.err, fmt.Errorf("with its target, the whole command is:\n  %s --key %s", a.repeatCommand, shellWord(a.key)))
	}
	if exit.err != nil {
		fmt.Fprintln(a.stderr, "fleetwave:", printable(client.Message(exit.err)))
		if a.json {
			a.printJSON(map[string]any{"error": client.Message(exit.err), "exit_code": exit.code})
		}
	}
	return exit.code
}

// An exitError sets the exit code. Its err is nil if the command has already printed why it failed.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return fmt.Sprintf("exit code %d: %v", e.code, e.err) }

func usageError(format string, args ...any) error {
	return &exitError{ExitUsage, fmt.Errorf(format, args...)}
}

// Commands returns the tree of commands, from which their reference is generated.
func Commands() *cobra.Command { return new(app).root() }

// CheckLine reads a command line as Main does, and returns what is wrong with it. It runs nothing.
func CheckLine(line []string) error {
	root := new(app).commandFor(line)
	root.SetOut(io.Discard)
	if c, _, err := root.Find(line); err == nil {
		c.RunE = func(*cobra.Command, []string) error { return nil }
	}
	return root.Execute()
}

// commandFor returns the tree of commands, ready to run a command line.
func (a *app) commandFor(line []string) *cobra.Command {
	root := withStrictBuiltins(a.root())
	root.SetArgs(line)
	root.PersistentPreRunE = func(c *cobra.Command, args []string) error {
		a.running = c
		return checkCommandLine(c, line, args)
	}
	return root
}

func (a *app) root() *cobra.Command {
	root := a.commands()
	takeServicesFirst(root)
	return root
}

func (a *app) commands() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "fleetwave",
		Short:         "Take a merged commit to a whole fleet",
		Long:          "Fleetwave takes a merged commit to a whole fleet. To try it on this machine, run `fleetwave dev`.\n\n" + commonForms,
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.identityDir, "identity", "", "the `folder` with the credentials (or $"+identityEnv+")")
	flags.StringVar(&a.contextName, "context", "", "the `name` of saved credentials to use instead of the current ones")
	flags.BoolVar(&a.json, "json", false, "print one JSON object on each line")
	root.MarkPersistentFlagDirname("identity")
	root.RegisterFlagCompletionFunc("context", completeContexts)

	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, c := range commands {
			c.GroupID = title
			root.AddCommand(c)
		}
	}
	group("Ship:", a.initCommand(), a.planCommand(), a.applyCommand(), a.setCommand(), a.secretCommand(), a.shipCommand(), a.hotfixCommand(), a.tryCommand(),
		a.publishCommand(), a.watchCommand())
	group("Inspect:", a.statusCommand(), a.dashboardCommand(), a.whereCommand(), a.historyCommand(), a.showCommand(),
		a.commitsCommand(), a.hostsCommand(), a.endpointsCommand(), a.eventsCommand(), a.logsCommand(), a.configCommand(), a.reportCommand(), a.auditCommand(), a.doctorCommand())
	group("Intervene:", slices.Concat([]*cobra.Command{a.rollbackCommand(), a.restartCommand(), a.approveCommand()}, a.steerCommands(),
		[]*cobra.Command{a.rebuildCommand(), a.acceptCommand(), a.holdCommand(), a.freeCommand(), a.freezeCommand(), a.thawCommand(),
			a.pinCommand(), a.unpinCommand(), a.resolveCommand(), a.unbarCommand(), a.deleteCommand()})...)
	group("Run a fleet:", a.devCommand(), a.fleetCommand(), a.tokenCommand(), a.accessCommand(), a.loginCommand(), a.whoamiCommand(),
		a.contextCommand(), a.dnsCommand(),
		a.upgradeCommand(), a.limitsCommand(), a.keysCommand(), a.controllersCommand(), a.backupCommand(), a.restoreCommand(), a.overruleCommand(),
		a.keepCommand())
	group(nodeGroup, a.roleCommands()...)
	root.AddCommand(a.versionCommand(), stopCommand())
	return root
}

// withStrictBuiltins adds cobra's own commands. Left to themselves they answer a typo with help and exit code 0, and a script would
// save that help as its completions.
func withStrictBuiltins(root *cobra.Command) *cobra.Command {
	root.InitDefaultCompletionCmd()
	if completion, _, err := root.Find([]string{"completion"}); err == nil {
		completion.RunE = func(c *cobra.Command, _ []string) error { return c.Help() }
	}
	root.InitDefaultHelpCmd()
	if help, _, err := root.Find([]string{"help"}); err == nil {
		help.Args = func(_ *cobra.Command, args []string) error { _, _, err := root.Find(args); return err }
	}
	return root
}

// An action is what a command does.
type action func(ctx context.Context, args []string) error

// command makes a command whose use line names its arguments: "watch [SERVICE]" takes none or one, and "upgrade BINARY..." one or more.
func command(use, short string, run action) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  argumentsOf(use),
		RunE: func(cmd *cobra.Command, args []string) error {
			err := run(cmd.Context(), args)
			if _, chosen := errors.AsType[*exitError](err); err == nil || chosen {
				return err
			}
			return &exitError{ExitFailed, err}
		},
	}
}

// parent makes a command that only groups subcommands. Unlike cobra's default, it fails on an unknown subcommand.
func parent(name, short string, children ...*cobra.Command) *cobra.Command {
	c := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) error { return c.Help() }}
	c.AddCommand(children...)
	return c
}

// connected wraps an action that calls the fleet.
func (a *app) connected(run action) action {
	return func(ctx context.Context, args []string) error {
		if err := a.connect(); err != nil {
			return err
		}
		defer a.client.Close()
		var refresh sync.WaitGroup
		defer refresh.Wait()
		refresh.Go(func() { bestEffort(ctx, a.refreshCredentials) })
		running, stop := context.WithCancel(ctx)
		defer stop()
		refresh.Go(func() { _ = client.KeepSessionRenewed(running, a.id, nil, a.client.Close) }) // The command's next call says what is wrong.
		return run(ctx, args)
	}
}

// refreshCredentials updates the saved member list, and renews the certificate if that is due. An operator has no
// background process, so this runs alongside each command. If it fails, a later command tries again.
func (a *app) refreshCredentials(ctx context.Context) error {
	if err := a.client.RefreshMemberList(ctx); err != nil || !client.RenewalDue(a.id) {
		return err
	}
	return a.client.RenewNow(ctx, "")
}

func (a *app) connect() error {
	dir, err := a.findIdentity()
	if err != nil {
		return err
	}
	if a.id, err = identity.Load(dir); errors.Is(err, identity.ErrNotEnrolled) {
		return fmt.Errorf("%w: name the folder that has your cert.pem, or run `fleetwave login` with a token", err)
	} else if err != nil {
		return err
	}
	if a.id.Authority() != nil {
		if a.id, err = a.id.AsAdmin(); err != nil {
			return err
		}
	}
	a.client = client.New(a.id)
	if err := a.id.CheckSession(a.id.Certificate().Leaf); err != nil {
		return err
	}
	if err := a.renewSessionIfDue(); err != nil {
		return err
	}
	if a.id.Expired() {
		renewLapsed(context.Background(), client.New(a.id))
	}
	return nil
}

// renewLapsed renews a certificate that no other call would accept. If that fails, the next call says what is wrong.
func renewLapsed(ctx context.Context, c *client.Client) {
	defer c.Close()
	_ = c.RenewNow(ctx, "")
}

// orderError gives a failed order its exit code: refused if it will certainly never run, and otherwise unknown.
func orderError(err error, key string) error {
	if client.Refused(err) {
		return refusedError(err)
	}
	return &exitError{ExitUnknown, fmt.Errorf(
		"it is unknown whether the order was carried out: %s\nTo find out, repeat it with --key %s: it will not run twice",
		client.Message(err), key)}
}

// afterOrder gives an exit code to a failure that comes after the order has been carried out, unless it has one.
func afterOrder(err error, what string) error {
	if _, chosen := errors.AsType[*exitError](err); err == nil || chosen {
		return err
	}
	return &exitError{ExitUnknown, fmt.Errorf("%s: %s", what, client.Message(err))}
}

// refusedError is for an order that was certainly not carried out, such as one that failed before it was sent.
func refusedError(err error) error {
	return &exitError{ExitRefused, fmt.Errorf("refused: %s", client.Message(err))}
}

// order makes a command that changes the fleet. The order carries an idempotency key, which is random unless the
// operator gives --key to repeat an earlier attempt.
func (a *app) order(use, short string, give func(ctx context.Context, key string, args []string) error) *cobra.Command {
	var key string
	c := command(use, short, a.connected(func(ctx context.Context, args []string) error {
		a.givesOrder = true
		a.key, a.keyGiven = cmp.Or(key, client.NewKey()), key != ""
		return a.withOrdersExitCode(give(ctx, a.key, args))
	}))
	c.Flags().StringVar(&key, "key", "", "an idempotency `key`: an order that is repeated with the same key is carried out only once")
	return c
}

// withOrdersExitCode corrects the error of a command that changes the fleet. The codes 1 and 4 say that nothing has been done.
func (a *app) withOrdersExitCode(err error) error {
	exit, chosen := errors.AsType[*exitError](err)
	if !chosen {
		exit = &exitError{ExitFailed, err}
	}
	switch carriedOut := a.client.CarriedOut() > a.preparations; {
	case err == nil:
		return nil
	case exit.code == ExitFailed && carriedOut:
		exit.code = ExitUnknown
		exit.err = errors.Join(exit.err, errors.New("by then the order had been carried out, or a part of it"))
	case exit.code == ExitRefused && carriedOut:
		exit.code = ExitUnknown
		exit.err = errors.Join(exit.err, fmt.Errorf("only a part was carried out, under --key %s: "+
			"mend what was refused, and run the command with a new key", a.key))
	case exit.code == ExitRefused && a.keyGiven && exit.err != nil:
		exit.err = fmt.Errorf("%w\nThis attempt was refused, but an earlier one with the same key may have been carried out", exit.err)
	}
	return exit
}

// keyIsUsed reports whether an order's key is known to have been used, by this operator or to apply a service, if one is named. The
// order then changes nothing, so it needs no preparing, and must not be judged by the present state.
func (a *app) keyIsUsed(ctx context.Context, key, applying string) (bool, error) {
	if !a.keyGiven {
		return false, nil
	}
	use, err := a.client.GetKeyUse(ctx, &api.GetKeyUseRequest{OrderKey: key, Service: applying})
	if connect.CodeOf(err) == connect.CodeUnavailable {
		return false, refusedError(err)
	}
	return use.GetUsed(), nil // Any other failure is for the order to explain.
}

const repeatNote = "This key has been used, so nothing is changed now. This is the answer that it got then."
