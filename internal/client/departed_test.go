package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// B922.
func TestAClientGetsOverAServersAddressGoingToAnotherKindOfNode(t *testing.T) {
	for name, use := range map[string]func(context.Context, *client.Table) error{
		"write": func(ctx context.Context, table *client.Table) error {
			return errors.Join(table.Write(ctx, puts("a", "1"), nil)...)
		},
		"read": func(ctx context.Context, table *client.Table) error {
			_, err := table.Read(ctx, client.Query{Ranges: keys.Set{between("a", "b")}}, new(recorder))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
				if err := use(t.Context(), table); err != nil {
					t.Fatal(err)
				}
				c.Reassign("s0", "s1")
				c.Replace("s0")
				synctest.Wait()
				if err := use(t.Context(), table); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// B850. The pool has had a call open to the server for a minute, as a busy one always has.
func TestCallsEndOnceTheirServerIsBothSilentAndDeparted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := wiretest.Start(t)
		var departed atomic.Bool
		c.Pool.SetDeparted(func(context.Context) []string {
			if departed.Load() {
				return []string{"s0"}
			}
			return nil
		})
		describe := func() error {
			_, err := wire.Describe.Call(t.Context(), c.Pool, "s0", &wire.TableName{Name: wiretest.Table})
			return err
		}
		held, err := wire.Read.Open(t.Context(), c.Pool, "s0", &wire.ReadRequest{})
		if err != nil {
			t.Fatal(err)
		}
		defer held.Close()
		departed.Store(true)
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
			if err := describe(); err != nil {
				t.Fatalf("it still answers, and a call has failed: %v", err)
			}
		}

		departed.Store(false)
		c.Freeze("s0")
		time.AfterFunc(3*time.Second, func() { departed.Store(true) })
		began := time.Now()
		if err := describe(); !errs.Is(err, errs.Unknown) || time.Since(began) < 3*time.Second || time.Since(began) > 3200*time.Millisecond {
			t.Errorf("the call ended after %v with %v", time.Since(began), err)
		}
		if began = time.Now(); !errs.Is(describe(), errs.Unreachable) || time.Since(began) > 0 {
			t.Error("the next call was sent")
		}
	})
}
