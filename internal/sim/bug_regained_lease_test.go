package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/late"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/sim/world"
)

// B82. A server is cut off from the others, and the verdict on it falls into an outage of etcd. There is no second verdict.
func TestBugAServerThatIsCutOffOutlivesItsEviction(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		defer st.sever(hostsOf(st.owner), hostsOf(st.cataloger, st.receiver))()
		cut := time.Now()
		time.Sleep(14 * time.Second)
		regain := st.LoseQuorum()
		time.Sleep(6 * time.Second)
		regain()
		st.eventually(serviceLimit-time.Since(cut), func(ctx context.Context) error { return st.admin.Flush(ctx, notes) })
		st.expect("a", "before")
	})
}

// B82, B24. Only the receiver knows of the commit that is lost. It has no lease, and the leader's verdicts on it do not reach
// etcd. That must not pass for a fence, since it may take a new lease.
func TestBugAServerWithNoLeaseOutlivesAnAcceptedLossOfTheCatalog(t *testing.T) {
	onLostCommits(t, moveNotes, func(st *stage, accept func()) {
		servers, err := st.registry.Servers(st.ctx)
		st.must(err)
		var key string
		for _, s := range servers {
			if s.Name == st.receiver.Name {
				key = fmt.Sprintf("incarnations/%020d", s.Incarnation)
			}
		}
		stop := st.always(world.Lose, func(s world.Step) bool { return s.What == "txn" && strings.HasSuffix(s.On, key) })
		heal := st.sever(hostsOf(st.receiver), []*world.Host{st.Etcd})
		time.Sleep(lapse)
		accepted := st.admin.AcceptLoss(st.within(10*time.Second), st.cataloger.Name) == nil
		heal()
		time.Sleep(lapse)
		stop()
		if accepted {
			st.t.Error("the loss was accepted while a server had not been fenced")
		} else {
			accept()
		}
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "a2", "after") })
		time.Sleep(20 * time.Second) // For the collector.
		for _, n := range st.servers {
			n.kill()()
		}
		st.expect("a", "while in doubt")
		st.expect("a2", "after")
	})
}

// B82, B1. Just after an outage of etcd, a gateway that has lost its lease unawares sends a change that was given up. It takes a
// new lease before the request arrives. The request has not run out, if the next renewal was near enough.
func TestBugARequestOutlivesTheLostLeaseOfItsGateway(t *testing.T) {
	for mark, change := range map[string]func(context.Context, *tern.Client) error{
		"drop-rows": func(ctx context.Context, c *tern.Client) error { return c.DropRows(ctx, notes, tern.All()) },
		"held":      func(ctx context.Context, c *tern.Client) error { return lateChanges["put"](ctx, c.Table(notes)) },
	} {
		for _, after := range []time.Duration{time.Second, 1330 * time.Millisecond, 1660 * time.Millisecond} {
			t.Run(fmt.Sprint(mark, after), func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					client, h := st.behindHolder(mark)
					defer client.Close()
					h.callOffs = garbled
					record := func() (found registry.Server) {
						servers, err := st.registry.Servers(st.ctx)
						st.must(err)
						for _, s := range servers {
							if s.Name == st.receiver.Name {
								found = s
							}
						}
						return found
					}
					gateway := record()
					regain := st.LoseQuorum()
					time.Sleep(4 * time.Second)
					regain()
					time.Sleep(after)

					ctx := late.WithPermit(st.within(serviceLimit), func() (ids.Incarnation, error) { return gateway.Incarnation, nil })
					st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return change(ctx, client) })
					st.must(st.registry.Evict(st.ctx, gateway))
					for record().Incarnation == 0 {
						time.Sleep(10 * time.Millisecond)
					}
					if record().Incarnation != gateway.Incarnation {
						st.t.Fatal("the gateway's server has not regained its lease")
					}
					st.put("a", "new")
					time.Sleep(50 * time.Millisecond)
					h.release()
					time.Sleep(time.Second)
					st.expect("a", "new")

					// What it sends from now on is applied.
					st.must(st.admin.DropRows(ctx, notes, tern.All()))
					st.must(put(ctx, st.admin, "a", "through the gateway"))
					st.expect("a", "through the gateway")
				})
			})
		}
	}
}
