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

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/test/sim/world"
)

// In these tests every server keeps its lease and its storage nodes, so nothing but
// the calls between servers can show what is wrong.

func (st *stage) allBut(n *node) []*world.Host {
	return hostsOf(slices.DeleteFunc(slices.Concat(st.masters, st.servers), func(other *node) bool { return other == n })...)
}

// fenced returns the names of the servers that are not the incarnations that they were.
func (st *stage) fenced(before []string) (names []string) {
	now := st.incarnations()
	for _, was := range before {
		if name, _, _ := strings.Cut(was, "#"); !slices.Contains(now, was) {
			names = append(names, name)
		}
	}
	return names
}

// expectService requires reads, writes and flushes to work within the limit.
func (st *stage) expectService(value string) {
	st.t.Helper()
	ctx := st.within(serviceLimit)
	for _, row := range []string{"a", "z"} {
		_, err := get(ctx, st.admin, row)
		st.must(err)
		st.must(put(ctx, st.admin, row, value))
	}
	st.eventually(serviceLimit, func(context.Context) error { return st.admin.Flush(ctx, notes) })
}

func TestAServerThatIsCutOffIsFencedAndNoOther(t *testing.T) {
	for name, cut := range map[string]func(*stage) (victim *node, from []*world.Host){
		"from masters, servers and clients": func(st *stage) (*node, []*world.Host) {
			return st.owner, append(st.allBut(st.owner), st.clients...)
		},
		"from the other servers": func(st *stage) (*node, []*world.Host) { return st.owner, hostsOf(st.receiver, st.cataloger) },
		"from the catalog":       func(st *stage) (*node, []*world.Host) { return st.owner, hostsOf(st.cataloger) },
		"with the catalog":       func(st *stage) (*node, []*world.Host) { return st.cataloger, hostsOf(st.owner, st.receiver) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("b", "old")
				before := st.incarnations()
				victim, from := cut(st)
				heal := st.sever(hostsOf(victim), from)
				st.expectService("new")
				st.expect("b", "old")

				// It has joined again, and would be the first choice for a dead server's tablets.
				time.Sleep(longAbsence)
				if fenced := st.fenced(before); !slices.Equal(fenced, []string{victim.Name}) {
					st.t.Errorf("%v is cut off, and %v were fenced", victim, fenced)
				}
				restart := st.named(st.rows(notes)[0].Owner.Name).kill()
				_, err := get(st.within(5*time.Second), st.admin, "a")
				st.must(err)
				st.put("a", "newer")
				restart()

				heal()
				st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.Move(ctx, notes, []byte("a"), victim.Name) })
				st.expect("a", "newer")
				st.expect("z", "new")
			})
		})
	}
}

// keepResetting breaks a node's connections between any two rounds. New ones work.
func (st *stage) keepResetting(n *node) (stop func()) {
	return st.inBackground(func(ctx context.Context) {
		for backoff.Sleep(ctx, 1500*time.Millisecond) == nil {
			n.ResetConnections()
		}
	})
}

func TestOneBadObserverFencesNobody(t *testing.T) {
	for name, cut := range map[string]func(*stage) (heal func()){
		"the masters miss one server":  func(st *stage) func() { return st.sever(hostsOf(st.masters...), hostsOf(st.owner)) },
		"the masters miss them all":    func(st *stage) func() { return st.sever(hostsOf(st.masters...), hostsOf(st.servers...)) },
		"two servers miss each other":  func(st *stage) func() { return st.sever(hostsOf(st.owner), hostsOf(st.receiver)) },
		"a server's connections break": func(st *stage) func() { return st.keepResetting(st.owner) },
		"all servers miss each other": func(st *stage) func() {
			return all(st.sever(hostsOf(st.owner), hostsOf(st.receiver, st.cataloger)), st.sever(hostsOf(st.receiver), hostsOf(st.cataloger)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				before := st.incarnations()
				defer cut(st)()
				time.Sleep(4 * longAbsence)
				st.put("a", "served")
				if fenced := st.fenced(before); len(fenced) > 0 {
					st.t.Errorf("%v were fenced", fenced)
				}
			})
		})
	}
}

// Each of the two misses a part of the catalog that others reach. It takes only one to cure that.
func TestOneBrokenLinkBetweenOwnersOfTheCatalogFencesOne(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(serviceLimit)
		tablet := st.rows(notes)[1]
		st.must(st.orderCatalog(ctx, rand.New(rand.NewPCG(st.seed, 0)), control.Order{Verb: control.Split, Keys: [][]byte{tablet.Key()}}))
		st.tablets.Automatic = true
		st.must(st.admin.SetSettings(ctx, &st.tablets))
		var owners []*node
		st.eventually(serviceLimit, func(ctx context.Context) error {
			roots, err := st.registry.Roots(ctx)
			if err != nil {
				return err
			}
			left, right := roots[0].Location.Owner.Name, roots[1].Location.Owner.Name
			if left == right || left == "" || right == "" {
				return errors.New("the catalog has not been spread")
			}
			owners = []*node{st.named(left), st.named(right)}
			return nil
		})
		before := st.incarnations()
		defer st.sever(hostsOf(owners[0]), hostsOf(owners[1]))()
		time.Sleep(longAbsence)
		if fenced := st.fenced(before); len(fenced) != 1 {
			st.t.Errorf("%v miss each other, and %v were fenced", owners, fenced)
		}
		before = st.incarnations()
		time.Sleep(4 * longAbsence)
		if fenced := st.fenced(before); len(fenced) > 0 {
			st.t.Errorf("%v were fenced later", fenced)
		}
		st.expectService("new")
	})
}

// While the catalog's server is away, nothing shows that the other is still cut off. It
// is empty, and so would be the first choice for a recovery worker.
func TestAServerThatIsCutOffStaysShunnedWhileTheCatalogIsRecovered(t *testing.T) {
	for quarter := range 4 { // Of a round.
		t.Run(fmt.Sprint(quarter), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.cataloger.Name))
				st.put("z", "old")
				defer st.sever(hostsOf(st.receiver), hostsOf(st.owner, st.cataloger))()
				time.Sleep(longAbsence + time.Duration(quarter)*time.Second)
				defer st.cataloger.Pause()()
				_, err := get(st.within(10*time.Second), st.admin, "z")
				st.must(err)
				st.expect("z", "old")
			})
		})
	}
}

// It keeps its lease, and could recover nobody.
func TestALeaderThatIsCutOffMakesWay(t *testing.T) {
	for name, from := range map[string]func(*stage) []*node{
		"from all servers": func(st *stage) []*node { return st.servers },
		"from the catalog": func(st *stage) []*node { return []*node{st.cataloger} },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				before := st.incarnations()
				defer st.sever(hostsOf(st.master), hostsOf(from(st)...))()
				st.owner.kill()
				st.expect("a", "old")
				if fenced := st.fenced(before); !slices.Equal(fenced, []string{st.owner.Name}) {
					st.t.Errorf("%v were fenced", fenced)
				}
			})
		})
	}
}
