package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/test/sim/world"
)

// loseLastRevisions has the masters start again without the revisions that are written meanwhile, which no storage node sees.
// That is what one master on an old folder and one that was behind do, if they elect each other.
func (st *stage) loseLastRevisions(meanwhile func()) {
	heal := st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd})
	time.Sleep(100 * time.Millisecond)
	folder := st.CopyEtcd()
	meanwhile()
	restart := st.killMasters()
	st.restartEtcd(folder)
	heal()
	restart()
}

// keepReading has a client and its servers learn how far the records have gone.
func (st *stage) keepReading(client *tern.Client) {
	for range 14 {
		_, err := get(st.within(serviceLimit), client, "a")
		st.must(err)
		time.Sleep(200 * time.Millisecond)
	}
}

func (st *stage) requireNote(client *tern.Client, want string) {
	st.t.Helper()
	if got, err := get(st.within(serviceLimit), client, "a"); err != nil || got != want {
		st.must(errors.Join(fmt.Errorf("the client has read %q", got), err))
	}
}

// B172. Storage nodes that have run all along show that this is no copy, and that nothing acknowledged is missing.
func TestClientsAndServersGoOnWithoutRevisionsThatNothingRestsOn(t *testing.T) {
	for name, fault := range map[string]func(*stage){
		"all storage nodes run on": func(*stage) {},
		"one restarts":             func(st *stage) { st.stores[0].powerOff(nil)() },
		"one stays off":            func(st *stage) { st.stores[0].powerOff(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				client := st.warmClient()
				defer client.Close()
				st.keepReading(client)
				st.loseLastRevisions(func() {
					st.must(put(st.within(serviceLimit), client, "a", "acknowledged"))
					st.keepReading(client)
					fault(st)
				})
				time.Sleep(5 * time.Second)
				st.requireNote(client, "acknowledged")
				time.Sleep(20 * time.Second)
				servers, err := st.registry.Servers(st.ctx)
				if st.must(err); len(servers) != len(st.servers) {
					t.Errorf("%d servers have a lease", len(servers))
				}
			})
		})
	}
}

// The copy's etcd is an outside one, so its storage nodes follow the original's timeline until a master starts. They have not run all along.
func TestAClientRefusesACopyWhoseStorageNodesStartFirst(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.warmClient()
		defer client.Close()
		st.keepReading(client)
		var swaps []func()
		for _, n := range st.nodes() {
			copied := n.Disk().Clone()
			swaps = append(swaps, func() { n.SwapDisk(copied) })
		}
		time.Sleep(time.Second)
		folder := st.CopyEtcd()
		for range 6 { // The copy's leases raise its revision, and the client is to have seen more than that.
			st.keepReading(client)
		}
		others, stores := all(toEach(st.masters, switchOff), toEach(st.servers, switchOff)), toEach(st.stores, switchOff)
		all(swaps...)()
		st.RestartEtcd(folder, func(kv.Store) {})
		stores()
		time.Sleep(20 * time.Second)
		master := st.NewHost("the copy's first master")
		defer master.Kill()
		st.must(registry.New(master.Start().Etcd()).Propose(st.within(serviceLimit), timeline.Restart))
		others()
		time.Sleep(30 * time.Second)
		newcomer, err := st.connect(st.within(serviceLimit))
		st.must(err)
		defer newcomer.Close()
		_, err = get(st.within(serviceLimit), newcomer, "a")
		st.must(err)
		if value, err := get(st.within(serviceLimit), client, "a"); !errors.Is(err, tern.ErrRefused) {
			st.must(fmt.Errorf("the copy has answered %q, %w", value, err))
		}
	})
}

// expireInLostRevisions requires that a cell stays away, though the publications of the time by which it expired are lost.
func (v *versions) expireInLostRevisions(age time.Duration, then func()) {
	const lost = 3500 * time.Millisecond
	table := v.createAging(tern.Rule{MaxAge: age})
	time.Sleep(3 * time.Second)
	v.putAmongLastingCells(table, "b")
	v.awaitPut(table, "a")
	time.Sleep(age + time.Second - lost)
	(&stage{trial: v.trial}).loseLastRevisions(func() {
		time.Sleep(lost)
		v.requireValues(table, "a")
		v.awaitPut(table, "b")
		then()
	})
	v.awaitWrite()
	v.requireValues(table, "a")
}

func TestNoCellReturnsWithTheLossOfTheLastRevisions(t *testing.T) {
	for _, age := range []time.Duration{time.Second, 10 * time.Second, time.Minute} {
		t.Run(age.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) { v.expireInLostRevisions(age, func() { toEach(v.servers, switchOff)() }) })
		})
	}
}

// B175. The lost revisions span the age limit, so the server seems to have been unheard since the cell was written.
func TestNoCellReturnsThoughTheLostRevisionsSpanItsAgeLimit(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.expireInLostRevisions(2500*time.Millisecond, func() { toEach(v.servers, switchOff)() })
	})
}

// B175. The lost records are those that a server published, and the storage nodes reboot too, which shuts out the old client.
func TestNoCellReturnsThatExpiredInLostRevisionsWithNoLeader(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table, st := v.createAging(tern.Rule{MaxAge: 2500 * time.Millisecond}), &stage{trial: v.trial}
		v.putAmongLastingCells(table, "b")
		time.Sleep(3 * time.Second)
		v.awaitPut(table, "a")
		restart := st.killMasters()
		heal := st.sever(hostsOf(v.stores...), []*world.Host{v.Etcd})
		time.Sleep(100 * time.Millisecond)
		folder := v.CopyEtcd()
		time.Sleep(3500 * time.Millisecond)
		v.requireValues(table, "a")
		boot := toEach(slices.Concat(v.servers, v.stores), switchOff)
		st.restartEtcd(folder)
		all(heal, restart, boot)()
		var newcomer *tern.Client
		v.eventually(serviceLimit, func(ctx context.Context) (err error) { newcomer, err = st.connect(ctx); return err })
		defer newcomer.Close()
		v.requireValues(newcomer.Table(aging), "a")
	})
}

// B190. A server that ran through an outage has its record copied, and dies before it is published. The next leader counts no outage.
func TestARecordThatWasNeverPublishedKeepsNoLaterOneFromBeingCopied(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.awaitWrite()
		time.Sleep(3 * time.Second)
		masters := toEach(v.masters, switchOff)
		mend := (&stage{trial: v.trial}).always(world.Lose, func(s world.Step) bool { return s.What == "txn" && strings.Contains(s.On, "horizon") })
		time.Sleep(3 * time.Minute)
		all(toEach(slices.Concat(v.servers, v.stores), switchOff), mend, masters)()
		v.awaitWrite()
		time.Sleep(40 * time.Second)
		v.expireInLostRevisions(2500*time.Millisecond, func() { toEach(v.servers, switchOff)() })
	})
}

// B175. A person has ended the lag, and the masters lose the step that says so.
func TestNoCellReturnsThoughTheEndOfTheLagIsLost(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Hour})
		v.putAmongLastingCells(table, "a")
		skew(day, v.nodes()...)
		time.Sleep(40 * time.Second)
		v.requireValues(table, "a", "v")
		(&stage{trial: v.trial}).loseLastRevisions(func() {
			_, err := v.admin.ExpireOverdue(v.within(serviceLimit), time.Now().Add(day))
			v.must(err)
			time.Sleep(100 * time.Millisecond)
			v.requireValues(table, "a")
			toEach(v.servers, switchOff)()
		})
		v.awaitWrite()
		v.requireValues(table, "a")
	})
}

// B175. The masters could lose such a record, so the cell stays, and no read waits.
func TestNoCellExpiresByAHearingThatNoStorageNodeHas(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table, st := v.createAging(tern.Rule{MaxAge: 2500 * time.Millisecond}), &stage{trial: v.trial}
		time.Sleep(3 * time.Second)
		v.putAmongLastingCells(table, "b")
		mend := st.always(world.Lose, step(nil, "store.keep-time", nil))
		v.awaitPut(table, "a")
		time.Sleep(10 * time.Second)
		v.requireValues(table, "a", "v")
		mend()
		time.Sleep(time.Second)
		v.requireValues(table, "a")
	})
}

// B172. Two of five failure domains miss the vote, and may have a stamp that the records lack. They return with none.
func TestBugAClientStaysOutThoughTheLateStorageNodesAgree(t *testing.T) {
	s := calm()
	s.Stores = 5
	onStage(t, s, func(st *stage) {
		client := st.warmClient()
		defer client.Close()
		st.put("a", "acknowledged")
		st.keepReading(client)
		var boot func()
		st.loseLastRevisions(func() {
			st.keepReading(client)
			boot = toEach(st.stores[:2], switchOff)
		})
		time.Sleep(10 * time.Second)
		boot()
		st.requireNote(client, "acknowledged")
	})
}

// What is left of B172. Images of all disks would show the client the same.
func TestBugAClientStaysOutIfAllStorageNodesHaveRestartedToo(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.warmClient()
		defer client.Close()
		st.put("a", "acknowledged")
		st.keepReading(client)
		var boot func()
		st.loseLastRevisions(func() {
			st.keepReading(client)
			boot = toEach(st.stores, switchOff)
		})
		boot()
		_, err := get(st.within(serviceLimit), client, "a")
		if errors.Is(err, context.DeadlineExceeded) {
			testkit.KnownBug(t, 172)("the client stays out: %v", err)
			return
		}
		st.must(err)
		st.requireNote(client, "acknowledged")
	})
}
