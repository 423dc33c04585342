// Package offsitebench measures the off-site copy on real processes, against versitygw with 30 ms added to each request. It has only benchmarks:
//
//	go test ./test/offsitebench -run - -bench . -benchtime 1x -timeout 0
package offsitebench

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

var (
	tablets     = flag.Int("tablets", 120_000, "for BenchmarkFullRows")
	servers     = flag.Int("servers", 12, "for BenchmarkFullRows")
	megabytes   = flag.String("megabytes", "2000,20000", "the tables' sizes, for BenchmarkTableSize")
	rate        = flag.Int("rate", 1_000_000, "readings a second, for BenchmarkFleet")
	seconds     = flag.Int("seconds", 1800, "for BenchmarkFleet")
	fleetFlags  = flag.String("fleet", "", "more flags for tern bench fleet")
	serverFlags = flag.String("server-flags", "", "more flags for each table server")
	serverCPUs  = flag.String("server-cpus", "", "the cores of the nodes")
	nodesDir    = flag.String("dir", "", "where the nodes keep their data (default: $TMPDIR, which has the bucket)")
)

const day = 24 * time.Hour

func TestMain(m *testing.M) {
	defer testkit.RemoveProgram()
	m.Run()
}

type site struct {
	*local.Cluster
	*tern.Client
	b *testing.B
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func farBucket(b *testing.B) *s3test.Server {
	bucket := s3test.Start(b)
	bucket.Set(s3test.Slow(30 * time.Millisecond))
	return bucket
}

// up starts a cluster, from a copy unless that URL is empty.
func up(b *testing.B, servers int, from string) *site {
	dir := must(os.MkdirTemp(*nodesDir, "site"))
	b.Cleanup(func() { testkit.Check(b, os.RemoveAll(dir)) })
	o := local.Options{Binary: testkit.Program(b), Dir: dir, Servers: servers, CPUs: *serverCPUs, ServerArgs: strings.Fields(*serverFlags)}
	o.From.URL = from
	s := &site{Cluster: must(local.Start(b.Context(), o)), b: b}
	b.Cleanup(s.Stop)
	s.Client = must(s.Connect(b.Context()))
	return s
}

func (s *site) lose() {
	s.Close()
	for _, n := range s.Nodes {
		_ = syscall.Kill(n.PID, syscall.SIGKILL)
	}
	s.Stop()
	testkit.Check(s.b, os.RemoveAll(s.Dir))
}

func (s *site) startCopy(bucket *s3test.Server, every time.Duration) (url string) {
	return must(s.StartOffsite(s.b.Context(), bucket.URL, tern.OffsiteSettings{Every: every, History: 4 * every})).URL
}

func (s *site) sync() { must(s.SyncOffsite(withoutLimit(s.b))) }

// withoutLimit keeps a call from giving up after a minute.
func withoutLimit(b *testing.B) context.Context {
	ctx, cancel := context.WithTimeout(b.Context(), day)
	b.Cleanup(cancel)
	return ctx
}

func timed(b *testing.B, unit string, work func()) {
	began := time.Now()
	work()
	b.ReportMetric(time.Since(began).Seconds(), unit)
}

func word(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

// BenchmarkFullRows restores tablets that have a year of windows each. It then writes to every one, takes points, and restores those with their logs.
func BenchmarkFullRows(b *testing.B) {
	bucket := farBucket(b)
	url := forgeFullRows(b, bucket)
	var s *site
	timed(b, "restore-s", func() { s = up(b, *servers, url) })
	url = s.startCopy(bucket, time.Hour)
	timed(b, "first-round-s", s.sync)
	var batch tern.Batch
	key := func(tablet int) []byte { return append(word(int64(tablet)), 0xff) }
	for i := range *tablets {
		if batch.Put(key(i), "f", nil, tern.ServerTime, key(i)); batch.Len() == 5000 || i == *tablets-1 {
			testkit.Check(b, s.Table("t").Write(b.Context(), &batch))
			batch.Reset()
		}
	}
	timed(b, "round-s", s.sync)
	s.lose()
	timed(b, "restore-with-logs-s", func() { s = up(b, *servers, url) })
	testkit.Check(b, parallel.Times(b.Context(), 16, 200, func(ctx context.Context, _ int) error {
		want := key(rand.IntN(*tablets))
		row, err := s.Table("t").Get(ctx, want)
		if value, _ := row.Value("f", nil); err == nil && string(value) != string(want) {
			err = fmt.Errorf("the row %x is %+v", want, row)
		}
		return err
	}))
	s.lose()
}

// forgeFullRows makes a copy whose catalog rows are as large as a year's. All their slices are in copies of one small file.
func forgeFullRows(b *testing.B, bucket *s3test.Server) (url string) {
	const windows, fileNames, perPart, perPack = 60, 4096, 2000, 400
	ctx, s := b.Context(), up(b, 1, "")
	testkit.Check(b, s.CreateTable(ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 6 * windows * day}}}}))
	testkit.Check(b, s.Table("t").Put(ctx, []byte{0}, "f", nil, nil))
	testkit.Check(b, s.Flush(ctx, "t"))
	url = s.startCopy(bucket, time.Hour)
	s.sync()
	s.lose()

	folder := offsite.Folder{URL: url, Store: must(s3.Open(url))}
	name := must(folder.Newest(ctx, time.Now().UnixMicro()))
	point := must(folder.Point(ctx, name.String()))
	var model catalog.Row
	testkit.Check(b, folder.Rows(ctx, []*offsite.Tablet{&must(folder.Part(ctx, point.Parts[0])).Tablets[0]},
		func(_ context.Context, _ []int, rows []catalog.Row) error { model = rows[0]; return nil }))
	dir := filepath.Join(bucket.Dir, filepath.Base(url))
	names := make([]ids.File, fileNames)
	for i := range names {
		names[i] = ids.File{Volume: rand.N[ids.Volume](1000), Writer: rand.N[ids.Incarnation](1e6), Seq: rand.Uint64N(1 << 48)}
		testkit.Check(b, os.Link(filepath.Join(dir, files.OffsiteName(model.Contents.Slices[0].Section.File)), filepath.Join(dir, files.OffsiteName(names[i]))))
	}

	point.Parts, point.Tablets, point.Settings.Automatic = make([]offsite.Object, (*tablets+perPart-1)/perPart), *tablets, false
	testkit.Check(b, parallel.Times(ctx, 16, len(point.Parts), func(ctx context.Context, p int) error {
		var part offsite.Part
		for from, end := p*perPart, min((p+1)*perPart, *tablets); from < end; from += perPack {
			pack := offsite.Pack{Object: offsite.NewObject(offsite.Rows, 1)}
			for i := from; i < min(from+perPack, end); i++ {
				row := fullRow(model, int64(i), windows, names)
				part.Tablets = append(part.Tablets, offsite.Tablet{Span: offsite.Span{Table: row.Table, Range: row.Range}, Row: pack.Add(row.Encode())})
			}
			if err := folder.Write(ctx, pack.Object.String(), pack.Data); err != nil {
				return err
			}
		}
		if point.Parts[p] = offsite.NewObject(offsite.Parts, 1); p == 0 {
			b.ReportMetric(float64(part.Tablets[0].Row.Length), "B/row")
		}
		return folder.Write(ctx, point.Parts[p].String(), offsite.Encode(&part))
	}))
	name.Number++
	testkit.Check(b, folder.Write(ctx, name.String(), offsite.Encode(point)))
	return url
}

func fullRow(row catalog.Row, index, windows int64, names []ids.File) catalog.Row {
	if index > 0 {
		row.Range.Start = word(index)
	}
	if index < int64(*tablets)-1 {
		row.Range.End = word(index + 1)
	}
	s, width := row.Contents.Slices[0], (6 * day).Microseconds()
	row.Contents.Slices = nil
	for window := s.MaxTimestamp/width - windows; len(row.Contents.Slices) < int(windows); window++ {
		s.MinTimestamp, s.MaxTimestamp = window*width+rand.Int64N(1e9), (window+1)*width-1-rand.Int64N(1e9)
		least, most := word(s.MinTimestamp/1000), word(s.MaxTimestamp/1000)
		s.Section.File, s.Suffix = names[rand.IntN(len(names))], &sstable.TimeSuffix{Anchor: 8, Least: least, Most: most}
		s.Range = keys.Range{Start: append(word(index), least...), End: keys.After(append(word(index), most...))}
		s.Bytes, s.Cells, s.Written = 15e6+rand.Int64N(1e6), 9e5+rand.Int64N(1e5), s.MaxTimestamp-rand.Int64N(1e9)
		s.Rows, s.Judged, s.MedianTimestamp, s.Rewrites = s.Cells, s.Written, s.MinTimestamp+rand.Int64N(width/2), 3
		row.Contents.Slices = append(row.Contents.Slices, s)
	}
	return row
}

// BenchmarkTableSize restores one table of 64 tablets as it grows. Each time, its last 100 MB are only in the log.
func BenchmarkTableSize(b *testing.B) {
	const valueBytes, unflushed = 10_000, 100
	bucket, s := farBucket(b), up(b, 3, "")
	var cuts [][]byte
	for i := 4; i < 256; i += 4 {
		cuts = append(cuts, []byte{byte(i)})
	}
	testkit.Check(b, s.CreateTable(b.Context(), tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}, cuts...))
	write := func(megabytes int) {
		testkit.Check(b, parallel.Times(withoutLimit(b), 8, megabytes, func(ctx context.Context, _ int) error {
			var batch tern.Batch
			random := make([]byte, 1e6)
			for i := 0; i < len(random); i += 8 {
				binary.LittleEndian.PutUint64(random[i:], rand.Uint64())
			}
			for ; len(random) > 0; random = random[valueBytes:] {
				batch.Put(random[:16], "f", nil, 0, random[:valueBytes])
			}
			return s.Table("t").Write(ctx, &batch)
		}))
	}
	written := 0
	for size := range strings.SplitSeq(*megabytes, ",") {
		var total int
		must(fmt.Sscan(size, &total))
		write(total - written - unflushed)
		testkit.Check(b, s.Flush(withoutLimit(b), "t"))
		url := s.startCopy(bucket, time.Hour)
		s.sync()
		write(unflushed)
		s.sync()
		testkit.Check(b, s.StopOffsite(b.Context()))
		written = total
		s.signal(syscall.SIGSTOP) // Its compactions would slow the restores.
		for run := range 3 {
			var restored *site
			timed(b, fmt.Sprintf("%sMB-restore%d-s", size, run+1), func() { restored = up(b, 3, url) })
			restored.lose()
		}
		s.signal(syscall.SIGCONT)
		time.Sleep(10 * time.Second)
	}
	s.lose()
}

func (s *site) signal(signal syscall.Signal) {
	for _, n := range s.Nodes {
		testkit.Check(s.b, syscall.Kill(n.PID, signal))
	}
}

// BenchmarkFleet runs tern bench fleet without a copy, with one, and with one whose bucket hangs.
func BenchmarkFleet(b *testing.B) {
	b.Run("none", func(b *testing.B) { runFleet(b, 0, false) })
	b.Run("30s", func(b *testing.B) { runFleet(b, 30*time.Second, false) })
	b.Run("5s", func(b *testing.B) { runFleet(b, 5*time.Second, false) })
	b.Run("hung", func(b *testing.B) { runFleet(b, 5*time.Second, true) })
}

func runFleet(b *testing.B, every time.Duration, hangs bool) {
	bucket, s := farBucket(b), up(b, 3, "")
	defer s.lose()
	if every > 0 {
		s.startCopy(bucket, every)
		s.sync()
	}
	if hangs {
		bucket.Set(bucket.Hang)
	}
	args := strings.Fields(fmt.Sprintf("bench fleet --json --cluster %s --rate %d --seconds %d %s", s.ManifestPath(), *rate, *seconds, *fleetFlags))
	var printed []byte
	done := make(chan error)
	go func() {
		var err error
		printed, err = exec.Command(testkit.Program(b), args...).CombinedOutput()
		done <- err
	}()
	var all, minute peaks
	minutes := time.Tick(time.Minute)
	for running := true; running; {
		select {
		case err := <-done:
			if running = false; err != nil {
				b.Fatalf("%v: %s", err, printed)
			}
		case <-minutes:
			b.Logf("at most %.1f s old, with %.0f MB of log; the bucket has %s", minute.age, minute.log/1e6, contents(bucket))
			minute = peaks{}
		case <-time.After(250 * time.Millisecond):
		}
		now := peaks{log: s.logOnDisk()}
		if age := must(s.OffsiteStatus(b.Context())).AgeS; age != nil {
			now.age = *age
		}
		all.raise(now)
		minute.raise(now)
	}
	lines := strings.Split(strings.TrimSpace(string(printed)), "\n")
	if testing.Verbose() {
		b.Logf("%s", printed)
	}
	var result map[string]any
	testkit.Check(b, json.Unmarshal([]byte(lines[len(lines)-1]), &result))
	for _, key := range []string{"readings_per_s", "cpu_s_per_million", "batch_p99_ms", "scan_p99_ms"} {
		figure, _ := result[key].(float64)
		b.ReportMetric(figure, key)
	}
	b.ReportMetric(all.age, "most-age-s")
	b.ReportMetric(all.log/1e6, "most-log-MB")
}

// peaks are the greatest age of the copy, in seconds, and the most bytes of log.
type peaks struct{ age, log float64 }

func (p *peaks) raise(to peaks) { p.age, p.log = max(p.age, to.age), max(p.log, to.log) }

func contents(bucket *s3test.Server) string {
	var bytes int64
	objects := bucket.Files("")
	for _, size := range objects {
		bytes += size
	}
	return fmt.Sprintf("%d MB in %d objects", bytes/1e6, len(objects))
}

// logOnDisk returns the bytes of log on one storage node.
func (s *site) logOnDisk() (total float64) {
	segments, _ := filepath.Glob(filepath.Join(s.WithRole(local.Store)[0].Dir, "data", "*.log0"))
	for _, path := range segments {
		if info, err := os.Stat(path); err == nil {
			total += float64(info.Size())
		}
	}
	return total
}
