package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

func TestARelayThatRefusesATokenOverItsLimitHasNotFailed(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, _ *client.Table) {
		c.RelayRefusal = &errs.Error{Kind: errs.Busy, Message: "over its limit", Scope: errs.OfToken, RetryAfter: time.Millisecond, Tell: true}
		writer := client.New(c.Pool, []string{wiretest.Master})
		writer.SetRelayWidth(3)
		for range 2 {
			err := errors.Join(writer.Table(wiretest.Table).Write(t.Context(), puts("a", "v", "h", "v", "p", "v"), nil)...)
			if !errs.Is(err, errs.Busy) || strings.Count(err.Error(), "over its limit") != 3 {
				t.Errorf("the write ended with %v", err)
			}
		}
		all := wiretest.Servers[:]
		if c.Calls(string(wire.RelayWrite), "s0") != 2 || c.Calls(string(wire.RelayReadings), all...) != 1 || c.Calls(string(wire.Write), all...) > 0 {
			t.Error("the writer did not keep to its relay and its readings")
		}
	})
}
