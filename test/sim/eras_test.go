package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

// alterInBackground returns a function that waits for the change.
func (v *versions) alterInBackground(change tern.Change) (await func()) {
	done := make(chan error, 1)
	go func() { done <- v.admin.AlterTable(v.within(serviceLimit), aging, change) }()
	return func() { v.must(<-done) }
}

// The time goes back while a table's first age limit is on its way into the catalog, and the tablet takes a write meanwhile.
func TestAFirstAgeLimitThatMeetsAMoveBackHidesNoLaterWrite(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		v := st.newVersions()
		table := v.createAging(tern.Rule{})
		st.must(st.admin.Move(st.within(serviceLimit), aging, []byte("a"), st.owner.Name))
		quicken := st.slowMessages(st.owner, 4*time.Second, "catalog.swap")
		altered := v.alterInBackground(tern.AddFamily("g", tern.Rule{MaxAge: time.Hour}))
		time.Sleep(100 * time.Millisecond)
		skew(-day, v.nodes()...)
		time.Sleep(3 * time.Second)
		st.must(table.Put(st.within(serviceLimit), []byte("a"), "f", nil, []byte("v")))
		quicken()
		altered()
		st.must(table.Put(st.within(serviceLimit), []byte("b"), "g", nil, []byte("v")))
		v.requireValues(table, "b", "v")
	})
}

// The table has lost its age limit, and the tablet has yet to hear of it. Its cells are judged by that limit's lag.
func TestABackupDuringAChangeOfRulesKeepsWhatTheLagKeeps(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		v := st.newVersions()
		table := v.createAging(tern.Rule{MaxAge: time.Hour})
		st.must(st.admin.Move(st.within(serviceLimit), aging, []byte("a"), st.owner.Name))
		st.must(table.Put(st.within(serviceLimit), []byte("a"), "f", nil, []byte("v")))
		skew(day, v.nodes()...)
		time.Sleep(40 * time.Second)

		quicken := st.slowMessages(st.master, 2*time.Second, "catalog.swap") // The backup has read the rows by then.
		backedUp := make(chan error)
		go func() {
			_, err := st.admin.CreateBackup(st.within(serviceLimit), "copy", aging, time.Time{})
			backedUp <- err
		}()
		time.Sleep(time.Second)
		st.must(st.admin.AlterTable(st.within(serviceLimit), aging, tern.SetRule("f", tern.Rule{})))
		st.must(<-backedUp)
		quicken()
		v.requireValues(table, "a", "v")
		st.must(st.admin.RestoreTable(st.within(serviceLimit), "restored", "copy", tern.RestoreOptions{}))
		v.requireValues(st.admin.Table("restored"), "a", "v")
	})
}

// The receiver of a tablet ends its era, in a commit that is slow. Meanwhile the last owner answers reads, and a cell falls due.
func TestAHandoverThatChangesRulesBringsNoCellBack(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		v := st.newVersions()
		table := v.createAging(tern.Rule{MaxAge: 2 * time.Second})
		st.must(st.admin.Move(st.within(serviceLimit), aging, []byte("a"), st.owner.Name))
		hear := st.always(world.Lose, func(s world.Step) bool { return s.What == "control.do" })
		altered := v.alterInBackground(tern.SetRule("f", tern.Rule{MaxAge: day}))
		time.Sleep(2 * time.Second) // Its orders are now so far apart that the move's comes first.
		st.must(table.Put(st.within(serviceLimit), []byte("a"), "f", nil, []byte("v")))
		hear()
		quicken := all(st.slowMessages(st.receiver, 3500*time.Millisecond, "catalog.swap"), st.slowMessages(st.owner, 4*time.Second, "catalog.swap"))
		moved := make(chan error, 1)
		go func() { moved <- st.admin.Move(st.within(serviceLimit), aging, []byte("a"), st.receiver.Name) }()
		gone := false
		for range 60 {
			time.Sleep(100 * time.Millisecond)
			row, err := table.Get(st.within(serviceLimit), []byte("a"))
			if st.must(err); gone && len(row.Cells) > 0 {
				st.must(fmt.Errorf("the cell had expired, and has come back"))
			}
			gone = len(row.Cells) == 0
		}
		quicken()
		st.must(<-moved)
		altered()
	})
}

// Like a put, an append to a column that was stamped under fast clocks makes a version of its own, which the next owner follows.
func TestAnAppendOnATabletThatIsAheadReplacesNoVersion(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{})
		setClocks := skew(day, v.nodes()...)
		time.Sleep(40 * time.Second)
		v.must(table.Put(v.within(serviceLimit), []byte("a"), "f", nil, []byte("x")))
		setClocks()
		time.Sleep(3 * time.Second)
		for _, value := range []string{"y", "z"} {
			_, err := table.Append(v.within(serviceLimit), []byte("a"), "f", nil, []byte(value))
			v.must(err)
			time.Sleep(10 * time.Millisecond)
		}
		v.switchOff(0)
		v.must(table.Put(v.within(serviceLimit), []byte("a"), "f", nil, []byte("last")))
		v.requireValues(table, "a", "last", "xyz", "xy", "x")
	})
}

// After a power cut an append is refused until the clocks have been read. Its first attempt raises the sequence, and logs nothing (B168).
func TestAnAppendThatWasRefusedAtFirstIsFollowedAfterACrash(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{})
		setClocks := skew(day, v.nodes()...)
		time.Sleep(40 * time.Second)
		v.must(table.Put(v.within(serviceLimit), []byte("a"), "f", nil, []byte("x")))
		setClocks()
		time.Sleep(3 * time.Second)
		restore := v.blackout(nil)
		time.AfterFunc(6*time.Second, delayNTP(v.nodes()...))
		restore()
		time.Sleep(5 * time.Second)
		v.requireValues(table, "a", "x") // So the append meets no broken connection.
		_, err := table.Append(v.within(serviceLimit), []byte("a"), "f", nil, []byte("y"))
		v.must(err)
		v.switchOff(0)
		v.must(table.Put(v.within(serviceLimit), []byte("a"), "f", nil, []byte("last")))
		v.requireValues(table, "a", "last", "xy", "x")
	})
}

// Two refused appends raise the sequence by two steps, since the second follows a client's cell at the first step. Neither logs anything (B168).
func TestAVersionBelowAnUnloggedSequenceIsFollowedAfterACrash(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	for name, write := range map[string]func(context.Context, *tern.Table) error{
		"put": func(ctx context.Context, table *tern.Table) error { return table.Put(ctx, a, "f", nil, []byte("xy")) },
		"append": func(ctx context.Context, table *tern.Table) error {
			_, err := table.Append(ctx, a, "f", nil, []byte("y"))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createAging(tern.Rule{})
				setClocks := skew(day, v.nodes()...)
				time.Sleep(40 * time.Second)
				v.must(table.Put(v.within(serviceLimit), a, "f", nil, []byte("x")))
				first, err := table.Get(v.within(serviceLimit), a)
				v.must(err)
				v.must(table.Apply(v.within(serviceLimit), b, tern.Put("f", nil, first.Cells[0].Timestamp+1000, []byte("client's"))))
				setClocks()
				time.Sleep(3 * time.Second)
				restore := v.blackout(nil)
				showNTP := delayNTP(v.nodes()...)
				restore()
				time.Sleep(5 * time.Second)
				v.requireValues(table, "a", "x")
				for _, row := range [][]byte{a, b} {
					if _, err := table.Append(v.within(500*time.Millisecond), row, "f", nil, []byte("refused")); err == nil {
						v.t.Fatal("an append is taken before the clocks have been read")
					}
				}
				showNTP()
				v.must(write(v.within(serviceLimit), table))
				v.switchOff(0)
				v.must(table.Put(v.within(serviceLimit), a, "f", nil, []byte("last")))
				v.requireValues(table, "a", "last", "xy", "x")
			})
		})
	}
}

// No rule among these expires one of a column's newest eraVersions before it is eraAge old.
const eraAge, eraVersions = 15 * time.Second, 3

var eraRules = []tern.Rule{
	{}, {MaxAge: eraAge}, {MaxAge: 3 * eraAge}, {MaxAge: time.Hour},
	{Union: []tern.Rule{{MaxAge: eraAge}, {MaxVersions: eraVersions}}},
	{Intersection: []tern.Rule{{MaxAge: eraAge}, {MaxVersions: 1}}},
	{Union: []tern.Rule{{MaxAge: 4 * eraAge}, {Intersection: []tern.Rule{{MaxAge: eraAge}, {MaxVersions: 2}}}}},
}

// eraColumn is what has been written to one column, oldest first.
type eraColumn struct {
	row, family string
	versions    []*eraVersion
}

type eraVersion struct {
	value   string
	written time.Time
	gone    bool
}

// TestErasUnderRandomChanges moves the clocks, changes rules and rearranges tablets, all at once.
// No cell may go early or come back, and a column's versions stay in the order in which they were written.
func TestErasUnderRandomChanges(t *testing.T) {
	withSeeds(t, budget()/32, func(t *testing.T, seed uint64, _ *tally) {
		s := calm()
		s.seed = seed
		simulate(t, s, func(tr *trial) { tr.newVersions().changeErasAtRandom(s.seed) })
	})
}

func (v *versions) changeErasAtRandom(seed uint64) {
	r, families := rand.New(rand.NewPCG(seed, 0)), []string{"f", "g"}
	table := v.createAging(pick(r, eraRules))
	v.must(v.admin.AlterTable(v.within(serviceLimit), aging, tern.AddFamily("g", pick(r, eraRules))))
	var columns []*eraColumn
	for i := range 12 {
		columns = append(columns, &eraColumn{row: fmt.Sprint(i / 2), family: families[i%2]})
	}

	end := time.Now().Add(4 * time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	repeat := func(pause time.Duration, f func(*rand.Rand)) {
		r := rand.New(rand.NewPCG(r.Uint64(), 0))
		running.Go(func() {
			for ; time.Now().Before(end); time.Sleep(between(r, 0, pause)) {
				f(r)
			}
		})
	}
	setClocks := func() {}
	repeat(time.Minute, func(r *rand.Rand) {
		setClocks()
		setClocks = skew(eitherWay(r, pick(r, []time.Duration{0, 10 * time.Second, time.Minute, day})), v.nodes()...)
	})
	// A change may be refused, as while another is made.
	repeat(30*time.Second, func(r *rand.Rand) {
		_ = v.admin.AlterTable(v.within(serviceLimit), aging, tern.SetRule(pick(r, families), pick(r, eraRules)))
	})
	repeat(5*time.Second, func(r *rand.Rand) {
		key := fmt.Append(nil, 1+r.IntN(5))
		_ = pick(r, []func(context.Context) error{
			func(ctx context.Context) error { return v.admin.Compact(ctx, aging) },
			func(ctx context.Context) error { return v.admin.Flush(ctx, aging) },
			func(ctx context.Context) error { return v.admin.Move(ctx, aging, key, pick(r, v.servers).Name) },
			func(ctx context.Context) error { return v.admin.Split(ctx, aging, key) },
			func(ctx context.Context) error { return v.admin.Merge(ctx, aging, key) },
		})(v.within(serviceLimit))
	})

	for n := 0; time.Now().Before(end); n++ {
		time.Sleep(between(r, 5*time.Millisecond, time.Second))
		c, next := pick(r, columns), &eraVersion{value: fmt.Sprint(n), written: time.Now()}
		v.must(table.Put(v.within(serviceLimit), []byte(c.row), c.family, nil, []byte(next.value)))
		c.versions = append(c.versions, next)
		if r.IntN(60) == 0 {
			pick(r, v.servers).kill()()
			time.Sleep(3 * time.Second) // A put whose connection has gone unnoticed is not sent again.
		}
		for _, c := range columns {
			v.must(c.judge(v.within(serviceLimit), table))
		}
	}
}

func (c *eraColumn) judge(ctx context.Context, table *tern.Table) error {
	row, err := table.Get(ctx, []byte(c.row))
	if err != nil {
		return err
	}
	var found []string
	for _, cell := range row.Cells {
		if cell.Family == c.family {
			found = append(found, string(cell.Value))
		}
	}
	var want []string
	for i, version := range slices.Backward(c.versions) {
		switch age := time.Since(version.written); {
		case slices.Contains(found, version.value) && version.gone:
			return fmt.Errorf("%s of %s:%s has come back after %v", version.value, c.row, c.family, age)
		case slices.Contains(found, version.value):
			want = append(want, version.value)
		case age < eraAge-earlySlack && len(c.versions)-i <= eraVersions:
			return fmt.Errorf("%s of %s:%s has gone after %v", version.value, c.row, c.family, age)
		default:
			version.gone = true
		}
	}
	if !slices.Equal(found, want) {
		return fmt.Errorf("%s:%s has %q, which were written in the order %q", c.row, c.family, found, want)
	}
	return nil
}
