package compaction

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

var seeds = flag.Int("seeds", 8, "how many random runs to compare with the model")

// The model test of package tablet has no time in its keys, and chooses its jobs at random. Here the
// policy chooses them, several run at once, and scans pass over slices by their time suffixes.
func TestTimeWindowsAgreeWithAMap(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newModelRun(t, seed)
			for step := range 600 {
				m.step()
				m.compare(m.someRange())
				if step%4 == 0 {
					m.compare(m.someOpenRange())
				}
			}
			m.settle()
			m.compare(keys.Range{})
			t.Logf("%+v", m.seen)
		})
	}
}

// Here each device has one row. Reads pass over slices by their timestamps and their qualifiers.
func TestWindowsOfWideRowsAgreeWithAMap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newModelRun(t, seed)
			m.widen(qualifierShapes[seed%uint64(len(qualifierShapes))])
			for range 300 {
				m.step()
				m.compare(m.someRange())
			}
			m.settle()
			m.compare(keys.Range{})
			t.Logf("%+v", m.seen)
		})
	}
}

// exercised counts what a run has put to the test.
type exercised struct{ skips, cuts, uploads, excluded, packed, wideWindows int }

var qualifierShapes = []func(at int64) []byte{
	func(int64) []byte { return nil },
	func(at int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(at)) },
	func(at int64) []byte { return fmt.Append(nil, "sensor-", at%3) },
	// The bounds of a slice's qualifiers are cut to 48 bytes, which is in the middle of this time.
	func(at int64) []byte { return fmt.Appendf(nil, "%60d", math.MaxInt64-at) },
}

var keyShapes = []func(device, at int64) []byte{
	func(device, at int64) []byte { return reading{device, at}.key() },
	func(device, at int64) []byte { return reading{device, math.MaxInt64 - at}.key() },
	func(device, at int64) []byte { return fmt.Appendf(nil, "truck-%d#%d", device*device*7, at) },
	func(device, at int64) []byte {
		return append(binary.BigEndian.AppendUint64(nil, uint64(at)), byte(device))
	},
}

type column struct{ row, qualifier string }

// version is a cell of the table's one family.
type version struct {
	column
	at    int64
	value string
}

type modelTablet struct {
	*tablet.Tablet
	keys keys.Range
}

// startedJob has its view, and is done at some later step.
type startedJob struct {
	view   *tablet.View
	job    tablet.Job
	copies bool
	volume ids.Volume
}

type memoryFile struct {
	bytes.Buffer
	name ids.File
}

func (f *memoryFile) Name() ids.File { return f.name }
func (f *memoryFile) Size() int64    { return int64(f.Len()) }

// modelRun does the same random things to a table's tablets and to a map.
type modelRun struct {
	*testing.T
	*rand.Rand
	seen exercised

	key        func(device, at int64) []byte
	qualifier  func(at int64) []byte
	wide       bool
	rule       schema.Rule
	versions   int // The rule's limit, or zero.
	oddPercent int // How many steps write anything but the latest readings.

	now     int64
	pos     ids.Position
	env     *tablet.Env
	files   []*memoryFile
	tablets []modelTablet // In key order.
	started []startedJob

	rows    map[column][]version // Newest first.
	written []reading
}

func newModelRun(t *testing.T, seed uint64) *modelRun {
	m := &modelRun{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), now: 3000 * week, rows: map[column][]version{}}
	m.key, m.qualifier = keyShapes[seed%uint64(len(keyShapes))], qualifierShapes[0]
	m.versions, m.oddPercent = oneOf(m, 0, 0, 1, 2), oneOf(m, 2, 10, 30)
	m.chooseRule()
	m.env = tablet.NewEnv(sstable.NewCache(m, oneOf[int64](m, 1, megabyte)), func() int64 { return m.now })
	m.tablets = []modelTablet{m.open(keys.Range{}, tablet.Contents{Families: m.families(), TierAfter: oneOf(m, 0, day)})}
	return m
}

// widen goes over to one row for each device. From now on a change of rule may add or remove a version limit.
func (m *modelRun) widen(qualifier func(at int64) []byte) {
	m.key = func(device, _ int64) []byte { return wideKey(device) }
	m.qualifier, m.versions = qualifier, 0
	m.alter()
	m.wide = true
}

func oneOf[T any](m *modelRun, from ...T) T { return from[m.IntN(len(from))] }

func (m *modelRun) must(err error) {
	if err != nil {
		m.Helper()
		m.Fatal(err)
	}
}

func (m *modelRun) create(volume ids.Volume) *memoryFile {
	f := &memoryFile{name: ids.File{Volume: volume, Seq: uint64(len(m.files))}}
	m.files = append(m.files, f)
	return f
}

func (m *modelRun) ReadAt(_ context.Context, f ids.File, off int64, p []byte, verify func([]byte) error) error {
	copy(p, m.files[f.Seq].Bytes()[off:])
	return verify(p)
}

// open passes the contents through their stored form.
func (m *modelRun) open(r keys.Range, c tablet.Contents) modelTablet {
	if c.Packed() {
		m.seen.packed++
	}
	stored, err := cbor.Marshal(c)
	m.must(err)
	var loaded tablet.Contents
	m.must(cbor.Unmarshal(stored, &loaded))
	if !loaded.Valid() {
		m.Fatalf("these contents are not valid: %+v", loaded)
	}
	return modelTablet{tablet.Open(m.env, r, loaded), r}
}

func (m *modelRun) chooseRule() {
	if m.wide {
		m.versions = oneOf(m, 0, 0, 0, 0, 0, 0, 1, 300)
	}
	m.rule = schema.Rule{MaxAge: time.Duration(20+m.IntN(60)) * 24 * time.Hour}
	if m.versions > 0 {
		m.rule = schema.Rule{Union: []schema.Rule{m.rule, {MaxVersions: m.versions}}}
	}
}

func (m *modelRun) families() schema.Families { return schema.Families{{Name: "f", Rule: m.rule}} }

func (m *modelRun) step() {
	if m.IntN(100) < m.oddPercent {
		oneOf(m, m.writeLate, m.writeLate, m.overwrite, m.overwrite, m.deleteSome, m.importOld, m.drop, m.alter, m.split, m.join, m.idle)()
	}
	switch t := oneOf(m, m.tablets...); m.IntN(4) {
	case 0:
		m.writeLatest()
		for _, t := range m.tablets {
			m.flush(t)
		}
	case 1:
		m.start(t)
	case 2:
		m.finishOne()
	default:
		m.start(t)
		m.finishOne()
	}
}

func (m *modelRun) advance(by int64) {
	m.now += by
	for row := range m.rows {
		m.expire(row)
	}
}

func (m *modelRun) idle() { m.advance(m.Int64N(5 * day)) }

func (m *modelRun) expire(row column) {
	live := m.rows[row]
	for n := len(live); n > 0 && m.rule.Expired(n-1, live[n-1].at, m.now); n-- {
		live = live[:n-1]
	}
	m.rows[row] = live
	if len(live) == 0 {
		delete(m.rows, row)
	}
}

func (m *modelRun) write(c cell.Cell) {
	row := column{string(c.Row), string(c.Qualifier)}
	if c.Kind == cell.DeleteRow || c.Kind == cell.DeleteFamily {
		maps.DeleteFunc(m.rows, func(other column, _ []version) bool { return other.row == row.row })
	}
	from, until := c.Deleted()
	m.rows[row] = slices.DeleteFunc(m.rows[row], func(v version) bool {
		if c.Kind == cell.Put {
			return v.at == c.Timestamp
		}
		return from <= v.at && v.at < until
	})
	if c.Kind == cell.Put {
		rank, _ := slices.BinarySearchFunc(m.rows[row], c.Timestamp, func(v version, at int64) int { return cmp.Compare(at, v.at) })
		m.rows[row] = slices.Insert(m.rows[row], rank, version{row, c.Timestamp, string(c.Value)})
	}
	m.expire(row)

	t := m.tablets[slices.IndexFunc(m.tablets, func(t modelTablet) bool { return t.keys.Contains(c.Row) })]
	view := t.View(tablet.Latest)
	defer view.Close()
	cells, err := view.Prepare(m.Context(), []cell.Cell{c})
	m.must(err)
	var b block.Block
	var all []int32
	for i := range cells {
		b.Add(&cells[i])
		all = append(all, int32(i))
	}
	m.pos++
	t.Apply(m.pos, m.pos-1, &b, all)
}

func (m *modelRun) put(r reading, at int64) {
	m.write(cell.Cell{Row: m.key(r.device, r.at), Family: []byte("f"), Qualifier: m.qualifier(r.at), Timestamp: at, Value: fmt.Append(nil, m.pos), Kind: cell.Put})
	m.written = append(m.written, r)
}

func (m *modelRun) putSpread(from, length int64, count int) {
	reporting := int64(devices)
	if m.wide {
		count, reporting = 5*count, 2
	}
	for i := range int64(count) {
		at := from + length*i/int64(count)
		m.put(reading{i % reporting, at}, at)
	}
}

func (m *modelRun) writeLatest() {
	passed := minute + m.Int64N(day)
	if m.wide {
		passed /= 4
	}
	m.advance(passed)
	m.putSpread(m.now-passed, passed, 40)
}

func (m *modelRun) writeLate() { m.putSpread(m.now-m.Int64N(40*day), day/4, oneOf(m, 1, 5, 60)) }

func (m *modelRun) importOld() { m.putSpread(m.now-m.Int64N(40*day)-20*day, m.Int64N(20*day), 200) }

// someReading favours the latest.
func (m *modelRun) someReading() reading {
	if len(m.written) == 0 {
		return reading{0, m.now}
	}
	return m.written[len(m.written)-1-m.IntN(min(len(m.written), oneOf(m, 50, 500, 5000)))]
}

// overwrite replaces some cells, and gives other rows one more version.
func (m *modelRun) overwrite() {
	for range oneOf(m, 1, 10) {
		r := m.someReading()
		m.put(r, oneOf(m, r.at, r.at, r.at-day, m.now))
	}
}

func (m *modelRun) deleteSome() {
	if m.wide {
		m.deleteInWideRow()
		return
	}
	for range oneOf(m, 1, 10, 300) {
		r := m.someReading()
		row := m.key(r.device, r.at)
		m.write(oneOf(m, cell.Cell{Row: row, Kind: cell.DeleteRow}, cell.Deletion(row, []byte("f"), nil, r.at+m.Int64N(2), cell.Forever)))
	}
}

// deleteInWideRow seldom takes a whole row, which would leave little to compare.
func (m *modelRun) deleteInWideRow() {
	for range oneOf(m, 1, 10) {
		r := m.someReading()
		row := m.key(r.device, r.at)
		if m.IntN(20) == 0 {
			m.write(oneOf(m, cell.Cell{Row: row, Kind: cell.DeleteRow}, cell.Cell{Row: row, Family: []byte("f"), Kind: cell.DeleteFamily}))
		} else {
			m.write(cell.Deletion(row, []byte("f"), m.qualifier(r.at), r.at+m.Int64N(2), r.at+oneOf(m, 2, day/8, day)))
		}
	}
}

// someRange is mostly a stretch of one device's readings.
func (m *modelRun) someRange() keys.Range {
	r := m.someReading()
	start, end := m.key(r.device, r.at), m.key(r.device+oneOf[int64](m, 0, 0, 0, 1), r.at+oneOf(m, -day, 1, day, week))
	if bytes.Compare(start, end) > 0 {
		start, end = end, start
	}
	return oneOf(m, keys.Range{Start: start, End: end}, keys.Range{Start: start, End: keys.After(end)}, keys.Single(m.key(r.device, r.at)))
}

// someOpenRange has one end, or both, at those of a prefix of a key.
func (m *modelRun) someOpenRange() keys.Range {
	key := m.someRange().Start
	prefix := keys.Prefix(key[:min(len(key), 7+m.IntN(4))])
	return oneOf(m, prefix, keys.Range{Start: key, End: prefix.End}, keys.Range{Start: prefix.Start, End: keys.After(key)})
}

func (m *modelRun) flush(t modelTablet) {
	frozen := t.Freeze()
	if frozen == nil {
		return
	}
	slice, wrote, err := frozen.Write(m.Context(), m.create(0))
	m.must(err)
	c := t.Contents()
	if wrote {
		c = c.WithFlushed(slice)
	}
	t.Install(c, frozen)
}

func (m *modelRun) drop() {
	r := m.someRange()
	maps.DeleteFunc(m.rows, func(c column, _ []version) bool { return r.Contains([]byte(c.row)) })
	for _, t := range m.tablets {
		m.flush(t)
		t.Install(t.Contents().WithDropTime(keys.Set{r}, m.now).Without(r), nil)
	}
}

func (m *modelRun) alter() {
	m.chooseRule()
	m.advance(0)
	for _, t := range m.tablets {
		m.flush(t)
		t.Install(t.Contents().WithFamilies(m.families(), t.Horizon()), nil)
	}
}

func (m *modelRun) split() {
	key := m.someRange().Start
	i := slices.IndexFunc(m.tablets, func(t modelTablet) bool { return t.keys.Contains(key) })
	t := m.tablets[i]
	if len(m.tablets) > 2 || bytes.Equal(key, t.keys.Start) {
		return
	}
	m.flush(t)
	var children []modelTablet
	for _, r := range []keys.Range{{Start: t.keys.Start, End: key}, {Start: key, End: t.keys.End}} {
		c, err := m.env.MeasurePart(m.Context(), t.Contents(), t.Contents().Restrict(r))
		m.must(err)
		children = append(children, m.open(r, c))
	}
	m.tablets = slices.Replace(m.tablets, i, i+1, children...)
}

func (m *modelRun) join() {
	if len(m.tablets) < 2 {
		return
	}
	i := m.IntN(len(m.tablets) - 1)
	left, right := m.tablets[i], m.tablets[i+1]
	m.flush(left)
	m.flush(right)
	if c, ok := tablet.Join(left.Contents(), right.Contents()); ok {
		m.tablets = slices.Replace(m.tablets, i, i+2, m.open(keys.Range{Start: left.keys.Start, End: right.keys.End}, c))
	}
}

// start begins one of the jobs that the policy wants, and reports whether there was any.
func (m *modelRun) start(t modelTablet) bool {
	c, _ := t.Contents().WithoutExpired(t.Horizon())
	t.Install(c, nil)
	if w, ok := windowsOf(c); ok && !w.timeInKeys {
		m.seen.wideWindows++
	}
	var wanted []startedJob
	if plan, ok := PickWithin(c, m.now, oneOf[int64](m, noBudget, 2000)); ok {
		if c.Tiered() && slices.ContainsFunc(plan.Inputs(c.Slices), func(s tablet.Slice) bool { return s.InBucket() }) {
			m.Fatalf("%+v needs the bucket", plan)
		}
		wanted = append(wanted, startedJob{job: plan.Job})
	} else if Depth(c) > MaxDepth {
		m.Fatalf("there is no plan at a depth of %d", Depth(c))
	}
	tiering := PlanTiering(c, m.now, m.now)
	if tiering.Merge != nil {
		wanted = append(wanted, startedJob{job: *tiering.Merge})
	}
	for _, i := range tiering.Upload {
		wanted = append(wanted, startedJob{job: tablet.Job{From: i}, copies: true, volume: ids.FirstInBucket})
	}
	for _, i := range tiering.Download {
		wanted = append(wanted, startedJob{job: tablet.Job{From: i}, copies: true})
	}
	if len(wanted) == 0 {
		return false
	}
	if len(m.started) < 3 {
		s := oneOf(m, wanted...)
		s.view = t.CompactionView()
		m.started = append(m.started, s)
	}
	return true
}

// finishOne offers a job's result to whichever tablets now hold its keys.
func (m *modelRun) finishOne() {
	if len(m.started) == 0 {
		return
	}
	i := m.IntN(len(m.started))
	s := m.started[i]
	m.started = slices.Delete(m.started, i, i+1)
	defer s.view.Close()
	var done tablet.Compacted
	var err error
	if s.copies {
		done, err = s.view.Copy(m.Context(), s.job.From, m.create(s.volume))
	} else {
		done, err = s.view.Compact(m.Context(), s.job, m.create(s.volume))
	}
	m.must(err)
	for _, t := range m.tablets {
		if next, ok := t.Contents().WithCompacted(t.keys, done); ok {
			t.Install(next, nil)
		}
	}
	m.seen.skips += len(s.job.Skip)
	m.seen.cuts += len(s.job.Cuts)
	if s.volume.InBucket() {
		m.seen.uploads++
	}
}

// settle checks that the policy runs out of work while no time passes.
func (m *modelRun) settle() {
	for len(m.started) > 0 {
		m.finishOne()
	}
	for _, t := range m.tablets {
		for jobs := 0; m.start(t); jobs++ {
			if jobs > 1000 {
				m.Fatalf("compaction does not come to rest: next is %+v", m.started[0])
			}
			m.finishOne()
		}
	}
}

func (m *modelRun) compare(r keys.Range) {
	o := tablet.ScanOptions{Reverse: m.IntN(2) == 0}
	times := cell.Bounds{Until: cell.Forever}
	if m.IntN(3) == 0 {
		times.From = m.someReading().at
		times.Until = times.From + oneOf(m, day, week)
		o.Wanted = &times
		r = oneOf(m, r, keys.Range{})
	}
	if m.wide && m.IntN(2) == 0 {
		at := m.someReading().at
		ends := [][]byte{m.qualifier(at), m.qualifier(at + oneOf(m, 0, -day, day))}
		slices.SortFunc(ends, bytes.Compare)
		times.Columns = keys.Range{Start: cell.ColumnKey([]byte("f"), ends[0]), End: keys.After(cell.ColumnKey([]byte("f"), ends[1]))}
		o.Wanted = &times
	}
	unwanted := func(v version) bool {
		return times.Misses(v.at, v.at) || !times.Columns.Contains(cell.ColumnKey([]byte("f"), []byte(v.qualifier)))
	}
	for _, t := range m.tablets {
		want := slices.DeleteFunc(m.expected(r.Intersect(t.keys), o.Reverse), unwanted)
		got := slices.DeleteFunc(m.scan(t, r, o), unwanted)
		for i := range max(len(got), len(want)) {
			if i == len(got) || i == len(want) || got[i] != want[i] {
				m.Fatalf("after record %d, cell %d of %v within %+v:\n got %+v\nwant %+v", m.pos, i, r, o, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
			}
		}
		for _, s := range t.Contents().Slices {
			if s.Suffix.Excludes(r) {
				m.seen.excluded++
			}
		}
	}
}

func (m *modelRun) expected(r keys.Range, reverse bool) (cells []version) {
	var rows []column
	for c := range m.rows {
		if r.Contains([]byte(c.row)) {
			rows = append(rows, c)
		}
	}
	slices.SortFunc(rows, func(a, b column) int {
		order := cmp.Compare(a.row, b.row)
		if reverse {
			order = -order
		}
		return cmp.Or(order, cmp.Compare(a.qualifier, b.qualifier))
	})
	for _, row := range rows {
		cells = append(cells, m.rows[row]...)
	}
	return cells
}

func (m *modelRun) scan(t modelTablet, r keys.Range, o tablet.ScanOptions) (cells []version) {
	view := t.View(tablet.Latest)
	defer view.Close()
	cursor := view.Scan(m.Context(), keys.NewSet(r), o)
	defer cursor.Close()
	for c, err := range block.Cells(cursor) {
		m.must(err)
		cells = append(cells, version{column{string(c.Row), string(c.Qualifier)}, c.Timestamp, string(c.Value)})
	}
	return cells
}
