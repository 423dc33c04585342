package client_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

func TestARelayThatRefusesATokenOverItsLimitHasNotFailed(t *testing.T) {
	for name, width := range map[string]int{"wide": 3, "very wide": 1} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, c *wiretest.Cluster, _ *client.Table) {
				c.RelayRefusal = errs.New(errs.Busy, "over its limit")
				writer, waitedOut := client.New(c.Pool, []string{wiretest.Master}), false
				writer.SetRelayWidth(width)
				ctx := client.WithTrace(t.Context(), client.Trace{Retrying: func(err error) {
					waitedOut = waitedOut || strings.Contains(err.Error(), "over its limit")
				}})
				testkit.Check(t, errors.Join(writer.Table(wiretest.Table).Write(ctx, puts("a", "v", "h", "v", "p", "v"), nil)...))
				if c.Calls(string(wire.RelayWrite), "s0") == 0 || c.Calls(string(wire.RelayReadings), wiretest.Servers[:]...) != 1 || c.Calls(string(wire.RelayWrite), "s1", "s2") > 0 {
					t.Error("the writer did not keep to its relay and its readings")
				}
				if waitedOut != (width == 1) {
					t.Errorf("the write waited for the relay's limit: %v", waitedOut)
				}
				for _, row := range []string{"a", "h", "p"} {
					wantValues(t, c, row, "v")
				}
			})
		})
	}
}
