package sim

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// oracleAges has the age limit of each family in the oracle's table.
var oracleAges = map[string]time.Duration{"s": 4 * time.Second, "m": 45 * time.Second, "l": 3 * time.Minute}

const (
	// How early and how late a cell may expire while all is well.
	earlySlack, lateSlack = 2 * time.Second, 2 * time.Second
	// settling is how long the cluster may take to follow its clocks, and to know that every server has.
	settling = 40 * time.Second
)

// moment is a reading of the two clocks that only the oracle has.
type moment struct{ truth, running time.Duration }

// probe is a cell in a row of its own.
type probe struct {
	family, value string
	began, ended  moment
	offset        time.Duration // Of most clocks, when it was written.
	byClient      bool
	excused       bool // Its timestamp is a client's, and most clocks have been ahead for its whole age limit.
	underFast     bool // Its timestamp is a client's, and the cluster's time may have been ahead of that. Its age then counts in true time.
	gone          bool
}

// delay is something by which cells may expire late, if they were written before it had settled.
type delay struct {
	by      time.Duration
	settled moment
}

// interval is a span of true time.
type interval struct{ from, to time.Duration }

// overtime is the running time, after settling, for which a move forward is put off. The cluster's time may stay behind the true time meanwhile.
type overtime struct{ from, to, behind time.Duration }

// oracle knows the true time and the running time, and judges every read by them.
type oracle struct {
	*versions
	r     *rand.Rand
	table *tern.Table
	tally *tally
	ages  map[string]time.Duration
	// If exact, the clocks stay right. Each probe is read just before it is due, and may not be early at all.
	exact bool

	began        time.Time
	skipped, off time.Duration // True time that the simulation's clock has missed, and true time in which no machine ran.
	offset       time.Duration // How far most clocks are from the true time.
	aheadSince   *moment       // Since when the cluster's time may have been ahead, if it may be now.
	rightFrom    moment        // From when timestamps must be right, if offset is zero.
	forwardBy    time.Duration // The running time until which failovers may put off a move forward.
	setForward   bool          // The latest setting of the clocks may leave such a move to be made.
	overtimes    []overtime    // The last is that of the latest such move. Most are empty.
	delays       []delay
	leaderless   []interval
	probes       map[string]*probe
}

// TestExpiryUnderRandomClocks checks every promise of docs/operating/time.md, while most clocks are set to anything,
// machines reboot and pause, and tablets are rearranged.
func TestExpiryUnderRandomClocks(t *testing.T) {
	underOracle(t, budget()/16, anyCluster, func(o *oracle) []func() {
		return []func(){o.setClocks, o.setClocks, o.reboot, o.reboot, o.pause, o.failOver, o.wrongClock, o.rearrange, o.rearrange}
	})
}

// TestExpiryUnderRandomClocksAndUpsets adds changes of rules, backups, confirmations, and news of the time that does not arrive.
func TestExpiryUnderRandomClocksAndUpsets(t *testing.T) {
	underOracle(t, budget()/32, anyCluster, (*oracle).upsets)
}

func anyCluster(r *rand.Rand) setting { return pick(r, []setting{calm(), calm(), onOneMachine()}) }

func underOracle(t *testing.T, count int, cluster func(*rand.Rand) setting, events func(*oracle) []func()) {
	withSeeds(t, count, func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 2))
		s := cluster(r)
		s.seed = seed
		simulate(t, s, func(tr *trial) { newOracle(tr, r, happened).run(events) })
	})
}

func newOracle(tr *trial, r *rand.Rand, happened *tally) *oracle {
	o := &oracle{versions: tr.newVersions(), r: r, tally: happened, began: time.Now(), probes: map[string]*probe{}, ages: maps.Clone(oracleAges)}
	definition := tern.Schema{Name: aging}
	for _, name := range slices.Sorted(maps.Keys(oracleAges)) {
		definition.Families = append(definition.Families, tern.Family{Name: name, Rule: tern.Rule{MaxAge: oracleAges[name]}})
	}
	o.must(o.admin.CreateTable(o.within(serviceLimit), definition, []byte("5")))
	o.table = o.admin.Table(aging)
	return o
}

func (o *oracle) run(eventsOf func(*oracle) []func()) {
	events := eventsOf(o)
	for range 10 {
		o.probeFor(pick(o.r, []time.Duration{0, 5 * time.Second, 35 * time.Second, 70 * time.Second}))
		pick(o.r, events)()
	}
	o.moveClocks(0)
	o.probeFor(time.Minute)
}

func (o *oracle) now() moment {
	truth := time.Since(o.began) + o.skipped
	return moment{truth, truth - o.off}
}

func (o *oracle) trueTime() time.Time { return time.Now().Add(o.skipped) }

func (o *oracle) note(event string, detail any) {
	o.diary.add("EVENT: %s: %v", event, detail)
	o.tally.add(event, 1)
}

func (o *oracle) delayBy(d time.Duration) {
	now := o.now()
	o.delays = append(o.delays, delay{d, moment{now.truth + settling, now.running + settling}})
}

// moveClocks gives every clock an offset from the true time.
func (o *oracle) moveClocks(to time.Duration) {
	if to == o.offset {
		return
	}
	skew(to-o.offset, o.nodes()...)
	o.delayBy((to - o.offset).Abs())
	due := max(o.rightFrom.running, o.forwardBy)
	pending := o.setForward && o.now().running < due
	o.setForward = to > o.offset || pending
	if o.rightFrom = o.now(); to > 0 && o.aheadSince == nil {
		o.aheadSince = new(o.now())
	}
	o.rightFrom.running += settling
	if pending { // The move's 30 s begin again.
		o.putOffMove(due, o.rightFrom.running)
	} else if o.setForward {
		o.overtimes = append(o.overtimes, overtime{o.rightFrom.running, o.rightFrom.running, max(-o.offset, 0)})
	}
	o.offset = to
}

func (o *oracle) putOffMove(due, to time.Duration) {
	if last := o.overtimes[len(o.overtimes)-1]; last.to < due { // What came between has a delay of its own.
		o.overtimes = append(o.overtimes, overtime{due, due, last.behind})
	}
	last := &o.overtimes[len(o.overtimes)-1]
	last.to, last.behind = max(last.to, to), max(last.behind, -o.offset)
}

func (o *oracle) someOffset() time.Duration {
	if o.exact {
		return 0
	}
	by := pick(o.r, []time.Duration{between(o.r, 3*time.Second, 20*time.Second), between(o.r, time.Minute, time.Hour), between(o.r, day, 60*day)})
	return pick(o.r, []time.Duration{0, by, -by})
}

func (o *oracle) setClocks() {
	o.moveClocks(o.someOffset())
	o.note("all clocks are set", o.offset)
}

// awaitService waits until every tablet takes writes. The time until then may or may not count as running.
func (o *oracle) awaitService() {
	began := time.Now()
	for _, row := range []string{"0", "9"} {
		o.eventually(serviceLimit, func(ctx context.Context) error { return o.table.Delete(ctx, []byte(row)) })
	}
	o.eventually(serviceLimit, func(ctx context.Context) error { _, err := o.scan(ctx); return err })
	o.delayBy(time.Since(began))
}

func (o *oracle) reboot() {
	restore := o.blackout(o.r)
	outage := pick(o.r, []time.Duration{0, between(o.r, time.Second, time.Minute), between(o.r, time.Hour, 30*day)})
	o.stayOff(outage)
	o.moveClocks(pick(o.r, []time.Duration{o.offset, o.someOffset()}))
	o.note("all machines reboot", fmt.Sprint("after ", outage, ", off by ", o.offset))
	restore()
	o.awaitService()
	o.delayBy(outage)
}

// stayOff lets an outage pass at once. Sleeping through it takes too long.
func (o *oracle) stayOff(outage time.Duration) {
	skew(outage, o.nodes()...)
	o.skipped, o.off = o.skipped+outage, o.off+outage
}

// pause stops the servers' machines, with their clocks and uptimes, while the masters are off. The storage nodes run on, or are off too.
func (o *oracle) pause() {
	if o.machine != "" {
		return
	}
	length, witnessed := between(o.r, time.Minute, day), o.r.IntN(2) == 0
	o.note("the servers are paused", fmt.Sprint("for ", length, ", witnessed: ", witnessed))
	var boot []func()
	for _, n := range slices.Concat(o.masters, o.stores) {
		if n.SkewClock(length); witnessed && slices.Contains(o.stores, n) {
			n.SkewUptime(length)
		} else {
			boot = append(boot, n.powerOff(o.r))
		}
	}
	if o.skipped += length; !witnessed {
		o.off += length
	}
	o.rightFrom.running = math.MaxInt64
	all(boot...)()
	o.write("l", false)
	o.write("m", false)
	if skew(length, o.servers...); o.r.IntN(2) == 0 {
		for _, n := range o.servers {
			n.powerOff(o.r)()
		}
	}
	time.Sleep(15 * time.Second) // For a leader to be elected.
	o.awaitService()
	o.delayBy(length + settling)
	o.rightFrom.running = o.now().running + settling
}

// killMastersFor is for a server's pause or death, which only a leader settles. It allows for a reading of the clocks and its publication before, and for an election.
func (o *oracle) killMastersFor(d time.Duration) (restart func()) {
	o.leaderless = append(o.leaderless, interval{o.now().truth - 2*time.Second, o.now().truth + d + 10*time.Second})
	return (&stage{trial: o.trial}).killMasters()
}

// failOver may delay only the cells that wait for a move forward.
func (o *oracle) failOver() { o.failOverIn(between(o.r, 0, 15*time.Second)) }

func (o *oracle) failOverIn(leaderless time.Duration) {
	o.note("the masters restart", "")
	if due := max(o.rightFrom.running, o.forwardBy); o.setForward && o.now().running < due { // A move's 30 s begin when a leader sees the clocks ahead.
		o.forwardBy = max(due+leaderless, o.now().running+25*time.Second)
		o.putOffMove(due, o.forwardBy)
	}
	if o.now().running < o.rightFrom.running { // The time follows the clocks only under a leader.
		o.rightFrom.running = max(o.rightFrom.running, o.now().running+25*time.Second)
	}
	restart := (&stage{trial: o.trial}).killMasters()
	o.probeFor(leaderless)
	restart()
	o.probeFor(10 * time.Second)
}

// wrongClock may delay no expiry either.
func (o *oracle) wrongClock() {
	if o.machine == "" {
		n := pick(o.r, o.nodes())
		o.note("one clock is wrong", n.Name)
		defer n.SkewClock(eitherWay(o.r, between(o.r, time.Minute, tenYears)))()
		o.probeFor(40 * time.Second)
	}
}

func (o *oracle) rearrange() {
	key := fmt.Append(nil, 1+o.r.IntN(8))
	changes := map[string]func(context.Context) error{
		"compact": func(ctx context.Context) error { return o.admin.Compact(ctx, aging) },
		"flush":   func(ctx context.Context) error { return o.admin.Flush(ctx, aging) },
		"move":    func(ctx context.Context) error { return o.admin.Move(ctx, aging, key, pick(o.r, o.servers).Name) },
		"split":   func(ctx context.Context) error { return o.admin.Split(ctx, aging, key) },
		"merge":   func(ctx context.Context) error { return o.admin.Merge(ctx, aging, key) },
	}
	for range 3 {
		name := pick(o.r, slices.Sorted(maps.Keys(changes)))
		o.note(name, changes[name](o.within(serviceLimit))) // It may be refused, as at the table's last tablet.
		o.probeFor(time.Second)
	}
}

func (o *oracle) probeFor(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); o.watch(between(o.r, 200*time.Millisecond, 2*time.Second)) {
		o.write(pick(o.r, slices.Sorted(maps.Keys(o.ages))), o.r.IntN(3) == 0)
		o.read()
	}
}

// write makes a probe. One with the client's timestamp overwrites another value, which must never show.
func (o *oracle) write(family string, byClient bool) {
	key := fmt.Sprint(o.r.IntN(10), "/", len(o.probes))
	p := &probe{family: family, value: "v", began: o.now(), offset: o.offset, byClient: byClient, underFast: byClient && o.aheadSince != nil}
	ctx, at := o.within(serviceLimit), tern.ServerTime
	if byClient {
		at = tern.At(o.trueTime())
		o.must(o.table.Apply(ctx, []byte(key), tern.Put(family, nil, at, []byte("overwritten"))))
	}
	o.must(o.table.Apply(ctx, []byte(key), tern.Put(family, nil, at, []byte(p.value))))
	p.ended, o.probes[key] = o.now(), p
	if !byClient && o.offset == 0 && p.began.running > max(o.rightFrom.running, o.forwardBy) {
		row, err := o.table.Get(ctx, []byte(key))
		if o.must(err); len(row.Cells) != 1 || o.trueTime().Sub(row.Cells[0].Timestamp.Time()).Abs() > 2*time.Second {
			o.must(fmt.Errorf("the clocks are right, it is %v, and a new row has %v", o.trueTime(), row.Cells))
		}
		o.tally.add("timestamps that were right", 1)
	}
}

func (o *oracle) scan(ctx context.Context) (map[string]string, error) {
	found := map[string]string{}
	for row, err := range o.table.Scan(ctx, tern.All()) {
		if err != nil {
			return nil, err
		}
		found[string(row.Key)] = string(row.Cells[0].Value)
	}
	return found, nil
}

// read judges every probe. It does not wait for long.
func (o *oracle) read() {
	began := o.now()
	found, err := o.scan(o.within(2 * time.Second))
	o.must(err)
	ended := o.now()
	for key, p := range o.probes {
		age := o.ages[p.family]
		p.excused = p.excused || p.byClient && o.aheadSince != nil && ended.running-o.aheadSince.running >= age-earlySlack
		late, lived := o.lateness(p), o.lived(p, ended)
		switch value, present := found[key]; {
		case present && (p.gone || value != p.value):
			o.must(fmt.Errorf("row %s has come back as %q: %+v", key, value, p))
		case present && began.truth-p.ended.truth > age+late+lateSlack:
			o.must(fmt.Errorf("row %s is %v old, and may be %v late: %+v", key, began.truth-p.ended.truth, late, p))
		case present || p.gone:
		case lived < age-earlySlack && !p.excused, lived < age && o.exact:
			o.must(fmt.Errorf("row %s has gone after %v: %+v", key, lived, p))
		default:
			p.gone = true
			o.tally.add(fmt.Sprint("cells that expired; prompt: ", late == 0, ", excused: ", p.excused), 1)
		}
	}
	if o.offset <= 0 && ended.running > o.rightFrom.running {
		o.aheadSince = nil
	}
}

func (o *oracle) lived(p *probe, at moment) time.Duration {
	if p.underFast {
		return at.truth - p.began.truth
	}
	return at.running - p.began.running
}

// lateness returns the outages and clock errors within a probe's life.
func (o *oracle) lateness(p *probe) time.Duration {
	lag := p.offset.Abs()
	for _, d := range o.delays {
		if d.settled.running > p.began.running {
			lag += d.by
		}
	}
	for _, over := range o.overtimes { // A timestamp that is ahead of the cluster's time ages from the move, or from when that time reaches it.
		if p.byClient && over.from <= p.began.running && p.began.running < over.to {
			lag += min(over.to-p.began.running, over.behind)
		}
	}
	late := lag
	for _, gap := range o.leaderless { // Nobody vouches for a timestamp meanwhile.
		switch held := gap.to - p.ended.truth - o.ages[p.family]; {
		case p.ended.truth > gap.from:
			late += max(held, 0)
		case p.ended.truth+lag > gap.from: // The run count reaches its timestamp later by the lag.
			late = max(late, held)
		}
	}
	return late
}

// B430. The cluster's time reaches a cell's timestamp only while no master leads, though it was written well before that.
func TestBugTheOracleMissesAFailoverThatATimestampFallsIn(t *testing.T) {
	for name, before := range map[string]func(*oracle){
		"after an outage": func(o *oracle) {
			o.moveClocks(-6700 * time.Millisecond)
			o.probeFor(time.Minute)
			o.write("s", true)
			restore := o.blackout(o.r)
			o.stayOff(30 * time.Second)
			restore()
			o.awaitService()
			o.delayBy(30 * time.Second)
		},
		"after the clocks go back": func(o *oracle) {
			o.write("s", false)
			o.moveClocks(-8 * time.Second)
			o.probeFor(4 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, calm(), func(tr *trial) {
				o := newOracle(tr, rand.New(rand.NewPCG(1, 2)), new(tally))
				before(o)
				restart := (&stage{trial: o.trial}).killMasters()
				o.probeFor(15 * time.Second)
				restart()
				o.probeFor(15 * time.Second)
			})
		})
	}
}

// B494. A client's timestamp is ahead of the cluster's time until that moves forward, which takes longer than settling here.
func TestBugTheOracleMissesAMoveForwardThatIsPutOff(t *testing.T) {
	for name, setRight := range map[string]func(*oracle){
		"by a failover": func(o *oracle) {
			o.moveClocks(0)
			o.failOverIn(15 * time.Second)
		},
		"by another setting": func(o *oracle) {
			o.moveClocks(-3 * time.Second)
			o.probeFor(20 * time.Second)
			o.moveClocks(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, calm(), func(tr *trial) {
				o := newOracle(tr, rand.New(rand.NewPCG(1, 2)), new(tally))
				o.moveClocks(-time.Hour)
				time.Sleep(5 * time.Second)
				settled := time.Now().Add(settling)
				setRight(o)
				time.Sleep(time.Until(settled))
				o.write("s", false)
				o.write("s", true)
				o.probeFor(35 * time.Second)
			})
		})
	}
}
