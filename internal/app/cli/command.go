package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern"
)

// asInUse checks the number of arguments against the command's Use line, in which
// an optional one is in brackets and a repeated one ends in dots.
func asInUse(cmd *cobra.Command, args []string) error {
	words := strings.Fields(cmd.Use)[1:]
	required := 0
	for _, word := range words {
		if !strings.HasPrefix(word, "[") {
			required++
		}
	}
	tooMany := len(args) > len(words) && !strings.Contains(cmd.Use, "...")
	if tooMany && slices.Contains([]string{"true", "false"}, args[len(args)-1]) {
		return fmt.Errorf("join '%s' to its flag with '=', as in --flag=%[1]s", args[len(args)-1])
	}
	if len(args) < required || tooMany {
		return fmt.Errorf("wrong number of arguments: write '%s'", cmd.UseLine())
	}
	return nil
}

// The functions below each complete cmd as one kind of command.

// parentCommand only groups others.
func parentCommand(cmd *cobra.Command, children ...*cobra.Command) *cobra.Command {
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if err := cobra.NoArgs(cmd, args); err != nil {
			return fmt.Errorf("%w: see '%s --help'", err, cmd.CommandPath())
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	cmd.AddCommand(children...)
	return cmd
}

// plainCommand is given no connection to a cluster.
func (a *app) plainCommand(cmd *cobra.Command, run func(ctx context.Context, out *output, args []string) error) *cobra.Command {
	cmd.Args = asInUse
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		out := &output{w: bufio.NewWriter(cmd.OutOrStdout()), json: a.json}
		return errors.Join(run(cmd.Context(), out, args), out.flush())
	}
	return cmd
}

// clientCommand is run against the cluster.
func (a *app) clientCommand(cmd *cobra.Command, run func(ctx context.Context, c *tern.Client, out *output, args []string) error) *cobra.Command {
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		return func(ctx context.Context, c *tern.Client, out *output) error { return run(ctx, c, out, args) }, nil
	})
}

// action is what is left of a command once its arguments have been parsed.
type action func(ctx context.Context, c *tern.Client, out *output) error

// parsingCommand is a clientCommand that says what is wrong with its arguments before it looks for the cluster.
func (a *app) parsingCommand(cmd *cobra.Command, parse func(args []string) (action, error)) *cobra.Command {
	timeout := cmd.Flags().Duration("timeout", 0, "give up after this long (default: after a minute without progress)")
	cmd.ValidArgsFunction = a.complete
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if f.Value.Type() == "string" {
			f.Value = &onceFlag{Value: f.Value}
		}
	})
	return a.plainCommand(cmd, func(ctx context.Context, out *output, args []string) error {
		act, err := parse(args)
		if err != nil {
			return err
		}
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		given, err := a.connect(ctx)
		if err != nil {
			return err
		}
		defer given.Client.Close()
		return act(ctx, given.Client, out)
	})
}

// onceFlag refuses a second value, which would replace the first in silence.
type onceFlag struct {
	pflag.Value
	given bool
}

func (f *onceFlag) Set(text string) error {
	if f.given && text != f.String() {
		return errors.New("it has been given already, and takes only one value")
	}
	f.given = true
	return f.Value.Set(text)
}
