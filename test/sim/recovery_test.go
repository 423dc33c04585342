package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/test/sim/world"
)

// freezeMasters has etcd stand still for longer than a lease, and end every lease when it wakes.
func (st *stage) freezeMasters(meanwhile func()) {
	regain := st.LoseQuorum()
	meanwhile()
	time.Sleep(lapse)
	st.ExpireLeases()
	regain()
}

// B82. A fix must not wait long for a server that does not come back, and one that comes back too late must stay fenced.
func TestAServerThatFailsWhileTheMastersAreFrozenIsRecovered(t *testing.T) {
	for name, fault := range map[string]func(*node) func(){"killed": (*node).kill, "paused": func(n *node) func() { return n.Pause() }} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "before")
				failed := st.rows(notes)[0].Owner.Incarnation
				var end func()
				st.freezeMasters(func() { end = fault(st.owner) })
				time.Sleep(10 * time.Second)
				other, err := st.connect(st.within(time.Second))
				st.must(err)
				st.must(put(st.within(5*time.Second), other, "a", "after"))
				end()
				time.Sleep(lapse)
				servers, err := st.registry.Servers(st.ctx)
				st.must(err)
				if len(servers) != len(st.servers) || slices.ContainsFunc(servers, func(s registry.Server) bool { return s.Incarnation == failed }) {
					st.t.Errorf("incarnation %d was fenced, and the servers are %v", failed, servers)
				}
				st.expect("a", "after")
			})
		})
	}
}

// B82. All lose power, and one storage node stays off. No log is read until that has been waited for, though only its
// end is in doubt. Here each tablet group's replay is made to take 20 s, as that of a very large log does.
func TestBugALongReplayBeginsOnlyAfterTheWaitForAStorageNode(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		luck := rand.New(rand.NewPCG(st.seed, 0))
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == string(control.Open) && slices.Contains(hostsOf(st.masters...), s.Host) {
				time.Sleep(20 * time.Second)
			}
			return world.Proceed
		})()
		restore := st.blackout(luck)
		defer st.stores[0].powerOff(luck)()
		restore()
		if got, err := get(st.within(serviceLimit), st.admin, "a"); errors.Is(err, context.DeadlineExceeded) {
			testkit.KnownBug(t, 82)("a minute later the row is not served: %v", err)
		} else if err != nil || got != "before" {
			st.t.Errorf("a minute later the row is %q: %v", got, err)
		}
	})
}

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
// etcd. That must not pass for a fence.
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

// A control.open holds its bytes of the receiver's 64 MiB for requests from nodes until its tablets serve. They serve
// only after two catalog.swap calls, which need room in the same budget on the catalog's server.
//
// Here all servers die, and one is back some seconds before the others. It gets the catalog, and an open for each dead
// server's log. Long keys stand in for what makes real rows large (many slices, many families), since they cost the test least.
func TestBugOpensChokeTheCatalog(t *testing.T) {
	testkit.Slow(t)
	const servers, tablets, keyBytes = 16, 3200, 4000
	s := calm()
	s.Servers, s.CollectEvery, s.CacheBytes = servers, time.Hour, 64<<20
	simulate(t, s, func(tr *trial) {
		var families []tern.Family
		for i := range 100 {
			families = append(families, tern.Family{Name: fmt.Sprintf("%s%02d", strings.Repeat("f", 62), i)})
		}
		var cuts [][]byte
		for i := 1; i < tablets; i++ {
			cuts = append(cuts, fmt.Appendf(nil, "%06d%s", i, strings.Repeat("k", keyBytes)))
		}
		tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: "large", Families: families}, cuts...))
		table := tr.admin.Table("large")
		var some [][]byte
		for i := 0; i < len(cuts); i += 37 {
			some = append(some, cuts[i])
			tr.must(table.Put(tr.within(serviceLimit), cuts[i], families[0].Name, nil, []byte("kept")))
		}

		var restarts []func()
		for _, n := range tr.servers {
			restarts = append(restarts, n.kill())
		}
		time.Sleep(time.Second)
		restarts[0]()
		time.Sleep(15 * time.Second)
		all(restarts...)()

		tr.eventually(serviceLimit, func(ctx context.Context) error {
			rows, err := table.GetMany(ctx, some)
			if err == nil && len(rows) != len(some) {
				err = fmt.Errorf("%d rows of %d were found", len(rows), len(some))
			}
			return err
		})
	})
}

// The status sends a person to tern check when tablets are not served. The check knows which and why within
// seconds, and must say so without first having every file read, which takes hours in a large cluster.
func TestBugTheCheckKeepsUnservedTabletsToItself(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "flushed")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		defer st.always(world.Lose, step(nil, "control.open", nil))()
		st.owner.kill()
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == "store.verify" && s.Host != st.master.Host {
				time.Sleep(2 * serviceLimit) // This stands for very many files.
			}
			return world.Proceed
		})()
		began := time.Now()
		report, err := st.admin.Check(st.within(10 * serviceLimit))
		st.must(err)
		if took := time.Since(began); len(report.Problems) == 0 || took > serviceLimit {
			st.t.Errorf("after %v the check says %q", took, report.Problems)
		}
	})
}
