package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/test/reduceoracle"
	"github.com/terntables/tern/test/sim/world"
)

const gaugeTable = "gauges"

// gauges is the rows under one prefix, which only it writes. Between its writes only expiry can change
// them. So if scans before and after a reduction agree, the reduction must agree with both.
type gauges struct {
	*trial
	prefix string
	r      *rand.Rand
	done   *tally
}

func (g *gauges) someRow() []byte {
	return fmt.Appendf(nil, "%s%d#%02d", g.prefix, g.r.IntN(4), g.r.IntN(30))
}

// change repeats a batch until it is acknowledged, after which no attempt at it can land.
func (g *gauges) change(ctx context.Context) error {
	var b tern.Batch
	for range 8 {
		value := pick(g.r, []string{"none", "-4", "17", "250", "3"})
		put := tern.Put(pick(g.r, []string{"brief", "kept"}), nil, tern.Timestamp(time.Now().UnixMilli()*1000), []byte(value))
		b.Add(g.someRow(), pick(g.r, []tern.Mutation{put, put, put, tern.DeleteRow()}))
	}
	return backoff.Until(ctx, func() error { return g.admin.Table(gaugeTable).Write(ctx, &b) })
}

func (g *gauges) compare(ctx context.Context) error {
	table := g.admin.Table(gaugeTable)
	q := reduceoracle.Question{
		Series: tern.SeriesQuery{Family: pick(g.r, []string{"brief", "kept"}), Bucket: time.Second},
		Filter: pick(g.r, []tern.Filter{{}, {}, tern.InFamily("brief"), tern.Value([]byte("17"))}),
	}
	for _, gauge := range []string{"", "0#", "1#", "2#", "3#"} {
		q.Prefixes = append(q.Prefixes, []byte(g.prefix+gauge))
	}
	before, err := q.Scanned(ctx, table)
	// Most of the time goes to reductions, so that it is they which the faults meet.
	answers := make([]reduceoracle.Answer, 4)
	for i := 0; i < len(answers) && err == nil; i++ {
		_ = backoff.Sleep(ctx, between(g.r, 0, 200*time.Millisecond))
		answers[i], err = q.Reduced(ctx, table)
	}
	if err != nil {
		return err
	}
	after, err := q.Scanned(ctx, table)
	if err != nil {
		return err
	}
	for _, got := range answers {
		if got.Count > before.Count || got.Count < after.Count ||
			before.Latest == after.Latest && got.Latest != after.Latest || before.Series == after.Series && got.Series != after.Series {
			g.t.Errorf("%+v gave %v\nA scan before it gave %v\nOne after it gave %v", q, got, before, after)
		}
		g.done.add(fmt.Sprint("reductions compared, with cells expiring meanwhile: ", before != after), 1)
	}
	return nil
}

func (g *gauges) keepComparing(ctx context.Context) {
	for g.change(ctx) == nil && ctx.Err() == nil {
		if err := g.compare(ctx); err != nil {
			g.diary.add("gauges %s: %v", g.prefix, err)
		}
	}
}

func (g *gauges) keepMoving(ctx context.Context) {
	for backoff.Sleep(ctx, between(g.r, 0, 600*time.Millisecond)) == nil {
		ctx, cancel := context.WithTimeout(ctx, someTimeout(g.r))
		if c := pick(g.r, chores); c.do(ctx, g.trial, g.r, gaugeTable, g.someRow()) == nil {
			g.done.add("chore: "+c.name, 1)
		}
		cancel()
	}
}

func TestReductionsAgreeWithScansThroughSchedules(t *testing.T) {
	withSeeds(t, runsOr(max(budget()/64, 4)), func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 1))
		s := someSetting(r, seed)
		s.crowd, s.rate = calm().crowd, 20
		simulate(t, s, func(tr *trial) {
			families := []tern.Family{{Name: "brief", Rule: tern.Rule{MaxAge: 3 * time.Second}}, {Name: "kept", Rule: tern.Rule{MaxVersions: 2}}}
			tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: gaugeTable, Families: families}, []byte("a1#28"), []byte("b2")))
			of := func(prefix string) *gauges { return &gauges{tr, prefix, fork(r), happened} }
			tr.underLoad(func() {
				defer tr.inBackground(of("a").keepComparing, of("b").keepComparing, of("a").keepMoving, of("b").keepMoving)()
				tr.strike(r, happened)
			})
			tr.eventually(serviceLimit, of("a").compare)
		})
	})
}

func TestAReplacedServerAnswersNoReduction(t *testing.T) {
	for _, a := range absences {
		t.Run(a.name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				stale, err := st.connect(st.ctx)
				st.must(err)
				st.must(put(st.ctx, stale, "a1", "old"))
				wake, end := a.begin(st)
				defer end()
				time.Sleep(longAbsence)
				st.awaitWorkers()
				st.put("a2", "new")
				asked := st.once(world.Proceed, step(nil, "reduce", st.owner.Host))
				wake()
				if n, err := stale.Table(notes).Count(st.within(serviceLimit), tern.Prefix([]byte("a"))); n != 2 || err != nil {
					st.t.Errorf("counted %d rows of 2: %v", n, err)
				}
				st.await(asked)
			})
		})
	}
}

// With slow storage a reply's time runs out within a tablet, and rows lie across blocks.
func TestReductionsGoOnWhereAReplyEnds(t *testing.T) {
	reduceOverSlowStorage(t, 900*time.Millisecond, 5)
}

// A reply whose time had run out before its first block came would have only one row.
func TestReductionsGetOnOverSlowStorage(t *testing.T) {
	reduceOverSlowStorage(t, 300*time.Millisecond, 3)
}

func reduceOverSlowStorage(t *testing.T, perRead time.Duration, leastCalls int64) {
	s := calm()
	s.CacheBytes = 16 << 10
	onStage(t, s, func(st *stage) {
		table := st.admin.Table(notes)
		var b tern.Batch
		for i := range 60 {
			at := tern.Timestamp(i * 1000)
			b.Add(fmt.Appendf(nil, "a%02d", i), tern.Put("f", []byte("a"), at, []byte(noise(9<<10))),
				tern.Put("f", []byte("n"), at, fmt.Append(nil, i)), tern.Put("f", []byte("z"), at, []byte(noise(9<<10))))
		}
		st.must(table.Write(st.ctx, &b))
		flushOnce(st, notes)
		for _, filter := range []tern.Filter{{}, tern.If(tern.Value([]byte("1")), tern.Filter{}, tern.Nothing())} {
			q := reduceoracle.Question{Prefixes: [][]byte{[]byte("a")}, Filter: filter, Series: tern.SeriesQuery{Family: "f", Qualifier: []byte("n"), Bucket: 7 * time.Millisecond}}
			want, err := q.Scanned(st.ctx, table)
			st.must(err)
			var calls atomic.Int64
			stop := st.Intercept(func(s world.Step) world.Fate {
				if step(nil, "reduce", st.owner.Host)(s) {
					calls.Add(1)
				} else if step(st.owner.Host, "store.read", nil)(s) {
					time.Sleep(perRead)
				}
				return world.Proceed
			})
			got, err := q.Reduced(st.within(serviceLimit), table)
			if stop(); err != nil || got != want || calls.Load() < leastCalls {
				st.t.Errorf("%d calls gave %v, %v\nA scan gives %v", calls.Load(), got, err, want)
			}
		}
	})
}
