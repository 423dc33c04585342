package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/rpc/wire"
)

func (a *app) safeToStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "safe-to-stop NODE",
		Short: "Say whether the cluster would go on serving without a node",
		Long: `The exit code is 0 only if every tablet is served, and the other nodes could do without this one just now.
A storage node may go once every file and log that it has is whole on two others.
Run it before each step of a rolling restart. It reads no data, unlike tern check.`,
		Example: "  tern safe-to-stop store-2 --wait 5m",
	}
	wait := cmd.Flags().Duration("wait", 0, "ask again until it is safe, for up to this long")
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		for deadline := time.Now().Add(*wait); ; {
			status, err := c.StatusBeforeStop(ctx, args[0])
			if err == nil {
				err = safeToStop(status, args[0])
			}
			if err == nil || time.Now().After(deadline) || backoff.Sleep(ctx, recheckEvery) != nil {
				return out.done(err, "%s can be stopped.", args[0])
			}
		}
	})
}

func safeToStop(s *tern.Status, node string) error {
	var reasons []string
	if s.Unserved > 0 {
		reasons = append(reasons, count(s.Unserved, "tablet")+" not served")
	}
	master := slices.ContainsFunc(s.Masters, func(m wire.MasterStatus) bool { return m.Name == node })
	server := slices.ContainsFunc(s.Servers, func(v wire.ServerStatus) bool { return v.Name == node })
	store := slices.IndexFunc(s.Stores, func(v wire.StoreStatus) bool { return v.Name == node })
	if !master && !server && store < 0 {
		return fmt.Errorf("no master, storage node or running server is named %.128q: tern status --all lists them", node)
	}
	others := slices.DeleteFunc(slices.Clone(s.Masters), func(m wire.MasterStatus) bool { return m.Name == node || !m.Up })
	if master && (len(others) == 0 || !s.OutsideEtcd && len(others) <= len(s.Masters)/2) {
		reasons = append(reasons, fmt.Sprintf("only %d of %s would run", len(others), count(len(s.Masters), "master")))
	}
	if server && !slices.ContainsFunc(s.Servers, func(v wire.ServerStatus) bool { return v.Name != node && !v.Silent }) {
		reasons = append(reasons, "it is the only server that answers")
	}
	for _, v := range s.Servers {
		if v.Silent && v.Tablets > 0 {
			reasons = append(reasons, fmt.Sprintf("%s has %s, and does not answer", v.Name, count(v.Tablets, "tablet")))
		}
	}
	if store >= 0 && s.Stores[store].Reliant > 0 {
		reasons = append(reasons, count(s.Stores[store].Reliant, "file")+" would be left with fewer than two copies")
	}
	for _, other := range s.Stores {
		switch {
		case store < 0 || other.Domain == s.Stores[store].Domain: // No volume has two nodes of one domain.
		case other.State != "up":
			reasons = append(reasons, other.Name+" is "+other.State)
		case other.Unconfirmed:
			reasons = append(reasons, "the folder of "+other.Name+" is unconfirmed")
		}
	}
	if len(reasons) > 0 {
		return errors.New("it is not safe to stop " + node + ": " + strings.Join(reasons, "; ") + ". See tern status")
	}
	return nil
}
