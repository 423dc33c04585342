package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/test/sim/world"
)

const (
	coldRows, coldTablets = 1200, 6
	// writeLimit is what one bad storage node may cost a write.
	writeLimit = 100 * time.Millisecond
	// outage outlasts a lease, and every timeout of a call to a storage node.
	outage = 18 * time.Second
)

// onColdArchive runs a scenario in which every tablet has several files, nothing is
// cached, and logs roll several times a second.
func onColdArchive(t *testing.T, stores int, scenario func(archive)) {
	t.Parallel()
	s := calm()
	s.Stores, s.CacheBytes, s.LogBytes, s.latency = stores, 1, 256<<10, 200*time.Microsecond
	simulate(t, s, func(tr *trial) {
		var cuts [][]byte
		for i := 1; i < coldTablets; i++ {
			cuts = append(cuts, number(i*coldRows/coldTablets))
		}
		tr.must(tr.admin.CreateTable(tr.ctx, tern.Schema{Name: "archive", Families: []tern.Family{{Name: "f"}}}, cuts...))
		tr.must(tr.admin.CreateTable(tr.ctx, tern.Schema{Name: notes, Families: []tern.Family{{Name: "f"}}}))
		a := archive{tr, tr.admin.Table("archive")}
		for column := range 3 {
			a.each(coldRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(column, time.Now(), 20)) })
		}
		scenario(a)
	})
}

// request is something to do at a row, and how long it may take.
type request struct {
	name  string
	limit time.Duration
	do    func(ctx context.Context, row int) error
}

// repeat requires a request to succeed in time, again and again.
func (a archive) repeat(r request, every time.Duration) func(context.Context) {
	return func(running context.Context) {
		var worst time.Duration
		defer func() { a.t.Logf("the longest %s took %v", r.name, worst.Round(time.Millisecond)) }()
		for luck := rand.New(rand.NewPCG(a.seed, uint64(every))); backoff.Sleep(running, between(luck, 0, 2*every)) == nil; {
			began := time.Now()
			err := r.do(a.within(serviceLimit), luck.IntN(coldRows))
			if worst = max(worst, time.Since(began)); err != nil || time.Since(began) > r.limit {
				a.diary.add("A SLOW %s", r.name)
				a.t.Errorf("a %s took %v, and may take %v: %v", r.name, time.Since(began), r.limit, err)
			}
		}
	}
}

// getMany reads rows that are all in one tablet or two, so its server reads them one after another.
func (a archive) getMany(ctx context.Context, from, rows int) error {
	var keys [][]byte
	for i := range rows {
		keys = append(keys, number((from+2*i)%coldRows))
	}
	found, err := a.GetMany(ctx, keys)
	if err == nil && len(found) != rows {
		err = fmt.Errorf("%d rows of %d were found", len(found), rows)
	}
	return err
}

// keepReshaping sends all kinds of requests while tablets split, move and merge.
func (a archive) keepReshaping(noteLimit time.Duration) (stop func()) {
	reshape := func(ctx context.Context, row int) error {
		// Any of these may be refused.
		_ = a.admin.Split(ctx, "archive", number(row))
		_ = a.admin.Move(ctx, "archive", number(row), a.servers[row%len(a.servers)].Name)
		_ = a.admin.Merge(ctx, "archive", number((row+coldRows/2)%coldRows))
		return nil
	}
	return a.inBackground(
		a.repeat(request{"status", time.Second, func(ctx context.Context, _ int) error {
			_, err := a.admin.Status(ctx)
			return err
		}}, 400*time.Millisecond),
		a.repeat(request{"split, move and merge", 2 * stallLimit, reshape}, 150*time.Millisecond),
		a.repeat(request{"write to a tablet that stays", noteLimit, func(ctx context.Context, row int) error {
			return put(ctx, a.admin, fmt.Sprint(row%10), noise(2000))
		}}, 20*time.Millisecond),
		a.repeat(request{"batch", stallLimit, func(ctx context.Context, row int) error {
			var b tern.Batch
			for i := range coldTablets {
				b.Add(number((row+i*coldRows/coldTablets)%coldRows), putNoise(0, time.Now(), 20))
			}
			return a.Write(ctx, &b)
		}}, 30*time.Millisecond),
		a.repeat(request{"update", stallLimit, func(ctx context.Context, row int) error {
			_, err := a.Increment(ctx, number(row), "f", nil, 1)
			return err
		}}, 40*time.Millisecond),
		a.repeat(request{"read", stallLimit, func(ctx context.Context, row int) error { return a.getMany(ctx, row, 4) }}, 50*time.Millisecond),
	)
}

func TestNothingWaitsLongForOneBadStorageNode(t *testing.T) {
	faults := map[string]func(archive, *node) (end func()){
		"off":    func(_ archive, n *node) func() { return n.powerOff(nil) },
		"frozen": func(_ archive, n *node) func() { return n.freeze() },
		"slow": func(_ archive, n *node) func() {
			return all(n.SlowNetwork(200*time.Millisecond), n.SlowDisk(time.Second))
		},
		// The master then never learns of it.
		"cut off from the servers": func(a archive, n *node) func() { return a.sever(hostsOf(n), hostsOf(a.servers...)) },
	}
	for name, fault := range faults {
		for _, stores := range []int{3, 6} {
			t.Run(fmt.Sprint(name, ", of ", stores), func(t *testing.T) {
				onColdArchive(t, stores, func(a archive) {
					defer a.keepReshaping(writeLimit)()
					time.Sleep(time.Second)
					end := fault(a, a.stores[a.seed%uint64(stores)])
					time.Sleep(outage)
					end()
					time.Sleep(2 * time.Second)
				})
			})
		}
	}
}

func TestNothingWaitsLongForARestartedServer(t *testing.T) {
	onColdArchive(t, 3, func(a archive) {
		defer a.keepReshaping(stallLimit)()
		for _, server := range a.servers {
			time.Sleep(2 * time.Second)
			restart := server.terminate()
			a.eventually(serviceLimit, func(ctx context.Context) error {
				status, err := a.admin.Status(ctx)
				if err == nil && len(status.Servers) == len(a.servers) {
					err = fmt.Errorf("%v has not left", server)
				}
				return err
			})
			restart()
		}
		time.Sleep(3 * time.Second)
	})
}

// On busy machines every node is late now and then. That must not make a silent one
// seem as good as the others.
func TestAChainOfReadsDoesNotKeepTryingASilentNode(t *testing.T) {
	const lateOneIn, lateBy = 100, 20 * time.Millisecond
	onColdArchive(t, 3, func(a archive) {
		var answers atomic.Int64
		defer a.Intercept(func(s world.Step) world.Fate {
			if s.What == "store.read" && slices.Contains(hostsOf(a.stores...), s.Host) && answers.Add(1)%lateOneIn == 0 {
				time.Sleep(lateBy)
			}
			return world.Proceed
		})()
		for _, server := range a.servers[1:] {
			server.terminate()
		}
		time.Sleep(time.Second)
		chain := request{"chain of reads", stallLimit, func(ctx context.Context, row int) error { return a.getMany(ctx, row, 60) }}
		defer a.inBackground(a.repeat(chain, 20*time.Millisecond))()
		for _, n := range a.stores {
			heal := a.sever(hostsOf(n), hostsOf(a.servers...))
			time.Sleep(1500 * time.Millisecond)
			heal()
		}
	})
}

// To ask a second copy would only add to what makes them all slow.
func TestReadsAreNotHedgedWhenEveryStorageNodeIsSlow(t *testing.T) {
	onColdArchive(t, 3, func(a archive) {
		readsWhenSlowBy := func(delay time.Duration) int64 {
			var reads atomic.Int64
			defer a.Intercept(func(s world.Step) world.Fate {
				if s.What == "store.read" && slices.Contains(hostsOf(a.stores...), s.Host) {
					reads.Add(1)
					time.Sleep(delay)
				}
				return world.Proceed
			})()
			for row := range 5 {
				a.must(a.getMany(a.within(serviceLimit), row, 60))
			}
			return reads.Load()
		}
		quick, slow := readsWhenSlowBy(0), readsWhenSlowBy(20*time.Millisecond)
		if slow > quick*3/2 {
			a.t.Errorf("the same rows took %d reads of quick nodes, and %d of slow ones", quick, slow)
		}
	})
}

// It may be about to take all of the cluster's load.
func TestANewTableIsNotAllGivenToAnEmptyServer(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: "new", Families: []tern.Family{{Name: "f"}}}, number(1), number(2)))
		owners := map[string]bool{}
		for _, row := range st.rows("new") {
			owners[row.Owner.Name] = true
		}
		if len(owners) != len(st.servers) {
			t.Errorf("three tablets went to %v", owners)
		}
	})
}

// They are more than the replication manager calls at once in its rounds, and their leases have yet to run out.
func TestManySilentStorageNodesMakeNoOtherSeemDown(t *testing.T) {
	const silent, sound = 36, 4
	s := calm()
	s.Stores = silent + sound
	onStage(t, s, func(st *stage) {
		byName := slices.SortedFunc(slices.Values(st.stores), func(a, b *node) int { return strings.Compare(a.Name, b.Name) })
		defer st.sever(hostsOf(byName[:silent]...), hostsOf(st.master))()
		status, err := st.admin.Status(st.within(time.Second))
		st.must(err)
		if up := slices.DeleteFunc(status.Stores, func(s tern.StoreStatus) bool { return !s.Up }); len(up) != sound {
			t.Errorf("%d storage nodes answer, but these are said to be up: %+v", sound, up)
		}
	})
}
