package sim

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/test/sim/world"
)

const (
	farURL       = "sim://far"
	recordedKeys = 24
)

// sites is a cluster with an off-site copy, and those that are founded from that.
type sites struct {
	*trial
	url         string
	recorded    *recorded
	earlierPins bool // Foundings name their pins as 0.1.0 did.

	mu     sync.Mutex
	others []*trial
}

// simulateSites runs a scenario on a cluster that has a recorded table, and has begun a copy.
func simulateSites(t *testing.T, s setting, o tern.OffsiteSettings, scenario func(*sites)) {
	t.Helper()
	s.bucket = world.NewBucket()
	simulate(t, s, func(tr *trial) {
		all := &sites{trial: tr, recorded: tr.newRecorded()}
		defer all.destroyAll()
		all.url = tr.startCopy(o)
		scenario(all)
	})
}

// destroyAll must end a test. Otherwise each site would run through the hour that another waits at its end.
func (s *sites) destroyAll() {
	for _, site := range append(s.others, s.trial) {
		site.destroy()
	}
}

// onRequest takes a point only when it is asked for one.
var onRequest = tern.OffsiteSettings{Every: 24 * time.Hour, History: 48 * time.Hour}

func (tr *trial) startCopy(o tern.OffsiteSettings) (url string) {
	status, err := tr.admin.StartOffsite(tr.within(serviceLimit), farURL, o)
	tr.must(err)
	return status.URL
}

// syncCopy returns a new point, with the times of the call: the promises hold for those, whatever the clocks say.
func (tr *trial) syncCopy() tern.OffsitePoint {
	tr.t.Helper()
	began := time.Now()
	_, err := tr.admin.SyncOffsite(tr.within(repairLimit))
	tr.must(err)
	return tern.OffsitePoint{Began: began.UnixMicro() + 1, Ended: time.Now().UnixMicro()}
}

func (tr *trial) offsiteStatus() *tern.OffsiteStatus {
	status, err := tr.admin.OffsiteStatus(tr.within(serviceLimit))
	tr.must(err)
	return status
}

// pointsIn lists a copy's, newest first.
func pointsIn(b *world.Bucket, url string) (names []offsite.PointName) {
	for name, err := range (offsite.Folder{Store: b.Open(url)}).Points(context.Background()) {
		if err != nil {
			panic(err) // Open's requests meet no fault.
		}
		names = append(names, name)
	}
	return names
}

// found starts a new site, whose clocks are ahead by gap, from a point. It does not wait for the restore.
func (s *sites) found(b *world.Bucket, from offsite.Choice, gap time.Duration) *trial {
	restoring, err := from.Read(s3.WithOpener(context.Background(), b.Open))
	s.must(err)
	s.mu.Lock()
	o := calm()
	o.Masters, o.Servers, o.BufferBytes, o.seed = 1, 2, s.BufferBytes, s.seed
	o.bucket, o.restoring, o.clusterID = b, restoring, fmt.Sprint("SITE", len(s.others)+2)
	if restoring.Source.Pin = offsite.NewPin(o.clusterID, restoring.Source.Original); s.earlierPins {
		restoring.Source.Pin = "pins/" + o.clusterID + "-K2M7QX4A"
	}
	s.diary.add("FOUNDING %s FROM %s/%s", o.clusterID, from.URL, restoring.Source.Original)
	site := &trial{cluster: startCluster(s.t, s.diary, o), setting: o, record: s.record}
	s.others = append(s.others, site)
	s.mu.Unlock()
	for _, n := range site.nodes() {
		n.SkewClock(gap)
	}
	site.admin, err = site.connect(site.within(serviceLimit))
	site.must(err)
	return site
}

// restore is found, and waits until the tables are served.
func (s *sites) restore(b *world.Bucket, from offsite.Choice) *trial {
	s.t.Helper()
	site := s.found(b, from, 0)
	site.must(site.awaitRestore())
	return site
}

// awaitRestore returns the damage that keeps the tables from being restored, if any does.
func (tr *trial) awaitRestore() (damage error) {
	tr.t.Helper()
	tr.eventually(repairLimit, func(ctx context.Context) error {
		status, err := tr.admin.OffsiteStatus(ctx)
		if err == nil && status.Restore.Damaged {
			damage = fmt.Errorf("%s", status.Restore.Problem)
		} else if err == nil && !status.Restore.Serving {
			err = fmt.Errorf("the restore has not ended: %+v", *status.Restore)
		}
		return err
	})
	return damage
}

func (tr *trial) awaitFetched() {
	tr.t.Helper()
	tr.eventually(repairLimit, func(ctx context.Context) error {
		status, err := tr.admin.OffsiteStatus(ctx)
		if err == nil && status.UnfetchedBytes > 0 {
			err = fmt.Errorf("%d bytes have yet to be fetched", status.UnfetchedBytes)
		}
		return err
	})
}

// requireNewest restores the newest point in a new site, and checks it against some times.
func (s *sites) requireNewest(at tern.OffsitePoint) *trial {
	s.t.Helper()
	site := s.restore(s.bucket, offsite.Choice{URL: s.url})
	s.recorded.require(site, recordedTable, at)
	return site
}

const recordedTable = "recorded"

// recorded is a table that one writer changes, one step after another, and every state that it has had.
type recorded struct {
	mu     sync.Mutex
	states []recordedState
}

// recordedState is the table after a step, which was first sent and at last acknowledged at some times.
type recordedState struct {
	rows        [recordedKeys]recordedRow
	maxVersions int
	sent, acked int64
}

// recordedRow has a receipt and a version for each write, and counts them. So a write that is lost, repeated or torn shows.
type recordedRow struct {
	receipts, versions []int // Oldest first.
	count              int
}

func recordedKey(i int) []byte { return fmt.Appendf(nil, "k%02d", i) }

func (tr *trial) newRecorded() *recorded {
	families := []tern.Family{{Name: "count", Aggregate: tern.Sum}, {Name: "receipts"}, {Name: "versions", Rule: tern.Rule{MaxVersions: 2}}}
	tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: recordedTable, Families: families}, recordedKey(8), recordedKey(16)))
	return &recorded{states: []recordedState{{maxVersions: 2}}}
}

// step makes a change, again and again until it is acknowledged or the site ends. It must be the same if it is made twice.
func (m *recorded) step(tr *trial, change func(n int, next *recordedState), send func(ctx context.Context, n int, again bool) error) {
	m.mu.Lock()
	n := len(m.states)
	next := m.states[n-1]
	next.sent, next.acked = time.Now().UnixMicro(), int64(never)
	change(n, &next)
	for i := range next.rows {
		next.rows[i].versions = lastOf(next.rows[i].versions, next.maxVersions)
	}
	m.states = append(m.states, next)
	m.mu.Unlock()
	again := false
	trying, cancel := context.WithTimeout(tr.ctx, 2*repairLimit)
	defer cancel()
	err := backoff.Until(trying, func() error {
		ctx, cancel := context.WithTimeout(trying, serviceLimit)
		defer cancel()
		defer func() { again = true }()
		return send(ctx, n, again)
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.states[n].acked = time.Now().UnixMicro()
	} else if tr.ctx.Err() == nil {
		tr.t.Errorf("step %d was never acknowledged: %v", n, err)
		tr.destroy()
	}
}

func lastOf(list []int, n int) []int { return list[max(len(list)-n, 0):] }

func (m *recorded) write(tr *trial, key int) {
	m.step(tr, func(n int, next *recordedState) {
		row := &next.rows[key]
		*row = recordedRow{append(slices.Clip(row.receipts), n), append(slices.Clip(row.versions), n), row.count + 1}
	}, func(ctx context.Context, n int, again bool) error {
		table, at, ballast := tr.admin.Table(recordedTable), tern.Timestamp(n), make([]byte, 300)
		_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(ballast)
		mutations := []tern.Mutation{tern.Put("receipts", nil, at, nil), tern.Put("versions", nil, at, ballast), tern.Add("count", nil, 0, 1)}
		if !again {
			return table.Apply(ctx, recordedKey(key), mutations...)
		}
		_, err := table.CheckAndMutate(ctx, recordedKey(key), tern.Chain(tern.InFamily("receipts"), tern.Between(at, at+1)), nil, mutations)
		return err
	})
}

func (m *recorded) writeAll(tr *trial) {
	for key := range recordedKeys {
		m.write(tr, key)
	}
}

func (m *recorded) drop(tr *trial, from, to int) {
	m.step(tr, func(_ int, next *recordedState) { clear(next.rows[from:to]) }, func(ctx context.Context, _ int, _ bool) error {
		if to == from+1 {
			return tr.admin.Table(recordedTable).Delete(ctx, recordedKey(from))
		}
		return tr.admin.DropRows(ctx, recordedTable, tern.Range(recordedKey(from), recordedKey(to)))
	})
}

func (m *recorded) limitVersions(tr *trial, versions int) {
	m.step(tr, func(_ int, next *recordedState) { next.maxVersions = versions }, func(ctx context.Context, _ int, _ bool) error {
		return tr.admin.AlterTable(ctx, recordedTable, tern.SetRule("versions", tern.Rule{MaxVersions: versions}))
	})
}

// keepChanging begins steps until ctx ends.
func (m *recorded) keepChanging(ctx context.Context, tr *trial, r *rand.Rand) {
	for backoff.Sleep(ctx, between(r, 0, 40*time.Millisecond)) == nil {
		switch key, dice := r.IntN(recordedKeys), r.IntN(60); {
		case dice == 0:
			m.limitVersions(tr, 1+r.IntN(3))
		case dice < 3:
			m.drop(tr, key, min(key+5, recordedKeys))
		case dice < 6:
			m.drop(tr, key, key+1)
		default:
			m.write(tr, key)
		}
	}
}

// keepRearranging splits, moves, merges, flushes and compacts the recorded table's tablets until ctx ends.
func (tr *trial) keepRearranging(ctx context.Context, r *rand.Rand, done *tally) {
	for backoff.Sleep(ctx, between(r, 0, 600*time.Millisecond)) == nil {
		c := pick(r, chores[:5])
		ctx, cancel := context.WithTimeout(ctx, someTimeout(r))
		if c.do(ctx, tr, r, recordedTable, recordedKey(r.IntN(recordedKeys))) == nil {
			done.add(c.name, 1)
		}
		cancel()
	}
}

func (tr *trial) readRecorded(table string) (rows [recordedKeys]recordedRow, _ error) {
	for row, err := range tr.admin.Table(table).Scan(tr.within(serviceLimit), tern.All()) {
		if err != nil {
			return rows, err
		}
		var key int
		_, _ = fmt.Sscanf(string(row.Key), "k%d", &key)
		for _, c := range slices.Backward(row.Cells) {
			switch r := &rows[key]; c.Family {
			case "count":
				r.count = int(binary.BigEndian.Uint64(c.Value))
			case "receipts":
				r.receipts = append(r.receipts, int(c.Timestamp))
			default:
				r.versions = append(r.versions, int(c.Timestamp))
			}
		}
	}
	return rows, nil
}

// require checks promises 1 and 2 for a restored table: each of its tablets is as its keys once were, no earlier than the
// last step that was acknowledged before the point began, and no later than the last that was sent before it ended.
func (m *recorded) require(site *trial, table string, at tern.OffsitePoint) {
	site.t.Helper()
	found, err := site.readRecorded(table)
	site.must(err)
	tablets, err := site.admin.Tablets(site.within(serviceLimit), table)
	site.must(err)
	definition, err := site.admin.DescribeTable(site.within(serviceLimit), table)
	site.must(err)
	m.mu.Lock()
	states := slices.Clone(m.states)
	m.mu.Unlock()
	first := 0
	for first+1 < len(states) && states[first+1].acked < at.Began {
		first++
	}
	// A step that was under way may have reached only some keys of a tablet, which was merged meanwhile. A rule may have reached none.
	matches := func(key int, state recordedState) bool {
		want := state.rows[key]
		if limit := definition.Families[2].Rule.MaxVersions; limit > 0 {
			want.versions = lastOf(want.versions, limit)
		}
		return fmt.Sprint(want) == fmt.Sprint(found[key])
	}
	for _, tablet := range tablets {
		var wrong []string
		for n := first; n == first || len(wrong) > 0 && n < len(states) && states[n].sent <= at.Ended; n++ {
			wrong = nil
			for key := range recordedKeys {
				k := string(recordedKey(key))
				within := k >= string(tablet.Start) && (len(tablet.End) == 0 || k < string(tablet.End))
				if within && !matches(key, states[n]) && !matches(key, states[max(n-1, first)]) {
					wrong = append(wrong, fmt.Sprintf("%s is %v, and after step %d was %v", k, found[key], n, states[n].rows[key]))
				}
			}
		}
		if len(wrong) > 0 {
			site.must(fmt.Errorf("[%s, %s) of %s, from the point %+v, is in no state from step %d on:\n%s",
				tablet.Start, tablet.End, table, at, first, strings.Join(wrong, "\n")))
		}
	}
}
